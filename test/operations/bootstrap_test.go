package operations_test

import (
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func (d *deployment) getReplicaIDs() []config.NodeID {
	return d.cluster.GetNodeIDs()[:len(d.cluster.Replicas)]
}

// unmountVolumes restarts all replicas with empty data directories, and returns the former ones.
func (d *deployment) unmountVolumes() map[config.NodeID]string {
	volumes := map[config.NodeID]string{}
	for _, id := range d.getReplicaIDs() {
		d.terminateNode(id)
		volumes[id] = filepath.Join(d.t.TempDir(), "volume")
		require.NoError(d.t, os.Rename(d.getDataDirectory(id), volumes[id]))
	}
	for _, id := range d.getReplicaIDs() {
		d.startNode(id)
	}
	return volumes
}

// replaceDataDirectory moves source to the data directory of a stopped replica.
func (d *deployment) replaceDataDirectory(id config.NodeID, source string) {
	require.NoError(d.t, os.RemoveAll(d.getDataDirectory(id)))
	require.NoError(d.t, os.Rename(source, d.getDataDirectory(id)))
}

func TestBootstrapWaitsForEveryReplicaAndIsSafeToRepeat(t *testing.T) {
	t.Parallel()
	d := initializeCluster(t, 3, 0)
	ids := d.getReplicaIDs()
	d.startNode(ids[0])
	d.startNode(ids[1])
	d.waitForStatusText(exitCodeUnavailable, "waits for 'packlog bootstrap'")
	requireText(t, d.runCommand(1, "bootstrap", "--wait", "200ms"), "replica-")
	requireText(t, d.runCommand(1, "bootstrap", "--wait", "0s"), "--wait is 0s")
	requireText(t, d.runCommand(1, "bootstrap", "--credential", d.getCredentialPath("sales")), "credential is refused")

	d.startNode(ids[2])
	history := regexp.MustCompile("history [0-9a-f]{32}").FindString(d.runCommand(0, "bootstrap"))
	load := d.startLoad()
	requireText(t, d.runCommand(0, "bootstrap"), "already has "+history+".")
	load.stopAndVerify()
}

func TestClusterWithoutItsVolumesStartsNoSecondHistory(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0)
	load := d.startLoad()
	load.stopAndVerify()
	volumes := d.unmountVolumes()
	for _, id := range d.getReplicaIDs() {
		d.waitForStatusText(exitCodeUnavailable, id.String()+" is not ready: the data directory is empty")
	}
	requireText(t, d.runCommand(exitCodeUnavailable, "status", "--wait", "1s"), "waits for 'packlog bootstrap'")

	for _, id := range d.getReplicaIDs() {
		d.terminateNode(id)
		d.replaceDataDirectory(id, volumes[id])
		d.startNode(id)
	}
	d.waitUntilHealthy()
	load.verifySeats()
}

func TestSecondHistoryRefusesAReplicaOfTheFirst(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0)
	d.startLoad().stopAndVerify()
	volumes := d.eraseHistory()
	requireText(t, d.runCommand(0, "bootstrap"), "has begun history")
	d.waitUntilHealthy()

	id := d.waitForPrimary()[1]
	d.terminateNode(id)
	d.replaceDataDirectory(id, volumes[id])
	d.startNode(id)
	d.waitForStatusText(exitCodeDegraded, "refuse each other")
	d.startLoad().isStopping.Store(true)
	if status := d.getStatus().Replicas[id.Index]; status.DiskState != "unverified" {
		t.Fatalf("the disk of %s is %q, expected unverified", id, status.DiskState)
	}
}

func TestReplicasRestoredToDifferentOpsFormNoCluster(t *testing.T) {
	t.Parallel()
	source := deployCluster(t, 3, 0)
	load := source.startLoad()
	earlierPath, laterPath := filepath.Join(t.TempDir(), "earlier"), filepath.Join(t.TempDir(), "later")
	source.runCommand(0, "backup", earlierPath)
	load.waitForProgress()
	load.stopAndVerify()
	source.runCommand(0, "backup", laterPath)

	d := initializeCluster(t, 3, 0)
	for index, path := range []string{earlierPath, earlierPath, laterPath} {
		id := config.NewReplicaID(index)
		arguments := []string{"restore", "--config", config.FileName, "--index", strconv.Itoa(index), path}
		if output, exitCode := runPacklog(t, d.machines[id].directory, arguments...); exitCode != 0 {
			t.Fatalf("restore exited with %d, expected 0:\n%s", exitCode, output)
		}
		d.startNode(id)
	}
	d.waitForStatusText(exitCodeUnavailable, "restored to different ops")
	requireText(t, d.runCommand(exitCodeUnavailable, "status", "--wait", "1s"), "have not agreed on a history")
	requireText(t, d.runCommand(0, "bootstrap"), "Nothing was changed")

	later := config.NewReplicaID(2)
	laterOp := d.getStatus().Replicas[later.Index].Status.Replica.HeadOp
	d.terminateNode(later)
	d.replaceDataDirectory(later, t.TempDir())
	d.startNode(later)
	d.waitUntilHealthy()
	if actual := d.getStatus().Replicas[later.Index].Status.Replica.CheckpointOp; actual >= laterOp {
		t.Fatalf("%s has the checkpoint of op %d, expected the earlier restore's, before op %d", later, actual, laterOp)
	}
}

func TestDataDirectoryOnTmpfsIsRefusedUnlessAllowed(t *testing.T) {
	t.Parallel()
	directory, err := os.MkdirTemp(storage.DefaultWatermarkDirectory, "packlog-test-")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	d := initializeCluster(t, 3, 0, "data_directory="+directory, "retention_bytes=4MiB",
		"allow_volatile_data_directory=true")
	id := config.NewReplicaID(0)
	requireText(t, d.runCommand(1, "replica", "--index", "0", "--set", "allow_volatile_data_directory=false"),
		"is on tmpfs")
	d.startNode(id)
	d.waitForStatusText(exitCodeUnavailable, "waits for 'packlog bootstrap'")
}

// Both histories give their first client the same session ID.
func TestGatewayCarriesNoSessionIntoASecondHistory(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 1)
	gateway := config.NodeID{Kind: config.KindGateway}
	clientConfig := d.getClientConfig("admin")
	clientConfig.Addresses = []string{d.cluster.Gateways[0].ClientAddress}
	session, err := client.Connect(t.Context(), clientConfig)
	require.NoError(t, err)
	t.Cleanup(func() { _ = session.Shutdown(t.Context()) })

	d.eraseHistory()
	// The command must not reach the gateway, which is a trace of the first history.
	withoutGateway, path := *d.cluster, filepath.Join(t.TempDir(), config.FileName)
	withoutGateway.Gateways = nil
	require.NoError(t, withoutGateway.Save(path))
	d.runCommand(0, "bootstrap", "--config", path)
	d.waitForLogText(gateway, "the cluster has begun another history")
	if err := d.machines[gateway].process.Wait(); err == nil {
		t.Fatal("the gateway has exit code 0, expected 1")
	}
	d.startNode(gateway)
	d.waitUntilHealthy()
}

func TestOffsetsAndArchivesOfOneHistoryAreNotAcceptedByAnother(t *testing.T) {
	t.Parallel()
	archiveDirectory := t.TempDir()
	d := deployCluster(t, 3, 0, "archive_directory="+archiveDirectory)
	firstLoad := d.startLoad()
	firstLoad.waitForProgress()
	firstLoad.stopAndVerify()
	consumer := &holdConsumer{subscription: d.subscribe(client.SubscribeConfig{Start: client.StartOldest})}
	consumer.receiveHolds(t, firstLoad.getAcknowledgedCounts())
	offset := consumer.holds[0].Offset.String()
	consumer.subscription.Close()

	d.eraseHistory()
	archivePaths, err := filepath.Glob(filepath.Join(archiveDirectory, "*", "*.*"))
	require.NoError(t, err)
	for _, path := range archivePaths {
		require.NoError(t, os.Rename(path, path+".hidden"))
	}
	d.runCommand(0, "bootstrap")
	for _, path := range archivePaths {
		require.NoError(t, os.Rename(path+".hidden", path))
	}
	d.waitUntilHealthy()
	backupPath := filepath.Join(t.TempDir(), "backup")
	d.runCommand(0, "backup", backupPath)
	secondLoad := d.startLoad()
	secondLoad.stopAndVerify()
	requireText(t, d.runCommand(exitCodeNotRetained, "tail", "--after", offset), offset[:8])

	// The second history's log is only in the archive, beside the first's files for the same ops.
	for _, id := range d.getReplicaIDs() {
		d.terminateNode(id)
	}
	secondLoad.deployment = restoreCluster(t, backupPath, "--archive", archiveDirectory)
	secondLoad.verifySeats()
}
