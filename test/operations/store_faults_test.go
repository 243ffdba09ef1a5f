package operations_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/testsupport/s3test"
)

var storeFaultRoundCount = flag.Int("store-fault-rounds", 1,
	"number of times that TestAcknowledgedDataSurvivesStoreFaults runs each fault")

// storeFault is a step of a lifecycle with a shared store. Its argument is the uploader.
type storeFault struct {
	name  string
	apply func(*lifecycle, config.NodeID)
}

var storeFaults = []storeFault{
	{"stop", (*lifecycle).restartReplica},
	{"kill", (*lifecycle).crashReplica},
	{"pause", (*lifecycle).pauseUploader},
	{"replace the disk", (*lifecycle).replaceReplicaDisk},
	{"lose the majority", (*lifecycle).loseMajority},
	{"force a quorum", (*lifecycle).forceQuorumFromOneDisk},
	{"fail the store", (*lifecycle).interruptArchives},
	{"swap the volume", (*lifecycle).swapVolume},
	{"prune", (*lifecycle).pruneArchive},
	{"prune by age", (*lifecycle).pruneByAge},
}

// The flag -lifecycle-seed selects the order of the faults.
func TestAcknowledgedDataSurvivesStoreFaults(t *testing.T) {
	t.Parallel()
	for suffix, usesS3 := range map[string]bool{"": false, " in S3": true} {
		t.Run("tickets"+suffix, func(t *testing.T) {
			t.Parallel()
			runStoreFaults(t, usesS3, rand.New(rand.NewPCG(*lifecycleSeed, 2)), &saleWorkload{})
		})
		t.Run("event log"+suffix, func(t *testing.T) {
			t.Parallel()
			runStoreFaults(t, usesS3, rand.New(rand.NewPCG(*lifecycleSeed, 3)), &eventWorkload{}, eventLogFlag)
		})
	}
}

// runStoreFaults also gives each machine a store of its own. Every restore loses those.
func runStoreFaults(t *testing.T, usesS3 bool, random *rand.Rand, workload lifecycleWorkload, settings ...string) {
	l := &lifecycle{
		random: random, workload: workload, volumeDirectory: t.TempDir(),
		archiveDirectory: filepath.Join(t.TempDir(), "store"),
	}
	if usesS3 {
		l.s3Server = s3test.StartServer(t)
		l.archiveDirectory = l.s3Server.GetURL("store")
	}
	l.settings = slices.Concat(settings, []string{
		fmt.Sprintf(`archive_stores=[%q, "local-store"]`, l.archiveDirectory), "retention_bytes=1MiB",
		"replica.checkpoint_interval_bytes=64KiB",
	})
	foreignNames := []string{"notes.archive", "upload-1.partial", "other/db.checkpoint", ".snapshot/store-id"}
	for _, name := range foreignNames {
		if usesS3 {
			require.NoError(t, objectstore.CreateIfMissing(objectstore.Open(l.archiveDirectory), name, []byte(name)))
			continue
		}
		path := filepath.Join(l.volumeDirectory, name)
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		require.NoError(t, os.WriteFile(path, []byte(name), 0o600))
	}
	l.deployment = initializeCluster(t, 3, 0, l.settings...)
	l.setArchiveAvailability(true)
	l.startAllNodes()
	workload.initializeState(l.deployment)
	var faults []storeFault
	for _, index := range random.Perm(*storeFaultRoundCount * len(storeFaults)) {
		faults = append(faults, storeFaults[index%len(storeFaults)])
	}
	disasters := []func(){l.restoreAfterGracefulStop, l.restoreAfterPowerLoss}
	disasterIndex := random.IntN(len(disasters))
	for clusterFaults := range slices.Chunk(faults, (len(storeFaults)+1)/2) {
		workload.startClients(l.deployment)
		workload.waitForProgress()
		l.takeBackup(l.drawReplica())
		for _, fault := range clusterFaults {
			uploader := l.waitForUploader()
			t.Logf("seed %d: %s; the uploader is %s", *lifecycleSeed, fault.name, uploader)
			fault.apply(l, uploader)
			l.waitUntilHealthy()
			workload.waitForProgress()
		}
		disasterIndex = (disasterIndex + 1) % len(disasters)
		disasters[disasterIndex]()
		workload.requireAcknowledgedData(l.deployment)
		l.compareStateHashes()
	}
	l.backupPath = ""
	l.restoreAfterPowerLoss()
	workload.requireAcknowledgedData(l.deployment)
	for _, name := range foreignNames {
		content, err := objectstore.Open(l.archiveDirectory).ReadObject(name, 0, objectstore.WholeObject)
		require.NoError(t, err)
		requireText(t, string(content), name)
	}
}

// pruneByAge kills id, fails the store and replaces the primary's disk while the cluster prunes. It then ends the
// retention, so that the first op is constant during the checks.
func (l *lifecycle) pruneByAge(id config.NodeID) {
	const setting = "archive_retention = '2s'\n"
	l.workload.requireAcknowledgedData(l.deployment)
	_, earlierFiles, err := l.listSharedStore()
	require.NoError(l.t, err)
	l.restartWithClusterFile(func(content string) string { return setting + content })
	l.waitForExpiry()
	l.interruptArchives(id)
	l.waitUntilHealthy()
	l.replaceReplicaDisk(l.waitForPrimary()[0])
	l.waitUntilHealthy()
	l.waitForExpiry()
	l.restartWithClusterFile(func(content string) string { return strings.TrimPrefix(content, setting) })
	if _, actual, err := l.listSharedStore(); err != nil || !slices.Equal(actual, earlierFiles) {
		l.t.Fatalf("the earlier histories have the files %v and error %v, expected %v", actual, err, earlierFiles)
	}
	output := l.runCommand(0, "archive", "status")
	firstOp, err := strconv.ParseUint(requireSubmatch(l.t, output, `First op: (\d+)`), 10, 64)
	require.NoError(l.t, err)
	l.workload.recordExpiry(firstOp - 1)
	l.workload.requireAcknowledgedData(l.deployment)
	l.takeBackup(id)
}

func (l *lifecycle) restartWithClusterFile(edit func(content string) string) {
	for _, id := range l.getReplicaIDs() {
		path := filepath.Join(l.machines[id].directory, config.FileName)
		content, err := os.ReadFile(path)
		require.NoError(l.t, err)
		require.NoError(l.t, os.WriteFile(path, []byte(edit(string(content))), 0o600))
		l.terminateNode(id)
		l.startAndWaitUntilVerified(id)
	}
	l.waitUntilHealthy()
}

// waitForExpiry waits until checkHasExpired holds for the ops that were committed before the call.
func (l *lifecycle) waitForExpiry() {
	commitOp := l.getHighestCommitOp()
	waitUntil(l.t, func() error { return l.checkHasExpired(commitOp) })
}

func (l *lifecycle) getHighestCommitOp() (commitOp uint64) {
	l.waitForReplicaStatuses(func(status *replica.Status) bool {
		commitOp = max(commitOp, status.CommitOp)
		return true
	})
	return commitOp
}

// listSharedStore returns the files of the present history, and those of the others.
func (l *lifecycle) listSharedStore() (own, others []storage.ArchiveFile, _ error) {
	var historyID wire.HistoryID
	l.waitForReplicaStatuses(func(status *replica.Status) bool {
		historyID = status.HistoryID
		return !historyID.IsZero()
	})
	files, err := storage.ListArchive(objectstore.Open(l.archiveDirectory))
	for _, file := range files {
		if file.HistoryID == historyID {
			own = append(own, file)
		} else {
			others = append(others, file)
		}
	}
	return own, others, err
}

// checkHasExpired fails if the shared store has a file of the present history that ends by commitOp.
func (l *lifecycle) checkHasExpired(commitOp uint64) error {
	files, _, err := l.listSharedStore()
	for _, file := range files {
		if file.LastOp <= commitOp {
			return fmt.Errorf("the store has %s, expected only files with ops after %d", file.GetName(), commitOp)
		}
	}
	return err
}

// mountVolume atomically points the path of the shared store to target.
func (l *lifecycle) mountVolume(target string) {
	require.NoError(l.t, os.Symlink(target, l.archiveDirectory+".next"))
	require.NoError(l.t, os.Rename(l.archiveDirectory+".next", l.archiveDirectory))
}

func (l *lifecycle) swapVolume(config.NodeID) {
	if l.s3Server != nil {
		l.s3Server.SetFault(s3test.ServeOtherBucket)
	} else {
		l.mountVolume(l.t.TempDir())
	}
	l.waitForReplicaStatuses(func(status *replica.Status) bool { return status.ArchiveError != "" })
	l.workload.waitForProgress()
	l.setArchiveAvailability(true)
}

func (l *lifecycle) drawOtherReplicas(id config.NodeID) []config.NodeID {
	others := slices.Delete(l.getReplicaIDs(), id.Index, id.Index+1)
	l.random.Shuffle(len(others), func(a, b int) { others[a], others[b] = others[b], others[a] })
	return others
}

// waitUntilReplicaHasArchived waits for the ops that id has committed before the call. It contacts no other replica.
func (l *lifecycle) waitUntilReplicaHasArchived(id config.NodeID) {
	adminClient := admin.NewClient(l.cluster, l.loadCredential(credentials.AdminClientName))
	defer adminClient.Close()
	initial, err := adminClient.GetStatus(l.t.Context(), id)
	require.NoError(l.t, err)
	waitUntil(l.t, func() error {
		status, err := adminClient.GetStatus(l.t.Context(), id)
		if err == nil && status.Replica.ArchivedOp < initial.Replica.CommitOp {
			return fmt.Errorf("%s has archived op %d, expected %d", id, status.Replica.ArchivedOp,
				initial.Replica.CommitOp)
		}
		return err
	})
}

// pauseUploader resumes id after a takeover, so that two replicas upload.
func (l *lifecycle) pauseUploader(id config.NodeID) {
	process := l.machines[id].process.Process
	require.NoError(l.t, process.Signal(syscall.SIGSTOP))
	l.workload.waitForProgress()
	l.waitUntilReplicaHasArchived(l.drawOtherReplicas(id)[0])
	require.NoError(l.t, process.Signal(syscall.SIGCONT))
}

// loseMajority requires that the remaining replica uploads its committed ops.
func (l *lifecycle) loseMajority(id config.NodeID) {
	others := l.drawOtherReplicas(id)
	l.killNode(id)
	l.killNode(others[0])
	l.waitUntilReplicaHasArchived(others[1])
	l.startNode(id)
	l.startNode(others[0])
}

// forceQuorumFromOneDisk keeps only the disk of id, which has every acknowledged op.
func (l *lifecycle) forceQuorumFromOneDisk(id config.NodeID) {
	l.workload.stopClients()
	l.waitUntilCommitsAreArchived()
	l.compareStateHashes()
	l.terminateEveryNode()
	for _, other := range l.drawOtherReplicas(id) {
		l.powerOffMachine(other)
		require.NoError(l.t, os.RemoveAll(l.getDataDirectory(other)))
	}
	l.forceQuorum(l.getReplicaIDs()...)
	l.waitUntilHealthy()
	l.workload.startClients(l.deployment)
}
