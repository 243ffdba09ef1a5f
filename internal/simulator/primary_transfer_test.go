package simulator

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

func TestNewPrimaryAcceptsATransferBeforeItsBackupsAreNormal(t *testing.T) {
	runScript(t, newScriptedParameters(3, 2), func(s *simulation) {
		first := s.findPrimary()
		successor := s.getBackup(first, 1)
		view := first.core.GetRole().View
		s.network.filters = []messageFilter{func(receiver int, message *wire.PeerMessage) (time.Duration, bool) {
			return 0, receiver == successor.index && message.View > view && message.Status == wire.StatusNormal
		}}
		if err := first.core.TransferPrimary(); err != nil {
			failf("the first transfer: %v", err)
		}
		s.waitUntil("the successor leads", func() bool { return successor.core.GetRole().IsPrimary })
		s.runFor(5 * time.Millisecond)
		if err := successor.core.TransferPrimary(); err != nil {
			failf("the transfer of a primary whose backups are in the view change: %v", err)
		}
		s.network.filters = nil
		s.waitUntil("the successor has handed over", func() bool {
			return successor.core.TransferPrimary() == nil && !successor.core.GetRole().IsPrimary
		})
	})
}
