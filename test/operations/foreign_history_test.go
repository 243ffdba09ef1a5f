package operations_test

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

const shortRetentionSetting = "archive_retention = '1s'\n"

// startRehearsal returns a running event log, and a restore of its first event that shares its store.
func startRehearsal(t *testing.T) (original, rehearsal *lifecycle) {
	store := t.TempDir()
	settings := []string{eventLogFlag, getArchiveStoresSetting(store)}
	original = &lifecycle{archiveDirectory: store, deployment: deployCluster(t, 3, 0, settings...)}
	restoredOffset := original.appendTextEvent("common")
	original.waitUntilCommitsAreArchived()
	rehearsal = &lifecycle{archiveDirectory: store, deployment: initializeCluster(t, 3, 0, settings...)}
	for _, id := range rehearsal.getReplicaIDs() {
		output, exitCode := runPacklog(t, rehearsal.machines[id].directory, "restore", "--to-op", restoredOffset,
			"--config", config.FileName, "--index", strconv.Itoa(id.Index))
		if exitCode != 0 {
			t.Fatalf("restore has exit code %d: %s", exitCode, output)
		}
	}
	if pins := findPins(t, store); len(pins) != 1 {
		t.Fatalf("the restore has created the pins %q, expected one", pins)
	}
	rehearsal.startReplicas()
	return original, rehearsal
}

// expireCommittedOps sets a retention, and appends events until it has deleted the ops before the call.
func (l *lifecycle) expireCommittedOps() {
	l.restartWithClusterFile(func(content string) string { return shortRetentionSetting + content })
	for range 2 { // The second prune starts after the first has completed.
		commitOp := l.getHighestCommitOp()
		waitUntil(l.t, func() error {
			l.appendTextEvent("filler")
			return l.checkHasExpired(commitOp)
		})
	}
}

func TestRestoreRefusesTheClusterIDOfAStoreWithoutACheckpoint(t *testing.T) {
	t.Parallel()
	store := t.TempDir()
	d := deployCluster(t, 3, 0, eventLogFlag, getArchiveStoresSetting(store))
	offset := d.appendTextEvent("event")
	d.terminateEveryNode()
	if paths, err := filepath.Glob(filepath.Join(store, "*.checkpoint")); len(paths) > 0 || err != nil {
		t.Fatalf("the store has the checkpoints %q and error %v, expected neither", paths, err)
	}
	requireText(t, d.runCommand(1, "restore", "--to-op", offset), "has the archive's cluster ID")
}

func TestRehearsalDeletesNothingOfTheOriginal(t *testing.T) {
	t.Parallel()
	original, rehearsal := startRehearsal(t)
	offset := original.appendTextEvent("only in the original")
	original.compareStateHashes() // It writes a checkpoint.
	store, backupPath := original.archiveDirectory, filepath.Join(t.TempDir(), "original.packlog")
	original.runCommand(0, "backup", backupPath)
	expectedLine := original.runCommand(0, "tail", "--from", offset)

	rehearsal.expireCommittedOps()
	requireSameOutput(t, original.runCommand(0, "tail", "--archive", store, "--from", offset,
		"--to-op", strings.Split(offset, "-")[1]), expectedLine)
	requireText(t, original.runCommand(1, "tail", "--archive", store, expectAnyOpFlag), "--from with an offset")
	rehearsal.runCommand(0, "tail", fromOldestFlag, "--archive", store, expectAnyOpFlag)
	requireText(t, rehearsal.runCommand(1, "prune-archive", backupPath, store), "--earlier-history")
}

func findPins(t *testing.T, store string) []string {
	paths, err := filepath.Glob(filepath.Join(store, "*.pin"))
	require.NoError(t, err)
	return paths
}

func TestOriginalPrunesNothingThatARestoredClusterNeeds(t *testing.T) {
	t.Parallel()
	original, rehearsal := startRehearsal(t)
	store, backupPath := original.archiveDirectory, filepath.Join(t.TempDir(), "original.packlog")
	rehearsal.terminateEveryNode()
	require.NoError(t, os.Remove(findPins(t, store)[0])) // A restore by version 0.5 creates none.
	rehearsal.startReplicas()
	waitUntil(t, func() error {
		if len(findPins(t, store)) == 0 {
			return errors.New("the store has no pin")
		}
		return nil
	})
	original.restartWithClusterFile(func(content string) string { return content }) // It begins another file.
	original.appendTextEvent("only in the original")
	original.compareStateHashes() // It writes a checkpoint.
	original.runCommand(0, "backup", backupPath)
	const refusal = "after a restore or a forced quorum, and needs its files"
	requireText(t, original.runCommand(1, "prune-archive", backupPath, store), refusal)
	requireText(t, original.runCommand(1, "prune-archive", backupPath, store, "--offline"), refusal)
	original.terminateEveryNode()
	for _, id := range original.getReplicaIDs() {
		path := filepath.Join(original.machines[id].directory, config.FileName)
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, append([]byte(shortRetentionSetting), content...), 0o600))
		original.startNode(id)
	}
	original.waitForStatusText(exitCodeDegraded, refusal)
	requireText(t, rehearsal.runCommand(0, "tail"), "common")

	rehearsal.expireCommittedOps() // It then needs no inherited op, and releases its pin.
	original.waitUntilHealthy()
}

func (d *deployment) startReplicas() {
	for _, id := range d.getReplicaIDs() {
		d.startNode(id)
	}
	d.waitUntilHealthy()
}

func TestRestoredClusterReportsTheEventsThatTheOriginalPrunesWithoutAPin(t *testing.T) {
	t.Parallel()
	original, rehearsal := startRehearsal(t)
	requireText(t, rehearsal.runCommand(0, "tail", fromOldestFlag), "common")
	laterLine := rehearsal.runCommand(0, "tail", "--from", rehearsal.appendTextEvent("later"))
	rehearsal.terminateEveryNode()
	require.NoError(t, os.Remove(findPins(t, original.archiveDirectory)[0]))
	original.expireCommittedOps()
	for _, id := range rehearsal.getReplicaIDs() {
		rehearsal.startNode(id)
	}
	rehearsal.waitForPrimary()
	rehearsal.compareStateHashes() // Each replica lists the store after a checkpoint.
	rehearsal.waitForStatusText(2, missingOpsText)
	output, exitCode := runPacklog(t, rehearsal.directory, "tail", fromOldestFlag, "--timeout", "1s")
	if exitCode == 0 && !strings.Contains(output, "common") {
		t.Fatalf("tail omits the pruned event without an error:\n%s", output)
	}
	rehearsal.giveUpEarlierEvents()
	requireSameOutput(t, rehearsal.runCommand(0, "tail", fromOldestFlag), laterLine)
}

func TestImportTakesOnlyTheHistoriesThatTheClusterContinues(t *testing.T) {
	t.Parallel()
	original, rehearsal := startRehearsal(t)
	rehearsal.waitUntilCommitsAreArchived()
	copied, store := t.TempDir(), t.TempDir()
	other := deployCluster(t, 3, 0, eventLogFlag, getArchiveStoresSetting(store))
	other.appendTextEvent("other")
	other.terminateEveryNode()
	requireText(t, original.runCommand(exitCodeCorrupt, "archive", "import", store), "FOREIGN")
	original.terminateEveryNode()
	rehearsal.terminateEveryNode()
	require.NoError(t, os.CopyFS(copied, os.DirFS(original.archiveDirectory)))
	rehearsal.runCommand(0, "archive", "import", copied)
}

// A start marker tells the readers of the original that its absent ops were pruned.
func TestRehearsalMarksNoLostOpOfTheOriginalAsPruned(t *testing.T) {
	t.Parallel()
	store, backupPath := t.TempDir(), filepath.Join(t.TempDir(), "original.packlog")
	settings := []string{eventLogFlag, getArchiveStoresSetting(store)}
	original := deployCluster(t, 3, 0, settings...)
	original.appendTextEvent("lost")
	original.waitUntilCommitsAreArchived()
	original.compareStateHashes() // It writes a checkpoint.
	original.runCommand(0, "backup", backupPath)
	offset := original.appendTextEvent("kept")
	original.terminateEveryNode()
	original.runCommand(0, "prune-archive", backupPath, store, "--offline")
	findMarkers := func() []string {
		paths, err := filepath.Glob(filepath.Join(store, offset[:8]+"*.start"))
		require.NoError(t, err)
		return paths
	}
	require.NoError(t, os.Remove(findMarkers()[0])) // The store has now lost its first files.

	rehearsal := &lifecycle{archiveDirectory: store, deployment: initializeCluster(t, 3, 0, settings...)}
	rehearsal.restoreEachReplica("--to-op", offset, "--allow-missing-events")
	rehearsal.runCommand(0, "archive", "set-first-op", strings.Split(offset, "-")[1], "--yes")
	rehearsal.expireCommittedOps()
	if paths := findMarkers(); len(paths) > 0 {
		t.Fatalf("the rehearsal has created the markers %q of the original's history", paths)
	}
}
