package operations_test

import (
	"bytes"
	"net/http"
	"os"
	"testing"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/reservation"
)

func TestStatusReportsChangedLimitsAsAProblem(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0)
	content, err := os.ReadFile(d.getConfigPath())
	require.NoError(t, err)
	content = bytes.Replace(content, []byte("= 33554432"), []byte("= 67108864"), 1)
	require.NoError(t, os.WriteFile(d.getConfigPath(), content, 0o600))
	d.copyFiles(config.NewReplicaID(0))
	d.waitForStatusText(exitCodeDegraded, "other [limits]")
}

func TestSeatsHeldBeforeALimitCount(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0)
	d.createSeats()
	sales := d.connectClient("sales")
	holdSeat := func(seat uint32) error {
		order := reservation.NewID()
		_, err := sales.Hold(t.Context(), reservation.Seats{Show: 1, Seat: seat, Quantity: 1}, order, order, 600)
		return err
	}
	require.NoError(t, holdSeat(0))
	d.runCommand(0, "credentials", "set", "sales", "--max-held-seats", "1")
	d.waitUntilHealthy()
	require.ErrorText(t, holdSeat(1), "held_seat_limit_exceeded")
}

func TestRotationCountsNoSessionOfTheRevokedToken(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 1)
	addKiosk := func(id config.NodeID, address string) client.Config {
		d.runCommand(0, "credentials", "add", "kiosk", "--reservations", "own", "--max-sessions", "1")
		d.waitForStatusCode(http.StatusForbidden, d.getBearerHeader("kiosk"), id)
		settings := d.getClientConfig("kiosk")
		settings.Addresses, settings.DisableDiscovery = []string{address}, true
		return settings
	}
	session, err := client.Connect(t.Context(), addKiosk(config.NewGatewayID(0), d.cluster.Gateways[0].ClientAddress))
	require.NoError(t, err)
	d.killNode(config.NewGatewayID(0))
	d.runCommand(0, "credentials", "revoke", "kiosk")
	_ = session.Close() // It reaches no gateway.
	settings := addKiosk(config.NewReplicaID(0), d.cluster.Replicas[0].ClientAddress)
	session, err = client.Connect(t.Context(), settings)
	require.NoError(t, err)
	defer session.Close()
	_, err = client.Connect(t.Context(), settings)
	require.ErrorText(t, err, "max_sessions")
}
