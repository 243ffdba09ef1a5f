package operations_test

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/testsupport/s3test"
)

var lifecycleSeed = flag.Uint64("lifecycle-seed", 1, "seed of the steps of TestAcknowledgedDataSurvivesItsLifecycle")

// lifecycle is a sequence of clusters with one archive, each of which is restored from its predecessor.
type lifecycle struct {
	*deployment
	random   *rand.Rand
	workload lifecycleWorkload
	settings []string
	// archiveDirectory has one symbolic link per replica, whose target is in volumeDirectory. A shared store is itself
	// a link to volumeDirectory.
	archiveDirectory, volumeDirectory string
	// s3Server is set if archiveDirectory and backupPath are S3 URLs.
	s3Server *s3test.Server
	// backupPath is the latest backup.
	backupPath string
}

func TestAcknowledgedDataSurvivesItsLifecycle(t *testing.T) {
	t.Parallel()
	t.Run("tickets", func(t *testing.T) {
		t.Parallel()
		runLifecycle(t, rand.New(rand.NewPCG(*lifecycleSeed, 0)), &saleWorkload{})
	})
	t.Run("event log", func(t *testing.T) {
		t.Parallel()
		runLifecycle(t, rand.New(rand.NewPCG(*lifecycleSeed, 1)), &eventWorkload{}, eventLogFlag)
	})
}

func runLifecycle(t *testing.T, random *rand.Rand, workload lifecycleWorkload, settings ...string) {
	l := &lifecycle{random: random, workload: workload, archiveDirectory: t.TempDir(), volumeDirectory: t.TempDir()}
	l.settings = slices.Concat(settings, []string{
		"archive_directory=" + l.archiveDirectory, "retention_bytes=1MiB", "replica.checkpoint_interval_bytes=64KiB",
	})
	l.deployment = initializeCluster(t, 3, 0, l.settings...)
	l.setArchiveAvailability(true, l.cluster.GetNodeIDs()...)
	l.startAllNodes()
	workload.initializeState(l.deployment)
	disasters := []func(){l.restoreAfterGracefulStop, l.restoreAfterPowerLoss, l.restoreFromOneArchive}
	for historyIndex, disasterIndex := range random.Perm(len(disasters)) {
		steps := []func(config.NodeID){l.restartReplica, l.crashReplica, l.replaceReplicaDisk, l.interruptArchives}
		if historyIndex != 1 { // The second history is lost before its first backup.
			steps = append(steps, l.takeBackup, l.pruneArchive)
		}
		workload.startClients(l.deployment)
		for _, stepIndex := range random.Perm(len(steps)) {
			id := l.drawReplica()
			t.Logf("seed %d, history %d: step %d on %s", *lifecycleSeed, historyIndex, stepIndex, id)
			workload.waitForProgress()
			steps[stepIndex](id)
			l.waitUntilHealthy()
		}
		workload.waitForProgress()
		t.Logf("seed %d, history %d: disaster %d", *lifecycleSeed, historyIndex, disasterIndex)
		disasters[disasterIndex]()
		workload.requireAcknowledgedData(l.deployment)
		l.compareStateHashes()
	}
}

func (l *lifecycle) drawReplica() config.NodeID {
	return config.NewReplicaID(l.random.IntN(len(l.cluster.Replicas)))
}

// setArchiveAvailability atomically points the archive of each of ids to its directory, or to a device file.
func (l *lifecycle) setArchiveAvailability(isAvailable bool, ids ...config.NodeID) {
	if l.s3Server != nil {
		fault := s3test.NewErrorFault(http.StatusServiceUnavailable, "ServiceUnavailable")
		if isAvailable {
			fault = nil
		}
		l.s3Server.SetFault(fault)
		return
	}
	if len(l.cluster.ArchiveStores) > 0 {
		target := os.DevNull
		if isAvailable {
			target = l.volumeDirectory
		}
		l.mountVolume(target)
		return
	}
	for _, id := range ids {
		target, link := os.DevNull, filepath.Join(l.volumeDirectory, "link")
		if isAvailable {
			target = filepath.Join(l.volumeDirectory, id.String())
			require.NoError(l.t, os.MkdirAll(target, 0o700))
		}
		require.NoError(l.t, os.Symlink(target, link))
		require.NoError(l.t, os.Rename(link, filepath.Join(l.archiveDirectory, id.String())))
	}
}

// waitUntilCommitsAreArchived waits for each replica to archive the ops that were acknowledged before the call.
func (d *deployment) waitUntilCommitsAreArchived() {
	var commitOp uint64
	d.waitForReplicaStatuses(func(status *replica.Status) bool {
		commitOp = max(commitOp, status.CommitOp)
		return true
	})
	d.waitForReplicaStatuses(func(status *replica.Status) bool { return status.ArchivedOp >= commitOp })
}

func (l *lifecycle) restartReplica(id config.NodeID) {
	l.terminateNode(id)
	l.workload.waitForProgress()
	l.startNode(id)
}

func (l *lifecycle) crashReplica(id config.NodeID) {
	l.killNode(id)
	l.workload.waitForProgress()
	l.startNode(id)
}

func (l *lifecycle) replaceReplicaDisk(id config.NodeID) {
	l.powerOffMachine(id)
	require.NoError(l.t, os.RemoveAll(l.getDataDirectory(id)))
	l.workload.waitForProgress()
	l.startNode(id)
}

// interruptArchives crashes replica id while the archives of all replicas fail.
func (l *lifecycle) interruptArchives(id config.NodeID) {
	l.setArchiveAvailability(false, l.cluster.GetNodeIDs()...)
	l.crashReplica(id)
	l.waitForReplicaStatuses(func(status *replica.Status) bool { return status.ArchiveError != "" })
	l.workload.waitForProgress()
	l.setArchiveAvailability(true, l.cluster.GetNodeIDs()...)
}

func (l *lifecycle) takeBackup(id config.NodeID) {
	l.backupPath = filepath.Join(l.t.TempDir(), "backup.packlog")
	if l.s3Server != nil {
		l.backupPath = l.s3Server.GetURL("backups" + l.backupPath)
	}
	l.runCommand(0, "backup", l.backupPath, "--index", strconv.Itoa(id.Index))
	l.waitUntilCommitsAreArchived()
	l.runCommand(0, "verify", expectAnyOpFlag, l.backupPath, l.archiveDirectory)
}

// pruneArchive prunes with new backups from replica id until that deletes a file.
func (l *lifecycle) pruneArchive(id config.NodeID) {
	for isPruned := false; !isPruned; l.workload.waitForProgress() {
		l.takeBackup(id)
		l.workload.requireAcknowledgedData(l.deployment)
		output := l.runCommand(0, "prune-archive", l.backupPath, l.archiveDirectory)
		isPruned = !strings.Contains(output, "Deleted files: 0")
		output = l.runCommand(0, "verify", expectAnyOpFlag, l.backupPath, l.archiveDirectory)
		checkpointOp, err := strconv.ParseUint(requireSubmatch(l.t, output, `with a checkpoint at op (\d+)`), 10, 64)
		require.NoError(l.t, err)
		l.workload.recordPrune(checkpointOp)
	}
}

func requireSubmatch(t *testing.T, text, pattern string) string {
	t.Helper()
	match := regexp.MustCompile(pattern).FindStringSubmatch(text)
	if match == nil {
		t.Fatalf("expected a match of %q in:\n%s", pattern, text)
	}
	return match[1]
}

func (l *lifecycle) restoreAfterGracefulStop() {
	l.terminateEveryNode()
	l.workload.stopClients()
	l.restoreNextCluster("--history")
}

func (l *lifecycle) restoreAfterPowerLoss() {
	l.workload.stopClients()
	l.waitUntilCommitsAreArchived()
	l.killAllNodes()
	l.restoreNextCluster("--history")
}

// restoreFromOneArchive leaves the archive of one replica, whose disk was replaced after the latest backup.
func (l *lifecycle) restoreFromOneArchive() {
	survivor := l.drawReplica()
	l.replaceReplicaDisk(survivor)
	l.waitUntilHealthy()
	l.workload.waitForProgress()
	l.workload.stopClients()
	l.waitUntilCommitsAreArchived()
	l.waitForArchivedBase(survivor)
	l.killAllNodes()
	for _, id := range l.cluster.GetNodeIDs() {
		if link := filepath.Join(l.archiveDirectory, id.String()); id != survivor { // An empty volume replaces it.
			require.NoError(l.t, errors.Join(os.Remove(link), os.Symlink(l.t.TempDir(), link)))
		}
	}
	l.restoreNextCluster("--history", "--allow-missing-events")
}

// waitForArchivedBase waits for a checkpoint from which the newest ops in the archive of id can be executed.
func (l *lifecycle) waitForArchivedBase(id config.NodeID) {
	directory := vfs.NewArchiveFileSystem(l.cluster.GetArchiveDirectory(id.Index))
	waitUntil(l.t, func() error {
		node := l.getStatus().Replicas[id.Index].Status
		if node == nil {
			return fmt.Errorf("%s gives no status", id)
		}
		ranges := []catalog.OpRange{{FirstOp: node.Replica.OldestOp, LastOp: catalog.MaxOp}}
		files, _ := storage.ListArchive(objectstore.NewDirectory(directory)) // The next listing returns the error.
		for _, file := range files {
			if file.HistoryID == node.Replica.HistoryID {
				ranges = append(ranges, catalog.OpRange{FirstOp: file.FirstOp, LastOp: file.LastOp})
			}
		}
		ranges = catalog.MergeOpRanges(ranges)
		firstOp := ranges[len(ranges)-1].FirstOp
		checkpoints, err := storage.ListArchivedCheckpoints(objectstore.NewDirectory(directory))
		if firstOp > 1 && !slices.ContainsFunc(checkpoints, func(checkpoint storage.ArchivedCheckpoint) bool {
			return checkpoint.HistoryID == node.Replica.HistoryID && checkpoint.Op+1 >= firstOp
		}) {
			return fmt.Errorf("the archive of %s has no checkpoint for the ops from %d", id, firstOp)
		}
		return err
	})
}

// restoreNextCluster follows docs/guide/backup.md. It adds each of allowedFlags only when an error names it.
func (l *lifecycle) restoreNextCluster(allowedFlags ...string) {
	l.deployment = initializeCluster(l.t, 3, 0, l.settings...)
	arguments := []string{"restore", expectAnyOpFlag, "--config", config.FileName}
	if l.backupPath != "" {
		arguments = append(arguments, l.backupPath)
	}
	for _, id := range l.cluster.GetNodeIDs() {
		for {
			output, exitCode := runPacklog(l.t, l.machines[id].directory,
				slices.Concat(arguments, []string{"--index", strconv.Itoa(id.Index)})...)
			if exitCode == 0 {
				break
			}
			index := slices.IndexFunc(allowedFlags, func(name string) bool {
				return strings.Contains(output, name) && !slices.Contains(arguments, name)
			})
			if index < 0 || id.Index > 0 {
				l.t.Fatalf("%q exited with %d on %s, expected 0:\n%s", arguments, exitCode, id, output)
			}
			if arguments = append(arguments, allowedFlags[index]); allowedFlags[index] == "--history" {
				arguments = append(arguments, requireSubmatch(l.t, output, `--history ([0-9a-f]+)`))
			}
		}
	}
	l.t.Logf("restored with %q", arguments)
	l.setArchiveAvailability(true, l.cluster.GetNodeIDs()...)
	for _, id := range l.cluster.GetNodeIDs() {
		l.startNode(id)
	}
	l.waitUntilHealthy()
}
