package changefeed

import (
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/palomar-seats/packlog/internal/archive"
	"github.com/palomar-seats/packlog/internal/execution/executor"
	"github.com/palomar-seats/packlog/internal/execution/replay/replaytest"
	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

const benchmarkChangeCount = 600

// generateChanges returns the changes of one prepare of an on-sale: orders of 1 to 8 adjacent seats.
func generateChanges() executor.Changes {
	var changes []reservation.Event
	random := rand.NewChaCha8([32]byte{})
	for len(changes) < benchmarkChangeCount {
		value := uint32(random.Uint64())
		var event reservation.Event
		eventview.SetChangeFields(&event, reservation.SeatHeld, 1_800_000_000)
		event.Operation, event.Quantity = reservation.OperationHold, 1
		event.Show, event.Section, event.Seat = value%100, value>>8%64, value>>16%500
		for _, field := range [][]byte{event.ReservationID[:], event.CustomerID[:], event.UserData[:]} {
			_, _ = random.Read(field) // It never fails.
		}
		for range 1 + value>>28%8 {
			changes = append(changes, event)
			event.Seat++
		}
	}
	return executor.Changes{Records: eventview.ViewEventBytes(changes[:benchmarkChangeCount])}
}

func reportPerChange(b *testing.B) {
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/benchmarkChangeCount, "ns/change")
}

func BenchmarkEncode(b *testing.B) {
	changes := generateChanges()
	var encoder changestream.Encoder
	var blocks []byte
	for b.Loop() {
		blocks = appendChanges(blocks[:0], &encoder, wire.ClusterID{}, &wire.PrepareHeader{}, changes)
	}
	reportPerChange(b)
	b.ReportMetric(float64(len(blocks))/benchmarkChangeCount, "B/change")
}

// BenchmarkHandOver is the work of the apply thread and the event loop.
func BenchmarkHandOver(b *testing.B) {
	state := replaytest.NewReplica(b, 1, storage.Options{RetentionBytes: 1 << 30}).State
	options := Options{Options: archive.Options{Executor: state.Executor, Logger: slog.New(slog.DiscardHandler)}}
	options.applyDefaults()
	recorder := newRecorder(&options, 1)
	var header wire.PrepareHeader
	for b.Loop() {
		header.Op++
		recorder.BeginApply(&header)
		recorder.PublishChanges(&header, recorder.FinishApply(&header))
		recorder.releasePrepare(recorder.backlog[0])
		recorder.backlog, recorder.backlogCost = recorder.backlog[:0], 0
	}
	reportPerChange(b)
}

// BenchmarkCache adds the blocks of a prepare to the pages, and copies them out for one stream.
func BenchmarkCache(b *testing.B) {
	blocks := appendChanges(nil, &changestream.Encoder{}, wire.ClusterID{}, &wire.PrepareHeader{}, generateChanges())
	cache := newPageCache(defaultPageSize)
	var found page
	for op := uint64(1); b.Loop(); op++ {
		cache.addBlocks(op, blocks)
		found, _ = cache.copyFrom(op, found.data)
	}
	reportPerChange(b)
}
