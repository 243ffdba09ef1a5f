//go:build !race

package operations_test

import (
	"fmt"
	"testing"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// releaseAddressSpaceKiB is the size of a replica of release 0.2 with the default limits, after a checkpoint.
const releaseAddressSpaceKiB = 172_514 << 10

func TestReplicaRunsInTheAddressSpaceOfTheEarlierRelease(t *testing.T) {
	t.Parallel()
	d, id := deployCluster(t, 3, 0), config.NewReplicaID(0)
	d.terminateNode(id)
	d.machines[id].process = d.newShellCommand(id, fmt.Sprint("ulimit -v ", releaseAddressSpaceKiB))
	require.NoError(t, d.machines[id].process.Start())
	load := d.startLoad()
	load.waitForProgress()
	load.stopAndVerify()
	d.runCommand(0, "status", "--wait", waitTimeout.String())
	d.compareStateHashes()
}
