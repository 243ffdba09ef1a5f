package logclient

import (
	"time"

	"github.com/palomar-seats/packlog/internal/node/metrics"
	"github.com/palomar-seats/packlog/internal/protocol/clientcore"
)

// Statistics describes a Client since it was created.
type Statistics struct {
	// Gateway is the dialed address of the connection that carries the requests, and Transport is TransportTCP or
	// TransportUDP. Both are empty while the client has no such connection.
	Gateway   string
	Transport Transport
	// HasStandby says that the client has a connection to a second gateway.
	HasStandby bool
	// PendingCount is the number of requests that are queued or in flight.
	PendingCount int

	// Latency holds the time from the submission to the results of each request that got results.
	Latency LatencyHistogram
	// FailedCount counts the requests that ended with an error instead.
	FailedCount uint64
	// MoveCount counts the changes from one open connection to another.
	MoveCount uint64
	// ResendCount counts the copies of requests beyond the first, without the transport's retransmissions.
	ResendCount uint64
	// PingCount and DialCount count the pings and the connection attempts.
	PingCount, DialCount uint64
	// HistoryChangeCount counts the moves to another history.
	HistoryChangeCount uint64
}

// LatencyHistogram counts latencies in buckets whose upper bounds double from 16 µs to about 17 s. The last
// bucket is unbounded.
type LatencyHistogram struct {
	Counts   [metrics.BucketCount]uint64
	Sum, Max time.Duration
}

func (h *LatencyHistogram) addLatency(latency time.Duration) {
	h.Counts[metrics.GetBucketIndex(latency)]++
	h.Sum += latency
	h.Max = max(h.Max, latency)
}

// GetCount returns the number of latencies.
func (h LatencyHistogram) GetCount() uint64 { return (&metrics.Histogram{Counts: h.Counts}).GetCount() }

// GetUpperBound returns the highest latency that the bucket can hold. For the last bucket that is Max.
func (h LatencyHistogram) GetUpperBound(bucketIndex int) time.Duration {
	if bucketIndex >= len(h.Counts)-1 {
		return h.Max
	}
	return metrics.GetUpperBound(max(bucketIndex, 0))
}

// GetQuantile returns an upper bound, within a factor of 2, of a quantile such as 0.99. It is 0 without any latency.
func (h LatencyHistogram) GetQuantile(quantile float64) time.Duration {
	remainingCount := quantile * float64(h.GetCount())
	for index, count := range h.Counts {
		remainingCount -= float64(count)
		if count > 0 && remainingCount <= 0 {
			return min(h.GetUpperBound(index), h.Max)
		}
	}
	return h.Max
}

// GetStatistics returns the latency that the callers have seen, which includes the waits that no gateway can
// measure, and what the client has done to hide faults.
func (c *Client) GetStatistics() Statistics {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	counts := c.group.GetStatistics()
	statistics := Statistics{
		HasStandby: c.session.HasStandby(), Latency: c.latency, FailedCount: c.failedCallCount.Load(),
		MoveCount: counts.MoveCount, ResendCount: counts.ResendCount,
		PingCount: counts.PingCount, DialCount: counts.DialCount, HistoryChangeCount: counts.HistoryChangeCount,
		PendingCount: c.queue.GetLength() + c.session.GetPendingCount(),
	}
	if c.session.GetState() == clientcore.StateReady {
		statistics.Gateway, statistics.Transport = c.connection.address, TransportTCP
		if c.connection.usesDatagrams {
			statistics.Transport = TransportUDP
		}
	}
	return statistics
}
