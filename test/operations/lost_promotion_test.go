package operations_test

import (
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/reservation"
)

// losePromotedRegion stops east, and promotes west, which acknowledges a hold. It then stops west, and deletes the
// record.
func (d *deployment) losePromotedRegion(east, west []config.NodeID) {
	d.waitUntilHealthy()
	for _, id := range east {
		d.killNode(id)
	}
	d.runCommand(0, "recover", "--promote-region", "west")
	d.runCommand(0, "sale", "open", "--show", "1")
	requireHoldStatus(d.t, d.connectToReplicas(west), 0, reservation.StatusOK)
	for _, id := range west {
		d.powerOffMachine(id)
	}
	require.NoError(d.t, os.Remove(d.getRecoveryRecordPath()))
}

// forkAfterLostPromotion starts west with the directories that createDirectory has returned before its promotion. East
// never hears of that, replicates its log to west, and then forks.
func forkAfterLostPromotion(t *testing.T, createDirectory func(*deployment, config.NodeID) string) *deployment {
	d, east := deployRegions(t)
	west := d.cluster.GetNodeIDs()[3:]
	earlierFile, err := os.ReadFile(d.getConfigPath())
	require.NoError(t, err)
	d.createTenSeats()
	d.waitUntilHealthy()
	directories := map[config.NodeID]string{}
	for _, id := range west {
		d.killNode(id)
		directories[id] = createDirectory(d, id)
		d.startNode(id)
	}
	d.losePromotedRegion(east, west)
	require.NoError(t, os.WriteFile(d.getConfigPath(), earlierFile, 0o600))
	for _, id := range west {
		d.provisionMachine(id)
		require.NoError(t, os.MkdirAll(d.getDataDirectory(id), 0o700))
		d.replaceDataDirectory(id, directories[id])
	}
	for _, id := range d.cluster.GetNodeIDs() {
		d.startNode(id)
	}
	d.waitUntilHealthy()
	for _, id := range east {
		d.powerOffMachine(id)
	}
	d.forceQuorumWithFlags(east[:2], "--no-old-disk")
	for _, id := range west {
		d.waitForHistoryOf(east[0], id)
	}
	return d
}

// waitForHistoryOf waits until the replica id has the history of the replica referenceID.
func (d *deployment) waitForHistoryOf(referenceID, id config.NodeID) {
	waitUntil(d.t, func() error {
		reports := d.getStatus().Replicas
		reference, status := reports[referenceID.Index].Status, reports[id.Index].Status
		if reference == nil || status == nil || status.Replica.HistoryID != reference.Replica.HistoryID {
			return errors.New(id.String() + " lacks the history of " + referenceID.String())
		}
		return nil
	})
}

func TestLostListFailsAfterARefillOfAnUnrecordedPromotion(t *testing.T) {
	t.Parallel()
	d := forkAfterLostPromotion(t, func(*deployment, config.NodeID) string { return t.TempDir() })
	requireText(t, d.runCommand(1, "tail", "--lost", "--timeout", "5s"), `most replicas of region "west"`)
	d.runCommand(0, "tail", "--lost", "--no-unrecorded-promotion")
}

func TestKnownBugLostListOmitsAPromotionWhoseDisksWereRolledBack(t *testing.T) {
	t.Parallel()
	d := forkAfterLostPromotion(t, (*deployment).copyDataDirectory)
	var violation error
	if output, exitCode := runPacklog(t, d.directory, "tail", "--lost"); exitCode == 0 &&
		!strings.Contains(output, `"operation":"hold"`) {
		violation = errors.New("the list counts as complete without the hold of the promoted region")
	}
	knownbug.ExpectFailure(t, violation)
}

// The roles in the edited cluster file show that west was promoted, but not the ID of its history.
func TestKnownBugPromotionThatOnlyTheClusterFileShowsStopsTheCluster(t *testing.T) {
	t.Parallel()
	d, east := deployRegions(t)
	west := d.cluster.GetNodeIDs()[3:]
	content, err := os.ReadFile(d.getConfigPath())
	require.NoError(t, err)
	text := strings.Replace(string(content), "[[replicas]]\n", "[[replicas]]\nregion = 'east'\n", len(east))
	require.NoError(t, os.WriteFile(d.getConfigPath(), []byte(text), 0o600))
	d.createTenSeats()
	d.losePromotedRegion(east, west)
	for _, id := range east {
		d.startNode(id)
	}
	d.waitForPrimary()
	requireText(t, d.runCommand(0, "recover", "--promote-region", "east"), "has begun")
	for _, id := range west {
		d.startNode(id)
	}
	var violation error
	deadline := time.Now().Add(waitTimeout)
	for ; violation == nil && time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		status := d.getStatus().Replicas[east[0].Index].Status
		if status != nil && strings.Contains(status.Replica.WaitingReason, "without knowing") {
			violation = errors.New("east has stopped: " + status.Replica.WaitingReason)
		}
	}
	knownbug.ExpectFailure(t, violation)
}
