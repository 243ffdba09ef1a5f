package credentials

import (
	"bytes"
	"os"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestAuthorityIssuesCertificatesAfterAnInterruptedReplacement(t *testing.T) {
	cluster := createClusterOnHosts(t, []string{"127.0.0.1"})
	path, keyPath := GetAuthorityCertificatePath(cluster.CredentialsDirectory),
		getAuthorityKeyPath(cluster.CredentialsDirectory)
	// A directory at path makes the write of the certificate fail.
	require.NoError(t, os.Rename(path, path+".saved"))
	require.NoError(t, os.Mkdir(path, 0o700))
	require.ErrorText(t, writeAuthority(cluster, nil, nil), authorityCertificateFileName)
	require.NoError(t, os.Remove(path))
	require.NoError(t, os.Rename(path+".saved", path))
	require.NoError(t, issueNodeCertificate(cluster, config.NewReplicaID(0), time.Hour))

	require.NoError(t, AddAuthority(cluster))
	require.NoError(t, issueNodeCertificate(cluster, config.NewReplicaID(0), time.Hour))
	require.NoError(t, RemoveOldAuthorities(cluster))
	key, err := os.ReadFile(keyPath)
	require.NoError(t, err)
	if keyCount := bytes.Count(key, []byte("-----BEGIN")); keyCount != 1 {
		t.Fatalf("%s has %d keys after a complete replacement, expected 1", keyPath, keyCount)
	}
	require.NoError(t, issueNodeCertificate(cluster, config.NewReplicaID(0), time.Hour))
}
