package main

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/reservation"
)

// The venue is a run's second show. Its seated sections have labels, rows, price levels, ranks and groups. Their IDs
// follow markerSection, which both shows have, so a seatKey needs no show.
const (
	firstVenueSection = markerSection + 1
	venueSectionCount = 4
	venueRowLength    = 8
	// A section always has minVenueCapacity of its venueSeatCount seats.
	minVenueCapacity = 2 * venueRowLength
	venueSeatCount   = 3 * venueRowLength
	// venueRequestRate is in requests per second and client.
	venueRequestRate = 50
)

var priceLevels = []reservation.ClassName{{'P', '3'}, {'P', '1'}, {'P', '2'}}

func getPriceLevel(section, seat uint32) reservation.ClassName {
	return priceLevels[int(section-firstVenueSection+seat/6)%len(priceLevels)]
}

func getSectionGroup(section uint32) reservation.ClassName {
	return reservation.ClassName{'G', '0' + byte(section%2)}
}

func getSectionLabel(section uint32) string { return fmt.Sprintf("Block %d", 100-section) }

type seatLabel struct{ Row, Seat string }

func getSeatLabel(seat uint32) seatLabel {
	return seatLabel{string(rune('A' + seat/venueRowLength)), strconv.Itoa(int(1 + seat%venueRowLength))}
}

// getSelectedLevels returns the price levels that a hold_in_show names. Byte 3 of its reservation ID has their bits.
func getSelectedLevels(id reservation.ID) (selected []reservation.ClassName) {
	for index, level := range priceLevels {
		if id[3]>>index&1 != 0 {
			selected = append(selected, level)
		}
	}
	return selected
}

func (w *workload) getVenueShow() uint32 { return w.show - 3 }

func createVenue(ctx context.Context, admin *client.Client, show uint32) error {
	events := []reservation.Event{reservation.NewCreateShow(show, 0),
		reservation.NewCreatePool(show, markerSection, 1024), newMarkerClass(show)}
	for section := uint32(firstVenueSection); section < firstVenueSection+venueSectionCount; section++ {
		label, _ := reservation.NewSectionLabel(getSectionLabel(section)) // The text is valid.
		events = append(events, reservation.NewCreateSection(show, section, venueSeatCount),
			reservation.NewSetSectionLabel(show, section, label), newRanking(show, section, 0))
		for seat := range uint32(venueSeatCount) {
			label, _ := reservation.NewSeatLabel(getSeatLabel(seat).Row, getSeatLabel(seat).Seat) // The text is valid.
			events = append(events, reservation.NewSetSeatLabel(show, section, seat, label, seat%venueRowLength == 0),
				reservation.NewSetSeatClass(reservation.Seats{Show: show, Section: section, Seat: seat, Quantity: 1},
					reservation.Class{PriceLevel: getPriceLevel(section, seat)}, false))
		}
		events = append(events, reservation.NewSetCapacity(show, section, minVenueCapacity))
	}
	for chunk := range slices.Chunk(events, client.MaxEventCount) {
		if _, err := admin.ApplyAll(ctx, chunk...); err != nil {
			return fmt.Errorf("create show %d: %w", show, err)
		}
	}
	return nil
}

// newMarkerClass makes the markers of a show accessible, so that no hold_in_show takes one.
func newMarkerClass(show uint32) reservation.Event {
	return reservation.NewSetSeatClass(reservation.Seats{Show: show, Section: markerSection, Quantity: 1},
		reservation.Class{IsAccessible: true}, true)
}

func newRanking(show, section, rank uint32) reservation.Event {
	return reservation.NewSetSectionRanking(show, section,
		reservation.SectionRanking{Rank: rank, Group: getSectionGroup(section)})
}

// orderTable has the latest successful hold that starts at each seat of the venue.
type orderTable [venueSectionCount * venueSeatCount]atomic.Pointer[reservation.Event]

func (table *orderTable) learnOrders(sent *request) {
	for index := range min(len(sent.Events), len(sent.Results)) {
		event, result := sent.Events[index], sent.Results[index]
		section := event.Section
		if event.Operation == reservation.OperationHoldInShow {
			section = result.GetSection()
		}
		if index > 0 && event.Operation.IsHold() && result.Status.IsSuccess() {
			table[int(section*venueSeatCount+result.Seat)%len(table)].Store(&event)
		}
	}
}

// venueGenerator draws the venue's requests of one goroutine.
type venueGenerator struct {
	*generator
	orders         *orderTable
	credential     string
	isPausePending *atomic.Bool
	// changesSeats adds blocks and changes of capacities.
	changesSeats bool
	// recentEvents are redelivered, whatever their outcome was.
	recentEvents []reservation.Event
}

func (w *workload) newVenueGenerator(credential string) *venueGenerator {
	events := w.newGenerator()
	events.show = w.getVenueShow()
	return &venueGenerator{generator: events, orders: &w.orders, credential: credential,
		isPausePending: &w.isPausePending}
}

func (g *venueGenerator) drawVenueRequest() *request {
	const maxRedeliveryDistance = 32
	sent := &request{IsInVenue: true, Credential: g.credential}
	sent.MayMeetPause = !sent.mayOpenSale() && g.isPausePending.Load()
	for range 1 + g.IntN(4) {
		event := g.drawVenueEvent()
		g.recentEvents = append(g.recentEvents[max(0, len(g.recentEvents)-maxRedeliveryDistance):], event)
		if g.IntN(5) == 0 {
			event = g.recentEvents[g.IntN(len(g.recentEvents))]
		}
		isForbidden := g.credential == scopedCredential && event.Operation == reservation.OperationRefundReservation
		if sent.MayMeetPause && !isForbidden {
			event = g.drawVenueHold(firstVenueSection + g.Uint32N(venueSectionCount))
			g.recentEvents = append(g.recentEvents, event)
		}
		chain := []reservation.Event{event}
		if event.Operation.IsHold() && g.IntN(8) == 0 {
			// This lookup fails, so the hold is rolled back.
			chain = append(chain, reservation.NewLookup(g.show, firstVenueSection, venueSeatCount))
		}
		sent.Events = append(sent.Events, reservation.LinkEvents(chain)...)
		sent.IsUnauthorized = sent.IsUnauthorized || isForbidden
	}
	sent.Events = g.addMarker(sent.Events)
	return sent
}

func (g *venueGenerator) drawVenueEvent() reservation.Event {
	section, hold := firstVenueSection+g.Uint32N(venueSectionCount), g.orders[g.IntN(len(g.orders))].Load()
	var event reservation.Event
	if g.changesSeats && g.IntN(12) == 0 {
		return g.drawSeatChange(section)
	}
	switch choice := g.IntN(100); {
	case choice < 3 && g.credential == "":
		return newRanking(g.show, section, g.Uint32N(3))
	case choice < 12:
		return reservation.NewLookupAvailability(g.show, section).WithClass(
			reservation.Class{PriceLevel: priceLevels[g.IntN(len(priceLevels))]})
	case choice < 25 || hold == nil:
		return g.drawVenueHold(section)
	case choice < 35:
		return *hold
	case choice < 50:
		event = reservation.NewConfirmReservation(hold.ReservationID)
	case choice < 75 && hold.ReservationID[8]%4 != 0: // The other holds are sold or expire.
		event = reservation.NewReleaseReservation(hold.ReservationID)
	default:
		event = reservation.NewRefundReservation(hold.ReservationID)
	}
	event.OperationID = reservation.ID{byte(event.Operation), 15: hold.ReservationID[15]}
	return event.WithShow(g.show)
}

// drawSeatChange keeps most seats unblocked, and most sections at their lowest capacity.
func (g *venueGenerator) drawSeatChange(section uint32) reservation.Event {
	seats := reservation.Seats{Show: g.show, Section: section, Seat: g.Uint32N(venueSeatCount), Quantity: 1}
	switch g.IntN(6) {
	case 0:
		return reservation.NewSetCapacity(g.show, section, minVenueCapacity+1+g.Uint32N(venueRowLength))
	case 1, 2:
		return reservation.NewSetCapacity(g.show, section, minVenueCapacity)
	case 3:
		return reservation.NewBlock(seats)
	}
	seats.Seat, seats.Quantity = seats.Seat/venueRowLength*venueRowLength, uint16(1+g.IntN(venueRowLength))
	if seats.Seat < minVenueCapacity {
		seats.Quantity = venueRowLength
	}
	return reservation.NewUnblock(seats)
}

func (g *venueGenerator) drawVenueHold(section uint32) reservation.Event {
	quantity, timeoutSeconds, id := 1+g.Uint32N(4), 1+g.Uint32N(2), g.newID(reservation.Seats{})
	if g.IntN(4) == 0 {
		seat := g.Uint32N(minVenueCapacity/venueRowLength)*venueRowLength + g.Uint32N(venueRowLength-quantity+1)
		seats := reservation.Seats{Show: g.show, Section: section, Seat: seat, Quantity: uint16(quantity)}
		return reservation.NewHold(seats, id, reservation.ID{}, timeoutSeconds)
	}
	if g.IntN(4) == 0 { // Few blocks are so long, which reaches every kind of rejection.
		quantity += venueRowLength / 2
	}
	id[3] = byte(g.IntN(1 << len(priceLevels)))
	hold := reservation.NewHoldInShow(g.show, uint16(quantity), id, reservation.ID{}, timeoutSeconds)
	if levels := getSelectedLevels(id); levels != nil {
		hold = hold.WithPriceLevels(levels...)
	}
	switch g.IntN(4) {
	case 0:
		return hold.WithSectionGroup(getSectionGroup(section))
	case 1:
		return hold.WithSectionRange(section, section+g.Uint32N(firstVenueSection+venueSectionCount-section))
	}
	return hold
}

// addVenueFields replaces the indexes in the JSON object of a venue's event by labels, and adds its other fields.
func addVenueFields(object map[string]any, event reservation.Event) {
	object["show"] = event.Show
	switch {
	case event.Operation == reservation.OperationHoldInShow:
		delete(object, "section_id")
		delete(object, "seat_index")
		delete(object, "operation_id") // In a hold, that field has the price levels.
		if levels := getSelectedLevels(event.ReservationID); levels != nil {
			object["price_levels"] = levels
		}
		if first, last, isSet := event.GetSectionRange(); isSet {
			object["first_section"], object["last_section"] = getSectionLabel(first), getSectionLabel(last)
		}
		if _, isSet := event.GetSectionGroupHash(); isSet {
			object["section_group"] = getSectionGroup(getSelectedSections(event)[0])
		}
		return
	case event.Section < firstVenueSection || event.Seat == venueSeatCount:
		return
	case event.Operation == reservation.OperationHold:
		object["row"], object["seat"] = getSeatLabel(event.Seat).Row, getSeatLabel(event.Seat).Seat
	case event.Operation == reservation.OperationLookupAvailability:
		object["price_level"] = event.GetClass().PriceLevel
	case event.Operation == reservation.OperationSetSectionRanking:
		delete(object, "quantity")
		delete(object, "reservation_id")
		object["rank"], object["group"] = event.Value, getSectionGroup(event.Section)
	}
	delete(object, "section_id")
	delete(object, "seat_index")
	object["section"] = getSectionLabel(event.Section)
}

// runVenueHTTPClient names sections and seats by their labels. Every second request has a key.
func (w *workload) runVenueHTTPClient(ctx context.Context, events *venueGenerator, token string) {
	caller := w.newHTTPCaller(events.generator)
	caller.token = token
	defer caller.transport.CloseIdleConnections()
	for len(w.endpoints.Load().httpURLs) > 0 && sleepFor(ctx, time.Second/venueRequestRate) {
		sent, key := events.drawVenueRequest(), ""
		if events.IntN(2) == 0 {
			key = sent.getID().String()
		}
		w.addRequest(caller.postRecorded(ctx, key, sent))
		w.orders.learnOrders(sent)
	}
}
