package httpapi

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/testsupport/fakecluster"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
)

func TestKnownBugRetryAfterTheKeyWindowAppliesAgain(t *testing.T) {
	cluster := fakecluster.New(t)
	c := newCaller(t, cluster)
	c.expect(200, holdPath, "key", seatsBody)
	c.expect(200, "POST /v1/operations/release", "", seatsBody)
	cluster.AdvanceTime(3 * time.Hour)
	c.send(holdPath, "key", seatsBody)
	knownbug.ExpectFailure(t, c.checkNoSeatIsHeld("the retry holds the seats again"))
}
