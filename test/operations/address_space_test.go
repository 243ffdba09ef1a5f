//go:build !race

package operations_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func readDocumentedAddressSpaceKiB(t *testing.T) int {
	page, err := os.ReadFile("../../docs/reference/limits.md")
	require.NoError(t, err)
	_, row, _ := strings.Cut(string(page), "| Address space | ")
	var sizeGiB int
	_, err = fmt.Sscanf(row, "%d GiB", &sizeGiB)
	require.NoError(t, err)
	return sizeGiB << 20
}

func TestReplicaRunsInTheDocumentedAddressSpace(t *testing.T) {
	t.Parallel()
	d, id := deployCluster(t, 3, 0), config.NewReplicaID(0)
	d.terminateNode(id)
	d.machines[id].process = d.newShellCommand(id, fmt.Sprint("ulimit -v ", readDocumentedAddressSpaceKiB(t)))
	require.NoError(t, d.machines[id].process.Start())
	load := d.startLoad()
	load.waitForProgress()
	load.stopAndVerify()
	d.runCommand(0, "status", "--wait", waitTimeout.String())
	d.compareStateHashes()
}
