package operations_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestToolsFollowAForcedQuorum(t *testing.T) {
	t.Parallel()
	archive, backupPath := t.TempDir(), filepath.Join(t.TempDir(), "events.packlog")
	d := deployCluster(t, 3, 0, eventLogFlag, "archive_directory="+archive)
	d.runCommand(0, "backup", backupPath)
	keptOffset, ids := d.appendTextEvent("kept"), d.waitForPrimary()
	d.waitUntilCommitsAreArchived()
	d.terminateNode(ids[2])
	lostOffset := d.appendTextEvent("lost")
	d.waitUntilSomeStoreHas(archive, lostOffset)
	abandonedPath := filepath.Join(t.TempDir(), "abandoned.packlog")
	d.runCommand(0, "backup", abandonedPath)
	for _, id := range ids[:2] {
		d.powerOffMachine(id)
		require.NoError(t, os.RemoveAll(d.getDataDirectory(id)))
	}
	for _, id := range ids {
		d.startNode(id)
	}
	d.waitForStatusText(exitCodeUnavailable, "a majority of the disks is empty")
	d.runCommand(0, "recover", "--trust-disk", "--index", strconv.Itoa(ids[2].Index))
	d.waitUntilHealthy()
	expectedEnd := "--expect-through=" + d.appendTextEvent("forked")
	expected := d.runCommand(0, "tail")
	d.terminateEveryNode()

	output := d.runCommand(1, "tail", "--archive", archive, expectAnyOpFlag)
	requireSameOutput(t, d.runCommand(1, "tail", "--archive", archive, "--from", keptOffset, expectAnyOpFlag), output)
	keptLines, message, _ := strings.Cut(output, "packlog:")
	forkedLines := d.runCommand(0, "tail", "--archive", archive, expectedEnd,
		"--from", requireSubmatch(t, message, `continues with --from (\S+),`))
	requireSameOutput(t, keptLines+forkedLines, expected)
	requireText(t, d.runCommand(0, "tail", "--archive", archive, "--from", lostOffset, expectAnyOpFlag), `"lost"`)

	output = d.runCommand(1, "verify", backupPath, archive, expectedEnd)
	forkID := requireSubmatch(t, output, "--history ([0-9a-f]{32})")
	d.runCommand(0, "verify", backupPath, archive, expectedEnd, "--history", forkID)
	requireText(t, d.runCommand(1, "verify", abandonedPath, archive, expectedEnd, "--history", forkID),
		"does not contain the backup's last op")
	d = startRestoredEventLog(t, t.TempDir(), backupPath, "--archive", archive, "--history", forkID)
	requireSameOutput(t, d.runCommand(0, "tail"), expected)
	requireSameOutput(t, d.runCommand(0, "tail", "--from", keptOffset), expected)
}

func (d *deployment) waitUntilSomeStoreHas(archive, offset string) {
	waitUntil(d.t, func() error {
		output, exitCode := runPacklog(d.t, d.directory, "verify", archive, "--expect-through", offset)
		if exitCode != 0 {
			return errors.New(output)
		}
		return nil
	})
}

// forkEventLog begins a history without a loss.
func (d *deployment) forkEventLog() {
	d.waitUntilCommitsAreArchived()
	d.terminateEveryNode()
	for _, id := range d.getReplicaIDs()[1:] {
		d.powerOffMachine(id)
		require.NoError(d.t, os.RemoveAll(d.getDataDirectory(id)))
	}
	d.forceQuorum(d.getReplicaIDs()...)
	d.waitUntilHealthy()
}

func TestArchiveKeepsTheOffsetsOfForksWithoutTheFilesOfTheirParents(t *testing.T) {
	t.Parallel()
	store := t.TempDir()
	d := deployCluster(t, 3, 0, eventLogFlag, getArchiveStoresSetting(store))
	offsets := []string{d.appendTextEvent("first")}
	for _, text := range []string{"second", "third"} {
		d.forkEventLog()
		offsets = append(offsets, d.appendTextEvent(text))
	}
	expected := d.runCommand(0, "tail")
	d.terminateEveryNode()
	requireSameOutput(t, d.runCommand(0, "tail", "--archive", store, "--expect-through", offsets[2]), expected)

	paths, err := filepath.Glob(filepath.Join(store, offsets[0][:8]+"*"))
	require.NoError(t, err)
	for _, path := range paths {
		require.NoError(t, os.Remove(path))
	}
	requireSameOutput(t, d.runCommand(0, "tail", "--archive", store, "--expect-through", offsets[2]), expected)
	requireSameOutput(t, d.runCommand(0, "tail", "--archive", store, "--from", offsets[0], "--to-op",
		strings.Split(offsets[1], "-")[1]), strings.Join(strings.SplitAfter(expected, "\n")[:2], ""))

	paths, err = filepath.Glob(filepath.Join(store, offsets[2][:8]+"*"))
	require.NoError(t, err)
	restored := initializeCluster(t, 3, 0, eventLogFlag, getArchiveStoresSetting(t.TempDir()))
	restored.restoreEachReplica("--archive", store, "--history", filepath.Base(paths[0])[:32], "--to-op",
		strings.Split(offsets[0], "-")[1])
	expected = strings.SplitAfter(expected, "\n")[0] +
		restored.runCommand(0, "tail", "--from", restored.appendTextEvent("restored"))
	requireSameOutput(t, restored.runCommand(0, "tail"), expected)
	requireSameOutput(t, restored.runCommand(0, "tail", "--from", offsets[0]), expected)
	restored.runCommand(2, "tail", "--from", offsets[1])
}

func TestArchiveOmitsAForkThatARestoreHasUndone(t *testing.T) {
	t.Parallel()
	store := t.TempDir()
	d := deployCluster(t, 3, 0, eventLogFlag, getArchiveStoresSetting(store))
	keptOffset := strings.Split(d.appendTextEvent("kept"), "-")
	d.forkEventLog()
	d.appendTextEvent("discarded")
	d.terminateEveryNode()
	paths, err := filepath.Glob(filepath.Join(store, keptOffset[0]+"*"))
	require.NoError(t, err)
	restored := initializeCluster(t, 3, 0, eventLogFlag, getArchiveStoresSetting(store))
	restored.restoreEachReplica("--history", filepath.Base(paths[0])[:32], "--to-op", keptOffset[1])
	lastOffset := restored.appendTextEvent("restored")
	expected := restored.runCommand(0, "tail")
	restored.terminateEveryNode()
	requireSameOutput(t, restored.runCommand(0, "tail", "--archive", store, "--expect-through", lastOffset), expected)
}

// restoreEachReplica runs restore with arguments on each machine, and starts the replicas.
func (d *deployment) restoreEachReplica(arguments ...string) {
	for _, id := range d.getReplicaIDs() {
		output, exitCode := runPacklog(d.t, d.machines[id].directory, slices.Concat([]string{"restore", "--config",
			config.FileName, "--index", strconv.Itoa(id.Index)}, arguments)...)
		if exitCode != 0 {
			d.t.Fatalf("restore has exit code %d: %s", exitCode, output)
		}
	}
	d.startReplicas()
}

func TestOfflinePruneOfAnAbandonedBranchRespectsThePinOfTheFork(t *testing.T) {
	t.Parallel()
	store, backupPaths := t.TempDir(), map[string]string{}
	d := deployCluster(t, 3, 0, eventLogFlag, getArchiveStoresSetting(store))
	takeBackup := func(text string) {
		d.waitUntilSomeStoreHas(store, d.appendTextEvent(text))
		d.compareStateHashes() // It writes a checkpoint.
		backupPaths[text] = filepath.Join(t.TempDir(), text)
		d.runCommand(0, "backup", backupPaths[text])
	}
	takeBackup("kept")
	ids := d.waitForPrimary()
	d.terminateNode(ids[2])
	takeBackup("lost")
	for _, id := range ids[:2] {
		d.powerOffMachine(id)
		require.NoError(t, os.RemoveAll(d.getDataDirectory(id)))
	}
	for _, id := range ids {
		d.startNode(id)
	}
	d.waitForStatusText(exitCodeUnavailable, "a majority of the disks is empty")
	d.runCommand(0, "recover", "--trust-disk", "--index", strconv.Itoa(ids[2].Index))
	d.waitUntilHealthy()
	d.appendTextEvent("forked")
	d.waitUntilCommitsAreArchived()
	waitUntil(t, func() error {
		if len(findPins(t, store)) == 0 {
			return errors.New("the store has no pin")
		}
		return nil
	})
	requireText(t, d.runCommand(1, "prune-archive", backupPaths["kept"], store, "--offline"), "--earlier-history")
	requireText(t, d.runCommand(1, "prune-archive", backupPaths["lost"], store, "--offline", "--earlier-history"),
		".pin")
	d.runCommand(0, "prune-archive", backupPaths["kept"], store, "--offline", "--earlier-history")
}

func TestContinuationOfAnArchivedHistoryNamesThePrunedOps(t *testing.T) {
	t.Parallel()
	store, backupPath := t.TempDir(), filepath.Join(t.TempDir(), "fork.packlog")
	d := deployCluster(t, 3, 0, eventLogFlag, getArchiveStoresSetting(store))
	offset := d.appendTextEvent("first")
	d.forkEventLog()
	for range 2 { // Each begins another file.
		d.appendTextEvent("pruned")
		d.waitUntilCommitsAreArchived()
	}
	d.compareStateHashes() // It writes a checkpoint.
	d.runCommand(0, "backup", backupPath)
	d.runCommand(0, "prune-archive", backupPath, store)
	d.terminateEveryNode()
	requireText(t, d.runCommand(1, "tail", "--archive", store, "--from", offset), "are pruned or missing, and the log")
}
