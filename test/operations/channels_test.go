package operations_test

import (
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/reservation"
)

func TestSalesChannelsAreSeparate(t *testing.T) {
	t.Parallel()
	d, ctx := deployCluster(t, 3, 1), t.Context()
	d.createSeats()
	d.waitForRulesVersion(wire.LatestRulesVersion)
	d.runCommand(1, "credentials", "add", "agency", "--channel", "128", "--reservations", "any")
	d.runCommand(1, "credentials", "add", "agency", "--channel", "127", "--role", "admin")
	d.runCommand(0, "credentials", "add", "agency", "--channel", "127", "--reservations", "any")
	d.copyFiles(d.cluster.GetNodeIDs()...)
	d.waitUntilHealthy()
	agency, other := d.connectClient("agency"), d.connectClient("sales")

	seats, order, gift := reservation.Seats{Show: 1, Quantity: 1}, reservation.NewID(), reservation.NewID()
	_, err := agency.Hold(ctx, seats, order, order, 600)
	require.NoError(t, err)
	for _, event := range []reservation.Event{
		reservation.NewRelease(seats, order), reservation.NewConfirmReservation(order),
		reservation.NewLookupReservation(order, 0), reservation.NewHoldBestAvailable(1, 0, 1, order, order, 600),
		reservation.NewTransfer(seats, order, gift, gift), reservation.NewTransfer(seats, gift, order, order),
	} {
		if _, err := other.Apply(ctx, event); client.GetRejectionStatus(err) != reservation.StatusChannelMismatch {
			t.Errorf("%v has error %v, expected channel_mismatch", event.Operation, err)
		}
	}
	body := `{"reservation_id":"` + order.String() + `"}`
	requireText(t, d.callHTTP(409, "sales", "POST /v1/operations/release_reservation", body), "channel_mismatch")
	d.callHTTP(200, "agency", "POST /v1/operations/confirm_reservation", body)
	for _, name := range []string{"agency", "admin", "consumer", "sales"} {
		for _, text := range []string{
			d.callHTTP(200, name, "GET /v1/shows/1/section-ids/0/seat?seat_index=0", ""),
			d.callHTTP(200, name, "POST /v1/operations/lookup", `{"show":1,"section_id":0,"seat_index":0}`),
			d.callHTTP(200, name, "GET /v1/customers/"+order.String()+"/tickets", ""),
		} {
			if strings.Contains(text, order.String()) == (name == "sales") {
				t.Errorf("credential %s reads %s, expected the ID %v for all but sales", name, text, order)
			}
		}
	}

	_, err = d.connectClient("admin").Transfer(ctx, seats, order, gift, gift)
	require.NoError(t, err)
	_, err = agency.RefundReservation(ctx, gift)
	require.NoError(t, err)
	lines := d.runCommand(0, "tail")
	if count := strings.Count(lines, `"channel":127`); count != 4 {
		t.Errorf("%d changes name channel 127, expected 4:\n%s", count, lines)
	}
	d.compareStateHashes()
}
