package logging

import (
	"context"
	"log/slog"
	"sync"
	"time"
)

// Each call site may log burstRecordCount records at once, and then one per recordInterval.
const (
	burstRecordCount = 10
	recordInterval   = time.Second
)

// rateLimitedHandler limits the records of each call site, because their text can contain a remote
// address or remote input. Level Info is exempt: it holds the state changes and the audit records of
// operator calls, which no unauthenticated caller causes.
type rateLimitedHandler struct {
	slog.Handler
	limiter *rateLimiter
}

type rateLimiter struct {
	mutex sync.Mutex
	// sites is indexed by program counter, so the size of the program bounds it.
	sites map[uintptr]callSite
}

type callSite struct {
	// refillTime is when the site has its whole burst again.
	refillTime      time.Time
	suppressedCount uint64
}

func newRateLimitedHandler(handler slog.Handler) slog.Handler {
	return rateLimitedHandler{handler, &rateLimiter{sites: map[uintptr]callSite{}}}
}

func (h rateLimitedHandler) Handle(ctx context.Context, record slog.Record) error {
	if record.Level == slog.LevelInfo {
		return h.Handler.Handle(ctx, record)
	}
	isAdmitted, suppressedCount := h.limiter.admitRecord(record.PC, record.Time)
	if !isAdmitted {
		return nil
	}
	if suppressedCount > 0 {
		record = record.Clone()
		record.AddAttrs(slog.Uint64("suppressed_count", suppressedCount))
	}
	return h.Handler.Handle(ctx, record)
}

func (h rateLimitedHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return rateLimitedHandler{h.Handler.WithAttrs(attributes), h.limiter}
}

func (h rateLimitedHandler) WithGroup(name string) slog.Handler {
	return rateLimitedHandler{h.Handler.WithGroup(name), h.limiter}
}

// admitRecord also returns the number of the site's records that were suppressed since its last one.
func (l *rateLimiter) admitRecord(programCounter uintptr, now time.Time) (isAdmitted bool, suppressedCount uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	site := l.sites[programCounter]
	backlog := max(site.refillTime.Sub(now), 0)
	if backlog > (burstRecordCount-1)*recordInterval {
		site.suppressedCount++
		l.sites[programCounter] = site
		return false, 0
	}
	l.sites[programCounter] = callSite{refillTime: now.Add(backlog + recordInterval)}
	return true, site.suppressedCount
}
