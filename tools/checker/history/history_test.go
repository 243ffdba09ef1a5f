package history_test

import (
	"bytes"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/tools/checker"
	"github.com/palomar-seats/packlog/tools/checker/history"
)

var testShape = history.Shape{SeatCount: 10, ClientCount: 3, StreamCount: 1}

func newTestChunk() *history.Chunk {
	return &history.Chunk{
		Watermark: history.EndOfStream, ClockError: 5,
		Requests: []history.Request{{
			Scheduled: 1, Sent: 2, Completed: 3, Position: 4, Client: 2, Ordinal: 1,
			Operation: reservation.OperationHold, Outcome: history.OutcomeAcknowledged, EventCount: 2,
		}},
		Events: []history.Event{{Seat: 8, Owner: 7, Status: reservation.StatusOK},
			{Seat: 9, Status: reservation.StatusSeatHeld}},
		Incidents: []history.Incident{{Time: 6, Client: 1, Kind: history.IncidentDropped}},
	}
}

func TestFileRoundTripAndTruncation(t *testing.T) {
	path := filepath.Join(t.TempDir(), "history")
	writer, err := history.CreateFile(path, testShape)
	if err != nil {
		t.Fatal(err)
	}
	writer.AddChunk(newTestChunk())
	if err := writer.Close(); err != nil {
		t.Fatal(err)
	}
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	shape, chunks, err := history.Read(bytes.NewReader(content))
	if err != nil || shape != testShape || !reflect.DeepEqual(chunks, []*history.Chunk{newTestChunk()}) {
		t.Fatalf("Read returned %+v, %+v, %v", shape, chunks, err)
	}
	for size := range content {
		if _, _, err := history.Read(bytes.NewReader(content[:size])); err == nil {
			t.Fatalf("the first %d of %d bytes were accepted as a complete history", size, len(content))
		}
	}
}

// FuzzReadChunk requires that whatever ReadChunk accepts is safe to check.
func FuzzReadChunk(f *testing.F) {
	var encoded bytes.Buffer
	if err := history.WriteChunk(&encoded, newTestChunk()); err != nil {
		f.Fatal(err)
	}
	f.Add(encoded.Bytes())
	f.Fuzz(func(_ *testing.T, data []byte) {
		if chunk, err := history.ReadChunk(bytes.NewReader(data), testShape); err == nil {
			checker.New(testShape).AddChunk(chunk)
		}
	})
}
