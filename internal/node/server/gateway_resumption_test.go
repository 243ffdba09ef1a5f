package server

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/gateway"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/reservation"
)

// resumptionFixture has a datagram client whose tls.Config follows currentTime and isRevoked.
type resumptionFixture struct {
	*gatewayFixture
	tcpCount                           atomic.Int64
	isRevoked                          atomic.Bool
	currentTime, certificateExpiryTime atomic.Pointer[time.Time]
}

func startResumptionFixture(t *testing.T) *resumptionFixture {
	f := &resumptionFixture{gatewayFixture: startGatewayFixture(t, true, keepGatewayDefaults)}
	credential, err := credentials.LoadClient(f.clientConfig.CredentialFile)
	require.NoError(t, err)
	f.currentTime.Store(new(time.Now()))
	tlsConfig := credential.NewTLSConfig()
	tlsConfig.Time = func() time.Time { return *f.currentTime.Load() }
	tlsConfig.VerifyConnection = func(state tls.ConnectionState) error {
		f.certificateExpiryTime.Store(&state.PeerCertificates[0].NotAfter)
		if f.isRevoked.Load() {
			return errors.New("the certificate is revoked")
		}
		return nil
	}
	f.clientConfig.CredentialFile, f.clientConfig.TLSConfig, f.clientConfig.Token = "", tlsConfig, credential.Token
	f.clientConfig.Transport = client.TransportUDP
	f.clientConfig.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		f.tcpCount.Add(1)
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}
	return f
}

// forceReconnection returns the number of TCP connections that the client has opened for it.
func (f *resumptionFixture) forceReconnection(connected *client.Client) int64 {
	_, err := connected.Submit(f.t.Context(), reservation.NewLookup(1, 1, 1))
	require.NoError(f.t, err)
	initialCount, acceptedCount := f.tcpCount.Load(), f.node.GetStatistics().AcceptedConnectionCount
	for _, l := range f.node.loops {
		completed := make(chan struct{})
		l.loop.Post(func() { l.continueShedding(l.core.BeginShedding(l.loop.GetTime()), completed) })
		<-completed
	}
	f.waitUntil("the reconnection", func(s gateway.Statistics) bool {
		return s.AcceptedConnectionCount > acceptedCount
	})
	return f.tcpCount.Load() - initialCount
}

func TestClientReconnectsWithoutAHandshake(t *testing.T) {
	f := startResumptionFixture(t)
	connected := f.connectClient()
	initialCount := f.tcpCount.Load()
	for range 3 {
		f.forceReconnection(connected)
	}
	if count := f.tcpCount.Load() - initialCount; count != 0 {
		t.Fatalf("the reconnections have opened %d TCP connections, expected 0", count)
	}
}

func TestResumptionNeedsAValidHandshake(t *testing.T) {
	const day = 24 * time.Hour
	for name, test := range map[string]struct {
		remainingValidity, elapsedTime time.Duration
		isRevoked, expectsHandshake    bool
	}{
		"valid certificate":   {remainingValidity: 30 * day, elapsedTime: 6 * day},
		"expired certificate": {remainingValidity: day, elapsedTime: day + time.Second, expectsHandshake: true},
		"revoked certificate": {remainingValidity: 30 * day, isRevoked: true, expectsHandshake: true},
		"old handshake":       {remainingValidity: 30 * day, elapsedTime: 7*day + time.Second, expectsHandshake: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := startResumptionFixture(t)
			require.NoError(t, f.connectClient().Close()) // It sets certificateExpiryTime.
			handshakeTime := f.certificateExpiryTime.Load().Add(-test.remainingValidity)
			f.currentTime.Store(&handshakeTime)
			connected := f.connectClient()
			f.currentTime.Store(new(handshakeTime.Add(test.elapsedTime / 2)))
			f.forceReconnection(connected) // A resumption must not extend the validity.
			f.currentTime.Store(new(handshakeTime.Add(test.elapsedTime)))
			f.isRevoked.Store(test.isRevoked)
			if count := f.forceReconnection(connected); count > 0 != test.expectsHandshake {
				t.Fatalf("the reconnection has made %d handshakes, expected any: %t", count, test.expectsHandshake)
			}
		})
	}
}
