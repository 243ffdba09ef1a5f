package logclient

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/palomar-seats/packlog/internal/network/resolver"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/protocol/gatewaylist"
	"github.com/palomar-seats/packlog/internal/protocol/historyheader"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// Defaults and limits of Config.
const (
	DefaultRequestTimeout  = 30 * time.Second
	DefaultMaxPendingCount = 1024

	maxRequestTimeout = 365 * 24 * time.Hour
	maxPendingCount   = 1 << 20
)

// Config describes how to reach a cluster. It needs Addresses and, except for ticketing, Application.
// packlognode.LoadAccess fills it from a cluster file.
type Config struct {
	// Application is the name of the application that the events are meant for. A cluster that runs another one
	// refuses the client. Packages client and eventlog set it. Empty means "ticketing".
	Application string
	// Addresses lists the client addresses (host:port) of the gateways. The client starts at a random one.
	Addresses []string
	// DisableDiscovery restricts the client to Addresses. Otherwise it also uses the other gateways that the
	// cluster lists, provided that the list has the address at which the client has reached the cluster.
	DisableDiscovery bool
	// DisableStandby saves the client's second connection, to another gateway. It is off because a slow or
	// paused gateway then delays requests by seconds; turn it on for a tool that needs one particular gateway
	// or has too few descriptors (journal/200-hedging.md). It implies DisableDiscovery.
	DisableStandby bool
	// CredentialFile is a file written by "packlog init". It supplies TLSConfig and Token.
	CredentialFile string
	// TLSConfig enables TLS. It must be nil if CredentialFile is set.
	TLSConfig *tls.Config
	// Token is the credential's secret. It is sent only over TLS.
	Token string
	// ClusterID is the only cluster that the client accepts. If it is all zero, that is the first one to answer.
	ClusterID [16]byte
	// MinHistoryID, if set, makes the client refuse each history that a forced quorum has replaced with this one.
	MinHistoryID [16]byte
	// RequestTimeout bounds every request, including its time in the queue and its retries, even if
	// its context has a later deadline. The default is DefaultRequestTimeout.
	RequestTimeout time.Duration
	// MaxPendingCount bounds the requests that are queued or in flight. Further submissions block.
	// Urgent requests have a separate bound of the same size. The default is DefaultMaxPendingCount.
	MaxPendingCount int
	// IsUrgent, if set, selects the requests that overtake the queued calls of Submit, but not of SubmitAsync, and
	// that never get ErrOverloaded. Package client selects confirms, extensions and releases by default.
	IsUrgent func(events []Event) bool
	// AreRelated, if set, reports whether an urgent request must not overtake an earlier one. It must not call the
	// Client. Package client selects requests with a reservation in common by default.
	AreRelated func(earlier, later []Event) bool
	// IsLookup, if set, selects the requests that get ErrOverloaded first. Package client selects lookups by default.
	IsLookup func(events []Event) bool
	// OnHistoryChange is called on a goroutine of its own when the client moves to another history, which may lack
	// requests that had results. The default logs a warning with log/slog.
	OnHistoryChange func(previousID, currentID [16]byte)
	// Transport is TransportAuto by default. Without TLS, or if Dial is set, the default is TransportTCP,
	// because datagrams would bypass a tunnel or a proxy that protects the TCP connection.
	Transport Transport
	// UseDatagrams is the same as a Transport of TransportUDP.
	UseDatagrams bool
	// Dial opens a connection below TLS. The default dials TCP, and tries every address of a host name.
	Dial func(ctx context.Context, address string) (net.Conn, error)
}

// Normalize validates the configuration, fills in the defaults, and replaces CredentialFile with TLSConfig and Token.
// New and Connect call it on their copy. Call it to use the credential with an HTTP client.
func (c *Config) Normalize() error {
	c.Addresses = slices.Clone(c.Addresses)
	for _, address := range c.Addresses {
		if _, port, err := net.SplitHostPort(address); err != nil || port == "" {
			return fmt.Errorf("gateway address is %q, expected host:port", address)
		}
	}
	if len(c.Application) > wire.MaxApplicationNameSize {
		return fmt.Errorf("the Application has %d bytes, expected at most %d", len(c.Application),
			wire.MaxApplicationNameSize)
	}
	if c.RequestTimeout < 0 || c.RequestTimeout > maxRequestTimeout {
		return fmt.Errorf("RequestTimeout is %v, expected 0 to %v", c.RequestTimeout, maxRequestTimeout)
	}
	if c.MaxPendingCount < 0 || c.MaxPendingCount > maxPendingCount {
		return fmt.Errorf("MaxPendingCount is %d, expected 0 to %d", c.MaxPendingCount, maxPendingCount)
	}
	c.RequestTimeout = cmp.Or(c.RequestTimeout, DefaultRequestTimeout)
	c.MaxPendingCount = cmp.Or(c.MaxPendingCount, DefaultMaxPendingCount)
	if c.UseDatagrams {
		if cmp.Or(c.Transport, TransportUDP) != TransportUDP {
			return fmt.Errorf("UseDatagrams contradicts Transport %q", c.Transport)
		}
		c.Transport = TransportUDP
	}
	if c.Dial == nil {
		if c.TLSConfig != nil || c.CredentialFile != "" {
			c.Transport = cmp.Or(c.Transport, TransportAuto)
		}
		c.Dial = newTCPDialer(c.Addresses)
	}
	if c.CredentialFile != "" {
		if c.TLSConfig != nil || c.Token != "" {
			return errors.New("CredentialFile excludes TLSConfig and Token")
		}
		credential, err := credentials.LoadClient(c.CredentialFile)
		if err != nil {
			return err
		}
		c.TLSConfig, c.Token = credential.NewTLSConfig(), credential.GetToken()
		c.TLSConfig.ClientSessionCache = tls.NewLRUClientSessionCache(sessionCacheSize)
		c.CredentialFile = ""
	}
	if c.Token != "" && c.TLSConfig == nil {
		return errors.New("a Token needs a TLSConfig, because it must not travel unencrypted")
	}
	return nil
}

func (c *Config) canLearnGateways() bool {
	return !c.DisableDiscovery && gatewaylist.CanVerifyGateways(c.TLSConfig)
}

// newTCPDialer returns the default of Config.Dial. If DNS is slow, it looks up all of addresses
// concurrently, because the session moves on to the next gateway before one lookup has ended.
func newTCPDialer(addresses []string) func(context.Context, string) (net.Conn, error) {
	const slowLookupDuration = 250 * time.Millisecond
	// The protocol's pings replace TCP keep-alive probes.
	dialer := &net.Dialer{KeepAlive: -1}
	return func(ctx context.Context, address string) (net.Conn, error) {
		timer := time.AfterFunc(slowLookupDuration, func() {
			if resolver.Default.CheckPending(address) != nil {
				resolver.Default.StartLookups(addresses...)
			}
		})
		defer timer.Stop()
		return resolver.Default.Dial(ctx, dialer, address)
	}
}

func (c *Config) reportHistoryChange(previous, current wire.HistoryID) {
	historyheader.ReportChange(c.OnHistoryChange, previous, current)
}
