package clock

import (
	"fmt"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
)

// A jump of the only monotonic clock that has kept running gives the same readings.
func TestKnownBugSlowWallClocksOfARebootedMajorityRefuteAPause(t *testing.T) {
	r := newPausedPrimary(t)
	r.receiveAfterRebootWithSlowWallClock(1)
	r.receiveAfterRebootWithSlowWallClock(2)
	var violation error
	if lag := time.Duration(r.getTrueTime() - r.GetLoggedTime()); lag > 0 {
		violation = fmt.Errorf("logged time has lost %v of the pause", lag)
	}
	knownbug.ExpectFailure(t, violation)
}
