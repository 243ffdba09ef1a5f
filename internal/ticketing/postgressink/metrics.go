package postgressink

import (
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/palomar-seats/packlog/client"
)

const (
	lagSampleInterval = time.Second
	maxLagSampleCount = 3600
)

// lagSample is an op that the cluster had executed at a time.
type lagSample struct {
	op   uint64
	time time.Time
}

// Metrics describes the progress of one sink.
type Metrics struct {
	changeCount, snapshotCount, errorCount prometheus.Counter
	lastChangeTime                         prometheus.Gauge

	mutex             sync.Mutex
	nextOp, highestOp uint64
	// pendingSamples are those whose op is not stored yet, the oldest first.
	pendingSamples []lagSample
	// completeTime is the time of the last sample whose op is stored.
	completeTime time.Time
}

// NewMetrics registers the metrics of a sink.
func NewMetrics(registerer prometheus.Registerer) *Metrics {
	factory := promauto.With(prometheus.WrapRegistererWithPrefix("packlog_sink_", registerer))
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	m := &Metrics{
		changeCount:   newCounter("changes_total", "Changes that this process has stored."),
		snapshotCount: newCounter("snapshots_total", "Snapshots stored instead of changes that were not retained."),
		errorCount:    newCounter("errors_total", "Errors of the database or the feed after which the sink retried."),
		lastChangeTime: factory.NewGauge(prometheus.GaugeOpts{
			Name: "last_change_timestamp_seconds", Help: "Unix time of the last change that this process has stored.",
		}),
		completeTime: time.Now(),
	}
	addGauge := func(name, help string, getValue func() float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
			m.mutex.Lock()
			defer m.mutex.Unlock()
			return getValue()
		})
	}
	addGauge("lag_ops", "Ops that a replica has reported and the sink has not stored.",
		func() float64 { return float64(max(m.highestOp+1, m.nextOp) - max(m.nextOp, 1)) })
	addGauge("lag_seconds", "Age of the last report of the replicas whose ops are all stored, or of the process.",
		func() float64 { return time.Since(m.completeTime).Seconds() })
	return m
}

// trackLag samples the end of the feed until stop is called.
func (m *Metrics) trackLag(subscription *client.Subscription, nextOp uint64) (stop func()) {
	m.recordChunk(chunk{nextOffset: client.Offset{Op: nextOp}})
	takeSample := func(now time.Time) {
		if op := subscription.GetHighestOp(); op > 0 && !subscription.IsCutOff() {
			m.recordSample(lagSample{op, now})
		}
	}
	takeSample(time.Now()) // An error may end the subscription before the first tick.
	stopped := make(chan struct{})
	go func() {
		for ticks := time.Tick(lagSampleInterval); ; {
			select {
			case <-stopped:
				return
			case now := <-ticks:
				takeSample(now)
			}
		}
	}()
	return func() { close(stopped) }
}

func (m *Metrics) recordSample(sample lagSample) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.highestOp = sample.op
	m.pendingSamples = append(m.pendingSamples[:min(len(m.pendingSamples), maxLagSampleCount-1)], sample)
	m.removeStoredSamples()
}

func (m *Metrics) recordChunk(stored chunk) {
	if stored.rowCount > 0 {
		m.changeCount.Add(float64(stored.rowCount))
		m.lastChangeTime.Set(time.Duration(stored.lastTimestamp).Seconds())
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.nextOp = stored.nextOffset.Op
	m.removeStoredSamples()
}

func (m *Metrics) removeStoredSamples() {
	m.pendingSamples = slices.DeleteFunc(m.pendingSamples, func(sample lagSample) bool {
		if sample.op < m.nextOp && sample.time.After(m.completeTime) {
			m.completeTime = sample.time
		}
		return sample.op < m.nextOp
	})
}
