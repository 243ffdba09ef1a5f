// Package venue maps a workload's inventory to shows in a cluster, creates them, and reads them back.
package venue

import (
	"math/bits"

	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/tools/bench/workload"
	"github.com/palomar-seats/packlog/tools/checker/history"
)

// HoldTimeoutSeconds makes holds outlast the longest run.
const HoldTimeoutSeconds = 2 * workload.MaxDurationS

// Layout numbers the sections and seats of all shows consecutively from 0.
type Layout struct {
	// FirstShow is the ID of the first show. The others follow it.
	FirstShow       uint32 `json:"first_show"`
	ShowCount       uint32 `json:"show_count"`
	SectionsPerShow uint32 `json:"sections_per_show"`
	SeatsPerSection uint32 `json:"seats_per_section"`
	// These are as in workload.Inventory.
	SeatsPerRow           uint32 `json:"seats_per_row"`
	PriceLevelCount       uint32 `json:"price_level_count"`
	PriceLevelsPerSection uint32 `json:"price_levels_per_section"`
	CustomerLimit         uint32 `json:"customer_limit"`
	LimitGroupSize        uint32 `json:"limit_group_size"`
}

// NewLayout returns the layout of inventory with show IDs from firstShow.
func NewLayout(inventory workload.Inventory, firstShow uint32) Layout {
	return Layout{
		FirstShow: firstShow, ShowCount: uint32(inventory.ShowCount), CustomerLimit: uint32(inventory.CustomerLimit),
		SectionsPerShow: uint32(inventory.SectionsPerShow), SeatsPerSection: uint32(inventory.SeatsPerSection),
		SeatsPerRow: uint32(inventory.SeatsPerRow), PriceLevelCount: uint32(inventory.PriceLevelCount),
		PriceLevelsPerSection: uint32(inventory.PriceLevelsPerSection),
		LimitGroupSize:        uint32(min(inventory.LimitGroupSize, inventory.ShowCount)),
	}
}

// GetSectionCount returns the number of sections in all shows.
func (layout *Layout) GetSectionCount() uint32 { return layout.ShowCount * layout.SectionsPerShow }

// GetSeatCount returns the number of seats in all shows.
func (layout *Layout) GetSeatCount() uint32 { return layout.GetSectionCount() * layout.SeatsPerSection }

// NewSetLimitScope returns the event that puts the show at showIndex in its limit group. The group's ID differs
// between the runs on one cluster.
func (layout *Layout) NewSetLimitScope(showIndex uint32) reservation.Event {
	firstShow := layout.FirstShow + showIndex - showIndex%layout.LimitGroupSize
	return reservation.NewSetLimitScope(layout.FirstShow+showIndex,
		reservation.LimitScope{Group: firstShow%reservation.MaxLimitGroup + 1})
}

// LocateSection returns the show ID and the section ID of a section index.
func (layout *Layout) LocateSection(sectionIndex uint32) (show, section uint32) {
	return layout.FirstShow + sectionIndex/layout.SectionsPerShow, sectionIndex % layout.SectionsPerShow
}

// LocateSeat returns the address of the seat at seatIndex.
func (layout *Layout) LocateSeat(seatIndex uint32) reservation.Seats {
	show, section := layout.LocateSection(seatIndex / layout.SeatsPerSection)
	return reservation.Seats{Show: show, Section: section, Seat: seatIndex % layout.SeatsPerSection, Quantity: 1}
}

// GetSeatIndex returns the index of the seat that a valid event addresses.
func (layout *Layout) GetSeatIndex(event *reservation.Event) uint32 {
	return ((event.Show-layout.FirstShow)*layout.SectionsPerShow+event.Section)*layout.SeatsPerSection + event.Seat
}

// RecordRequest appends a request to chunk and returns the records of its events. It fills in the
// request's operation, event count and position. Bit i of invalidMask marks event i as invalid on
// purpose. results is nil unless the request was acknowledged.
func (layout *Layout) RecordRequest(chunk *history.Chunk, request history.Request, events []reservation.Event,
	results []reservation.Result, invalidMask uint64,
) []history.Event {
	request.Operation, request.EventCount = events[0].Operation, uint8(len(events))
	if results != nil {
		request.Position = results[0].Sequence
	}
	if request.Operation == reservation.OperationLookupAvailability && invalidMask == 0 {
		return layout.recordAvailability(chunk, request, &events[0], results)
	}
	isSearch := history.IsSearch(request.Operation)
	if isSearch {
		request.Quantity = uint8(events[0].Quantity)
	}
	firstIndex := len(chunk.Events)
	for index := range events {
		event := &events[index]
		record := history.Event{Flags: history.EventInvalid}
		if invalidMask>>index&1 == 0 {
			record = history.Event{Seat: layout.GetSeatIndex(event), Owner: history.GetOwner(&event.ReservationID)}
			if request.Operation == reservation.OperationHoldInShow {
				record.PriceLevel = getPriceLevel(event)
			}
		}
		if results != nil {
			result := &results[index]
			record.Status, record.State = result.Status, result.State
			if request.Operation == reservation.OperationLookup {
				record.Owner = history.GetOwner(&result.ReservationID)
			}
			switch {
			case !result.Status.IsSuccess():
			case isSearch:
				layout.recordFoundSeats(&record, event, result)
			case result.Seat != event.Seat:
				record.Flags |= history.EventWrongSeat
			}
			mayExpire := event.TimeoutSeconds != 0 && event.TimeoutSeconds <= workload.MaxHoldTimeoutS
			if result.Status == reservation.StatusOK && mayExpire {
				request.TimeoutSeconds = uint16(event.TimeoutSeconds)
				request.StartSecond = uint16(result.ExpiresAt - event.TimeoutSeconds)
			}
			if result.Sequence != request.Position {
				record.Flags |= history.EventWrongPosition
			}
		}
		chunk.Events = append(chunk.Events, record)
	}
	chunk.Requests = append(chunk.Requests, request)
	return chunk.Events[firstIndex:]
}

func (layout *Layout) recordFoundSeats(record *history.Event, event *reservation.Event, result *reservation.Result) {
	var section uint32
	if event.Operation == reservation.OperationHoldInShow {
		section = result.GetSection()
	}
	if result.Quantity == event.Quantity && result.Seat <= layout.SeatsPerSection-uint32(event.Quantity) &&
		section < layout.SectionsPerShow {
		record.Seat += section*layout.SeatsPerSection + result.Seat
	} else {
		record.Flags |= history.EventWrongSeat
	}
}

// SeatSet has the seat at index First+i for each bit i of Mask.
type SeatSet struct {
	Mask  uint64
	First uint32
}

// GetCount returns the number of seats.
func (seats SeatSet) GetCount() int { return bits.OnesCount64(seats.Mask) }

// PopSeat removes the lowest seat index and returns it.
func (seats *SeatSet) PopSeat() uint32 {
	seatIndex := seats.First + uint32(bits.TrailingZeros64(seats.Mask))
	seats.Mask &= seats.Mask - 1
	return seatIndex
}

// RecordWholeReservation is Layout.RecordRequest for one valid event on a whole reservation that has held seats.
func RecordWholeReservation(chunk *history.Chunk, request history.Request, event *reservation.Event,
	results []reservation.Result, holds ...SeatSet,
) []history.Event {
	request.Operation = event.Operation
	for _, seats := range holds {
		request.EventCount += uint8(seats.GetCount())
	}
	record := history.Event{Owner: history.GetOwner(&event.ReservationID)}
	if results != nil {
		result := &results[0]
		request.Position, record.Status, record.State = result.Sequence, result.Status, result.State
		switch {
		case result.Status != reservation.StatusOK || result.Quantity == uint16(request.EventCount):
		case result.Quantity == 0 && event.Operation == reservation.OperationReleaseReservation:
			record.State = reservation.SeatExpired // The cluster has forgotten the expired seats.
		default:
			record.Flags = history.EventWrongSeat
		}
	}
	firstIndex := len(chunk.Events)
	for _, seats := range holds {
		for seats.Mask != 0 {
			record.Seat = seats.PopSeat()
			chunk.Events = append(chunk.Events, record)
		}
	}
	chunk.Requests = append(chunk.Requests, request)
	return chunk.Events[firstIndex:]
}
