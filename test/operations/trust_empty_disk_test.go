package operations_test

import (
	"os"
	"strconv"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// One disk is lost, one machine is absent, and the survivor starts last.
func TestTrustInAnEmptyDiskNeedsASurvivorAndReportsTheNewHistory(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0)
	ids := d.waitForPrimary()
	for _, id := range ids {
		d.powerOffMachine(id)
	}
	survivorID, emptyID := ids[0], ids[1]
	require.NoError(t, os.RemoveAll(d.getDataDirectory(emptyID)))
	d.startNode(emptyID)
	d.waitForStatusText(exitCodeUnavailable, "no peer with data is connected")
	arguments := []string{"recover", "--trust-disk", "--index", strconv.Itoa(emptyID.Index)}
	requireText(t, d.runCommand(1, arguments...), "reaches no replica with data")

	d.startNode(survivorID)
	d.waitForStatusText(exitCodeUnavailable, "the disk has no history")
	requireText(t, d.runCommand(3, arguments...), "a new history begins")
}
