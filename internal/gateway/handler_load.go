package gateway

import (
	"cmp"
	"sync/atomic"
	"time"
)

const (
	// maxClientLoopDelay is the delay of a loop from which the HTTP handlers must leave its clients more CPU time.
	maxClientLoopDelay = 1500 * time.Microsecond
	// handlerCost is what each HTTP request adds to CredentialCounts.Cost, apart from its submissions.
	handlerCost = 128
)

// handlerLoad passes signals between the cores and the HTTP server, which share the CPUs.
type handlerLoad struct{ hasDelayedClient, hasLongWait atomic.Bool }

// takeSignal clears signal, and writes to its cache line only if it was set.
func takeSignal(signal *atomic.Bool) bool { return signal.Load() && signal.Swap(false) }

// TakeClientDelaySignal reports whether a loop has delayed a client since the last call. It is safe for concurrent use.
func (u *Uplink) TakeClientDelaySignal() bool { return takeSignal(&u.handlers.hasDelayedClient) }

// ReportHandshakeOverload counts the HTTP server's TLS handshakes as congestion. It is safe for concurrent use.
func (u *Uplink) ReportHandshakeOverload() { u.handlers.hasLongWait.Store(true) }

// AddHandlerUsage counts HTTP requests, and their waits before the handler. It is safe for concurrent use.
func (u *Uplink) AddHandlerUsage(credentialName string, requestCount int, totalWait time.Duration) {
	if totalWait >= time.Duration(requestCount)*minCongestionWait {
		u.handlers.hasLongWait.Store(true)
	}
	u.usage.mutex.Lock()
	defer u.usage.mutex.Unlock()
	u.usage.addUsage(cmp.Or(credentialName, OtherCredentialsName),
		CredentialCounts{Cost: uint64(requestCount) * handlerCost, WaitSeconds: totalWait.Seconds()})
}
