package operations_test

import (
	"crypto/tls"
	"crypto/x509"
	"os"
	"testing"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// dialWithServerCertificates makes a handshake that knows nothing of packlog's revocations.
func (d *deployment) dialWithServerCertificates(address string) error {
	content, err := os.ReadFile(credentials.GetServerCertificatesPath(d.cluster.CredentialsDirectory))
	require.NoError(d.t, err)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(content)
	dialer := tls.Dialer{Config: &tls.Config{RootCAs: roots}}
	connection, err := dialer.DialContext(d.t.Context(), "tcp", address)
	if err != nil {
		return err
	}
	return connection.Close()
}

func TestHTTPCallerWithTheServerCertificatesRefusesARevokedKey(t *testing.T) {
	t.Parallel()
	d, revoked := deployCluster(t, 3, 0), config.NewReplicaID(2)
	revokedAddress := d.cluster.Replicas[2].AdminAddress
	d.replaceWithRecorder(revoked)
	require.NoError(t, d.dialWithServerCertificates(revokedAddress))
	d.runCommand(0, "credentials", "renew", revoked.String())
	require.NoError(t, d.dialWithServerCertificates(revokedAddress))
	d.runCommand(0, "credentials", "renew", revoked.String(), "--revoke-old")
	require.ErrorText(t, d.dialWithServerCertificates(revokedAddress), "unknown authority")
	require.NoError(t, d.dialWithServerCertificates(d.cluster.Replicas[0].AdminAddress))
}
