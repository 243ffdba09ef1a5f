package httpapi

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/palomar-seats/packlog/internal/testsupport/fakecluster"
	"github.com/palomar-seats/packlog/reservation"
)

func TestRetryWithADatedKeyIsRefusedAfterItsWindow(t *testing.T) {
	cluster := fakecluster.New(t)
	synctest.Test(t, func(t *testing.T) {
		c, key := newCaller(t, cluster), reservation.NewID().String()
		c.expect(200, holdPath, key, seatsBody)
		c.expect(200, "POST /v1/operations/release", "", seatsBody)
		cluster.AdvanceTime(3 * time.Hour)
		time.Sleep(3 * time.Hour)
		c.expect(410, holdPath, key, seatsBody, "unknown")
	})
}
