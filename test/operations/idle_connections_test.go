package operations_test

import (
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// keepIdleConnections keeps count connections open that send nothing, and replaces each that the node closes.
func keepIdleConnections(t *testing.T, address string, count int) {
	for range count {
		connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", address)
		require.NoError(t, err)
		go func() {
			for err == nil {
				_, _ = connection.Read(make([]byte, 1)) // It returns at the latest when the node is killed.
				_ = connection.Close()
				time.Sleep(200 * time.Millisecond) // This bounds the rate of connections.
				connection, err = new(net.Dialer).DialContext(t.Context(), "tcp", address)
			}
		}()
	}
}

func TestIdleConnectionsDoNotBlockStatus(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0)
	keepIdleConnections(t, d.cluster.Replicas[0].AdminAddress, 600)
	d.waitUntilHealthy()
}

func TestConnectionsLeaveDescriptorsForStorage(t *testing.T) {
	t.Parallel()
	const descriptorLimit = 512
	d, id := deployCluster(t, 3, 0), config.NewReplicaID(0)
	d.terminateNode(id)
	d.machines[id].process = d.newShellCommand(id, fmt.Sprint("ulimit -n ", descriptorLimit))
	require.NoError(t, d.machines[id].process.Start())
	d.waitUntilHealthy()
	for _, address := range d.cluster.Replicas[0].GetAddresses() {
		keepIdleConnections(t, address, 300)
	}
	for range 20 {
		d.getStatus()
		entries, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", d.machines[id].process.Process.Pid))
		require.NoError(t, err)
		if expected := descriptorLimit * 7 / 8; len(entries) == 0 || len(entries) > expected {
			t.Fatalf("the replica has %d descriptors, expected 1 to %d", len(entries), expected)
		}
	}
}

func TestIdleConnectionsDoNotEvictTheHandshakeOfAPeer(t *testing.T) {
	t.Parallel()
	d, id := initializeCluster(t, 3, 0), config.NewReplicaID(0)
	d.machines[id].process = d.newShellCommand(id, "ulimit -n 512") // That admits 32 connections without a hello.
	require.NoError(t, d.machines[id].process.Start())
	var connections []net.Conn
	dialPeerPort := func() error {
		connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", d.cluster.Replicas[0].PeerAddress)
		if err == nil {
			t.Cleanup(func() { _ = connection.Close() })
			connections = append(connections, connection)
		}
		return err
	}
	waitUntil(t, dialPeerPort)
	peerCredentials, err := credentials.LoadNode(d.cluster.CredentialsDirectory, config.NewReplicaID(1))
	require.NoError(t, err)
	peer := tls.Client(connections[0], peerCredentials.NewPeerDialerTLSConfig(id.Index))
	require.NoError(t, peer.HandshakeContext(t.Context()))
	for range 64 {
		require.NoError(t, dialPeerPort())
	}
	_, _ = connections[1].Read(make([]byte, 1)) // It returns at the eviction.
	_, err = peer.Write(wire.AppendLinkRefusal(nil, io.EOF))
	require.NoError(t, err)
	answer, _ := io.ReadAll(peer)
	requireText(t, string(answer), "unexpected frame type")
}

func TestOwnerOnlyClusterAcceptsNoDatagrams(t *testing.T) {
	t.Parallel()
	address := startDevCluster(t).cluster.Replicas[0].ClientAddress
	session, err := client.Connect(t.Context(),
		client.Config{Addresses: []string{address}, Transport: client.TransportUDP})
	if err == nil {
		_ = session.Close()
		t.Fatal("a client has connected over UDP, whose user owner_only cannot check")
	}
	t.Log(err)
}
