package executor_test

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/execution/executor"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

func newQuery(events ...reservation.Event) multibatch.Batch {
	return multibatch.Batch{Kind: multibatch.KindQuery, Privileged: true, Events: eventview.ViewEventBytes(events)}
}

// BenchmarkStadiumWithExpiry times the Apply stage for 400,000 best available holds per logged second on 80,000
// seats. Nobody pays, so the whole stadium expires at once every 3 s. One iteration is one logged second.
func BenchmarkStadiumWithExpiry(b *testing.B) {
	const sectionCount, requestsPerPrepare, timeoutSeconds = 80, 400, 2
	f, random := newInventoryFixture(b), newRandom(1)
	f.rulesVersion = wire.LatestRulesVersion
	f.requireSuccess(newQuery(reservation.NewCreateShow(1, 0)))
	for section := range uint32(sectionCount) {
		f.requireSuccess(newQuery(reservation.NewCreateSection(1, section, 1000)))
	}
	var task executor.Task
	var durations []time.Duration
	var totalDuration time.Duration
	batches := make([]multibatch.Batch, requestsPerPrepare)
	for b.Loop() {
		for range 1000 {
			for index := range batches {
				var id reservation.ID
				binary.LittleEndian.PutUint64(id[:], random.Uint64())
				section, quantity := random.Uint32N(sectionCount), uint16(1+random.IntN(6))
				batches[index] = newQuery(reservation.NewHoldBestAvailable(1, section, quantity, id, id,
					timeoutSeconds))
			}
			f.advanceTime(time.Millisecond)
			f.Decode(&task, f.newPrepare(buildPacks(batches, 100)), false)
			f.AdmitBatches(&task)
			start := time.Now()
			f.Apply(&task)
			duration := time.Since(start)
			durations, totalDuration = append(durations, duration), totalDuration+duration
		}
	}
	slices.Sort(durations)
	b.ReportMetric(float64(totalDuration)/float64(len(durations)*requestsPerPrepare), "ns/request")
	b.ReportMetric(durations[len(durations)*999/1000].Seconds()*1000, "p99.9-ms/prepare")
	b.ReportMetric(slices.Max(durations).Seconds()*1000, "max-ms/prepare")
}
