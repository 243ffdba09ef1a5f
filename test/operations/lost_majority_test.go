package operations_test

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"github.com/palomar-seats/packlog/eventlog"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/logclient"
)

// The survivor's process, a standalone gateway and a consumer keep running through the recovery.
func TestTrustAfterALostMajorityKeepsTheOffsetsAndStreamsBeforeTheFork(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 1, eventLogFlag)
	d.runAppend(0, "before\n")
	offset := d.readEventLog(logclient.Offset{})[0].Offset
	subscription, err := d.subscribeToEvents(logclient.SubscribeConfig{Start: logclient.StartOldest})
	require.NoError(t, err)
	defer subscription.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 2*waitTimeout)
	defer cancel()
	_, err = subscription.Receive(ctx)
	require.NoError(t, err)
	var laterEntries []eventlog.Entry
	receiveErrors := make(chan error, 1)
	go func() {
		for len(laterEntries) == 0 {
			batch, err := subscription.Receive(ctx)
			if err != nil {
				receiveErrors <- err
				return
			}
			laterEntries = batch.Changes
		}
		receiveErrors <- nil
	}()

	ids := d.waitForPrimary()
	for _, id := range ids[:2] {
		d.powerOffMachine(id)
		require.NoError(t, os.RemoveAll(d.getDataDirectory(id)))
	}
	d.startNode(ids[0])
	d.startNode(ids[1])
	d.waitForStatusText(exitCodeUnavailable, "a majority of the disks is empty")
	d.runCommand(0, "recover", "--trust-disk", "--index", strconv.Itoa(ids[2].Index))
	d.waitUntilHealthy()
	d.runAppend(0, "after\n")

	entries := d.readEventLog(offset)
	if len(entries) != 2 || entries[0].Offset != offset || entries[1].Offset.Cluster == offset.Cluster {
		t.Fatalf("the events are %v, expected one at %s and one of a new history", entries, offset)
	}
	if err := <-receiveErrors; err != nil || !slices.Equal(laterEntries, entries[1:]) {
		t.Fatalf("the running consumer gets %v and error %v, expected %v", laterEntries, err, entries[1:])
	}
}

func TestArchivedEventsSurviveATrustAfterALostMajorityAndARestore(t *testing.T) {
	t.Parallel()
	const maxEventCount = 1_000_000
	archive, backupPath := t.TempDir(), filepath.Join(t.TempDir(), "events.packlog")
	d := deployCluster(t, 3, 0, eventLogFlag, "retention_bytes=1MiB", "archive_directory="+archive)
	ids, load := d.waitForPrimary(), d.startAppendLoad()
	for oldestLogOp := uint64(0); oldestLogOp <= 1; _, oldestLogOp = d.getFeedStatuses() {
		if load.waitForProgress(); load.getEventCount() > maxEventCount {
			t.Fatalf("the log starts at op 1 after %d events", maxEventCount)
		}
	}
	load.stopClients()
	d.waitUntilCommitsAreArchived()
	for _, id := range ids[:2] {
		d.powerOffMachine(id)
		require.NoError(t, os.RemoveAll(d.getDataDirectory(id)))
	}
	d.startNode(ids[0])
	d.startNode(ids[1])
	d.waitForStatusText(exitCodeUnavailable, "a majority of the disks is empty")
	d.runCommand(0, "recover", "--trust-disk", "--index", strconv.Itoa(ids[2].Index))
	d.waitUntilHealthy()
	expectedCount := load.getEventCount()
	requireAllEvents := func(d *deployment) {
		if entries := d.readEventLog(logclient.Offset{}); len(entries) != expectedCount {
			t.Fatalf("the log has %d events, expected %d", len(entries), expectedCount)
		}
	}
	requireAllEvents(d)
	d.runCommand(0, "backup", backupPath)
	d.terminateEveryNode()
	newArchive := filepath.Join(filepath.Dir(backupPath), "archive")
	requireAllEvents(startRestoredEventLog(t, newArchive, backupPath, "--archive", archive))
}

func TestTrustIsRefusedWhileTestWritesSucceed(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0)
	// The operator reaches only the admin listener of replica 0.
	cluster, path := *d.cluster, filepath.Join(t.TempDir(), config.FileName)
	cluster.Replicas = slices.Clone(cluster.Replicas)
	for index := 1; index < len(cluster.Replicas); index++ {
		host, _, err := net.SplitHostPort(cluster.Replicas[index].AdminAddress)
		require.NoError(t, err)
		cluster.Replicas[index].AdminAddress = net.JoinHostPort(host, strconv.Itoa(config.DefaultBasePort+9))
	}
	require.NoError(t, cluster.Save(path))
	requireText(t, d.runCommand(1, "recover", "--trust-disk", "--index", "0", "--config", path), "refusing to trust")
}
