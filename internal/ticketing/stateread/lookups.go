package stateread

import (
	"context"
	"fmt"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/internal/ticketing/inventory"
	"github.com/palomar-seats/packlog/reservation"
)

// Lookup has the fields of an event for inventory.Machine.ReadLookup. Its names are short, so that the lookups of a
// show with the largest number of sections fit one query.
type Lookup struct {
	Operation uint8             `json:"op"`
	Show      uint32            `json:"show,omitempty"`
	Section   uint32            `json:"id,omitempty"`
	Seat      uint32            `json:"seat,omitempty"`
	Quantity  uint16            `json:"count,omitempty"`
	Value     uint32            `json:"value,omitempty"`
	Label     reservation.Label `json:"label,omitzero"`
}

// ReadLookups returns the results of inventory.Machine.ReadLookup in one state, which includes the request whose
// results have sequence.
func (s Source) ReadLookups(
	ctx context.Context, sequence uint32, events []reservation.Event,
) ([]reservation.Result, error) {
	return s.readLookupsAfter(ctx, &sequence, events)
}

// ListShows returns up to reservation.MaxListPosition+1 shows, from the ID firstShow on. It adds nothing to the log,
// so the list is as recent as a seat map.
func (s Source) ListShows(ctx context.Context, firstShow uint32) ([]reservation.ListedShow, error) {
	events := make([]reservation.Event, reservation.MaxListPosition+1)
	for position := range events {
		events[position] = reservation.NewListShows(firstShow, uint32(position))
	}
	results, err := s.readLookupsAfter(ctx, nil, events)
	var shows []reservation.ListedShow
	for index := range results {
		switch status := results[index].Status; status {
		case reservation.StatusOK:
			shows = append(shows, results[index].GetListedShow())
		case reservation.StatusShowNotFound:
			return shows, nil
		default:
			return nil, fmt.Errorf("list_shows from show %d was rejected with %v", firstShow, status)
		}
	}
	return shows, err
}

// readLookupsAfter accepts any recent state if sequence is nil.
func (s Source) readLookupsAfter(
	ctx context.Context, sequence *uint32, events []reservation.Event,
) ([]reservation.Result, error) {
	query := Query{Kind: KindLookups, Sequence: sequence, Lookups: make([]Lookup, len(events))}
	for index, event := range events {
		query.Lookups[index] = Lookup{
			uint8(event.Operation), event.Show, event.Section, event.Seat, event.Quantity, event.Value,
			event.GetLabel(),
		}
	}
	answer, err := s(ctx, query)
	if err != nil {
		return nil, err
	}
	results := make([]reservation.Result, len(events))
	if resultBytes := eventview.ViewResultBytes(results); copy(resultBytes, answer.Results) != len(resultBytes) {
		return nil, fmt.Errorf("the answer has %d bytes of results, expected %d", len(answer.Results), len(resultBytes))
	}
	return results, nil
}

func readLookups(ctx context.Context, state replicaState, query Query, answer *Answer) error {
	return state.readAcceptedState(ctx, &query, func(machine *inventory.Machine, _ packlog.PrepareInfo) {
		results := make([]reservation.Result, len(query.Lookups))
		for index, lookup := range query.Lookups {
			event := reservation.NewResolveSeatLabel(lookup.Show, lookup.Section, lookup.Label)
			event.Operation = reservation.Operation(lookup.Operation)
			event.Seat, event.Quantity, event.Value = lookup.Seat, lookup.Quantity, lookup.Value
			results[index] = machine.ReadLookup(&event)
		}
		answer.Results = eventview.ViewResultBytes(results)
	})
}
