package arraystore

import (
	"math/rand/v2"
	"testing"
	"time"
)

// BenchmarkSnapshotOfOneGiB is the worst case for the extra memory: all of 10 million
// 96-byte elements are dirty, 1.8 million uniform writes per second continue, and the
// reader is paced at 256 MiB/s, or at 1 GiB/s once the snapshot is urgent.
func BenchmarkSnapshotOfOneGiB(b *testing.B) {
	const length, writesPerMillisecond = 10_000_000, 1800
	store := New(Options{})
	defer store.Close()
	array, random := NewArray[[12]uint64](store, 1, length), rand.New(rand.NewPCG(1, 2))
	var longestBurst time.Duration
	for b.Loop() {
		for index := range length {
			array.Mutate(index)[0]++
		}
		snapshot := store.BeginSnapshot()
		go readPaced(snapshot)
		for due := time.Now(); store.IsSnapshotActive(); due = due.Add(time.Millisecond) {
			time.Sleep(time.Until(due))
			started := time.Now()
			var indexes [16]int
			for count := range writesPerMillisecond {
				index := &indexes[count%len(indexes)]
				array.Mutate(*index)[1]++
				*index = random.IntN(length)
				array.Prefetch(*index)
			}
			longestBurst = max(longestBurst, time.Since(started))
		}
	}
	statistics := store.GetStatistics()
	b.ReportMetric(float64(statistics.UndoLogPeakBytes)/(1<<20), "undo-MiB")
	b.ReportMetric(float64(statistics.AbandonedSnapshotCount), "abandoned")
	b.ReportMetric(float64(longestBurst.Microseconds()), "longest-burst-µs")
}

func readPaced(snapshot *Snapshot) {
	due, bytesPerSecond := time.Now(), time.Duration(256<<20)
	snapshot.Finish(nil == snapshot.ForEachDirtyChunk(func(_ uint64, data []byte) error {
		if snapshot.IsUrgent() {
			bytesPerSecond = 1 << 30
		}
		due = due.Add(time.Duration(len(data)) * time.Second / bytesPerSecond)
		time.Sleep(time.Until(due))
		return nil
	}))
}
