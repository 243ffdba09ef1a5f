package httpapi

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/testsupport/fakecluster"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

func TestQuotedKeyOfTheFirstReleaseAppliesOnce(t *testing.T) {
	cluster := fakecluster.New(t)
	id, err := reservation.ParseID(orderID)
	require.NoError(t, err)
	hold := reservation.NewHold(reservation.Seats{Show: 1, Seat: 22, Quantity: 2}, id, reservation.ID{}, 0)
	batch := multibatch.NewKeyedBatch("anonymous", `"old"`, eventview.ViewEventBytes([]reservation.Event{hold}))
	batch.Privileged = true
	cluster.Execute(batch)

	c := caller{t: t, handler: NewHandler(Options{
		Backend: cluster, KeyWindow: time.Hour, MayHaveFirstReleaseHistory: func() bool { return true },
	})}
	first := c.expect(200, "POST /v1/operations/release", `"new"`, seatsBody)
	c.expect(200, "POST /v1/operations/release", "new", seatsBody, first)
	c.expect(200, holdPath, `"old"`, seatsBody, `"status":"ok"`)
	c.expect(200, "GET /v1/shows/1/sections/Stalls", "", "", `"held":0`)
}
