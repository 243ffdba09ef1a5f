package main

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"
	"unsafe"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/eventlog"
	"github.com/palomar-seats/packlog/reservation"
)

// The record holds the 128 bytes of an event log's event in a reservation.Event, so that both applications share
// the workload and most checks. Show identifies the run, and addLogMarker the request. All other bytes are arbitrary.

// entrySequence has the sequence of an entry, and the number of earlier entries that the same consumer has received,
// including those of other load.
type entrySequence struct{ Sequence, ReceivedCount uint64 }

func encodeLogEvents(events []reservation.Event) []eventlog.Event {
	encoded := make([]eventlog.Event, len(events))
	for index := range events {
		_, _ = binary.Encode(encoded[index][:], binary.LittleEndian, &events[index]) // Both have 128 bytes.
	}
	return encoded
}

func decodeLogEvent(encoded *eventlog.Event) (event reservation.Event) {
	_, _ = binary.Decode(encoded[:], binary.LittleEndian, &event) // Both have 128 bytes.
	return event
}

// drawOpaqueEvent returns zero bytes with 0 to 511 random overwrites, so that events differ in compressibility.
func (g *generator) drawOpaqueEvent() reservation.Event {
	var encoded eventlog.Event
	for range 1<<g.IntN(10) - 1 {
		encoded[g.IntN(len(encoded))] = byte(g.Uint32())
	}
	return decodeLogEvent(&encoded)
}

// addLogMarker writes a unique ReservationID into the first and the last event, and markerSection only into the last.
func (g *generator) addLogMarker(events []reservation.Event) []reservation.Event {
	if len(events) == 0 {
		events = append(events, g.drawOpaqueEvent())
	}
	for index := range events {
		events[index].Show = g.show
		events[index].Section &^= markerSection
	}
	id, last := g.newID(reservation.Seats{}), &events[len(events)-1]
	events[0].ReservationID, last.ReservationID, last.Section = id, id, markerSection
	return events
}

func encodeAppendBody(events []reservation.Event) []byte {
	var objects []map[string][]byte
	for _, event := range encodeLogEvents(events) {
		objects = append(objects, map[string][]byte{"base64": event[:]})
	}
	body, _ := json.Marshal(map[string]any{"events": objects}) // Every value is encodable.
	return body
}

// addEntry counts entry, and appends it if it belongs to show.
func (b *feedBatch) addEntry(entry *eventlog.Entry, show uint32) {
	if binary.LittleEndian.Uint32(entry.Event[unsafe.Offsetof(reservation.Event{}.Show):]) == show {
		b.Changes = append(b.Changes,
			client.Change{Offset: entry.Offset, Timestamp: entry.Timestamp, Event: decodeLogEvent(&entry.Event)})
		b.sequences = append(b.sequences, entrySequence{entry.Sequence, b.entryCount})
	}
	b.entryCount++
}

// receiveEntries is receiveBatches for an event log.
func (w *workload) receiveEntries(
	ctx context.Context, config client.SubscribeConfig, handleBatch func(feedBatch) bool,
) error {
	subscription, err := eventlog.Subscribe(ctx, config)
	if err != nil {
		return err
	}
	defer subscription.Close()
	for {
		entries, err := subscription.Receive(ctx)
		if err != nil {
			return err
		}
		batch := feedBatch{ChangeBatch: client.ChangeBatch{NextOffset: entries.NextOffset}}
		for index := range entries.Changes {
			batch.addEntry(&entries.Changes[index], w.show)
		}
		if !handleBatch(batch) {
			return nil
		}
		subscription.Release(entries)
	}
}

// fetchEntries passes each line of GET /v1/events to handleBatch. It returns io.EOF only after a complete stream.
func (c *httpCaller) fetchEntries(ctx context.Context, from client.Offset, handleBatch func(feedBatch) bool) error {
	response, err := c.startCall(ctx, http.MethodGet, "/v1/events?encoding=base64&from="+from.String(), "", nil)
	if err != nil {
		return fmt.Errorf("GET /v1/events: %s", err.Error()) // err may match io.EOF.
	}
	defer response.Body.Close()
	for decoder := json.NewDecoder(response.Body); ; {
		var line struct {
			eventlog.Position
			Time          time.Time
			Base64        []byte
			Progress, End bool
			NextOffset    client.Offset `json:"next_offset"`
		}
		if decoder.Decode(&line) != nil || !line.Progress && len(line.Base64) != reservation.EventSize {
			return errors.New("GET /v1/events ended before its last progress line")
		}
		batch := feedBatch{ChangeBatch: client.ChangeBatch{NextOffset: line.NextOffset}}
		if !line.Progress {
			batch.NextOffset = line.Offset.GetNext()
			batch.addEntry(&eventlog.Entry{Position: line.Position, Timestamp: line.Time.UnixNano(),
				Event: eventlog.Event(line.Base64)}, c.show)
		}
		if batch.NextOffset != (client.Offset{}) {
			handleBatch(batch)
		}
		if line.End {
			return io.EOF
		}
	}
}
