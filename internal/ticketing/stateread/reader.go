// Package stateread reads seat maps and lists of reservations from the state of a replica, without an entry
// in the log. See journal/232-seat-maps.md.
package stateread

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/ticketing/inventory"
	"github.com/palomar-seats/packlog/internal/ticketing/labelindex"
	"github.com/palomar-seats/packlog/reservation"
)

const (
	// layoutStepSeatCount bounds the labels that one step of a layout reads between two prepares.
	layoutStepSeatCount = 2048
	// commitPollInterval separates the attempts of a read that needs a commit which a backup does not know yet.
	commitPollInterval = time.Millisecond
)

// Kind selects what a Query reads.
type Kind string

// The kinds. KindSectionCounts returns a seat map without states.
const (
	KindSeatMap       Kind = "seat_map"
	KindSectionCounts Kind = "section_counts"
	KindAvailability  Kind = "availability"
	KindLayout        Kind = "layout"
	KindReservations  Kind = "reservations"
	KindSnapshotPage  Kind = "snapshot_page"
	KindSectionSeats  Kind = "section_seats"
	KindLabels        Kind = "labels"
	KindShow          Kind = "show"
	KindShowLabels    Kind = "show_labels"
	KindLookups       Kind = "lookups"
)

// Query describes one read.
type Query struct {
	Kind    Kind                      `json:"kind"`
	Show    uint32                    `json:"show,omitempty"`
	Scan    inventory.ReservationScan `json:"scan,omitzero"`     // Of KindReservations and KindSnapshotPage.
	Cursor  string                    `json:"cursor,omitempty"`  // Of KindSnapshotPage.
	Seats   []SeatAddress             `json:"seats,omitempty"`   // Of KindLabels.
	Lookups []Lookup                  `json:"lookups,omitempty"` // Of KindLookups.
	Section uint32                    `json:"section,omitempty"` // Of KindSectionSeats.
	// Shows, of KindSeatMap and KindAvailability, replaces Show. The answer then has Views.
	Shows []uint32 `json:"shows,omitempty"`
	// IsForPrimary makes a replica of version 0.4, which copies a list in one step, refuse a long one.
	IsForPrimary bool `json:"is_for_primary,omitempty"`
	// For those kinds, the state includes MinOp and the request whose results have Sequence.
	MinOp    uint64  `json:"min_op,omitempty"`
	Sequence *uint32 `json:"sequence,omitempty"`
}

func (q *Query) acceptsState(machine *inventory.Machine, head packlog.PrepareInfo) bool {
	return head.Op >= q.MinOp && (q.Sequence == nil || machine.HasExecuted(*q.Sequence))
}

// Answer has the field of its query's kind, unless Status is a rejection.
type Answer struct {
	Status  reservation.Status        `json:"status"`
	SeatMap *reservation.SeatMap      `json:"seat_map,omitempty"`
	Layout  *reservation.Layout       `json:"layout,omitempty"`
	Page    *reservation.Page         `json:"page,omitempty"`
	Seats   *reservation.SectionSeats `json:"seats,omitempty"`
	Labels  []string                  `json:"labels,omitempty"`
	Show    *Show                     `json:"show,omitempty"`
	Views   []View                    `json:"views,omitempty"`
	Results []byte                    `json:"results,omitempty"`
	// ShowLabels is inventory.LabelCopy.Labels.
	ShowLabels *labelindex.ShowLabels `json:"show_labels,omitempty"`
}

// Source answers queries. It is safe for concurrent use.
type Source func(context.Context, Query) (Answer, error)

// NewRemoteSource returns the source that calls queryState, which is packlog.Node.QueryState.
func NewRemoteSource(queryState func(context.Context, packlog.StateQuery, any) error) Source {
	return func(ctx context.Context, query Query) (answer Answer, err error) {
		// A second replica can then answer before the HTTP API's cached map is too old to serve.
		isShort := query.Kind == KindSeatMap || query.Kind == KindAvailability || query.Kind == KindSectionCounts
		stateQuery := packlog.StateQuery{Body: query, IsShort: isShort}
		if query.Kind == KindSnapshotPage {
			query.IsForPrimary = true
			stateQuery.PrimaryBody, stateQuery.IsStateless = query, query.Cursor != reservation.SnapshotCursor
		}
		err = queryState(ctx, stateQuery, &answer)
		return answer, err
	}
}

// replicaState is the state of one replica.
type replicaState struct{ packlog.StateReader }

func (s replicaState) readInventory(ctx context.Context, read func(*inventory.Machine, packlog.PrepareInfo)) error {
	return s.ReadState(ctx, func(machine packlog.StateMachine, head packlog.PrepareInfo) {
		read(machine.(*inventory.Machine), head)
	})
}

var readersByKind = map[Kind]func(context.Context, replicaState, Query, *Answer) error{
	KindSeatMap: readViews, KindSectionCounts: readSeatMap, KindLayout: readLayout, KindReservations: readPage,
	KindLabels: readLabels, KindLookups: readLookups, KindSnapshotPage: readSnapshotPage,
	KindSectionSeats: readSectionSeats, KindAvailability: readViews, KindShowLabels: readShowLabels,
	KindShow: readShow,
}

// AnswerQuery is packlog.Application.AnswerQuery. It takes a Query and returns an *Answer.
func AnswerQuery(ctx context.Context, state packlog.StateReader, queryText json.RawMessage) (any, error) {
	var query Query
	if err := json.Unmarshal(queryText, &query); err != nil {
		return nil, fmt.Errorf("invalid query: %w", err)
	}
	read, exists := readersByKind[query.Kind]
	if !exists {
		return nil, fmt.Errorf("query kind %q is unknown", query.Kind)
	}
	answer := &Answer{Status: reservation.StatusOK}
	if err := read(ctx, replicaState{state}, query, answer); err != nil {
		return nil, err // A cancelled read may still write to answer.
	}
	return answer, nil
}

func readSeatMap(ctx context.Context, state replicaState, query Query, answer *Answer) error {
	return state.readInventory(ctx, func(machine *inventory.Machine, head packlog.PrepareInfo) {
		if query.Kind == KindSectionCounts {
			answer.SeatMap, answer.Status = machine.ReadSectionCounts(query.Show)
		} else {
			answer.SeatMap, answer.Status = machine.ReadSeatMap(query.Show)
		}
		if answer.SeatMap != nil {
			answer.SeatMap.Offset, answer.SeatMap.Sequence = state.formatNextOffset(head), machine.GetNextSequence()
		}
	})
}

func readSectionSeats(ctx context.Context, state replicaState, query Query, answer *Answer) error {
	return state.readAcceptedState(ctx, &query, func(machine *inventory.Machine, _ packlog.PrepareInfo) {
		answer.Seats, answer.Status = machine.ReadSectionSeats(query.Show, query.Section)
	})
}

func readLayout(ctx context.Context, state replicaState, query Query, answer *Answer) error {
	if err := readSeatMap(ctx, state, query, answer); err != nil || answer.SeatMap == nil {
		return err
	}
	sections := make([]reservation.SectionLayout, len(answer.SeatMap.Sections))
	for index, section := range answer.SeatMap.Sections {
		sections[index] = reservation.SectionLayout{
			SectionID: section.SectionID, Section: section.Section, Capacity: section.Capacity, IsPool: section.IsPool,
		}
	}
	answer.SeatMap, answer.Layout = nil, &reservation.Layout{Show: query.Show, Sections: sections}
	cursor := layoutCursor{show: query.Show, remaining: sections}
	for len(cursor.remaining) > 0 && answer.Status == reservation.StatusOK {
		err := state.readInventory(ctx, func(machine *inventory.Machine, _ packlog.PrepareInfo) {
			answer.Status = cursor.readStep(machine)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// layoutCursor is the position of a layout's next step: nextSeat of the first remaining section.
type layoutCursor struct {
	show, nextSeat uint32
	remaining      []reservation.SectionLayout
}

func (c *layoutCursor) readStep(machine *inventory.Machine) reservation.Status {
	for budget := uint32(layoutStepSeatCount); budget > 0 && len(c.remaining) > 0; {
		section := &c.remaining[0]
		if c.nextSeat == section.Capacity {
			c.remaining, c.nextSeat = c.remaining[1:], 0
			continue
		}
		cost := min(budget, section.Capacity-c.nextSeat)
		endSeat := c.nextSeat + cost
		if section.IsPool {
			cost, endSeat = 1, section.Capacity
		}
		if status := machine.AppendSeatBlocks(c.show, section, c.nextSeat, endSeat); !status.IsSuccess() {
			return status
		}
		c.nextSeat = endSeat
		budget -= cost
	}
	return reservation.StatusOK
}

// readAcceptedState calls read once, with the first state that query accepts.
func (s replicaState) readAcceptedState(
	ctx context.Context, query *Query, read func(*inventory.Machine, packlog.PrepareInfo),
) error {
	for {
		var isAccepted bool
		err := s.readInventory(ctx, func(machine *inventory.Machine, head packlog.PrepareInfo) {
			if isAccepted = query.acceptsState(machine, head); isAccepted {
				read(machine, head)
			}
		})
		if err != nil || isAccepted {
			return err
		}
		time.Sleep(commitPollInterval)
	}
}

// readPage does one step of the scan, because a ticket can move to another reservation between two steps.
func readPage(ctx context.Context, state replicaState, query Query, answer *Answer) error {
	return state.readAcceptedState(ctx, &query, func(machine *inventory.Machine, head packlog.PrepareInfo) {
		found, isAtEnd := machine.AdvanceScan(&query.Scan, inventory.GetCalendarOffset(head))
		answer.Page = &reservation.Page{Reservations: found}
		if !isAtEnd {
			answer.Page.NextCursor = fmt.Sprint(query.Scan.Cursor)
		}
	})
}
