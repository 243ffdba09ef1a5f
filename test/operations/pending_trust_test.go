package operations_test

import (
	"os"
	"strconv"
	"testing"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestPendingTrustIsReportedAndTakesEffectWhenRepeated(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0)
	ids := d.waitForPrimary()
	for _, id := range ids {
		d.powerOffMachine(id)
	}
	survivorID, emptyID := ids[0], ids[1]
	require.NoError(t, os.RemoveAll(d.getDataDirectory(emptyID)))
	d.startNode(emptyID)
	d.startNode(survivorID)
	d.waitForStatusText(exitCodeUnavailable, "the disk has no history")
	trustDisk := func(exitCode int, id config.NodeID) string {
		return d.runCommand(exitCode, "recover", "--trust-disk", "--index", strconv.Itoa(id.Index))
	}
	requireText(t, trustDisk(3, emptyID), "the trust has no effect yet")
	requireText(t, trustDisk(0, survivorID), "now trusts its disk")
	requireText(t, trustDisk(0, emptyID), "now trusts its disk")
	d.waitForPrimary()
}
