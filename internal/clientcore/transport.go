package clientcore

import (
	"errors"
	"time"

	"github.com/palomar-seats/packlog/internal/datagram"
)

// Transport is the protocol below a session's frames.
type Transport string

// The transports. The zero value is TransportTCP.
const (
	// TransportAuto is UDP unless that does not work, or the session has traffic for which TCP is faster.
	TransportAuto Transport = "auto"
	TransportTCP  Transport = "tcp"
	TransportUDP  Transport = "udp"
)

// FallbackDuration is the time for which new connections use TCP after a datagram.ErrUseTCP.
const FallbackDuration = 10 * time.Minute

// IsValid reports whether t is one of the transports.
func (t Transport) IsValid() bool {
	return t == "" || t == TransportAuto || t == TransportTCP || t == TransportUDP
}

func (s *Session) canUseDatagrams(now time.Duration) bool {
	transport := s.group.config.Transport
	return transport == TransportUDP || transport == TransportAuto && now >= s.fallbackEndTime
}

// IsFallback reports whether OnDisconnected with reason reconnects at once to the same gateway, over
// TCP, instead of reporting a failure.
func (c *Connection) IsFallback(reason error) bool {
	return c.usesDatagrams && c.session.group.config.Transport == TransportAuto && errors.Is(reason, datagram.ErrUseTCP)
}
