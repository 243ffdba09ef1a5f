package simulator

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

// A backup without a commit reports no logged time, so a new gateway would send packs without a deadline through it.
func TestBackupForwardsOnlyWithALoggedTime(t *testing.T) {
	runScript(t, newScriptedParameters(3, 10), func(s *simulation) {
		primary := s.findPrimary()
		empty := s.getBackup(primary, 1)
		s.network.filters = []messageFilter{func(receiver int, message *wire.PeerMessage) (time.Duration, bool) {
			return 0, receiver == empty.index && message.Type >= wire.PeerPrepare && message.Type <= wire.PeerChunks
		}}
		empty.stop(stopPowerLoss)
		empty.disk.MemoryFileSystem = vfs.NewMemoryFileSystem(s.parameters.blockSize, 0)
		empty.disk.damageCount++
		empty.start()
		s.blockGatewayLinks(primary, s.gateways[:1], 3)
		s.blockGatewayLinks(s.getBackup(primary, 2), s.gateways[:1], 3)
		s.gateways[0].stop(false)
		s.gateways[0].start()
		isForwarding := func() bool { return s.gateways[0].core.GetStatistics().IsForwarding }
		for range 300 {
			s.runFor(10 * time.Millisecond)
			if commitOp := empty.core.GetStatus().CommitOp; commitOp != 0 || isForwarding() {
				failf("the backup has commit %d and forwarding is %t, expected 0 and false", commitOp, isForwarding())
			}
		}
		s.network.filters = nil
		s.waitUntil("the gateway forwards", isForwarding)
	})
}
