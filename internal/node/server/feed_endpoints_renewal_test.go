package server

import (
	"crypto/tls"
	"io"
	"net"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestOpenFeedStreamReconnectsWithARenewedCertificate(t *testing.T) {
	cluster, err := config.NewLoopbackCluster(3, 0, config.DefaultBasePort)
	require.NoError(t, err)
	cluster.CredentialsDirectory = t.TempDir()
	require.NoError(t, credentials.Initialize(cluster))
	p, id := &process{}, config.NewReplicaID(0)
	p.Cluster = cluster
	p.credentials, err = credentials.LoadNode(cluster.CredentialsDirectory, id)
	require.NoError(t, err)
	endpoints := newReplicaReader(p).GetFeedEndpoints()
	require.NoError(t, credentials.RenewNodeCertificate(cluster, id, time.Hour, true))
	_, err = p.credentials.Reload()
	require.NoError(t, err)

	clientEnd, serverEnd := net.Pipe()
	defer serverEnd.Close()
	go func() { _, _ = io.Copy(io.Discard, tls.Client(clientEnd, endpoints.TLSConfig)) }()
	server := tls.Server(serverEnd, p.credentials.NewAdminListenerTLSConfig())
	require.NoError(t, server.HandshakeContext(t.Context()))
	_, err = p.credentials.AuthenticateNode(server.ConnectionState().PeerCertificates[0])
	require.NoError(t, err)
}
