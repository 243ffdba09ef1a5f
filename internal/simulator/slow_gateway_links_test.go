package simulator

import (
	"fmt"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
)

func TestKnownBugPrimaryThatIsSlowOnlyTowardTheGatewaysStays(t *testing.T) {
	const delay = 40 * time.Millisecond
	var violation error
	runScript(t, newScriptedParameters(3, 2), func(s *simulation) {
		s.measureLongestWait(time.Second)
		primary := s.findPrimary()
		primary.setSlowdown(slowdown{outputDelay: delay})
		s.network.filters = append(s.network.filters, func(_ int, message *wire.PeerMessage) (time.Duration, bool) {
			if int(message.Sender) == primary.index {
				return -delay, false // This cancels outputDelay between replicas.
			}
			return 0, false
		})
		if latency := s.measureLongestWait(5 * time.Second); s.findPrimary() == primary && latency >= delay {
			violation = fmt.Errorf("%s is still the primary, and a request took %s", primary.name, latency)
		}
	})
	knownbug.ExpectFailure(t, violation)
}
