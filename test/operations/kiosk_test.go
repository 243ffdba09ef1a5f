package operations_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/reservation"
)

const firstSeatPath = "GET /v1/shows/1/section-ids/0/seat?seat_index=0"

func TestKioskNeitherChangesNorReadsTheReservationsOfOthers(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 1)
	d.createSeats()
	d.runCommand(0, "credentials", "add", "kiosk", "--reservations", "own")
	seats, order, ownOrder := reservation.Seats{Show: 1, Quantity: 1}, reservation.NewID(), reservation.NewID()
	sales, kiosk := d.connectClient("sales"), d.connectClient("kiosk")
	_, err := sales.Hold(t.Context(), seats, order, order, 600)
	require.NoError(t, err)
	_, err = kiosk.Apply(t.Context(), reservation.NewRelease(seats, order))
	require.ErrorText(t, err, "channel_mismatch")
	if result, err := kiosk.Lookup(t.Context(), 1, 0, 0); err != nil || !result.ReservationID.IsZero() {
		t.Errorf("the lookup has result %+v and error %v, expected no ID", result, err)
	}
	for _, path := range []string{firstSeatPath, "GET /v1/shows/1/section-ids/0/seats"} {
		if body := d.callHTTP(200, "kiosk", path, ""); strings.Contains(body, order.String()) {
			t.Errorf("%s reveals an ID: %s", path, body)
		}
	}
	d.callHTTP(403, "kiosk", fmt.Sprintf("GET /v1/customers/%s/tickets", order), "")

	d.runCommand(0, "credentials", "set", "kiosk", "--max-held-seats", "1", "--max-sessions", "1")
	_, err = client.Connect(t.Context(), d.getClientConfig("kiosk"))
	require.ErrorText(t, err, "sessions")
	seats.Seat = 1
	_, err = kiosk.Hold(t.Context(), seats, ownOrder, ownOrder, 600)
	require.NoError(t, err)
	_, err = kiosk.Hold(t.Context(), reservation.Seats{Show: 1, Seat: 2, Quantity: 1}, ownOrder, ownOrder, 600)
	require.ErrorText(t, err, "held_seat_limit_exceeded")
	_, err = sales.Apply(t.Context(), reservation.NewRelease(seats, ownOrder)) // It keeps its rights.
	require.NoError(t, err)

	d.runCommand(0, "credentials", "set", "kiosk", "--max-held-seats", "any", "--max-keys", "1")
	for _, expectedCode := range []int{200, 429} {
		id := reservation.NewID().String()
		d.callHTTP(expectedCode, "kiosk", "POST /v1/operations/hold_best_available",
			`{"show":1,"section_id":0,"quantity":1,"reservation_id":"`+id+`"}`, "Idempotency-Key", id)
	}
}

func TestCheckoutIsRedeliveredWithAnotherCredentialOfItsChannel(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 1)
	d.createSeats()
	seats, order := reservation.Seats{Show: 1, Quantity: 1}, reservation.NewID()
	for _, name := range []string{"server-1", "server-2"} {
		d.runCommand(0, "credentials", "add", name, "--reservations", "any", "--channel", "0")
		server := d.connectClient(name)
		_, err := server.Hold(t.Context(), seats, order, order, 600)
		require.NoError(t, err)
		d.callHTTP(200, name, "POST /v1/operations/confirm_reservation", `{"reservation_id":"`+order.String()+`"}`)
		requireText(t, d.callHTTP(200, name, "GET /v1/reservations/"+order.String(), ""), "sold")
	}
}
