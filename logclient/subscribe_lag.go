package logclient

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"sync"
	"time"
)

// A subscription suspects a lag from what it has anyway: the timestamps of its blocks, their absence, and the polls. It
// then probes the other backups, and moves to one that had an op which the stream still lacks lagThreshold later.
// See journal/10124-lagging-feed-source.md.

const (
	// lagThreshold applies once to the suspicion and once to its confirmation.
	lagThreshold = 30 * time.Millisecond
	// silentGapFactor times the mean gap between batches is a suspicious silence.
	silentGapFactor = 8
	// After a burst of maxProbeBurstCount, there is one probe per statusInterval.
	maxProbeBurstCount = 5
)

var errReplicaLags = errors.New("another replica is ahead of the stream")

// lagDetector observes the arrival of a subscription's blocks.
type lagDetector struct {
	// suspicion has capacity 1.
	suspicion chan struct{}

	mutex sync.Mutex
	// silenceTimer raises a suspicion unless a batch arrives.
	silenceTimer *time.Timer
	// The delay of a batch is its arrival time since startTime, minus its timestamp. Only differences have a meaning,
	// since the clocks differ. minDelay is the lowest one since resetBaseline.
	startTime, lastBatchTime time.Time
	minDelay, meanGap        time.Duration
	// readDuration is the time spent in the finished reads of the streams. readStartTime is set during a read.
	readDuration, lastBatchReadDuration time.Duration
	readStartTime                       time.Time
}

func newLagDetector() *lagDetector {
	d := &lagDetector{suspicion: make(chan struct{}, 1), startTime: time.Now(), minDelay: math.MaxInt64}
	d.silenceTimer = time.AfterFunc(statusInterval, func() {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		if !d.readStartTime.IsZero() { // Otherwise the consumer is the cause.
			d.raiseSuspicion()
		}
	})
	d.silenceTimer.Stop()
	return d
}

func (d *lagDetector) raiseSuspicion() {
	select {
	case d.suspicion <- struct{}{}:
	default:
	}
}

// recordBatch takes the timestamp of the batch's last op.
func (d *lagDetector) recordBatch(timestamp int64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := time.Now()
	delay := now.Sub(d.startTime) - time.Duration(timestamp)
	gap := now.Sub(cmp.Or(d.lastBatchTime, now))
	hasWaited := d.readDuration-d.lastBatchReadDuration > gap/2
	if d.minDelay = min(d.minDelay, delay); delay-d.minDelay > lagThreshold && hasWaited {
		d.raiseSuspicion()
	}
	d.meanGap += (min(gap, statusInterval) - d.meanGap) / silentGapFactor
	d.lastBatchTime, d.lastBatchReadDuration = now, d.readDuration
	if timeout := max(silentGapFactor*d.meanGap, lagThreshold); timeout < statusInterval {
		d.silenceTimer.Reset(timeout)
	} else {
		d.silenceTimer.Stop() // The polls notice that as soon.
	}
}

// resetBaseline accepts the present delay, so that one which all replicas share causes a single probe.
func (d *lagDetector) resetBaseline() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.minDelay = math.MaxInt64
	select {
	case <-d.suspicion:
	default:
	}
}

// measureReadDuration returns the total time for which the subscription has waited for a stream's data.
func (d *lagDetector) measureReadDuration() time.Duration {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.readStartTime.IsZero() {
		return d.readDuration
	}
	return d.readDuration + time.Since(d.readStartTime)
}

// timedReader adds its reads to lagDetector.readDuration.
type timedReader struct {
	input    io.Reader
	detector *lagDetector
}

func (r timedReader) Read(buffer []byte) (int, error) {
	d := r.detector
	d.mutex.Lock()
	d.readStartTime = time.Now()
	d.mutex.Unlock()
	byteCount, err := r.input.Read(buffer)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.readDuration, d.readStartTime = d.readDuration+time.Since(d.readStartTime), time.Time{}
	return byteCount, err
}

// runLagProbes ends with ctx.
func (m *replicaMonitor) runLagProbes(ctx context.Context) {
	defer m.lag.silenceTimer.Stop()
	// Each probe advances refillTime, at which the whole burst is available again.
	refillTime := time.Now()
	for {
		select {
		case <-ctx.Done():
			return
		case <-m.lag.suspicion:
		}
		if indexes, cancelStream := m.findProbeTargets(); len(indexes) > 0 {
			m.probeReplicas(ctx, indexes, cancelStream)
			refillTime = time.Now().Add(max(time.Until(refillTime), 0) + statusInterval)
		}
		m.lag.resetBaseline()
		sleepUnlessDone(ctx, time.Until(refillTime)-(maxProbeBurstCount-1)*statusInterval)
	}
}

// checkPolledLag follows a poll. It notices a stream that has always lagged, and so has a wrong baseline.
func (m *replicaMonitor) checkPolledLag(ctx context.Context) {
	if op := m.getHighestOp(); m.isStreamBehind(ctx, op) {
		m.lag.raiseSuspicion()
	}
}

// findProbeTargets returns the healthy replicas besides the primary, which needs its bandwidth for the replies. It
// returns none for a stream that is over a poll behind its own replica, since another might have to repeat a replay.
func (m *replicaMonitor) findProbeTargets() (indexes []int, cancelStream context.CancelCauseFunc) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	nextOp := m.stream.nextOp.Load()
	if !m.stream.isOpen.Load() || nextOp <= m.replicas[m.streamIndex].previousOp {
		return nil, nil
	}
	for index, replica := range m.replicas {
		if index != m.streamIndex && replica.isHealthy() && replica.canServe(nextOp) && !replica.status.IsPrimary {
			indexes = append(indexes, index)
		}
	}
	return indexes, m.cancelStream
}

// probeReplicas moves the stream to the first of indexes that proves to be ahead of it. Once one has shown that it is
// not, the others have a short timeout, so that a paused one delays no later probe.
func (m *replicaMonitor) probeReplicas(ctx context.Context, indexes []int, cancelStream context.CancelCauseFunc) {
	var probes sync.WaitGroup
	defer probes.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	const notAhead = -1
	results := make(chan int, len(indexes))
	for _, index := range indexes {
		probes.Go(func() {
			status := m.fetchStatuses(ctx, func(otherIndex int) bool { return otherIndex == index })[index]
			if status == nil || status.IsPrimary || status.IsRecovering || status.OldestOp > m.stream.nextOp.Load() ||
				!m.isStreamBehind(ctx, status.Op) {
				index = notAhead
			}
			results <- index
		})
	}
	var timeout <-chan time.Time
	for range indexes {
		select {
		case <-timeout:
			return
		case index := <-results:
			if index != notAhead {
				m.stream.preferredIndex.Store(&index)
				cancelStream(errReplicaLags)
				return
			} else if timeout == nil {
				timeout = time.After(2 * lagThreshold)
			}
		}
	}
}

// isStreamBehind reports whether the stream lacks op after lagThreshold, for most of which it has waited for its
// replica and not for the consumer.
func (m *replicaMonitor) isStreamBehind(ctx context.Context, op uint64) bool {
	if m.stream.nextOp.Load() > op {
		return false
	}
	readDuration, startTime := m.lag.measureReadDuration(), time.Now()
	sleepUnlessDone(ctx, lagThreshold)
	return ctx.Err() == nil && m.stream.nextOp.Load() <= op &&
		m.lag.measureReadDuration()-readDuration > time.Since(startTime)/2
}

func sleepUnlessDone(ctx context.Context, delay time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(delay):
	}
}
