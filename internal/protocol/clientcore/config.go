package clientcore

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// Config holds the settings of a Group. A zero duration selects the default given in its comment.
type Config struct {
	// GatewayCount is the number of configured gateways, which have the first indexes. Addresses, if
	// not empty, names them and replaces GatewayCount.
	GatewayCount int
	Addresses    []string
	// LearnsGateways adds the gateways that the cluster lists to Addresses. The driver must verify a learned
	// gateway as strictly as a configured one, whatever its address.
	LearnsGateways bool
	// NeedsUnanimousRefusal keeps a new client from stopping at a refusal while another gateway is down.
	NeedsUnanimousRefusal bool
	// ClusterID is the expected cluster. If it is all zero, that is the first one to answer.
	ClusterID [16]byte
	// MinHistoryID, if set, excludes the histories that it replaces.
	MinHistoryID wire.HistoryID
	// Application is the one that every hello names.
	Application wire.ApplicationName
	// Token is the credential that every hello carries.
	Token     []byte
	Transport Transport
	// ObserveHistoryChange, if set, is called when the Group moves to another history. It must not call a Session.
	ObserveHistoryChange func(previous, current wire.HistoryID)

	// ConnectTimeout bounds the dial, and separately the wait for the welcome. It doubles after
	// consecutive failures, up to four times its value. Default 3 s.
	ConnectTimeout time.Duration
	// ReconnectDelay is the upper bound of the random delay before the first reconnection.
	// It quadruples after each round of failures, up to MaxReconnectDelay. Default 50 ms.
	ReconnectDelay time.Duration
	// MaxReconnectDelay defaults to 1 s.
	MaxReconnectDelay time.Duration
	// PingDelay is the silence after which a waiting client pings its gateway. Default 500 ms.
	PingDelay time.Duration
	// PongTimeout is the silence after a ping that marks the gateway as dead. Default 1.5 s.
	PongTimeout time.Duration
	// PrimaryOutageTimeout is how long a waiting client stays with a gateway that has no primary.
	// It doubles while consecutive gateways report an outage too. Default 1.5 s.
	PrimaryOutageTimeout time.Duration
	// RetryTimeout is the time without any reply after which the lowest unanswered request is resent
	// on the same connection. It doubles up to eight times its value, until a request that was submitted
	// after the last timeout has results. A gateway keeps the requests that it accepted through a view
	// change, so this is only a fallback. Default 5 s.
	RetryTimeout time.Duration
	// GapDelay is the delay before a resend after a committed "not applied yet" status. Default 2 ms.
	GapDelay time.Duration
	// CheckInterval scales the time between two checks of a session's connections, which is drawn from 0.25 to
	// 1.25 times its value. Default 20 s.
	CheckInterval time.Duration
}

// Group holds what the sessions of one thread share: settings, gateways, randomness and a frame buffer.
// A Group and its sessions are not safe for concurrent use.
type Group struct {
	config Config
	// drawFraction returns a uniform number from 0 to below 1.
	drawFraction func() float64
	statistics   Statistics
	frame        []byte
	// now is the last time that a driver has reported to a method that transmits.
	now       time.Duration
	directory directory
	histories historyTracker
}

// NewGroup validates config and returns a Group that draws its jitter from seed.
func NewGroup(config Config, seed uint64) (*Group, error) {
	config.GatewayCount = cmp.Or(len(config.Addresses), config.GatewayCount)
	if config.GatewayCount < 1 {
		return nil, errors.New("no gateway address is configured")
	}
	if !config.Transport.IsValid() {
		return nil, fmt.Errorf("transport is %q, expected auto, tcp or udp", config.Transport)
	}
	if len(config.Token) > wire.ClientMaxTokenSize {
		return nil, fmt.Errorf("credential token has %d bytes, the limit is %d",
			len(config.Token), wire.ClientMaxTokenSize)
	}
	for _, setting := range []struct {
		name         string
		value        *time.Duration
		defaultValue time.Duration
	}{
		{"ConnectTimeout", &config.ConnectTimeout, 3 * time.Second},
		{"ReconnectDelay", &config.ReconnectDelay, 50 * time.Millisecond},
		{"MaxReconnectDelay", &config.MaxReconnectDelay, time.Second},
		{"PingDelay", &config.PingDelay, 500 * time.Millisecond},
		{"PongTimeout", &config.PongTimeout, 1500 * time.Millisecond},
		{"PrimaryOutageTimeout", &config.PrimaryOutageTimeout, 1500 * time.Millisecond},
		{"RetryTimeout", &config.RetryTimeout, 5 * time.Second},
		{"GapDelay", &config.GapDelay, 2 * time.Millisecond},
		{"CheckInterval", &config.CheckInterval, 20 * time.Second},
	} {
		if *setting.value < 0 || *setting.value > maxConfiguredDuration {
			return nil, fmt.Errorf("%s is %v, expected 0 to %v", setting.name, *setting.value, maxConfiguredDuration)
		}
		*setting.value = cmp.Or(*setting.value, setting.defaultValue)
	}
	random := rand.New(rand.NewPCG(seed, 0))
	return &Group{config: config, drawFraction: random.Float64, directory: newDirectory(&config)}, nil
}

// Statistics counts what the sessions of a Group have sent beyond one copy of each request.
type Statistics struct {
	// MoveCount counts the changes from one open connection to another.
	MoveCount, ResendCount, PingCount, DialCount uint64
	HistoryChangeCount                           uint64
}

// GetStatistics returns the counts since NewGroup.
func (g *Group) GetStatistics() Statistics { return g.statistics }

// maxConfiguredDuration keeps every backoff multiple far from overflow.
const maxConfiguredDuration = 24 * time.Hour

// drawDelay returns a uniform duration from 0 to limit.
func (g *Group) drawDelay(limit time.Duration) time.Duration {
	return time.Duration(g.drawFraction() * float64(limit))
}

// drawSpreadDelay returns a uniform duration from 0.25 to 1.25 times spread.
func (g *Group) drawSpreadDelay(spread time.Duration) time.Duration {
	return spread/4 + g.drawDelay(spread)
}

// drawOneIn returns true with the probability 1 / count.
func (g *Group) drawOneIn(count int) bool { return g.drawFraction()*float64(count) < 1 }

// addJitter returns a uniform duration from delay to 1.5 times delay.
func (g *Group) addJitter(delay time.Duration) time.Duration {
	return delay + g.drawDelay(delay/2)
}

// incrementUpTo adds one to a backoff exponent unless it has reached limit.
func incrementUpTo(exponent *uint8, limit uint8) {
	*exponent = min(*exponent+1, limit)
}
