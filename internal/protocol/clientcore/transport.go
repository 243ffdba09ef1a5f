package clientcore

import (
	"errors"
	"fmt"
	"time"

	"github.com/palomar-seats/packlog/internal/network/datagram"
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

// shortFlowFrameCount is the number of received frames below which the silence of a datagram connection may be due
// to a firewall that passes only the first packets of a flow.
const shortFlowFrameCount = 32

// IsValid reports whether t is one of the transports.
func (t Transport) IsValid() bool {
	return t == "" || t == TransportAuto || t == TransportTCP || t == TransportUDP
}

func (s *Session) canUseDatagrams(now time.Duration) bool {
	transport := s.group.config.Transport
	return transport == TransportUDP || transport == TransportAuto && now >= s.fallbackEndTime
}

// IsOptional reports whether the session has service without this connection, which is being dialed.
func (c *Connection) IsOptional() bool { return c.session.hasService() }

// IsFallback reports whether OnDisconnected with reason reconnects at once to the same gateway, over
// TCP, instead of reporting a failure.
func (c *Connection) IsFallback(reason error) bool {
	return c.usesDatagrams && c.session.group.config.Transport == TransportAuto && errors.Is(reason, datagram.ErrUseTCP)
}

// getTimeoutError returns the reason for closing a candidate at its deadline. A gateway answers a ping at once, also
// while it holds the hello. A resumed connection has had no handshake to show that the gateway is running.
func (c *Connection) getTimeoutError() error {
	if c.usesDatagrams && !c.isResumed && c.pingTime != 0 {
		return fmt.Errorf("%w: %w", datagram.ErrUseTCP, ErrConnectTimeout)
	}
	return ErrConnectTimeout
}

// observeSilence falls back to TCP if a short flow was dialed after another had fallen silent. One pause or
// partition does not cause that, even if it hits both connections.
func (c *Connection) observeSilence(now time.Duration) {
	s := c.session
	if !c.usesDatagrams || c.frameCount >= shortFlowFrameCount {
		return
	}
	s.hasSilentShortFlow = true
	if c.followsSilentShortFlow {
		s.fallbackEndTime = now + FallbackDuration
	}
}

func (c *Connection) countFrame() {
	incrementUpTo(&c.frameCount, shortFlowFrameCount)
	if c.usesDatagrams && c.frameCount == shortFlowFrameCount {
		c.session.hasSilentShortFlow = false
	}
}
