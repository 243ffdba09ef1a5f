package logclient

import (
	"crypto/tls"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestDefaultTransportSendsNoUnencryptedDatagrams(t *testing.T) {
	for _, tlsConfig := range []*tls.Config{nil, {MinVersion: tls.VersionTLS13}} {
		config := Config{Addresses: []string{"127.0.0.1:1"}, TLSConfig: tlsConfig}
		require.NoError(t, config.Normalize())
		usesDatagrams := config.Transport == TransportAuto || config.Transport == TransportUDP
		if hasTLS := tlsConfig != nil; usesDatagrams != hasTLS {
			t.Errorf("with TLS %t, the default transport is %q, expected datagrams only with TLS", hasTLS,
				config.Transport)
		}
	}
}
