package operations_test

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/execution/system"
	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/testsupport/s3test"
	"github.com/palomar-seats/packlog/logclient"
)

// machineStore is a store that no other replica can read, because each has its own working directory.
const machineStore = "/proc/self/cwd/archive"

func (d *deployment) getMachineStore(id config.NodeID) string {
	return filepath.Join(d.machines[id].directory, filepath.Base(machineStore))
}

// removeArchiveWithItsOps requires that the removal is refused, and then gives up the ops that the refusal names.
func (d *deployment) removeArchiveWithItsOps(path string) {
	d.t.Helper()
	ops := requireSubmatch(d.t, d.runCommand(1, "archive", "remove", path), `--allow-missing-ops (\d+-\d+)`)
	requireText(d.t, d.runCommand(0, "archive", "remove", path, "--allow-missing-ops", ops), "Removed the archive")
}

// deployRecycledEventLog returns a cluster whose first events are in no log, if it has an archive.
func deployRecycledEventLog(t *testing.T, settings ...string) (*deployment, *appendLoad) {
	d := deployCluster(t, 3, 0, append(settings, eventLogFlag, "retention_bytes=1MiB")...)
	return d, d.appendBeyondRetention(len(settings) > 0)
}

func (d *deployment) appendBeyondRetention(hasArchive bool) *appendLoad {
	const minEventCount = 40_000 // More than one segment.
	load := d.startAppendLoad()
	for oldestLogOp := uint64(0); load.getEventCount() < minEventCount || hasArchive && oldestLogOp <= 10; {
		load.waitForProgress()
		_, oldestLogOp = d.getFeedStatuses()
	}
	load.stopClients()
	d.waitUntilHealthy()
	return load
}

// replaceVoters adds a learner for each of the first three replicas, and promotes them.
func (d *deployment) replaceVoters(waitForLearners func()) {
	for range 3 {
		d.addLearner()
	}
	waitForLearners()
	d.changeMembers("promote", "3", "4", "5", "--demote", "0,1,2")
}

func (d *deployment) removeFirstReplicas(flags ...string) {
	d.changeMembers(append([]string{"remove", "0", "1", "2"}, flags...)...)
	for index := range 3 {
		d.killNode(config.NewReplicaID(index))
	}
}

func TestEveryEventSurvivesTheReplacementOfEachMachine(t *testing.T) {
	t.Parallel()
	for name, settings := range map[string][]string{
		"store on each machine": {getArchiveStoresSetting(machineStore)}, "no archive": nil,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d, load := deployRecycledEventLog(t, settings...)
			for _, id := range d.cluster.GetNodeIDs() {
				d.powerOffMachine(id)
				d.provisionMachine(id)
				d.startNode(id)
				if settings != nil {
					d.runCommand(0, "archive", "remove", machineStore)
				}
				d.waitUntilHealthy()
			}
			d.replaceVoters(d.waitUntilHealthy)
			d.removeFirstReplicas()
			entries := d.readEventLog(logclient.Offset{})
			load.requireWholeLog(entries)
			if settings != nil {
				d.requireStoreHasEvents(d.getMachineStore(config.NewReplicaID(5)), len(entries))
			}
		})
	}
}

func (d *deployment) requireStoreHasEvents(store string, expectedCount int) {
	d.t.Helper()
	d.runCommand(0, "verify", store, expectAnyOpFlag)
	output := d.runCommand(0, "tail", "--archive", store, expectAnyOpFlag)
	if count := strings.Count(output, "\n"); count != expectedCount {
		d.t.Fatalf("%s has %d events, expected %d", store, count, expectedCount)
	}
}

func TestEveryEventSurvivesTheReplacementOfEachSharedStore(t *testing.T) {
	t.Parallel()
	directory, bucket := filepath.Join(t.TempDir(), "archive"), s3test.StartServer(t).GetURL("archive")
	d, load := deployRecycledEventLog(t, fmt.Sprintf("archive_stores=[%q,%q]", directory, bucket))
	for _, url := range []string{directory, bucket} {
		d.terminateEveryNode()
		store := objectstore.Open(url)
		names, err := store.ListObjects()
		require.NoError(t, err)
		for _, name := range names {
			require.NoError(t, store.DeleteObject(name))
		}
		for _, id := range d.cluster.GetNodeIDs() {
			d.startNode(id)
		}
		d.waitForStatusText(2, "packlog archive remove")
		d.runCommand(0, "archive", "remove", url)
		d.waitUntilHealthy()
	}
	entries := d.readEventLog(logclient.Offset{})
	load.requireWholeLog(entries)
	d.requireStoreHasEvents(bucket, len(entries))
}

func TestUpgradeFillsTheStoreThatTheFifthReleaseLeftIncomplete(t *testing.T) {
	t.Parallel()
	d := deployReleasedCluster(t, fifthReleaseCommit, 3, 0, eventLogFlag, "retention_bytes=1MiB",
		getArchiveStoresSetting(machineStore))
	load, replaced := d.appendBeyondRetention(true), config.NewReplicaID(0)
	d.restartWithEmptyDisk(replaced, d.getMachineStore(replaced))
	d.runCommand(0, "archive", "remove", machineStore)
	d.waitUntilHealthy()
	d.terminateEveryNode()
	d.upgradeStoppedCluster()
	d.waitForRulesVersion(wire.LatestRulesVersion)
	d.waitUntilHealthy()
	d.requireStoreHasEvents(d.getMachineStore(replaced), load.getEventCount())
}

func TestReplacementOfOneStoreAcceptsNoLoss(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0, "retention_bytes=1MiB", getArchiveStoresSetting(machineStore))
	d.newSeatCycler().cycleUntil(func() bool {
		_, oldestLogOp := d.getFeedStatuses()
		return oldestLogOp > 1
	})
	expected, id := d.runCommand(0, "tail", fromOldestFlag), config.NewReplicaID(0)
	d.restartWithEmptyDisk(id, d.getMachineStore(id))
	output := d.runCommand(0, "archive", "remove", machineStore)
	requireText(t, output, "Removed the archive "+machineStore+" of replica-0")
	requireText(t, output, "Kept the archive "+machineStore+" of replica-1")
	d.waitUntilHealthy()
	if output := d.runCommand(0, "archive", "status"); strings.Contains(output, "Accepted loss") {
		t.Fatalf("the catalog has a gap:\n%s", output)
	}
	requireSameOutput(t, d.runCommand(0, "tail", "--archive", d.getMachineStore(id), expectAnyOpFlag), expected)
}

// setArchiveStore makes url the only element of archive_stores in the operator's cluster file.
func (d *deployment) setArchiveStore(url string) {
	content, err := os.ReadFile(d.getConfigPath())
	require.NoError(d.t, err)
	setting := []byte(getArchiveStoresSetting(url))
	content = regexp.MustCompile(`(?m)^archive_stores.*`).ReplaceAllLiteral(content, setting)
	require.NoError(d.t, os.WriteFile(d.getConfigPath(), content, 0o600))
}

// moveArchiveStore is setArchiveStore with a restart of the nodes ids.
func (d *deployment) moveArchiveStore(url string, ids ...config.NodeID) {
	d.setArchiveStore(url)
	d.copyFiles(ids...)
	for _, id := range ids {
		d.terminateNode(id)
		d.startNode(id)
		d.waitUntilHealthy()
	}
}

func TestArchiveRemoveRefusesAStoreThatAReplicaStillWrites(t *testing.T) {
	t.Parallel()
	for name, oldStore := range map[string]string{"shared store": t.TempDir(), "store on each machine": machineStore} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d, newStore := deployCluster(t, 3, 0, eventLogFlag, getArchiveStoresSetting(oldStore)), t.TempDir()
			d.appendTextEvent("before the move")
			for _, id := range d.cluster.GetNodeIDs() {
				requireText(t, d.runCommand(1, "archive", "remove", oldStore), id.String()+" still writes the archive")
				requireText(t, d.runCommand(0, "archive", "status"), "Archive of replica-0: "+oldStore)
				d.moveArchiveStore(newStore, id)
			}
			output := d.runCommand(0, "archive", "remove", oldStore)
			requireText(t, output, "Removed the archive "+oldStore+" of replica-2")
		})
	}
}

func TestArchiveRemoveRefusesBesideASilentReplicaThatHasNotMoved(t *testing.T) {
	t.Parallel()
	for name, oldStore := range map[string]string{"shared store": t.TempDir(), "store on each machine": machineStore} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := deployCluster(t, 3, 0, eventLogFlag, getArchiveStoresSetting(oldStore))
			d.appendTextEvent("before the move")
			d.moveArchiveStore(t.TempDir(), config.NewReplicaID(0), config.NewReplicaID(1))
			d.terminateNode(config.NewReplicaID(2))
			d.appendTextEvent("after the stop")
			requireText(t, d.runCommand(1, "archive", "remove", oldStore), "replica-2 may still write the archive")
		})
	}
}

func TestArchiveStatusCountsNoRemovedStore(t *testing.T) {
	t.Parallel()
	oldArchive := t.TempDir()
	d, _ := deployRecycledEventLog(t, "archive_directory="+oldArchive)
	d.terminateEveryNode()
	hideFirstFiles(t, filepath.Join(oldArchive, "replica-*"))
	d.setArchiveDirectory(t.TempDir())
	for _, id := range d.cluster.GetNodeIDs() {
		d.startNode(id)
	}
	d.waitForStatusText(2, "lacks ops 1 to")
	d.removeArchiveWithItsOps(oldArchive)
	requireText(t, d.runCommand(2, "archive", "status"), "Missing ops: 1-")
}

// firstFilePattern matches the archive files that start at op 1.
const firstFilePattern = "*-00000000000000000001-*.archive"

// hideFirstFiles empties the files with op 1 in the directories that match pattern, so that no refill copies them.
func hideFirstFiles(t *testing.T, pattern string) (restoreFiles func()) {
	paths, err := filepath.Glob(filepath.Join(pattern, firstFilePattern))
	require.NoError(t, err)
	contents := map[string][]byte{}
	for _, path := range paths {
		contents[path], err = os.ReadFile(path)
		require.NoError(t, errors.Join(err, os.Truncate(path, 0)))
	}
	return func() {
		for path, content := range contents {
			require.NoError(t, os.WriteFile(path, content, 0o600))
		}
	}
}

func TestRemovalsRefuseWhileANewStoreIsIncomplete(t *testing.T) {
	t.Parallel()
	d, load := deployRecycledEventLog(t, getArchiveStoresSetting(machineStore))
	restoreFiles := hideFirstFiles(t, filepath.Join(filepath.Dir(d.directory), "*", filepath.Base(machineStore)))
	d.replaceVoters(func() {
		d.waitForReplicaStatuses(func(status *replica.Status) bool { return status.IsVerified })
	})
	d.waitForStatusText(2, "The store "+machineStore+" of replica-5 lacks ops 1 to")
	requireText(t, d.runCommand(1, "member", "remove", "0", "1", "2"), "no remaining replica or store has ops 1 to")
	restoreFiles()
	d.waitUntilHealthy()
	d.removeFirstReplicas()
	load.requireWholeLog(d.readEventLog(logclient.Offset{}))
}

func TestOnlyAReplicaOrAnAdminReadsTheStoresOfAReplica(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 1, getArchiveStoresSetting(machineStore))
	gateway, err := credentials.LoadNode(d.cluster.CredentialsDirectory, config.NewGatewayID(0))
	require.NoError(t, err)
	id := config.NewReplicaID(0)
	for _, credential := range []*credentials.Client{gateway.NewMonitorClient(), d.loadCredential("consumer")} {
		client := admin.NewClient(d.cluster, credential)
		for _, path := range []string{changestream.ArchiveIndexPath, changestream.ArchiveObjectPath} {
			require.ErrorText(t, client.Call(t.Context(), id, http.MethodGet, path, nil), "is not that of a replica")
		}
		client.Close()
	}
	peer := admin.ArchivePeer{Client: admin.NewClient(d.cluster, d.loadCredential("admin")), NodeID: id}
	defer peer.Client.Close()
	_, err = peer.ReadArchivedObject(t.Context(), machineStore, "../"+config.FileName, 0, 100)
	require.ErrorIs(t, err, os.ErrNotExist, "")
}

func TestArchiveRemoveRefusesAStoreInUseBesideAStoppedReplica(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0, eventLogFlag, getArchiveStoresSetting(machineStore))
	d.appendTextEvent("before the move")
	d.terminateNode(d.waitForPrimary()[2])
	d.moveArchiveStore(t.TempDir())
	requireText(t, d.runCommand(1, "archive", "remove", machineStore), "still writes the archive")
}

func TestStoreIsRemovedWithoutTheDirectoriesOfTheReplicasInIt(t *testing.T) {
	t.Parallel()
	store := t.TempDir()
	d := deployCluster(t, 3, 0, eventLogFlag, getArchiveStoresSetting(store))
	d.appendTextEvent("before the move")
	content, err := os.ReadFile(d.getConfigPath())
	require.NoError(t, err)
	setting := []byte("archive_directory = " + strconv.Quote(store) + "\narchive_stores = []")
	content = regexp.MustCompile(`(?m)^archive_directory.*\n`).ReplaceAll(content, nil)
	content = regexp.MustCompile(`(?m)^archive_stores.*`).ReplaceAllLiteral(content, setting)
	require.NoError(t, os.WriteFile(d.getConfigPath(), content, 0o600))
	for _, id := range d.getReplicaIDs() {
		d.copyFiles(id)
		d.terminateNode(id)
		d.startNode(id)
		d.waitUntilHealthy()
	}
	// A success would suggest that the whole directory can be deleted.
	requireText(t, d.runCommand(1, "archive", "remove", store), "pass --keep-subdirectories")
	d.runCommand(0, "archive", "remove", store, "--keep-subdirectories")
	output := d.runCommand(0, "archive", "status")
	if strings.Count(output, "Archive of") != 3 || strings.Count(output, store+"/replica-") != 3 {
		t.Fatalf("expected only the directories of the replicas:\n%s", output)
	}
}

func TestArchiveRemoveAfterAMoveNeedsEveryReplica(t *testing.T) {
	t.Parallel()
	oldStore := t.TempDir()
	d := deployCluster(t, 3, 0, eventLogFlag, getArchiveStoresSetting(oldStore))
	d.appendTextEvent("before the move")
	d.moveArchiveStore(t.TempDir(), d.getReplicaIDs()...)
	stopped := d.waitForPrimary()[2]
	d.terminateNode(stopped)
	requireText(t, d.runCommand(1, "archive", "remove", oldStore), stopped.String()+" has left the archive")
	d.startNode(stopped)
	d.waitUntilHealthy()
	d.runCommand(0, "archive", "remove", oldStore)
}

func TestArchiveRemoveReadsTheRemainingStore(t *testing.T) {
	t.Parallel()
	oldStore, newStore := t.TempDir(), t.TempDir()
	d, load := deployRecycledEventLog(t, getArchiveStoresSetting(oldStore))
	d.moveArchiveStore(newStore, d.getReplicaIDs()...)
	restoreOldFiles := hideFirstFiles(t, oldStore)
	hideFirstFiles(t, newStore)
	requireText(t, d.runCommand(1, "archive", "remove", oldStore), "--allow-missing-ops 1-")
	restoreOldFiles()
	d.waitUntilHealthy()
	d.runCommand(0, "archive", "remove", oldStore)
	require.NoError(t, os.RemoveAll(oldStore))
	load.requireWholeLog(d.readEventLog(logclient.Offset{}))
}

func TestEventsOfARestoredGapSurviveAMoveAndNewMachines(t *testing.T) {
	t.Parallel()
	oldStore := t.TempDir()
	original, _ := deployRecycledEventLog(t, getArchiveStoresSetting(oldStore))
	original.terminateEveryNode()
	d := initializeCluster(t, 3, 0, eventLogFlag, "retention_bytes=1MiB", getArchiveStoresSetting(oldStore))
	d.restoreEachReplica(expectAnyOpFlag, "--allow-missing-events")
	d.appendTextEvent("restored")
	expected := d.runCommand(0, "tail", fromOldestFlag)

	restoreFiles := hideFirstFiles(t, oldStore) // The refill cannot finish.
	d.setArchiveStore(machineStore)
	d.terminateEveryNode()
	for _, id := range d.getReplicaIDs() {
		d.copyFiles(id)
		d.startNode(id)
	}
	d.waitForStatusText(2, "lacks ops 1 to")
	restoreFiles()
	d.waitUntilHealthy()
	d.runCommand(0, "archive", "remove", oldStore)
	require.NoError(t, os.RemoveAll(oldStore))
	for _, id := range d.getReplicaIDs() {
		d.replaceMachine(id, machineStore)
	}
	requireSameOutput(t, d.runCommand(0, "tail", fromOldestFlag), expected)
}

func TestRemovalProtectsTheExistingEventsOfARestoredGap(t *testing.T) {
	t.Parallel()
	oldStore, newStore := t.TempDir(), t.TempDir()
	original := deployCluster(t, 3, 0, eventLogFlag, getArchiveStoresSetting(oldStore))
	original.appendTextEvent("earlier")
	original.terminateEveryNode()
	d := initializeCluster(t, 3, 0, eventLogFlag, getArchiveStoresSetting(oldStore))
	d.restoreEachReplica(expectAnyOpFlag, "--allow-missing-events")
	d.moveArchiveStore(newStore, d.getReplicaIDs()...)
	hideFirstFiles(t, oldStore)
	hideFirstFiles(t, newStore)
	requireText(t, d.runCommand(1, "archive", "remove", oldStore), "--allow-missing-ops 1-")
}

// replaceMachine follows the runbook. lostStore is the store on that machine, or "".
func (d *deployment) replaceMachine(id config.NodeID, lostStore string) {
	d.powerOffMachine(id)
	d.provisionMachine(id)
	d.startNode(id)
	if lostStore != "" {
		d.runCommand(0, "archive", "remove", lostStore)
	}
	d.waitUntilHealthy()
}

func TestLostCopyOfAStoreIsFilledOnceItHasItsID(t *testing.T) {
	t.Parallel()
	d := initializeCluster(t, 3, 0, eventLogFlag, "retention_bytes=1MiB", getArchiveStoresSetting(machineStore))
	original := deployCluster(t, 3, 0, getArchiveStoresSetting(machineStore))
	storeID, err := os.ReadFile(filepath.Join(original.getMachineStore(config.NewReplicaID(0)), "store-id"))
	require.NoError(t, err)
	copyStoreID := func(id config.NodeID) {
		require.NoError(t, os.MkdirAll(d.getMachineStore(id), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(d.getMachineStore(id), "store-id"), storeID, 0o600))
	}
	for _, id := range d.getReplicaIDs() {
		copyStoreID(id)
	}
	d.startAllNodes()
	load, id := d.appendBeyondRetention(true), config.NewReplicaID(0)
	d.restartWithEmptyDisk(id, d.getMachineStore(id))
	d.waitForStatusText(2, "packlog archive remove")
	requireText(t, d.runCommand(1, "archive", "remove", machineStore), "copy a peer's file store-id")
	copyStoreID(id)
	d.waitUntilHealthy()
	d.waitUntilCommitsAreArchived()
	d.requireStoreHasEvents(d.getMachineStore(id), load.getEventCount())
}

func TestRemovalNoticesThatACountedStoreIsRemoved(t *testing.T) {
	t.Parallel()
	first, second := t.TempDir(), t.TempDir()
	d := deployCluster(t, 3, 0, eventLogFlag, fmt.Sprintf("archive_stores=[%q,%q]", first, second))
	d.appendTextEvent("before the move")
	d.moveArchiveStore(t.TempDir(), d.getReplicaIDs()...)
	adminClient := admin.NewClient(d.cluster, d.loadCredential(credentials.AdminClientName))
	defer adminClient.Close()
	state, err := adminClient.ProposeSystemOp(t.Context(), system.Op{Barrier: &system.Barrier{}})
	require.NoError(t, err)
	removal := admin.Removal{Stores: slices.DeleteFunc(slices.Clone(state.Catalog.Stores),
		func(store catalog.Store) bool { return store.URL != second })}
	require.NoError(t, adminClient.CheckCountedStores(t.Context(), &state.Catalog, removal))
	d.runCommand(0, "archive", "remove", first)
	require.ErrorText(t, adminClient.CheckCountedStores(t.Context(), &state.Catalog, removal), first)
}
