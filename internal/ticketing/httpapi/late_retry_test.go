package httpapi

import (
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/testsupport/fakecluster"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
)

func (c caller) checkNoSeatIsHeld(description string) error {
	if strings.Contains(c.expect(200, "GET /v1/shows/1/sections/Stalls", "", ""), `"held":0`) {
		return nil
	}
	return errors.New(description)
}

func TestKnownBugRetryAfterTheKeyWindowAppliesAgain(t *testing.T) {
	cluster := fakecluster.New(t)
	c := newCaller(t, cluster)
	c.expect(200, holdPath, "key", seatsBody)
	c.expect(200, "POST /v1/operations/release", "", seatsBody)
	cluster.AdvanceTime(time.Hour)
	c.send(holdPath, "key", seatsBody)
	knownbug.ExpectFailure(t, c.checkNoSeatIsHeld("the delayed retry of a keyed hold applied again"))
}

func TestKnownBugTimedOutWriteAppliesAfterTheNextOne(t *testing.T) {
	const body = `{"show":1,"section_id":0,"seat_index":0,"reservation_id":"` + orderID + `"}`
	cluster := fakecluster.New(t)
	var delayed multibatch.Batch
	synctest.Test(t, func(t *testing.T) {
		stalled := backendFunc(func(batch multibatch.Batch, _ func(multibatch.Reply, error)) { delayed = batch })
		newCaller(t, stalled).expect(504, holdPath, "hold", body)
	})
	c := newCaller(t, cluster)
	c.expect(404, "POST /v1/operations/release", "release", body)
	cluster.Execute(delayed)
	knownbug.ExpectFailure(t, c.checkNoSeatIsHeld("a hold that had timed out applied after its caller's release"))
}
