package operations_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestPrunedArchiveStillRestoresItsBackup(t *testing.T) {
	t.Parallel()
	archive := t.TempDir()
	d := deployCluster(t, 3, 0, "retention_bytes=1MiB", "archive_directory="+archive)
	backupPath, load := filepath.Join(d.directory, "sale.packlog"), d.startLoad()
	waitUntil(t, func() error {
		load.waitForProgress()
		require.NoError(t, os.RemoveAll(backupPath))
		d.runCommand(0, "backup", backupPath)
		output, exitCode := runPacklog(t, d.directory, "prune-archive", backupPath, archive, "--dry-run")
		if exitCode != 0 || !strings.Contains(output, ".archive") {
			return fmt.Errorf("no file is obsolete yet: %s", output)
		}
		return nil
	})
	requireText(t, d.runCommand(1, "prune-archive", d.getConfigPath(), archive), "cluster.toml")
	if output := d.runCommand(0, "prune-archive", backupPath, archive); strings.Contains(output, "Deleted files: 0") {
		t.Fatal("the dry run has deleted the files")
	}
	requireText(t, d.runCommand(0, "prune-archive", backupPath, archive), "Deleted files: 0")
	load.stopAndVerify()
	for _, id := range d.cluster.GetNodeIDs() {
		d.terminateNode(id)
	}
	d.runCommand(0, "verify", backupPath, archive)
	initializeCluster(t, 3, 0).runCommand(0, "restore", backupPath, "--archive", archive)
}
