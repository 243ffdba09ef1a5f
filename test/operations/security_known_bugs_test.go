package operations_test

import (
	"crypto/tls"
	"errors"
	"net/http"
	"testing"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/reservation"
)

func TestKnownBugRevokedNodeKeyPosesAsAServerToHTTPCallers(t *testing.T) {
	t.Parallel()
	d, revoked := deployCluster(t, 3, 0), config.NewReplicaID(2)
	d.replaceWithRecorder(revoked)
	d.runCommand(0, "credentials", "renew", revoked.String(), "--revoke-old")
	d.copyFiles(config.NewReplicaID(0), config.NewReplicaID(1))
	trusted := d.loadCredential("sales").NewTLSConfig()
	dialer := tls.Dialer{Config: &tls.Config{RootCAs: trusted.RootCAs, ServerName: trusted.ServerName}}
	var violation error
	if connection, err := dialer.DialContext(t.Context(), "tcp", d.cluster.Replicas[2].AdminAddress); err == nil {
		violation = errors.Join(errors.New("the revoked certificate is accepted"), connection.Close())
	}
	knownbug.ExpectFailure(t, violation)
}

func TestKnownBugListedNodeWithoutAnAdminPathAcceptsARevokedToken(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 1)
	header := d.getBearerHeader("sales")
	for _, f := range d.installAdminFirewalls() {
		f.isBlocked.Store(true)
	}
	d.waitForStatusText(exitCodeDegraded, "gateway-0 reaches no replica's admin_address")
	operatorView, err := config.Load(d.getConfigPath())
	require.NoError(t, err)
	operatorView.Gateways[0].AdminAddress = allocateHost() + ":7402"
	require.NoError(t, operatorView.Save(d.getConfigPath()+".operator"))
	requireText(t, d.runCommand(0, "credentials", "revoke", "sales", "--config", d.getConfigPath()+".operator"),
		"gateway-0 gets the registry once")
	var violation error
	code, _ := d.callListener(d.cluster.Gateways[0].HTTPAddress, http.MethodGet, "/v1/gateways", header)
	if code == http.StatusOK {
		violation = errors.New("the gateway accepts the revoked token")
	}
	knownbug.ExpectFailure(t, violation)
}

func TestKnownBugSeatsHeldBeforeALimitDoNotCount(t *testing.T) {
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
	var violation error
	if err := holdSeat(1); err == nil {
		violation = errors.New("the credential holds 2 seats with --max-held-seats 1")
	} else {
		require.ErrorText(t, err, "held_seat_limit_exceeded")
	}
	knownbug.ExpectFailure(t, violation)
}

func TestKnownBugRotationKeepsTheSessionOfADisconnectedClient(t *testing.T) {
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
	session, violation := client.Connect(t.Context(), settings)
	if violation == nil {
		require.NoError(t, session.Close())
	} else {
		require.ErrorText(t, violation, "max_sessions")
	}
	knownbug.ExpectFailure(t, violation)
}
