package operations_test

import (
	"crypto/tls"
	"errors"
	"testing"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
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
