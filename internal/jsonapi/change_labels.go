package jsonapi

import (
	"context"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/reservation"
)

// ChangeLabels names the seat of a change. A label that does not exist is zero.
type ChangeLabels struct{ section, seat reservation.Label }

// InsertFields adds the labels to the last JSON line of output.
func (l *ChangeLabels) InsertFields(output []byte) []byte {
	const lineEnd = "}\n"
	if l.section == (reservation.Label{}) {
		return output
	}
	output = appendLabel(output[:len(output)-len(lineEnd)], "section", l.section.String())
	if row, seat := l.seat.SplitRowAndSeat(); seat != "" {
		output = appendLabel(appendLabel(output, "row", row), "seat", seat)
	}
	return append(output, lineEnd...)
}

// ChangeLabeler finds the labels for one stream of changes.
type ChangeLabeler struct {
	service *Service
	// sections also has the sections without a label, until the stream gives them one.
	sections map[location]reservation.Label
}

// NewChangeLabeler returns a labeler that shares the label cache of s.
func (s *Service) NewChangeLabeler() *ChangeLabeler {
	return &ChangeLabeler{service: s.BeginRequest(), sections: map[location]reservation.Label{}}
}

// ReadLabels returns one element per change. Administrative changes and deleted shows have no labels.
func (l *ChangeLabeler) ReadLabels(ctx context.Context, changes []client.Change) ([]ChangeLabels, error) {
	labels := make([]ChangeLabels, len(changes))
	var seats []location
	var changeIndexes []int
	for index := range changes {
		event := &changes[index].Event
		section := location{show: event.Show, section: event.Section}
		if event.Operation == reservation.OperationSetSectionLabel {
			delete(l.sections, section)
		}
		if changes[index].State == 0 {
			continue
		}
		label, err := l.getSectionLabel(ctx, section)
		if err != nil {
			return nil, err
		}
		if label != (reservation.Label{}) { // An import labels a section before its seats.
			labels[index].section = label
			seats = append(seats, location{show: event.Show, section: event.Section, seat: event.Seat, isSeat: true})
			changeIndexes = append(changeIndexes, index)
		}
	}
	seatLabels, err := l.service.labels.getLabels(ctx, seats)
	for position, index := range changeIndexes {
		labels[index].seat = seatLabels[position]
	}
	return labels, err
}

func (l *ChangeLabeler) getSectionLabel(ctx context.Context, section location) (reservation.Label, error) {
	if label, isCached := l.sections[section]; isCached {
		return label, nil
	}
	if len(l.sections) >= maxCachedLabelCount {
		clear(l.sections)
	}
	labels, err := l.service.labels.getLabels(ctx, []location{section})
	l.sections[section] = labels[0] // An error ends the stream.
	return labels[0], err
}
