//go:build !race

package operations_test

import (
	"fmt"
	"os"
	"testing"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// addressSpaceGiB is the size of a replica of release 0.5 with the default limits, after a checkpoint.
const addressSpaceGiB = 218

func TestReplicaRunsInTheDocumentedAddressSpace(t *testing.T) {
	t.Parallel()
	page, err := os.ReadFile("../../docs/reference/limits.md")
	require.NoError(t, err)
	requireText(t, string(page), fmt.Sprintf("| Address space | %d GiB ", addressSpaceGiB))
	d, id := deployCluster(t, 3, 0), config.NewReplicaID(0)
	d.terminateNode(id)
	d.machines[id].process = d.newShellCommand(id, fmt.Sprint("ulimit -v ", addressSpaceGiB<<20))
	require.NoError(t, d.machines[id].process.Start())
	load := d.startLoad()
	load.waitForProgress()
	load.stopAndVerify()
	d.runCommand(0, "status", "--wait", waitTimeout.String())
	d.compareStateHashes()
}
