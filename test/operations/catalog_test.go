package operations_test

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/execution/system"
	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func (d *deployment) waitForArchiveErrorMetric(expectedValue string) {
	d.t.Helper()
	waitUntil(d.t, func() error {
		value := requireSubmatch(d.t, d.scrapeMetrics(), `(?m)^packlog_replica_archive_error\S* (\d)`)
		if value != expectedValue {
			return fmt.Errorf("archive_error is %s, expected %s", value, expectedValue)
		}
		return nil
	})
}

func TestOtherArchiveVolumeIsAnErrorUntilItsLossIsAccepted(t *testing.T) {
	t.Parallel()
	backupPath, archive, _ := backUpEventLog(t)
	d := startRestoredEventLog(t, archive, backupPath) // No log has the event now.
	laterLine := d.runCommand(0, "tail", "--from", d.appendTextEvent("later"))
	d.terminateEveryNode()
	require.NoError(t, errors.Join(os.RemoveAll(archive), os.Mkdir(archive, 0o700)))
	for _, id := range d.cluster.GetNodeIDs() {
		d.startNode(id)
	}
	d.waitForStatusText(2, "packlog archive remove")
	requireText(t, d.runCommand(1, "tail", fromOldestFlag, "--timeout", "1s"), "mount its volume")
	waitUntil(t, func() error {
		output, exitCode := runPacklog(t, d.directory, "archive", "status")
		const expected = "unknown: replica-0 cannot list its archive"
		if exitCode != 2 || !strings.Contains(output, expected) {
			return fmt.Errorf("the exit code is %d and the output %q, expected 2 and %q", exitCode, output, expected)
		}
		return nil
	})
	requireText(t, d.runCommand(1, "archive", "remove", archive+"/other"), "has no archive at")
	d.removeArchiveWithItsOps(archive)
	d.waitForStatusText(2, missingOpsText)
	d.waitForArchiveErrorMetric("1")
	d.giveUpEarlierEvents()
	d.waitUntilHealthy()
	d.waitForArchiveErrorMetric("0")
	requireSameOutput(t, d.runCommand(0, "tail", fromOldestFlag), laterLine)
}

func TestFirstOpPassesARecordThatIsCorruptOnEveryReplica(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0, eventLogFlag)
	corruptOffset := d.appendTextEvent("corrupt-event")
	d.compareStateHashes() // It writes a checkpoint.
	firstOp := fmt.Sprint(d.getStatus().Replicas[0].Status.Replica.CheckpointOp + 1)
	d.terminateEveryNode()
	for _, id := range d.cluster.GetNodeIDs() {
		d.corruptLoggedText(id, "corrupt-event")
		d.startNode(id)
	}
	d.waitForPrimary()
	d.runCommand(1, "tail", fromOldestFlag, "--timeout", "2s")
	d.waitForStatusText(2, missingOpsText)
	requireText(t, d.runCommand(1, "archive", "set-first-op", firstOp), "--yes")
	requireText(t, d.runCommand(1, "archive", "set-first-op", "1000000000", "--yes"), "rejected")
	d.runCommand(0, "archive", "set-first-op", firstOp, "--yes")
	d.appendTextEvent("later")
	requireText(t, d.runCommand(0, "tail", fromOldestFlag), "later")
	requireText(t, d.runCommand(2, "tail", "--from", corruptOffset), "given up")
	for range 2 {
		d.waitUntilHealthy()
		d.compareStateHashes() // The checkpoint before firstOp must outlast later ones.
	}
	requireText(t, d.runCommand(0, "archive", "status"), "First op: "+firstOp)
}

func TestOnlyAReplicaOrAnAdminEditsTheCatalog(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 1)
	gateway, err := credentials.LoadNode(d.cluster.CredentialsDirectory, config.NewGatewayID(0))
	require.NoError(t, err)
	body, err := system.Op{EditCatalog: &catalog.Edit{PruneLog: &catalog.PruneLog{FirstOp: 2}}}.Encode()
	require.NoError(t, err)
	for _, credential := range []*credentials.Client{gateway.NewMonitorClient(), d.loadCredential("consumer")} {
		client := admin.NewClient(d.cluster, credential)
		err := client.CallWithBody(t.Context(), d.waitForPrimary()[0], http.MethodPost, "/v1/catalog-edits", body, nil)
		client.Close()
		require.ErrorText(t, err, "is not that of a replica")
	}
}

func TestUpgradeAsksNothingAboutWhatTheReleaseHasRecorded(t *testing.T) {
	t.Parallel()
	first, second := filepath.Join(t.TempDir(), "archive"), t.TempDir()
	backupPath := filepath.Join(t.TempDir(), "events.packlog")
	d := deployReleasedCluster(t, fourthReleaseCommit, 3, 0, eventLogFlag, "archive_directory="+first,
		"retention_bytes=1MiB")
	restartWithCheckpoint := func(archive string) { // Each start begins a new log file and a new archive file.
		d.terminateEveryNode()
		d.startWithArchiveDirectory(archive)
		d.compareStateHashes()
	}
	d.appendTextEvent("pruned")
	restartWithCheckpoint(first)
	d.runCommand(0, "backup", backupPath)
	d.runCommand(0, "prune-archive", backupPath, first)
	expectedLine := d.runCommand(0, "tail", "--from", d.appendTextEvent("kept"))
	restartWithCheckpoint(second)
	d.terminateEveryNode()
	d.upgradeStoppedCluster()
	for _, id := range d.cluster.GetNodeIDs() {
		waitUntil(t, func() error {
			if paths, err := filepath.Glob(filepath.Join(d.getDataDirectory(id), "archive-*")); len(paths) > 0 {
				return errors.Join(err, fmt.Errorf("the markers %q remain", paths))
			}
			return nil
		})
		d.restartWithEmptyDisk(id)
		d.waitUntilHealthy()
		requireSameOutput(t, d.runCommand(0, "tail", fromOldestFlag), expectedLine)
	}
	requireText(t, d.runCommand(0, "archive", "status"), first)
}
