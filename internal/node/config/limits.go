package config

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/palomar-seats/packlog/internal/node/defaults"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// Limits is the [limits] table: the values that affect execution results, so
// that replicas with different values would diverge.
type Limits struct {
	MaxSessionCount      int      `toml:"max_session_count"`
	SessionIdleTimeout   Duration `toml:"session_idle_timeout"`
	ReplyCacheBytes      ByteSize `toml:"reply_cache_bytes"`
	IdempotencyKeyWindow Duration `toml:"idempotency_key_window"`
	IdempotencyKeyBytes  ByteSize `toml:"idempotency_key_bytes"`
	// MaxSeatCount is the one limit of wire.DefaultApplication, and 0 for the others.
	MaxSeatCount int `toml:"max_seat_count,omitempty"`
	// Application has the keys of packlog.Application.DefaultLimits.
	Application map[string]int64 `toml:"application,omitempty" json:",omitempty"`
}

// NewDefaultLimits returns the default [limits] table.
func NewDefaultLimits() Limits {
	return Limits{
		MaxSessionCount:      defaults.MaxSessionCount,
		SessionIdleTimeout:   Duration(defaults.SessionIdleTimeout),
		ReplyCacheBytes:      defaults.ReplyCacheBytes,
		IdempotencyKeyWindow: Duration(defaults.IdempotencyKeyWindow),
		IdempotencyKeyBytes:  defaults.IdempotencyKeyBytes,
		MaxSeatCount:         32 << 20,
	}
}

// ComputeHash returns a hash of every key and value. Data directories and peer
// handshakes carry it to detect a replica with other limits. A key that is added later must
// stay out of the hash while it has its default, or every existing directory is refused.
func (l Limits) ComputeHash() uint64 {
	var assignments []string
	for field, value := range reflect.ValueOf(l).Fields() {
		if key, _, _ := strings.Cut(field.Tag.Get("toml"), ","); value.Kind() != reflect.Map {
			assignments = append(assignments, fmt.Sprintf("%s=%#v", key, value.Interface()))
		}
	}
	for key, value := range l.Application {
		assignments = append(assignments, fmt.Sprintf("application.%s=%d", key, value))
	}
	slices.Sort(assignments)
	return xxh3.HashString(strings.Join(assignments, "\n"))
}

func (l Limits) validate(application wire.ApplicationName) error {
	var seatCountError error
	if application.Normalize() == "" {
		seatCountError = checkRange("limits.max_seat_count", l.MaxSeatCount, 1, 1<<30)
	} else if l.MaxSeatCount != 0 {
		seatCountError = fmt.Errorf("limits.max_seat_count is set, but application %q has no seats", application)
	}
	return errors.Join(
		checkRange("limits.max_session_count", l.MaxSessionCount, 1, 1<<24),
		checkRange("limits.session_idle_timeout", l.SessionIdleTimeout, Duration(time.Second),
			Duration(365*24*time.Hour)),
		checkRange("limits.reply_cache_bytes", l.ReplyCacheBytes, 0, 64<<30),
		checkRange("limits.idempotency_key_window", l.IdempotencyKeyWindow, Duration(10*time.Minute),
			Duration(365*24*time.Hour)),
		checkRange("limits.idempotency_key_bytes", l.IdempotencyKeyBytes, 0, 64<<30),
		seatCountError,
	)
}
