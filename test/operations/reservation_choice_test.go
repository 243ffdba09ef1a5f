package operations_test

import (
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/reservation"
)

func TestSalesCredentialChangesOthersReservationsOnlyByChoice(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0)
	d.createSeats()
	requireText(t, d.runCommand(1, "credentials", "add", "kiosk"), "needs --reservations")
	d.runCommand(0, "credentials", "add", "kiosk", "--reservations", "own")
	requireText(t, d.runCommand(1, "credentials", "add", "web", "--reservations", "any"), "needs --channel")
	d.runCommand(0, "credentials", "add", "web", "--reservations", "any", "--channel", "0")
	d.waitUntilHealthy()
	seats, order := reservation.Seats{Show: 1, Quantity: 1}, reservation.NewID()
	_, err := d.connectClient("sales").Hold(t.Context(), seats, order, order, 600)
	require.NoError(t, err)
	_, err = d.connectClient("kiosk").Apply(t.Context(), reservation.NewRelease(seats, order))
	require.ErrorText(t, err, "channel_mismatch")
	_, err = d.connectClient("web").Apply(t.Context(), reservation.NewRelease(seats, order))
	require.NoError(t, err)
}
