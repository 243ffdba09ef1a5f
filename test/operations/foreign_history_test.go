package operations_test

import (
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/node/config"
)

const shortRetentionSetting = "archive_retention = '1s'\n"

// startRehearsal returns a running event log, and a restore of its first event that shares its store.
func startRehearsal(t *testing.T) (original, rehearsal *lifecycle) {
	store := t.TempDir()
	settings := []string{eventLogFlag, getArchiveStoresSetting(store)}
	original = &lifecycle{archiveDirectory: store, deployment: deployCluster(t, 3, 0, settings...)}
	restoredOp := strings.Split(original.appendTextEvent("common"), "-")[1]
	original.waitUntilCommitsAreArchived()
	rehearsal = &lifecycle{archiveDirectory: store, deployment: initializeCluster(t, 3, 0, settings...)}
	for _, id := range rehearsal.getReplicaIDs() {
		output, exitCode := runPacklog(t, rehearsal.machines[id].directory, "restore", "--to-op", restoredOp,
			"--config", config.FileName, "--index", strconv.Itoa(id.Index))
		if exitCode != 0 {
			t.Fatalf("restore has exit code %d: %s", exitCode, output)
		}
	}
	for _, id := range rehearsal.getReplicaIDs() {
		rehearsal.startNode(id)
	}
	rehearsal.waitUntilHealthy()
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
	op := strings.Split(d.appendTextEvent("event"), "-")[1]
	d.terminateEveryNode()
	if paths, err := filepath.Glob(filepath.Join(store, "*.checkpoint")); len(paths) > 0 || err != nil {
		t.Fatalf("the store has the checkpoints %q and error %v, expected neither", paths, err)
	}
	requireText(t, d.runCommand(1, "restore", "--to-op", op), "has the archive's cluster ID")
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
	rehearsal.runCommand(0, "tail", "--archive", store, expectAnyOpFlag)
	requireText(t, rehearsal.runCommand(1, "prune-archive", backupPath, store), "--earlier-history")
}

func TestRestoredClusterReportsTheEventsThatTheOriginalPrunes(t *testing.T) {
	t.Parallel()
	original, rehearsal := startRehearsal(t)
	requireText(t, rehearsal.runCommand(0, "tail"), "common")
	laterLine := rehearsal.runCommand(0, "tail", "--from", rehearsal.appendTextEvent("later"))
	original.expireCommittedOps()
	rehearsal.compareStateHashes() // Each replica lists the store after a checkpoint.
	rehearsal.waitForStatusText(2, missingOpsText)
	output, exitCode := runPacklog(t, rehearsal.directory, "tail", "--timeout", "1s")
	if exitCode == 0 && !strings.Contains(output, "common") {
		t.Fatalf("tail omits the pruned event without an error:\n%s", output)
	}
	rehearsal.giveUpEarlierEvents()
	requireSameOutput(t, rehearsal.runCommand(0, "tail"), laterLine)
}
