package operations_test

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/reservation"
)

// promoteEastAfterAnUnrecordedPromotion leaves west stopped with a hold of seat 0, in a fork whose number is one day
// ahead. The promotion of east has the files from before that fork.
func promoteEastAfterAnUnrecordedPromotion(t *testing.T) (d *deployment, east, west []config.NodeID) {
	d, east = deployRegions(t)
	west = d.cluster.GetNodeIDs()[3:]
	content, err := os.ReadFile(d.getConfigPath())
	require.NoError(t, err)
	const header = "[[replicas]]\n"
	earlierFile := []byte(strings.Replace(string(content), header, header+"region = 'east'\n", len(east)))
	require.NoError(t, os.WriteFile(d.getConfigPath(), earlierFile, 0o600))
	d.createTenSeats()
	d.waitUntilCommitIsReplicated()
	rootID := d.getStatus().Replicas[0].Status.Replica.HistoryID
	for _, id := range east {
		d.killNode(id)
	}
	futureID := wire.NewForkHistoryID(1<<20, rootID, time.Now().Add(24*time.Hour).UnixNano())
	record := fmt.Appendf(nil, `{"history_id": "%s"}`, futureID)
	require.NoError(t, os.WriteFile(d.getRecoveryRecordPath(), record, 0o600))
	d.runCommand(0, "recover", "--promote-region", "west")
	d.runCommand(0, "sale", "open", "--show", "1")
	requireHoldStatus(t, d.connectToReplicas(west), 0, reservation.StatusOK)
	for _, id := range west {
		d.killNode(id)
	}
	require.NoError(t, os.Remove(d.getRecoveryRecordPath()))
	require.NoError(t, os.WriteFile(d.getConfigPath(), earlierFile, 0o600))
	for _, id := range east {
		d.startNode(id)
	}
	d.waitForPrimary()
	requireText(t, d.runCommand(0, "recover", "--promote-region", "east"), "has begun")
	return d, east, west
}

func TestPromotionsThatDidNotKnowEachOtherWaitForTheOperator(t *testing.T) {
	t.Parallel()
	d, east, west := promoteEastAfterAnUnrecordedPromotion(t)
	d.runCommand(0, "sale", "open", "--show", "1")
	requireHoldStatus(t, d.connectToReplicas(east), 1, reservation.StatusOK)
	for _, id := range west {
		d.startNode(id)
	}
	waitUntil(t, func() error {
		for _, report := range d.getStatus().Replicas {
			if report.Status == nil || !strings.Contains(report.Status.Replica.WaitingReason, "without knowing") {
				return fmt.Errorf("%s reports no conflict", report.Node)
			}
		}
		return nil
	})
	requireText(t, d.runCommand(1, "recover", "--trust-disk"), "--index")
	requireText(t, d.runCommand(1, "recover", "--trust-disk", "--index", "3"), "--abandon-inherited-log")

	for _, id := range west {
		d.killNode(id)
	}
	requireText(t, d.runCommand(1, "recover", "--trust-disk"), "--abandon-inherited-log")
	requireText(t, d.runCommand(0, "recover", "--trust-disk", "--abandon-inherited-log"), "has begun")
	for _, id := range west {
		d.startNode(id)
	}
	d.waitUntilFenced(west)
	requireText(t, d.runCommand(0, "tail", "--operation", "hold"), `"seat_index":1`)
	requireText(t, d.runCommand(0, "tail", "--lost", "--operation", "hold"), `"seat_index":0`)
}

func TestLostListFailsAfterAnUnrecordedPromotionHasLostItsDisks(t *testing.T) {
	t.Parallel()
	d, _, west := promoteEastAfterAnUnrecordedPromotion(t)
	for _, id := range west {
		d.replaceDataDirectory(id, t.TempDir())
		d.startNode(id)
	}
	d.waitUntilHealthy()
	requireText(t, d.runCommand(1, "tail", "--lost"), `most replicas of region "west" gave no log`)
}
