package httpapi

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/gateway"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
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

func TestKnownBugAbandonedWriteWithoutAFenceAppliesAfterALaterOne(t *testing.T) {
	for operation, releaseBody := range releaseBodiesByOperation {
		t.Run(operation, func(t *testing.T) {
			cluster := fakecluster.New(t)
			c := newCaller(t, cluster)
			delayed := backendFunc(func(batch multibatch.Batch, complete func(multibatch.Reply, error)) {
				c.send(operationsPath+operation, "release", releaseBody)
				cluster.Submit(gateway.Sender{}, batch, complete)
			})
			newCaller(t, delayed).send(holdPath, "hold", firstSeatBody)
			knownbug.ExpectFailure(t, c.checkNoSeatIsHeld("the abandoned hold has applied after the caller's release"))
		})
	}
}
