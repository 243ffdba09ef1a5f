package admin

import (
	"context"
	"fmt"
	"sync"
	"time"
)

const (
	// probeTimeout is longer than a view change, which delays a write but does not fail it.
	probeTimeout = 1500 * time.Millisecond
	// sharedProbeLifetime bounds the log entries that callers without a credential can cause.
	sharedProbeLifetime = time.Second
)

// ProbeResult is the outcome of a write without effect through a node's gateway.
type ProbeResult struct {
	// Error is empty if the probe was committed and executed within probeTimeout.
	Error           string  `json:"error,omitempty"`
	DurationSeconds float64 `json:"duration_seconds"`
	// HasProgress is true if the gateway received the result of the probe or of any other request
	// meanwhile. With an Error it distinguishes overload from an outage.
	HasProgress bool `json:"has_progress"`
}

// prober adds a ProbeResult to the status of a node. Only callers cause probes, so an idle cluster
// that nobody monitors logs nothing.
type prober struct {
	getStatus   func() *NodeStatus
	probeCommit func(context.Context) error

	mutex            sync.Mutex
	sharedResult     *ProbeResult
	sharedResultTime time.Time
}

// getStatusWithNewProbe reports a probe that began after the call.
func (p *prober) getStatusWithNewProbe() *NodeStatus { return p.getProbedStatus(p.runProbe) }

// getStatusWithSharedProbe reports a probe that ended at most sharedProbeLifetime ago.
func (p *prober) getStatusWithSharedProbe() *NodeStatus {
	return p.getProbedStatus(func(before *NodeStatus) *ProbeResult {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if time.Since(p.sharedResultTime) > sharedProbeLifetime {
			result := p.runProbe(before)
			p.sharedResult, p.sharedResultTime = result, time.Now()
		}
		return p.sharedResult
	})
}

// getProbedStatus omits the probe of a node that is known not to be ready.
func (p *prober) getProbedStatus(probe func(before *NodeStatus) *ProbeResult) *NodeStatus {
	status := p.getStatus()
	if status.GetUnreadyReason() == "" {
		result := probe(status)
		status = p.getStatus() // The replica may have replayed its log meanwhile.
		status.Probe = result
	}
	return status
}

func (p *prober) runProbe(before *NodeStatus) *ProbeResult {
	ctx, cancel := context.WithTimeoutCause(context.Background(), probeTimeout,
		fmt.Errorf("no result within %v", probeTimeout))
	defer cancel()
	startTime := time.Now()
	err := p.probeCommit(ctx)
	result := &ProbeResult{DurationSeconds: time.Since(startTime).Seconds(), HasProgress: true}
	if err != nil {
		result.Error = err.Error()
		result.HasProgress = p.getStatus().Gateway.Latency.GetCount() > before.Gateway.Latency.GetCount()
	}
	return result
}
