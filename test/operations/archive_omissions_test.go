package operations_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestTailOmitsDiscardedEventsAfterAPruneOfTheRestoredHistory(t *testing.T) {
	t.Parallel()
	archive, backupPath := t.TempDir(), filepath.Join(t.TempDir(), "events.packlog")
	first := deployCluster(t, 3, 0, eventLogFlag, "archive_directory="+archive)
	first.runCommand(0, "backup", backupPath)
	keptOffset := first.appendTextEvent("kept")
	first.appendTextEvent("mistake")
	first.terminateEveryNode()
	second := startRestoredEventLog(t, archive, backupPath, "--to-op", keptOffset)
	second.terminateEveryNode() // Each start begins a new archive file.
	for _, id := range second.cluster.GetNodeIDs() {
		second.startNode(id)
	}
	second.waitUntilHealthy()
	second.compareStateHashes() // It writes a checkpoint.
	second.runCommand(0, "backup", backupPath+"2")
	second.runCommand(0, "prune-archive", backupPath+"2", archive)

	output := second.runCommand(1, "tail", "--archive", archive, "--from", keptOffset, expectAnyOpFlag)
	if !strings.Contains(output, "kept") || strings.Contains(output, "mistake") {
		t.Errorf("expected only the restored event in:\n%s", output)
	}
}

// waitForLoggedText returns the log file of replica id that holds text, and the offset of text in it.
func (d *deployment) waitForLoggedText(id config.NodeID, text string) (path string, offset int) {
	waitUntil(d.t, func() error {
		paths, err := filepath.Glob(filepath.Join(d.getDataDirectory(id), "log-*"))
		require.NoError(d.t, err)
		for _, path = range paths {
			content, _ := os.ReadFile(path)
			if offset = bytes.Index(content, []byte(text)); offset >= 0 {
				return nil
			}
		}
		return fmt.Errorf("no log file of %s holds %q", id, text)
	})
	return path, offset
}

func (d *deployment) corruptLoggedText(id config.NodeID, text string) {
	path, offset := d.waitForLoggedText(id, text)
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(d.t, err)
	_, err = file.WriteAt([]byte{^text[0]}, int64(offset))
	require.NoError(d.t, errors.Join(err, file.Sync(), file.Close()))
}

func TestCorruptRecordLeavesNoGapInTheArchive(t *testing.T) {
	t.Parallel()
	// The archive cannot be created while its parent is a file.
	volume := filepath.Join(t.TempDir(), "volume")
	require.NoError(t, os.WriteFile(volume, nil, 0o600))
	d := initializeCluster(t, 3, 0, eventLogFlag, "archive_directory="+filepath.Join(volume, "archive"))
	d.startAndBootstrap()
	id := config.NewReplicaID(0)
	d.appendTextEvent("corrupt record")
	d.runAppend(0, strings.Repeat("padding to a later block\n", 1000))
	d.appendTextEvent("last record")
	d.waitForLoggedText(id, "last record")
	d.corruptLoggedText(id, "corrupt record")
	require.NoError(t, os.Remove(volume))
	d.waitUntilCommitsAreArchived()

	d.runCommand(0, "verify", d.cluster.ArchiveDirectory, expectAnyOpFlag)
	waitUntil(t, func() error {
		output, exitCode := runPacklog(t, d.directory, "verify", d.cluster.GetArchiveDirectory(0), expectAnyOpFlag)
		if exitCode != 0 {
			return fmt.Errorf("the archive of %s lacks an op that its peers have:\n%s", id, output)
		}
		return nil
	})
	d.terminateNode(id)
	d.runCommand(0, "verify", d.getDataDirectory(id))
}

// setArchiveDirectory replaces the initial archive_directory in each cluster file.
func (d *deployment) setArchiveDirectory(archive string) {
	content, err := os.ReadFile(d.getConfigPath())
	require.NoError(d.t, err)
	content = bytes.Replace(content, []byte(d.cluster.ArchiveDirectory), []byte(archive), 1)
	require.NoError(d.t, os.WriteFile(d.getConfigPath(), content, 0o600))
	d.copyFiles(d.cluster.GetNodeIDs()...)
}

func (d *deployment) startWithArchiveDirectory(archive string) {
	d.setArchiveDirectory(archive)
	for _, id := range d.cluster.GetNodeIDs() {
		d.startNode(id)
	}
	d.waitUntilHealthy()
}

func TestVerifyRefusesAnArchiveThatTheClusterLeftDuringAFullStop(t *testing.T) {
	t.Parallel()
	first, second := filepath.Join(t.TempDir(), "archive"), t.TempDir()
	backupPath := filepath.Join(t.TempDir(), "events.packlog")
	d := deployCluster(t, 3, 0, eventLogFlag, "archive_directory="+first)
	d.runCommand(0, "backup", backupPath)
	d.terminateEveryNode()
	require.NoError(t, os.Rename(first, first+"-unmounted")) // No replica can record there that it has left.
	first += "-unmounted"
	d.startWithArchiveDirectory(second)
	expectedEnd := "--expect-through=" + d.appendTextEvent("later")
	d.terminateEveryNode()
	d.runCommand(0, "verify", expectedEnd, backupPath, first, second)
	requireText(t, d.runCommand(exitCodeCorrupt, "verify", expectedEnd, backupPath, first), "before the expected op")
	requireText(t, d.runCommand(1, "verify", backupPath, first), "pass --expect-through")
}

func TestArchiveOfAnIdleClusterReachesThePresentTime(t *testing.T) {
	t.Parallel()
	archive, backupPath := t.TempDir(), filepath.Join(t.TempDir(), "events.packlog")
	d := deployCluster(t, 3, 0, eventLogFlag, "archive_directory="+archive, "limits.session_idle_timeout=1s")
	d.runCommand(0, "backup", backupPath)
	// By then no session is left whose expiry would cause an op.
	expectedEnd := "--expect-through=" + time.Now().Add(5*time.Second).Format(time.RFC3339Nano)
	waitUntil(t, func() error {
		if output, exitCode := runPacklog(t, d.directory, "verify", expectedEnd, backupPath, archive); exitCode != 0 {
			return errors.New(output)
		}
		return nil
	})
}
