package operations_test

import (
	"strconv"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/node/config"
)

func TestEventLogIsRestoredFromItsStoreToAnOpBeforeAPrune(t *testing.T) {
	t.Parallel()
	l := &lifecycle{archiveDirectory: t.TempDir()}
	settings := []string{eventLogFlag, getArchiveStoresSetting(l.archiveDirectory)}
	l.deployment = deployCluster(t, 3, 0, settings...)
	l.appendTextEvent("pruned")
	l.waitUntilCommitsAreArchived()
	l.compareStateHashes() // It writes a checkpoint.
	l.takeBackup(config.NewReplicaID(0))
	keptOffset := l.appendTextEvent("kept")
	l.runCommand(0, "prune-archive", l.backupPath, l.archiveDirectory)
	l.terminateEveryNode()
	requireText(t, l.runCommand(1, "restore", "--to-op", keptOffset), "has the archive's cluster ID")

	d := initializeCluster(t, 3, 0, settings...)
	var command string
	for _, id := range d.getReplicaIDs() {
		output, _ := runPacklog(t, d.machines[id].directory, "restore", "--to-op", keptOffset,
			"--config", config.FileName, "--index", strconv.Itoa(id.Index))
		command = requireSubmatch(t, output, `packlog (archive set-first-op .*)`)
		d.startNode(id)
	}
	d.waitForReplicaStatuses(func(status *replica.Status) bool { return status.State == "normal" })
	d.runCommand(0, strings.Fields(command)...)
	d.waitUntilHealthy()
	requireText(t, d.runCommand(0, "tail", fromOldestFlag), "kept")
}
