package operations_test

import (
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"testing"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
)

// The caller trusts the authority as it was before the revocation.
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

func TestKnownBugIsolatedReplicaAcceptsARevokedToken(t *testing.T) {
	t.Parallel()
	d, isolated, gateway := deployCluster(t, 3, 1), config.NewReplicaID(0), config.NewGatewayID(0)
	header := d.getBearerHeader("sales")
	d.killNode(isolated)
	d.killNode(gateway)
	requireText(t, d.runCommand(0, "credentials", "revoke", "sales"), "replica-0 gets the registry once")
	d.killNode(config.NewReplicaID(1))
	d.killNode(config.NewReplicaID(2))
	d.startNode(isolated)
	d.startNode(gateway)
	for name, node := range map[string]config.Node{"replica": d.cluster.Replicas[0], "gateway": d.cluster.Gateways[0]} {
		waitUntil(t, func() error {
			connection, err := (&net.Dialer{}).DialContext(t.Context(), "tcp", node.HTTPAddress)
			if err != nil {
				return err
			}
			return connection.Close()
		})
		var violation error
		if code, _ := d.callListener(node.HTTPAddress, http.MethodGet, "/v1/gateways", header); code < 400 {
			violation = errors.New("the node accepts the revoked token")
		}
		t.Run(name, func(t *testing.T) { knownbug.ExpectFailure(t, violation) })
	}
}
