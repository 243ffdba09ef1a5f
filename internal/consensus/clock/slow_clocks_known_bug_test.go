package clock

import (
	"fmt"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
)

func TestKnownBugSlowWallClocksAfterAPauseProlongTimeouts(t *testing.T) {
	const pause = 900 * time.Millisecond // That of newPausedPrimary.
	r := newPausedPrimary(t)
	state := wire.ReplicaState{Incarnation: 1, Monotonic: time.Second, Clock: r.getTrueTime() - int64(pause)}
	state.Echoes[0].SendTime = r.elapsed
	for index := 1; index < 3; index++ {
		r.ObserveMessage(index, &state, r.elapsed, true)
	}
	var violation error
	if lag := time.Duration(r.getTrueTime() - r.GetLoggedTime()); lag >= pause {
		violation = fmt.Errorf("logged time is %v behind", lag)
	}
	knownbug.ExpectFailure(t, violation)
}
