package operations_test

import (
	"testing"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/reservation"
)

func TestRedeliveredOrderTakesNoSeatsAfterARestart(t *testing.T) {
	t.Parallel()
	const show = 7
	d, ctx := deployCluster(t, 3, 0), t.Context()
	blocked := reservation.Seats{Show: show, Quantity: 2}
	_, err := d.connectClient("admin").ApplyAll(ctx, reservation.NewCreateShow(show, 0),
		reservation.NewCreateSection(show, 0, 2), reservation.NewCreateSection(show, 1, 2),
		reservation.NewBlock(blocked))
	require.NoError(t, err)
	order, customer := reservation.NewID(), reservation.NewID()
	seats := reservation.Seats{Show: show, Section: 1, Quantity: 2}
	holdInNewSession := func(expected reservation.Status) {
		t.Helper()
		section, result, err := d.connectClient("sales").HoldBestAvailableInSections(
			ctx, show, []uint32{0, 1}, 2, order, customer, 600)
		if result.Status != expected || err == nil && section != seats.Section ||
			err != nil && client.GetRejectionStatus(err) != expected {
			t.Fatalf("section %d has status %v and error %v, expected %v", section, result.Status, err, expected)
		}
	}
	holdInNewSession(reservation.StatusOK)
	_, err = d.connectClient("admin").Apply(ctx, reservation.NewUnblock(blocked))
	require.NoError(t, err)
	holdInNewSession(reservation.StatusRepeated)
	_, err = d.connectClient("admin").ApplyAll(ctx,
		reservation.NewConfirm(seats, order), reservation.NewRefund(seats, order))
	require.NoError(t, err)

	for id := range d.machines {
		d.killNode(id)
	}
	for id := range d.machines {
		d.startNode(id)
	}
	d.waitUntilHealthy()
	holdInNewSession(reservation.StatusReservationEnded)
	d.compareStateHashes()
}
