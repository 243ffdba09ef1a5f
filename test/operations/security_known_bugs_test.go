package operations_test

import (
	"crypto/tls"
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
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

func TestKnownBugReplicaWithoutAnAdminPathAcceptsARevokedToken(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0)
	header, firewalls := d.getBearerHeader("sales"), d.installAdminFirewalls()
	for _, f := range firewalls {
		f.isBlocked.Store(true)
	}
	operatorView, err := config.Load(d.getConfigPath())
	require.NoError(t, err)
	operatorView.Replicas[0].AdminAddress = allocateHost() + ":7402"
	require.NoError(t, operatorView.Save(d.getConfigPath()+".operator"))
	requireText(t, d.runCommand(0, "credentials", "revoke", "sales", "--config", d.getConfigPath()+".operator"),
		"replica-0 gets the registry once")
	time.Sleep(admin.RegistrationTimeout + admin.AnnouncementInterval) // A gateway would have stopped by then.
	var violation error
	code, _ := d.callListener(d.cluster.Replicas[0].HTTPAddress, http.MethodGet, "/v1/gateways", header)
	if code == http.StatusOK {
		violation = errors.New("the replica accepts the revoked token")
	}
	knownbug.ExpectFailure(t, violation)
}
