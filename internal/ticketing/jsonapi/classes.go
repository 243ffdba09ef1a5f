package jsonapi

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/reservation"
)

// encodeClass adds the class and the limit scope of a valid event to its binary form.
func (e *Event) encodeClass(event reservation.Event) reservation.Event {
	class := reservation.Class{
		Allocation: getValue(e.Allocation), PriceLevel: getValue(e.PriceLevel), IsAccessible: getValue(e.IsAccessible),
	}
	if len(e.PriceLevels) == 1 {
		class.PriceLevel = e.PriceLevels[0]
	}
	switch {
	case e.Operation == reservation.OperationSetSectionRanking:
		ranking := reservation.SectionRanking{Rank: getValue(e.Rank), Group: getValue(e.Group)}
		return reservation.NewSetSectionRanking(event.Show, event.Section, ranking)
	case e.Operation == reservation.OperationMoveAllocation:
		return reservation.NewMoveAllocation(event.Show, event.Section, class.Allocation, *e.TargetAllocation)
	case e.Operation == reservation.OperationSetAllocationState:
		return reservation.NewSetAllocationState(event.Show, class.Allocation, e.SaleState)
	case e.Operation == reservation.OperationSetLimitScope:
		scope := reservation.LimitScope{Group: getValue(e.LimitGroup), CountsTransfers: e.CountsTransfers}
		return reservation.NewSetLimitScope(event.Show, scope)
	case e.Operation == reservation.OperationSetSeatClass && e.IsAccessible != nil:
		event.Value = 1
	case class == reservation.Class{}:
		return event
	}
	return event.WithClass(class)
}

// ignoreEarlierRules drops the rejection of a cluster whose upgrade is incomplete, and which has no classes yet.
func ignoreEarlierRules(err error) error {
	if client.GetRejectionStatus(err) == reservation.StatusInvalidOperation {
		return nil
	}
	return err
}

// addClasses sets the class of consecutive seats.
func addClasses(ctx context.Context, reads client.Operations, show, section uint32, seats []Seat) error {
	classes, err := reads.GetSeatClasses(ctx, show, section, seats[0].SeatIndex, uint32(len(seats)))
	for index, class := range classes {
		seats[index].Class = class
	}
	return ignoreEarlierRules(err)
}

// Alternatives has one event for each section and price level in the lists of a request's events.
type Alternatives struct {
	Events []Event
	counts []int // By event of the request.
}

// unexpandedCounts are the counts of events without alternatives. They are read-only.
var unexpandedCounts = slices.Repeat([]int{1}, client.MaxEventCount)

// IsOneSearch reports whether all of a.Events are the alternatives of one event.
func (a Alternatives) IsOneSearch() bool { return len(a.counts) == 1 && len(a.Events) > 1 }

// HasAlternatives reports whether the event has a list of sections or price levels.
func (e *Event) HasAlternatives() bool {
	return e.Sections != nil || e.SectionIDs != nil ||
		e.PriceLevels != nil && e.Operation != reservation.OperationHoldInShow
}

// ExpandAlternatives replaces the lists of each event, and keeps the other events. An error is an *InputError.
func ExpandAlternatives(events []Event) (alternatives Alternatives, err error) {
	isUnchanged := len(events) <= len(unexpandedCounts)
	for index := range events {
		isUnchanged = isUnchanged && !events[index].HasAlternatives()
	}
	if isUnchanged {
		return Alternatives{Events: events, counts: unexpandedCounts[:len(events)]}, nil
	}
	for index := range events {
		expanded := events[index : index+1]
		if event := &events[index]; event.HasAlternatives() {
			if event.IsLinked || index > 0 && events[index-1].IsLinked {
				return Alternatives{}, NewInputError("a chain excludes sections, section_ids and price_levels")
			}
			expanded, err = event.listAlternatives()
		}
		if err != nil {
			return Alternatives{}, err
		}
		alternatives.Events = append(alternatives.Events, expanded...)
		alternatives.counts = append(alternatives.counts, len(expanded))
		if len(expanded) > 1 && len(alternatives.Events) > client.MaxEventCount {
			return Alternatives{}, NewInputError("request has more than %d events with its alternatives",
				client.MaxEventCount)
		}
	}
	return alternatives, nil
}

func (e *Event) listAlternatives() (events []Event, err error) {
	sectionCount, priceLevelCount := max(len(e.Sections), len(e.SectionIDs), 1), max(len(e.PriceLevels), 1)
	hasSectionList := e.Sections != nil || e.SectionIDs != nil
	switch {
	case e.Operation == reservation.OperationHoldInShow:
		return nil, NewInputError("hold_in_show takes a range of sections or section_group, not a list of sections")
	case e.Operation != reservation.OperationHoldBestAvailable:
		return nil, NewInputError("%v does not take sections, section_ids or price_levels", e.Operation)
	case hasSectionList && (e.Section != "" || e.SectionID != nil), e.Sections != nil && e.SectionIDs != nil:
		return nil, NewInputError("section, section_id, sections and section_ids exclude each other")
	case e.PriceLevels != nil && e.PriceLevel != nil:
		return nil, NewInputError("price_level and price_levels exclude each other")
	case hasSectionList && len(e.Sections)+len(e.SectionIDs) == 0, e.PriceLevels != nil && len(e.PriceLevels) == 0,
		slices.Contains(e.PriceLevels, reservation.ClassName{}):
		return nil, NewInputError("sections, section_ids or price_levels is empty, or has an empty element")
	case sectionCount*priceLevelCount > client.MaxEventCount:
		return nil, NewInputError("%d sections times %d price levels exceed the limit of %d",
			sectionCount, priceLevelCount, client.MaxEventCount)
	}
	for index := range sectionCount * priceLevelCount {
		event := *e
		event.Sections, event.SectionIDs, event.PriceLevels = nil, nil, nil
		event.IsExclusiveLine = e.IsExclusiveLine || hasSectionList
		if e.Sections != nil {
			event.Section = e.Sections[index/priceLevelCount]
		}
		if e.SectionIDs != nil {
			event.SectionID = e.SectionIDs[index/priceLevelCount]
		}
		if e.PriceLevels != nil {
			event.PriceLevel = &e.PriceLevels[index%priceLevelCount]
		}
		events = append(events, event)
	}
	return events, nil
}

// CheckSearchClasses is client.Operations.CheckSearchClasses for each event of the request. encoded is the binary
// form of alternatives.Events.
func (s *Service) CheckSearchClasses(
	ctx context.Context, alternatives Alternatives, encoded []reservation.Event,
) error {
	for index, count := range alternatives.counts {
		if err := s.reads.CheckSearchClasses(ctx, encoded[:count]); err != nil {
			return fmt.Errorf("events[%d]: %w", index, err)
		}
		encoded = encoded[count:]
	}
	return nil
}

// DecodeResults returns one result per event of the request: its success, or its decisive rejection. encoded
// is the binary form of a.Events.
func (a Alternatives) DecodeResults(encoded []reservation.Event, results []reservation.Result) []Result {
	decoded, start := DecodeResults(encoded, results), 0
	for index, count := range a.counts {
		decoded[index] = decoded[start+client.SelectDecisiveResult(results[start:][:count])]
		start += count
	}
	return decoded[:len(a.counts)]
}

// appendClassChange appends the fields of a change of a class, an allocation or a limit scope.
func appendClassChange(output []byte, event *reservation.Event) []byte {
	class := event.GetClass()
	if event.Operation == reservation.OperationSetLimitScope {
		return appendBool(appendNumber(output, "limit_group", event.Value), "count_transfers", event.Quantity != 0)
	}
	if class.Allocation.IsZero() && event.Operation != reservation.OperationSetSeatClass {
		class.Allocation = reservation.PublicAllocation
	}
	if !class.Allocation.IsZero() {
		output = appendLabel(output, "allocation", class.Allocation.String())
	}
	switch event.Operation {
	case reservation.OperationSetAllocationState:
		return appendName(output, "sale_state", reservation.SaleState(event.Value).String())
	case reservation.OperationSetAllocationCapacity:
		return appendNumber(appendNumber(output, "section_id", event.Section), "capacity", event.Value)
	case reservation.OperationMoveAllocation:
		target := cmp.Or(event.GetTargetAllocation(), reservation.PublicAllocation)
		return appendLabel(appendNumber(output, "section_id", event.Section), "target_allocation", target.String())
	default:
	}
	if !class.PriceLevel.IsZero() {
		output = appendLabel(output, "price_level", class.PriceLevel.String())
	}
	if event.Value != 0 {
		output = appendBool(output, "accessible", class.IsAccessible)
	}
	return appendNumber(appendSeatIndex(output, event), "quantity", uint32(event.Quantity))
}
