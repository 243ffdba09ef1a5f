// Package metrics provides the duration histogram that the cores record into.
// It is a plain value without locks or allocation, so an event loop can update
// it for a few nanoseconds and copy it into a status snapshot.
package metrics

import (
	"math/bits"
	"time"
)

// BucketCount is the number of buckets. Their upper bounds double from 16 µs to
// about 17 s; the last bucket is unbounded.
const BucketCount = 22

const firstUpperBound = 16 * time.Microsecond

// Histogram counts durations. The zero value is empty. It is not safe for
// concurrent use.
type Histogram struct {
	Counts     [BucketCount]uint64 `json:"counts"`
	SumSeconds float64             `json:"sum_seconds"`
}

// GetUpperBound returns the inclusive upper bound of a bucket other than the last.
func GetUpperBound(bucketIndex int) time.Duration { return firstUpperBound << bucketIndex }

// GetBucketIndex returns the bucket that counts duration.
func GetBucketIndex(duration time.Duration) int {
	return min(bits.Len64(uint64((max(duration, 1)-1)/firstUpperBound)), BucketCount-1)
}

// Observe records one duration.
func (h *Histogram) Observe(duration time.Duration) { h.ObserveMany(duration, 1) }

// ObserveMany records count equal durations.
func (h *Histogram) ObserveMany(duration time.Duration, count uint64) {
	duration = max(duration, 1)
	h.Counts[GetBucketIndex(duration)] += count
	h.SumSeconds += float64(duration) * float64(count) * 1e-9
}

// Add merges other into h.
func (h *Histogram) Add(other *Histogram) {
	for index, count := range other.Counts {
		h.Counts[index] += count
	}
	h.SumSeconds += other.SumSeconds
}

// GetCount returns the number of recorded durations.
func (h *Histogram) GetCount() uint64 {
	var total uint64
	for _, count := range h.Counts {
		total += count
	}
	return total
}
