package simulator

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// Without fan-out packs the backup would get whole prepares, which compete with its repair for the primary's link.
func TestLaggingBackupWithoutGatewayLinksGetsNoLivePrepares(t *testing.T) {
	runScript(t, newCatchUpParameters(true), func(s *simulation) {
		returning := s.getBackup(s.findPrimary(), 1)
		returning.stop(stopKill)
		s.blockGatewayLinks(returning, s.gateways, 3)
		s.limitRepairLinks(s.measureLogRate(outageDuration) / 2)
		returning.start()
		s.measureLongestWait(100 * time.Millisecond)
		prepareCount := 0
		countPrepare := func(receiver int, message *wire.PeerMessage) (time.Duration, bool) {
			if receiver == returning.index && message.Type == wire.PeerPrepare {
				prepareCount++
			}
			return 0, false
		}
		s.network.filters = append(s.network.filters, countPrepare)
		s.measureLongestWait(time.Second)
		if prepareCount != 0 {
			failf("the lagging backup got %d whole prepares, expected 0", prepareCount)
		}
		s.waitUntil("the replica has caught up", returning.isCurrent)
	})
}
