package logclient

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/palomar-seats/packlog/internal/network/datagram"
	"github.com/palomar-seats/packlog/internal/protocol/clientcore"
)

// Transport is the protocol that a connection uses after its TCP and TLS handshakes. The guarantees are
// the same for all.
type Transport = clientcore.Transport

// The transports.
const (
	// TransportAuto uses UDP, which costs less CPU time for a client that sends a request now and then.
	// It moves to TCP if the network or the gateway does not pass UDP, and above about 500 requests/s.
	TransportAuto = clientcore.TransportAuto
	// TransportTCP never uses UDP.
	TransportTCP = clientcore.TransportTCP
	// TransportUDP fails to connect where UDP does not work.
	TransportUDP = clientcore.TransportUDP
)

// fallbackTimes maps a gateway address to the time.Time of its last failed upgrade. It saves a process
// that opens many clients from waiting for that failure each time. The zero time marks an address at which an
// upgrade has succeeded. A failure there is more likely that of the gateway, and affects no other client.
var fallbackTimes sync.Map

// checkRecentFallback returns datagram.ErrUseTCP if an upgrade at address has recently failed.
func checkRecentFallback(address string) error {
	failureTime, exists := fallbackTimes.Load(address)
	if exists && time.Since(failureTime.(time.Time)) < clientcore.FallbackDuration {
		return datagram.ErrUseTCP
	}
	return nil
}

func recordUpgrade(address string, err error) {
	failureTime, exists := fallbackTimes.Load(address)
	hasSucceeded := exists && failureTime.(time.Time).IsZero()
	if err == nil {
		fallbackTimes.Store(address, time.Time{})
	} else if errors.Is(err, datagram.ErrUseTCP) && !hasSucceeded {
		fallbackTimes.Store(address, time.Now())
	}
}

func (c *connection) getUpgradeOptions() datagram.UpgradeOptions {
	return datagram.UpgradeOptions{
		IsAwaitingInput: c.isAwaitingInput, LimitsPacketRate: c.client.config.Transport == TransportAuto,
		TLSConfig: c.client.config.TLSConfig,
	}
}

func (c *connection) upgradeToDatagrams(ctx context.Context, control net.Conn) (*datagram.ClientConn, error) {
	datagrams, err := datagram.Upgrade(ctx, control, c.getUpgradeOptions())
	recordUpgrade(c.address, err)
	if err != nil {
		return nil, fmt.Errorf("switch to UDP: %w", err)
	}
	return datagrams, nil
}
