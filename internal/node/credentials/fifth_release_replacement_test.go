package credentials

import (
	"crypto/x509"
	"encoding/pem"
	"errors"
	"os"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// addAuthorityWithoutEarlierKey begins a replacement as release 0.5 does, which keeps only the new key.
func addAuthorityWithoutEarlierKey(t *testing.T, cluster *config.Cluster) {
	require.NoError(t, AddAuthority(cluster))
	authority, err := loadAuthority(cluster.CredentialsDirectory)
	require.NoError(t, err)
	key, err := x509.MarshalPKCS8PrivateKey(authority.PrivateKey)
	require.NoError(t, err)
	key = pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})
	require.NoError(t, os.WriteFile(getAuthorityKeyPath(cluster.CredentialsDirectory), key, secretFileMode))
}

func TestKnownBugNodeMissesARevocationInAReplacementOfTheFifthRelease(t *testing.T) {
	cluster := createCluster(t)
	directory, token := cluster.CredentialsDirectory, []byte(loadClient(t, cluster, "sales").Token)
	node := loadStoringNode(t, copyDirectory(t, directory))
	addAuthorityWithoutEarlierKey(t, cluster)
	require.NoError(t, RevokeClient(directory, "sales"))
	if err := node.SyncWith(loadNode(t, cluster, config.NewReplicaID(1)).ServeExchange); err != nil {
		require.ErrorIs(t, err, errUnknownSigner, "")
	}
	var violation error
	if _, err := node.Authenticate(token); err == nil {
		violation = errors.New("the node without the new authority.crt accepts the revoked token")
	}
	knownbug.ExpectFailure(t, violation)
}

func TestKnownBugCertificateRevokedInAReplacementOfTheFifthReleaseIsAccepted(t *testing.T) {
	cluster, id := createCluster(t), config.NewReplicaID(1)
	revoked, err := loadNodeCertificate(cluster.CredentialsDirectory, id)
	require.NoError(t, err)
	addAuthorityWithoutEarlierKey(t, cluster)
	require.NoError(t, RenewNodeCertificate(cluster, id, time.Hour, true))
	content, err := os.ReadFile(GetAuthorityCertificatePath(cluster.CredentialsDirectory))
	require.NoError(t, err)
	roots, err := parseAuthorities(content)
	require.NoError(t, err)
	var violation error
	if _, err := revoked.Leaf.Verify(x509.VerifyOptions{Roots: roots, DNSName: ServerName}); err == nil {
		violation = errors.New("authority.crt accepts the revoked certificate")
	}
	knownbug.ExpectFailure(t, violation)
}
