package operations_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/s3test"
)

func TestPrunesEraseTheVersionsOfABucketOrReportThem(t *testing.T) {
	t.Parallel()
	server := s3test.StartServer(t)
	server.EnableVersioning(t)
	server.SetFault(s3test.RefuseVersionDeletions)
	store, backupPath := server.GetURL("archive"), filepath.Join(t.TempDir(), "events.packlog")
	d := deployCluster(t, 3, 0, eventLogFlag, getArchiveStoresSetting(store))
	for range 2 {
		d.appendTextEvent("pruned")
		d.waitUntilCommitsAreArchived()
	}
	d.compareStateHashes() // It writes a checkpoint.
	d.runCommand(0, "backup", backupPath)
	d.appendTextEvent("kept")
	d.waitUntilCommitsAreArchived()
	requireText(t, d.runCommand(1, "prune-archive", backupPath, store), "their data is not erased")
	prunedKeys := server.ListNoncurrentKeys(t, "archive/")
	server.SetFault(nil)
	d.runCommand(0, "prune-archive", backupPath, store)
	if keys := server.ListNoncurrentKeys(t, "archive/"); len(prunedKeys) == 0 || slices.Contains(keys, prunedKeys[0]) {
		t.Fatalf("the noncurrent versions are %v, expected none of the pruned %v", keys, prunedKeys)
	}
	requireText(t, d.runCommand(0, "tail", "--from", "oldest", "--archive", store, expectAnyOpFlag), "kept")

	d.killAllNodes()
	server.SetFault(s3test.RefuseVersionDeletions)
	d = deployCluster(t, 3, 0, eventLogFlag, getArchiveStoresSetting(server.GetURL("expiring")), "archive_retention=2s")
	waitUntil(t, func() error {
		d.appendTextEvent("expired")
		if output, _ := runPacklog(t, d.directory, "status"); !strings.Contains(output, "their data is not erased") {
			return fmt.Errorf("the status does not report the kept versions:\n%s", output)
		}
		return nil
	})
	expiredKey := server.ListNoncurrentKeys(t, "expiring/")[0]
	server.SetFault(nil)
	waitUntil(t, func() error {
		d.appendTextEvent("expired")
		if slices.Contains(server.ListNoncurrentKeys(t, "expiring/"), expiredKey) {
			return fmt.Errorf("%s has a noncurrent version, expected none", expiredKey)
		}
		return nil
	})
}
