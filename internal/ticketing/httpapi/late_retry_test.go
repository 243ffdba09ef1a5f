package httpapi

import (
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palomar-seats/packlog/internal/gateway"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/testsupport/fakecluster"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

const firstSeatBody = `{"show":1,"section_id":0,"seat_index":0,"reservation_id":"` + orderID + `"}`

// releaseBodiesByOperation has the two releases without an operation ID that free the seat of firstSeatBody.
var releaseBodiesByOperation = map[string]string{
	"release": firstSeatBody, "release_reservation": `{"show":1,"reservation_id":"` + orderID + `"}`,
}

func (c caller) checkNoSeatIsHeld(description string) error {
	if strings.Contains(c.expect(200, "GET /v1/shows/1/sections/Stalls", "", ""), `"held":0`) {
		return nil
	}
	return errors.New(description)
}

func TestRequestAfterTheKeyWindowIsANewRequest(t *testing.T) {
	cluster := fakecluster.New(t)
	c := newCaller(t, cluster)
	c.expect(200, holdPath, "key", seatsBody)
	c.expect(200, "POST /v1/operations/release", "", seatsBody)
	c.expect(200, holdPath, "key", seatsBody)
	require.NoError(t, c.checkNoSeatIsHeld("a retry within the key window applied again"))
	cluster.AdvanceTime(3 * time.Hour)
	c.expect(200, holdPath, "key", seatsBody)
	c.expect(200, "GET /v1/shows/1/sections/Stalls", "", "", `"held":2`)
}

// The node cannot recall a pack that it has transmitted.
func TestAbandonedWriteIsConcurrentWithLaterOnes(t *testing.T) {
	const body = `{"show":1,"section_id":0,"seat_index":0,"reservation_id":"` + orderID + `"}`
	cluster := fakecluster.New(t)
	c := newCaller(t, cluster)
	delayed := backendFunc(func(batch multibatch.Batch, complete func(multibatch.Reply, error)) {
		// The caller's own timeout ends here, before that of the node.
		c.expect(404, "POST /v1/operations/release", "release", body)
		cluster.Submit(gateway.Sender{}, batch, complete)
	})
	newCaller(t, delayed).send(holdPath, "hold", body)
	c.expect(200, "GET /v1/shows/1/sections/Stalls", "", "", `"held":1`)
}

// Version 0.5 permits this caller. Its last two requests equal a release that overtakes its hold, and that hold.
func TestReleaseThatFindsNothingEndsNoLaterHold(t *testing.T) {
	for operation, releaseBody := range releaseBodiesByOperation {
		t.Run(operation, func(t *testing.T) {
			c := newCaller(t, fakecluster.New(t))
			c.expect(404, operationsPath+operation, "", releaseBody, "reservation_not_found")
			c.expect(200, holdPath, "", firstSeatBody, `"status":"ok"`)
			c.expect(200, operationsPath+operation, "", releaseBody, `"status":"ok"`)
		})
	}
}

func TestWriteIsNotSentShortlyBeforeItsTimeout(t *testing.T) {
	cluster := fakecluster.New(t)
	synctest.Test(t, func(t *testing.T) {
		resumeTime := time.Now().Add(8 * time.Second)
		stalled := backendFunc(func(batch multibatch.Batch, complete func(multibatch.Reply, error)) {
			time.Sleep(time.Until(resumeTime))
			cluster.Submit(gateway.Sender{}, batch, complete)
		})
		newCaller(t, stalled).expect(504, holdPath, "", seatsBody, "not_applied")
	})
	require.NoError(t, newCaller(t, cluster).checkNoSeatIsHeld("the refused hold applied"))
}
