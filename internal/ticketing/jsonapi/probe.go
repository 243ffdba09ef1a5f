package jsonapi

import (
	"crypto/sha256"
	"fmt"

	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

// NewProbe returns an event that every rules version rejects, and that no request has. It is a lookup in the show of
// event, so each scope that permits event permits it too.
func NewProbe(event *Event) reservation.Event {
	probe := reservation.NewLookupShow(getValue(event.Show))
	probe.Reserved[0] = 1
	return probe
}

// ComputeRequestDigest identifies valid events without resolving their labels.
func ComputeRequestDigest(events []Event) [sha256.Size]byte {
	var data []byte
	for index := range events {
		e := &events[index]
		data = append(data, eventview.ViewEventBytes([]reservation.Event{e.encodeSelection(e.encode(),
			getValue(e.FirstSectionID), getValue(e.LastSectionID))})...)
		data = fmt.Appendf(data, "%q", []string{e.Section, e.Row, e.Seat, e.FirstSection, e.LastSection})
	}
	return sha256.Sum256(data)
}
