package operations_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"testing"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/logclient"
)

func getArchiveStoresSetting(directory string) string {
	return fmt.Sprintf("archive_stores=[%q]", directory)
}

func (d *deployment) waitForUploader() (id config.NodeID) {
	waitUntil(d.t, func() error {
		var recorded catalog.Catalog
		output, _ := runPacklog(d.t, d.directory, "archive", "status", "--json")
		if err := json.Unmarshal([]byte(output), &recorded); err != nil || len(recorded.Uploads) != 1 {
			return fmt.Errorf("the catalog is %s, expected one upload", output)
		}
		id = config.NewReplicaID(recorded.Uploads[0].ReplicaIndex)
		return nil
	})
	return id
}

func TestSharedStoreKeepsEverySaleAfterItsUploaderIsKilled(t *testing.T) {
	t.Parallel()
	store, backupPath := t.TempDir(), filepath.Join(t.TempDir(), "sale.packlog")
	d := deployCluster(t, 3, 0, getArchiveStoresSetting(store))
	load := d.startLoad()
	load.waitForProgress()
	d.runCommand(0, "backup", backupPath)
	uploader := d.waitForUploader()
	d.killNode(uploader)
	load.waitForProgress()
	waitUntil(t, func() error {
		if d.waitForUploader() == uploader {
			return fmt.Errorf("the uploader is still %s", uploader)
		}
		return nil
	})
	d.startNode(uploader)
	d.waitUntilHealthy()
	load.stopAndVerify()
	expected := d.runCommand(0, "tail")
	d.waitUntilCommitsAreArchived()
	d.killAllNodes()
	requireSameOutput(t, d.runCommand(0, "tail", "--archive", store, expectAnyOpFlag), expected)
	d.runCommand(0, "verify", backupPath, store, expectAnyOpFlag)
	restoreCluster(t, backupPath, "--archive", store).requireRestoredSale(load.getAcknowledgedCounts())
}

// The steps are those of docs/guide/archive.md.
func TestEventLogOfTheFourthReleaseMigratesToASharedStore(t *testing.T) {
	t.Parallel()
	oldArchive, store := filepath.Join(t.TempDir(), "old"), t.TempDir()
	backupPath := filepath.Join(t.TempDir(), "events.packlog")
	d := deployReleasedCluster(t, fourthReleaseCommit, 3, 0, eventLogFlag, "retention_bytes=1MiB",
		"archive_directory="+oldArchive)
	load := d.startAppendLoad()
	for oldestLogOp := uint64(0); oldestLogOp <= 10; _, oldestLogOp = d.getFeedStatuses() {
		load.waitForProgress() // Until only the release's archive has the first events.
	}
	load.stopClients()
	d.runCommand(0, "backup", backupPath)
	d.terminateEveryNode()
	d.upgradeStoppedCluster()
	d.waitForRulesVersion(wire.LatestRulesVersion)
	content, err := os.ReadFile(d.getConfigPath())
	require.NoError(t, err)
	content = regexp.MustCompile(`(?m)^archive_directory.*`).ReplaceAll(content, []byte(getArchiveStoresSetting(store)))
	require.NoError(t, os.WriteFile(d.getConfigPath(), content, 0o600))
	d.copyFiles(d.cluster.GetNodeIDs()...)
	for _, id := range d.cluster.GetNodeIDs() {
		d.terminateNode(id)
		d.startNode(id)
		d.waitUntilHealthy()
		d.appendTextEvent("after " + id.String())
	}
	expected := d.readEventLog(logclient.Offset{})
	load.requireWholeLog(expected[:len(expected)-len(d.cluster.Replicas)])

	unmountedStore := getArchiveStoresSetting(t.TempDir())
	requireText(t, d.runCommand(1, "archive", "import", oldArchive, "--set", unmountedStore), "mount its volume")
	d.runCommand(0, "archive", "import", oldArchive)
	d.runCommand(0, "verify", store, expectAnyOpFlag)
	requireText(t, d.runCommand(1, "verify", store), "pass --expect-through")
	requireText(t, d.runCommand(1, "archive", "remove", filepath.Dir(store)), "has no archive at")
	d.runCommand(0, "archive", "remove", oldArchive)
	require.NoError(t, os.RemoveAll(oldArchive))
	requireAllEvents := func(d *deployment) {
		if entries := d.readEventLog(expected[0].Offset); !slices.Equal(entries, expected) {
			t.Fatalf("the log has %d events, expected the same %d as before", len(entries), len(expected))
		}
	}
	requireAllEvents(d)
	d.waitUntilHealthy()
	d.terminateEveryNode()
	restored := initializeCluster(t, 3, 0, eventLogFlag, getArchiveStoresSetting(t.TempDir()))
	for _, id := range restored.cluster.GetNodeIDs() {
		restored.runCommand(0, "restore", expectAnyOpFlag, backupPath, "--archive", store,
			"--index", strconv.Itoa(id.Index), "--config", filepath.Join(restored.machines[id].directory,
				config.FileName))
		restored.startNode(id)
	}
	restored.waitUntilHealthy()
	requireAllEvents(restored)
}
