package operations_test

import (
	"context"
	"errors"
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

func (d *deployment) forceQuorum(ids ...config.NodeID) {
	d.t.Helper()
	d.forceQuorumWithFlags(ids)
}

func (d *deployment) forceQuorumWithFlags(ids []config.NodeID, flags ...string) {
	d.t.Helper()
	for _, id := range ids {
		d.startNode(id)
	}
	waitUntil(d.t, func() error {
		for _, id := range ids {
			if report := d.getStatus().Replicas[id.Index]; report.Status == nil {
				return errors.New(report.Error)
			}
		}
		return nil
	})
	requireText(d.t, d.runCommand(0, append([]string{"recover", "--trust-disk"}, flags...)...), "has begun")
}

// One disk is lost, one machine is absent, and the survivor starts last.
func TestForcedQuorumNeedsASurvivorAndIsSafeToRepeat(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0)
	ids := d.waitForPrimary()
	canceledCtx, cancel := context.WithCancel(t.Context())
	cancel()
	abandonedClient := d.connectClient("sales")
	d.killNode(ids[2])
	require.NoError(t, d.connectClient("sales").Close()) // The other logs are now longer.
	for _, id := range ids {
		d.powerOffMachine(id)
	}
	_ = abandonedClient.Shutdown(canceledCtx) // Its session stays in the log.
	survivorID, emptyID := ids[0], ids[1]
	require.NoError(t, os.RemoveAll(d.getDataDirectory(emptyID)))
	d.startNode(emptyID)
	d.waitForStatusText(exitCodeUnavailable, "no peer with data is connected")
	arguments := []string{"recover", "--trust-disk", "--index", strconv.Itoa(emptyID.Index)}
	requireText(t, d.runCommand(1, arguments...), "reaches no replica with data")

	d.forceQuorum(survivorID)
	requireText(t, d.runCommand(0, arguments...), "no history was begun")
	d.startNode(ids[2])
	d.waitUntilHealthy()
	d.compareStateHashes()
	if sessionCount := d.getStatus().SessionCount; sessionCount != 0 {
		t.Fatalf("the fork has %d sessions, expected 0", sessionCount)
	}
}

// Two disks are rolled back to the first event, and the only one with the second event is absent.
func TestForcedQuorumOfOldDisksEndsOnlyWhatFollowsTheFork(t *testing.T) {
	t.Parallel()
	archive, backupPath := t.TempDir(), filepath.Join(t.TempDir(), "events.packlog")
	d := deployCluster(t, 3, 0, eventLogFlag, "archive_directory="+archive)
	keptOffset := d.runAppend(0, "kept\n", "--idempotency-key=kept")
	d.runCommand(0, "backup", backupPath)
	ids, copies := d.waitForPrimary(), map[config.NodeID]string{}
	for _, id := range ids[1:] {
		d.killNode(id)
		copies[id] = d.copyDataDirectory(id)
		d.startNode(id)
	}
	d.waitUntilHealthy()
	d.runAppend(0, "lost\n")
	d.waitUntilCommitsAreArchived()
	subscription, err := d.subscribeToEvents(logclient.SubscribeConfig{})
	require.NoError(t, err)
	defer subscription.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 2*waitTimeout)
	defer cancel()
	var before []eventlog.Entry
	for len(before) < 2 {
		batch, err := subscription.Receive(ctx)
		require.NoError(t, err)
		before = append(before, batch.Changes...)
	}
	for _, id := range ids {
		d.powerOffMachine(id)
	}
	for id, directory := range copies {
		d.replaceDataDirectory(id, directory)
	}
	d.forceQuorum(ids[1:]...)
	d.runAppend(0, "new\n")
	requireSameOutput(t, d.runAppend(0, "kept\n", "--idempotency-key=kept"), keptOffset)

	for err == nil {
		var batch logclient.ChangeBatch[eventlog.Entry]
		if batch, err = subscription.Receive(ctx); len(batch.Changes) > 0 {
			t.Fatalf("the consumer of the lost event gets %v, expected an error", batch.Changes)
		}
	}
	require.ErrorIs(t, err, logclient.ErrOffsetNotRetained, "a forced quorum has abandoned")
	d.runCommand(exitCodeNotRetained, "tail", "--after", before[1].Offset.String())
	after := d.readEventLog(before[0].Offset)
	if len(after) != 2 || after[0] != before[0] || after[1].Event == before[1].Event {
		t.Fatalf("the new history has the events %v, expected the first of %v and a new one", after, before)
	}
	d.startNode(ids[0])
	d.waitForStatusText(exitCodeDegraded, "may have the only copy of acknowledged ops")
	d.killNode(ids[0])
	d.replaceDataDirectory(ids[0], t.TempDir())
	d.startNode(ids[0])
	d.waitUntilHealthy()
	d.waitUntilCommitsAreArchived()
	forkID := d.getStatus().Replicas[0].Status.Replica.HistoryID
	d.terminateEveryNode()

	restored := startRestoredEventLog(t, filepath.Join(t.TempDir(), "archive"), backupPath, "--archive", archive,
		"--history", forkID.String())
	if actual := restored.readEventLog(logclient.Offset{}); !slices.Equal(actual, after) {
		t.Fatalf("the backup from before the fork restores the events %v, expected %v", actual, after)
	}
}

func TestSnapshotOfASealThatAForcedQuorumHasConsumedIsRefused(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0)
	ids := d.waitForPrimary()
	witness, sealed, absent := ids[0], ids[1], ids[2]
	d.killNode(absent)
	d.recreateContainer(sealed)
	snapshot := d.copyDataDirectory(sealed)
	d.killNode(witness)
	d.forceQuorum(sealed, absent)

	d.powerOffMachine(sealed)
	d.killNode(absent)
	d.replaceDataDirectory(sealed, snapshot)
	d.startNode(sealed)
	d.startNode(witness)
	d.waitForLogText(sealed, "ignoring the seal")
	d.waitForStatusText(exitCodeUnavailable, sealed.String()+" cannot be verified without "+absent.String())
}
