package logclient

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

// BenchmarkReadBatches decodes a stream of orders of 1 to 8 adjacent seats.
func BenchmarkReadBatches(b *testing.B) {
	const opCount, orderCount = 100, 130
	random := rand.NewChaCha8([32]byte{})
	var encoder changestream.Encoder
	var data []byte
	changeCount := 0
	for op := range uint64(opCount) {
		encoder.Begin(changestream.Header{ClusterID: feedClusterID, Op: op + 1})
		for range orderCount {
			value := uint32(random.Uint64())
			event := reservation.Event{Operation: reservation.OperationHold, Show: value % 100, Seat: value >> 16 % 500}
			for _, field := range [][]byte{event.ReservationID[:], event.CustomerID[:], event.UserData[:]} {
				_, _ = random.Read(field) // It never fails.
			}
			for range 1 + value>>28%8 {
				var record *Record
				data, record = encoder.AppendRecord(data)
				eventview.EncodeChange(record, &event, reservation.SeatHeld, 1)
				event.Seat++
				changeCount++
			}
		}
		data = encoder.Finish(data)
	}
	for name, spareCount := range map[string]int{"kept": 0, "released": 1} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			var s Subscription[Change]
			s.reader.decodeChange, s.reader.spareBuffers = copyChange, make(chan []Change, spareCount)
			for b.Loop() {
				s.reader.startStream(bytes.NewReader(data), feedClusterID, Offset{Op: 1}, false)
				for batch, err := s.reader.readBatch(); err == nil; batch, err = s.reader.readBatch() {
					s.Release(batch)
				}
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*changeCount), "ns/change")
		})
	}
}
