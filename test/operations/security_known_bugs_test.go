package operations_test

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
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

// The gateway reaches the admin address of only that replica.
func TestKnownBugReplicaWithoutAnAdminPathAcceptsARevokedToken(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 1)
	header, firewalls := d.getBearerHeader("sales"), d.installAdminFirewalls()
	gatewayPath := filepath.Join(d.machines[config.NewGatewayID(0)].directory, config.FileName)
	gatewayView, err := config.Load(gatewayPath)
	require.NoError(t, err)
	openFirewall := d.startFirewall(d.cluster.Replicas[0].AdminAddress, time.Hour)
	gatewayView.Replicas[0].AdminAddress = openFirewall.address
	require.NoError(t, gatewayView.Save(gatewayPath))
	d.killNode(config.NewGatewayID(0))
	d.startNode(config.NewGatewayID(0))
	d.waitUntilHealthy()
	for _, f := range firewalls {
		f.isBlocked.Store(true)
	}
	operatorView, err := config.Load(d.getConfigPath())
	require.NoError(t, err)
	operatorView.Replicas[0].AdminAddress = allocateHost() + ":7402"
	operatorView.Gateways[0].AdminAddress = allocateHost() + ":7402"
	require.NoError(t, operatorView.Save(d.getConfigPath()+".operator"))
	requireText(t, d.runCommand(0, "credentials", "revoke", "sales", "--config", d.getConfigPath()+".operator"),
		"replica-0 gets the registry once")
	time.Sleep(admin.RegistrationTimeout + admin.AnnouncementInterval) // A gateway without a path stops by then.
	for _, node := range []config.Node{d.cluster.Replicas[0], d.cluster.Gateways[0]} {
		var violation error
		var code int
		waitUntil(t, func() error {
			if code, _ = d.callListener(node.HTTPAddress, http.MethodGet, "/v1/gateways", header); code >= 500 {
				return fmt.Errorf("%s answers with status %d", node.HTTPAddress, code)
			}
			return nil
		})
		if code == http.StatusOK {
			violation = fmt.Errorf("%s accepts the revoked token", node.HTTPAddress)
		}
		knownbug.ExpectFailure(t, violation)
	}
}
