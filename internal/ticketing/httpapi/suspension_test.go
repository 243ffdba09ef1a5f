package httpapi

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/palomar-seats/packlog/internal/platform/bootclock"
	"github.com/palomar-seats/packlog/internal/testsupport/fakecluster"
)

// No time passes in the bubble, as for Go's clock in a suspension. Both the node and the replica have a cache.
func TestViewFromBeforeASuspensionAnswersNoRequest(t *testing.T) {
	cluster := fakecluster.New(t)
	synctest.Test(t, func(t *testing.T) {
		c := newNodeCaller(t, cluster, cluster)
		for _, path := range []string{"GET /v1/shows/1/seat-map", "GET /v1/shows/1/availability"} {
			c.expect(200, path, "", "", `"free":200`)
		}
		c.expect(200, holdPath, "", seatsBody)
		bootclock.RecordJump()
		for _, path := range []string{"GET /v1/shows/1/seat-map", "GET /v1/shows/1/availability"} {
			c.expect(200, path, "", "", `"free":198`)
		}
		time.Sleep(2 * activeShowTimeout)
	})
}
