package reservation

import (
	"bytes"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"
)

const (
	// LabelSize is the largest size of a label in bytes.
	LabelSize = 48
	// LabelPartCount is the number of results that carry one label.
	LabelPartCount = LabelSize / PayloadSize

	seatLabelSeparator = "\x1f"
)

// Label is the name of a section, or the row and seat names of a seat separated by the byte
// 0x1f, as UTF-8 padded with zero bytes. A lookup tries the given bytes, then their Unicode normalization form C.
// In an event a label occupies UserData and TargetReservationID.
type Label [LabelSize]byte

// NewSectionLabel returns the label of the section with this name.
func NewSectionLabel(section string) (Label, error) {
	if err := validateLabelText("section", section, LabelSize); err != nil {
		return Label{}, err
	}
	var label Label
	copy(label[:], section)
	return label, nil
}

// NewSeatLabel returns the label of a seat. The row may be empty.
func NewSeatLabel(row, seat string) (Label, error) {
	const maxSize = LabelSize - len(seatLabelSeparator)
	if row != "" {
		if err := validateLabelText("row", row, maxSize-1); err != nil {
			return Label{}, err
		}
	}
	if err := validateLabelText("seat", seat, maxSize-len(row)); err != nil {
		return Label{}, err
	}
	var label Label
	size := copy(label[:], row)
	size += copy(label[size:], seatLabelSeparator)
	copy(label[size:], seat)
	return label, nil
}

func validateLabelText(kind, text string, maxSize int) error {
	switch {
	case text == "":
		return fmt.Errorf("%s label is empty", kind)
	case len(text) > maxSize:
		return fmt.Errorf("%s label %q has %d bytes: the limit is %d", kind, text, len(text), maxSize)
	case !utf8.ValidString(text):
		return fmt.Errorf("%s label %q is not valid UTF-8", kind, text)
	case strings.ContainsFunc(text, unicode.IsControl):
		return fmt.Errorf("%s label %q contains a control character", kind, text)
	}
	return nil
}

// String returns the label without its padding.
func (label Label) String() string { return string(bytes.TrimRight(label[:], "\x00")) }

// SplitRowAndSeat returns the arguments of [NewSeatLabel].
func (label Label) SplitRowAndSeat() (row, seat string) {
	row, seat, _ = strings.Cut(label.String(), seatLabelSeparator)
	return row, seat
}

// GetLabel returns the label argument of the event.
func (event *Event) GetLabel() Label {
	var label Label
	copy(label[copy(label[:], event.UserData[:]):], event.TargetReservationID[:])
	return label
}

func newLabelEvent(operation Operation, show, section uint32, label Label) Event {
	event := Event{Operation: operation, Show: show, Section: section}
	copy(event.TargetReservationID[:], label[copy(event.UserData[:], label[:]):])
	return event
}

// NewSetSectionLabel names a section. A label is unique within its show and never changes.
func NewSetSectionLabel(show, section uint32, label Label) Event {
	return newLabelEvent(OperationSetSectionLabel, show, section, label)
}

// NewSetSeatLabel names a seat and records whether a row boundary or an aisle precedes it.
// A label is unique within its section and never changes; hasGapBefore may change.
func NewSetSeatLabel(show, section, seat uint32, label Label, hasGapBefore bool) Event {
	event := newLabelEvent(OperationSetSeatLabel, show, section, label)
	event.Seat = seat
	if hasGapBefore {
		event.Flags = FlagGapBefore
	}
	return event
}

// NewResolveSectionLabel finds a section by label. Result.Seat is the section ID.
func NewResolveSectionLabel(show uint32, label Label) Event {
	return newLabelEvent(OperationResolveSectionLabel, show, 0, label)
}

// NewResolveSeatLabel finds a seat by label. Result.Seat is the seat index.
func NewResolveSeatLabel(show, section uint32, label Label) Event {
	return newLabelEvent(OperationResolveSeatLabel, show, section, label)
}

// NewLookupSectionLabel returns the events that read a section's label, one per part
// (Event.Value); see [JoinLabel].
func NewLookupSectionLabel(show, section uint32) [LabelPartCount]Event {
	return newLabelLookups(Event{Operation: OperationLookupSectionLabel, Show: show, Section: section})
}

// NewLookupSeatLabel returns the events that read a seat's label, one per part (Event.Value);
// see [JoinLabel].
func NewLookupSeatLabel(show, section, seat uint32) [LabelPartCount]Event {
	return newLabelLookups(Event{Operation: OperationLookupSeatLabel, Show: show, Section: section, Seat: seat})
}

func newLabelLookups(event Event) (events [LabelPartCount]Event) {
	for part := range events {
		event.Value = uint32(part)
		events[part] = event
	}
	return events
}

// JoinLabel assembles a label from the first LabelPartCount results, which must be the
// successful results of a label lookup.
func JoinLabel(results []Result) Label {
	var label Label
	for part := range LabelPartCount {
		copy(label[part*PayloadSize:], results[part].GetPayload()[:])
	}
	return label
}

// HasGapBefore reports, for a result of NewLookupSeatLabel, that the seat is not adjacent to the seat with the
// previous index. It is always false before rules version 2.
func (r *Result) HasGapBefore() bool { return r.Quantity == 1 }
