package simulator

import (
	"fmt"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
)

func TestKnownBugBackupThatReachesOnlyThePrimaryAnswersNoRead(t *testing.T) {
	var violation error
	runScript(t, newScriptedParameters(5, 2), func(s *simulation) {
		s.waitForProgress()
		primary := s.findPrimary()
		backup := s.getBackup(primary, 4)
		canRead := func() (isAnswered bool) {
			backup.core.ReadState(func(wire.PrepareHeader) {}, func(_ time.Duration, err error) {
				isAnswered = err == nil
			})
			backup.finishCall()
			s.runFor(time.Second)
			return isAnswered
		}
		if s.runFor(time.Second); !canRead() {
			failf("%s answers no read before the partition", backup.name)
		}
		s.network.filters = []messageFilter{func(receiver int, m *wire.PeerMessage) (time.Duration, bool) {
			sender := int(m.Sender)
			return 0, receiver == backup.index && sender != primary.index ||
				sender == backup.index && receiver != primary.index
		}}
		if s.runFor(2 * time.Second); s.findPrimary() != primary {
			failf("%s is no longer the primary", primary.name)
		}
		if !canRead() {
			violation = fmt.Errorf("%s follows the primary, but answers no read within 1 s", backup.name)
		}
	})
	knownbug.ExpectFailure(t, violation)
}
