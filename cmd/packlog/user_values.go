package main

import (
	"encoding"
	"encoding/csv"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/palomar-seats/packlog/internal/ticketing/jsonapi"
)

// The flags in this file fill the optional fields of a jsonapi.Event, which stay nil if unset.

func addNumberFlag[T uint16 | uint32](command *cobra.Command, target **T, name, usage string) {
	command.Flags().Func(name, usage, func(text string) error {
		number, err := strconv.ParseUint(text, 10, 32)
		if err != nil || number > uint64(^T(0)) {
			return fmt.Errorf("expected an integer from 0 to %d", ^T(0))
		}
		*target = new(T(number))
		return nil
	})
}

func addSecondsFlag(command *cobra.Command, target **uint32, name, usage string) {
	command.Flags().Func(name, usage, func(text string) error {
		duration, err := time.ParseDuration(text)
		if err != nil || duration < time.Second || duration%time.Second != 0 || duration.Seconds() > math.MaxUint32 {
			return fmt.Errorf("expected a positive whole number of seconds with a unit, such as 90s or 15m")
		}
		*target = new(uint32(duration / time.Second))
		return nil
	})
}

func addTextFlag[T any, P interface {
	*T
	encoding.TextUnmarshaler
}](command *cobra.Command, target **T, name, usage string) {
	command.Flags().Func(name, usage, func(text string) error {
		*target = new(T)
		return P(*target).UnmarshalText([]byte(text))
	})
}

func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		if err := command.MarkFlagRequired(name); err != nil {
			panic(err)
		}
	}
}

// seatFlags collects one event per addressed seat range.
type seatFlags struct {
	event      jsonapi.Event
	seatLabels []string
}

func (f *seatFlags) addShowFlag(command *cobra.Command) {
	addNumberFlag(command, &f.event.Show, "show", "show `ID`")
}

func (f *seatFlags) addSectionFlags(command *cobra.Command) {
	f.addShowFlag(command)
	command.Flags().StringVar(&f.event.Section, "section", "", "section `label`")
	addNumberFlag(command, &f.event.SectionID, "section-id", "section `ID`, instead of --section")
	command.MarkFlagsMutuallyExclusive("section", "section-id")
}

func (f *seatFlags) addSeatFlags(command *cobra.Command) {
	f.addSectionFlags(command)
	command.Flags().StringVar(&f.event.Row, "row", "", "row `label`")
	command.Flags().Func("seat", "seat `labels` within the row, separated by commas", f.addSeatLabels)
	addNumberFlag(command, &f.event.SeatIndex, "seat-index",
		"seat `index` within the section, instead of --row and --seat")
	command.MarkFlagsMutuallyExclusive("seat", "seat-index")
}

func (f *seatFlags) addSeatLabels(list string) error { return appendLabels(&f.seatLabels, list) }

// appendLabels appends the labels of one flag, in which CSV quoting protects a comma, to target. A line break
// separates labels too.
func appendLabels(target *[]string, list string) error {
	reader := csv.NewReader(strings.NewReader(list))
	reader.FieldsPerRecord = -1
	lines, err := reader.ReadAll()
	if err != nil {
		return fmt.Errorf("expected labels separated by commas: %w", err)
	}
	for _, label := range slices.Concat(lines...) {
		label = strings.TrimSpace(label)
		if label == "" || slices.Contains(*target, label) {
			return fmt.Errorf("label %q is empty or repeated", label)
		}
		*target = append(*target, label)
	}
	return nil
}

func (f *seatFlags) addRangeFlags(command *cobra.Command) {
	f.addSeatFlags(command)
	addNumberFlag(command, &f.event.Quantity, "quantity", "`number` of consecutive seats, 1 to 64 (default 1)")
	command.PreRunE = func(*cobra.Command, []string) error {
		if len(f.seatLabels) > 1 && f.event.Quantity != nil && *f.event.Quantity != 1 {
			return fmt.Errorf("--quantity is %d and --seat lists %d seats: expected a list or a first seat and a "+
				"quantity",
				*f.event.Quantity, len(f.seatLabels))
		}
		return nil
	}
}

func requireSection(command *cobra.Command) {
	requireFlags(command, "show")
	command.MarkFlagsOneRequired("section", "section-id")
}

func (f *seatFlags) hasSection() bool { return f.event.Section != "" || f.event.SectionID != nil }

func (f *seatFlags) hasSeat() bool {
	return len(f.seatLabels) > 0 || f.event.SeatIndex != nil || f.event.Row != ""
}

// hasLocation reports whether any flag of addRangeFlags is set.
func (f *seatFlags) hasLocation() bool {
	return f.event.Show != nil || f.hasSection() || f.hasSeat() || f.event.Quantity != nil
}

func (f *seatFlags) getSectionSelector() jsonapi.Event {
	return jsonapi.Event{Show: f.event.Show, Section: f.event.Section, SectionID: f.event.SectionID}
}

// getEvents returns the event once per --seat label, or once if there is none.
func (f *seatFlags) getEvents() []jsonapi.Event {
	if len(f.seatLabels) == 0 {
		return []jsonapi.Event{f.event}
	}
	events := make([]jsonapi.Event, len(f.seatLabels))
	for index, label := range f.seatLabels {
		events[index] = f.event
		events[index].Seat = label
	}
	return events
}
