package server

import (
	"context"
	"io"
	"log/slog"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/ticketing"
)

// linkFixture holds three replicas on real sockets, whose link versions the test selects.
type linkFixture struct {
	t       *testing.T
	options [3]ReplicaNodeOptions
	nodes   [3]*ReplicaNode
}

func newLinkFixture(t *testing.T) *linkFixture {
	f, cluster := &linkFixture{t: t}, config.NewDefault()
	cluster.ClusterID, cluster.RetentionBytes = wire.ClusterID{1}, 64<<20
	cluster.DataDirectory = t.TempDir()
	for index := range f.nodes {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		defer listener.Close()
		cluster.Replicas = append(cluster.Replicas, config.Node{PeerAddress: listener.Addr().String()})
		fileSystem, err := vfs.NewOSFileSystem(cluster.GetDataDirectory(index))
		require.NoError(t, err)
		f.options[index] = ReplicaNodeOptions{
			Application: ticketing.NewApplication(),
			Cluster:     cluster, Index: index, FileSystem: fileSystem, Watermark: &storage.MemoryWatermarkStore{},
			Logger: slog.New(slog.DiscardHandler),
		}
		t.Cleanup(func() { f.stopReplica(index) })
	}
	return f
}

func (f *linkFixture) stopReplica(index int) {
	if node := f.nodes[index]; node != nil {
		require.NoError(f.t, node.Close())
	}
}

func (f *linkFixture) restartReplica(index int, versions wire.LinkVersionRange) {
	f.stopReplica(index)
	f.options[index].LinkVersions = versions
	var err error
	f.nodes[index], err = StartReplicaNode(f.options[index])
	require.NoError(f.t, err)
}

func (f *linkFixture) waitForAllLinks() {
	f.t.Helper()
	ticks, deadline := time.Tick(time.Millisecond), time.Now().Add(gatewayTestTimeout)
	for index, node := range f.nodes {
		for ; node.GetStatus().ConnectedPeerCount != 2; <-ticks {
			if time.Now().After(deadline) {
				f.t.Fatalf("replica %d has %d peers, expected 2", index, node.GetStatus().ConnectedPeerCount)
			}
		}
	}
}

// exchangeHello returns the first frame of replica 0.
func (f *linkFixture) exchangeHello(versions wire.LinkVersionRange) wire.LinkFrame {
	cluster := f.options[0].Cluster
	conn, err := net.Dial("tcp", cluster.Replicas[0].PeerAddress)
	require.NoError(f.t, err)
	defer conn.Close()
	require.NoError(f.t, conn.SetDeadline(time.Now().Add(gatewayTestTimeout)))
	hello := wire.LinkHello{ClusterID: cluster.ClusterID, Kind: wire.LinkGateway, Versions: versions}
	_, err = conn.Write(wire.AppendLinkHello(nil, hello))
	require.NoError(f.t, err)
	for data := []byte{}; ; {
		frame, size, err := wire.ParseLinkFrame(data)
		require.NoError(f.t, err)
		if size > 0 {
			return frame
		}
		data = append(data, 0)
		_, err = io.ReadFull(conn, data[len(data)-1:])
		require.NoError(f.t, err)
	}
}

func TestReplicasStayConnectedThroughARollingChangeOfLinkVersions(t *testing.T) {
	f := newLinkFixture(t)
	for index := range f.nodes {
		f.restartReplica(index, wire.LinkVersionRange{Min: 2, Max: 2})
	}
	ctx, cancel := context.WithTimeout(t.Context(), gatewayTestTimeout)
	defer cancel()
	require.NoError(t, admin.RetryUntilSuccess(ctx, f.nodes[0].Bootstrap))
	f.waitForAllLinks()
	for _, versions := range []wire.LinkVersionRange{{Min: 2, Max: 3}, {Min: 3, Max: 4}} {
		for index := range f.nodes {
			f.restartReplica(index, versions)
			f.waitForAllLinks()
		}
	}
}

func TestHandshakeSelectsTheHighestCommonVersionOrNamesTheOlderEnd(t *testing.T) {
	f := newLinkFixture(t)
	f.restartReplica(0, wire.LinkVersionRange{Min: 3, Max: 5})
	for offered, expected := range map[wire.LinkVersionRange]wire.LinkVersion{{Min: 2, Max: 4}: 4,
		{Min: 4, Max: 9}: 5} {
		acceptance, err := wire.ParseLinkAcceptance(f.exchangeHello(offered).Payload, offered)
		if err != nil || acceptance.Version != expected {
			t.Errorf("versions %s get version %d and error %v, expected version %d", offered, acceptance.Version, err,
				expected)
		}
	}
	olderEnds := map[wire.LinkVersionRange]string{{Min: 2, Max: 2}: "dialer", {Min: 6, Max: 7}: "replica"}
	for offered, olderEnd := range olderEnds {
		frame, expected := f.exchangeHello(offered), "the "+olderEnd+" runs an older release"
		if frame.Type != wire.LinkFrameRefusal || !strings.Contains(string(frame.Payload), expected) {
			t.Errorf("versions %s get frame %d with %q, expected a refusal with %q",
				offered, frame.Type, frame.Payload, expected)
		}
	}
}
