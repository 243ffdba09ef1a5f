package operations_test

import (
	"crypto/tls"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// exchangeLinkHello returns the first frame with which replica 0 answers a hello of dialer.
func (d *deployment) exchangeLinkHello(dialer *credentials.Node, kind wire.LinkKind, sender uint64) wire.LinkFrame {
	connection, err := tls.Dial("tcp", d.cluster.Replicas[0].PeerAddress, dialer.NewPeerDialerTLSConfig(0))
	require.NoError(d.t, err)
	defer connection.Close()
	require.NoError(d.t, connection.SetDeadline(time.Now().Add(waitTimeout)))
	_, err = connection.Write(wire.AppendLinkHello(nil, wire.LinkHello{
		ClusterID: d.cluster.ClusterID, Kind: kind, Sender: sender, Versions: wire.GetSupportedLinkVersions(),
		ConfigurationHash: d.cluster.Application.ComputeHash(),
	}))
	require.NoError(d.t, err)
	for data := []byte{}; ; {
		frame, size, err := wire.ParseLinkFrame(data)
		require.NoError(d.t, err)
		if size > 0 {
			return frame
		}
		data = append(data, 0)
		_, err = io.ReadFull(connection, data[len(data)-1:])
		require.NoError(d.t, err)
	}
}

func TestPeerListenerRefusesEveryLinkOfARevokedReplica(t *testing.T) {
	t.Parallel()
	const expectedRefusal = "the certificate of replica-2 is revoked"
	d, revoked := deployCluster(t, 3, 0), config.NewReplicaID(2)
	d.killNode(revoked)
	dialer, err := credentials.LoadNode(d.cluster.CredentialsDirectory, revoked)
	require.NoError(t, err)
	if frame := d.exchangeLinkHello(dialer, wire.LinkGateway, 2); frame.Type == wire.LinkFrameRefusal {
		t.Fatalf("the valid certificate gets the refusal %q", frame.Payload)
	}
	d.runCommand(0, "credentials", "renew", revoked.String(), "--revoke-old")
	d.copyFiles(config.NewReplicaID(0))
	for _, kind := range []wire.LinkKind{wire.LinkGateway, wire.LinkControl} {
		waitUntil(t, func() error {
			frame := d.exchangeLinkHello(dialer, kind, 2)
			if frame.Type != wire.LinkFrameRefusal || !strings.Contains(string(frame.Payload), expectedRefusal) {
				return fmt.Errorf("link kind %d gets frame %d with %q, expected the refusal %q", kind, frame.Type,
					frame.Payload, expectedRefusal)
			}
			return nil
		})
	}
}
