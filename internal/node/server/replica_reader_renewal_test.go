package server

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestReplicaReaderUsesARenewedCertificateAtOnce(t *testing.T) {
	cluster, err := config.NewLoopbackCluster(3, 0, config.DefaultBasePort)
	require.NoError(t, err)
	cluster.CredentialsDirectory = t.TempDir()
	require.NoError(t, credentials.Initialize(cluster))
	p, id := &process{}, config.NewReplicaID(0)
	p.Cluster = cluster
	p.credentials, err = credentials.LoadNode(cluster.CredentialsDirectory, id)
	require.NoError(t, err)
	reader := newReplicaReader(p)
	previous := reader.getClient()
	require.NoError(t, credentials.RenewNodeCertificate(cluster, id, time.Hour, true))
	_, err = p.credentials.Reload()
	require.NoError(t, err)
	if reader.getClient() == previous {
		t.Error("the reader keeps the client that has the revoked certificate")
	}
}
