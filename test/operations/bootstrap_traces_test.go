package operations_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

const bootstrapRecordPattern = "bootstrapped-*"

// removeOperatorFiles removes the files that match pattern in the directory of the operator's cluster file.
func (d *deployment) removeOperatorFiles(pattern string) {
	paths, err := filepath.Glob(filepath.Join(filepath.Dir(d.getConfigPath()), pattern))
	require.NoError(d.t, err)
	for _, path := range paths {
		require.NoError(d.t, os.RemoveAll(path))
	}
}

func (d *deployment) rebootMachines(ids ...config.NodeID) {
	for _, id := range ids {
		d.powerOffMachine(id)
		d.startNode(id)
	}
}

// eraseHistory leaves no trace of the history, except in an archive or a standalone gateway.
func (d *deployment) eraseHistory() (volumes map[config.NodeID]string) {
	volumes = d.unmountVolumes()
	d.rebootMachines(d.getReplicaIDs()...)
	d.removeOperatorFiles(bootstrapRecordPattern)
	for _, id := range d.getReplicaIDs() {
		path := filepath.Join(d.machines[id].directory, "joined-"+d.cluster.ClusterID.String())
		require.NoError(d.t, os.Remove(path))
	}
	return volumes
}

func (d *deployment) requireRefusedBootstrap(expectedTrace string) {
	d.t.Helper()
	requireText(d.t, d.runCommand(1, "bootstrap"), expectedTrace)
	d.waitForStatusText(exitCodeUnavailable, "waits for 'packlog bootstrap'")
}

func TestSecondBootstrapIsRefusedByTheRecordOfTheFirst(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0)
	d.unmountVolumes()
	d.rebootMachines(d.getReplicaIDs()...)
	d.requireRefusedBootstrap("bootstrapped-" + d.cluster.ClusterID.String())
}

func TestSecondBootstrapIsRefusedByAWatermark(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0)
	ids := d.getReplicaIDs()
	d.unmountVolumes()
	d.removeOperatorFiles(bootstrapRecordPattern)
	d.rebootMachines(ids[:2]...)
	d.requireRefusedBootstrap("replica-2 has a watermark")
	d.terminateNode(ids[2])
	d.startNode(ids[2])
	d.requireRefusedBootstrap("replica-2 has a watermark")
}

func TestSecondBootstrapIsRefusedByAGateway(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 1)
	d.eraseHistory()
	d.requireRefusedBootstrap("gateway-0 has served")
}

func TestSecondBootstrapIsRefusedByAnArchive(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0, "archive_directory="+t.TempDir())
	d.startLoad().stopAndVerify()
	d.eraseHistory()
	d.requireRefusedBootstrap("has an archive")
}

func TestSecondBootstrapIsRefusedByAnUnreadableArchive(t *testing.T) {
	t.Parallel()
	store := filepath.Join(t.TempDir(), "archive")
	d := deployCluster(t, 3, 0, getArchiveStoresSetting(store))
	d.eraseHistory()
	require.NoError(t, os.Rename(store, store+"-unmounted"))
	require.NoError(t, os.Symlink(store, store)) // Each access fails with ELOOP.
	d.requireRefusedBootstrap("cannot list its archive")
}

func TestSecondBootstrapIsRefusedByARegisteredGateway(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0)
	d.runCommand(0, "credentials", "renew", "gateway-shared")
	d.startJoinedGateway(allocateHost(), d.cluster.Replicas[0].AdminAddress)
	waitUntilGatewayHasServed := func() {
		waitUntil(t, func() error {
			reports := d.getStatus().Gateways
			if len(reports) == 0 || reports[0].Status.Gateway.PrimaryChangeCount == 0 {
				return errors.New("status lists no gateway that has known a primary")
			}
			return nil
		})
	}
	waitUntilGatewayHasServed()
	d.eraseHistory()
	waitUntilGatewayHasServed()
	d.requireRefusedBootstrap("the registered gateway at")
}
