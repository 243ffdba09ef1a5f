package httpapi

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/testsupport/fakecluster"
	"github.com/palomar-seats/packlog/reservation"
)

// Any key works: also the ID of a payment from yesterday.
func TestFirstRequestAcceptsAnOldUUIDv7AsItsKey(t *testing.T) {
	key := reservation.ID{15: 1}.WithUnixMilliseconds(time.Now().Add(-24 * time.Hour).UnixMilli())
	newCaller(t, fakecluster.New(t)).expect(200, holdPath, key.String(), seatsBody)
}
