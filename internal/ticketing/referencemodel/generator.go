package referencemodel

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/palomar-seats/packlog/reservation"
)

// GeneratorOptions sizes the inventory and the key spaces. Small values cause more conflicts.
// Every count must be at least 1.
type GeneratorOptions struct {
	ShowCount         int
	SectionsPerShow   int // Every third section is a pool.
	SeatsPerSection   int
	ReservationCount  int
	CustomerCount     int
	MaxQuantity       int
	MaxTimeoutSeconds int
	MaxEventCount     int // Per request.
	// HasClasses makes operations on classes frequent. Without it only their lookups occur.
	HasClasses bool
	// FirstIDDate, unless it is 0, makes the reservation IDs UUIDv7s that are dated from this Unix second.
	FirstIDDate int64
	// HasOrderTransfers makes a part of the transfers address whole reservations.
	HasOrderTransfers bool
	// HasShowSearches adds holds in a whole show, and the rankings of sections.
	HasShowSearches bool
	// HasSeatChanges makes blocks and changes of capacities frequent, from the setup on.
	HasSeatChanges bool
	// HasRequiredCustomerIDs makes a part of the shows with a customer limit refuse holds without a customer ID.
	HasRequiredCustomerIDs bool
	// HasVoids turns a part of the requests with an operation ID into the voids of those IDs.
	HasVoids bool
}

// NewRandomGeneratorOptions draws the options of a tiny inventory. It has at most 2 shows of
// 3 sections, and never more than 4096 allocated seats or tickets.
func NewRandomGeneratorOptions(random *rand.Rand) GeneratorOptions {
	return GeneratorOptions{
		ShowCount: 1 + random.IntN(2), SectionsPerShow: 1 + random.IntN(3), SeatsPerSection: 2 + random.IntN(20),
		ReservationCount: 2 + random.IntN(30), CustomerCount: 1 + random.IntN(4), MaxQuantity: 1 + random.IntN(5),
		MaxTimeoutSeconds: 1 + random.IntN(8), MaxEventCount: 8, HasClasses: random.IntN(3) == 0,
	}
}

const (
	rememberedHoldCount    = 16
	rememberedRequestCount = 32
)

// Generator produces random requests with every operation, linked chains and invalid events. Its
// output depends only on its random source and on the results given to ObserveResults.
type Generator struct {
	random  *rand.Rand
	options GeneratorOptions
	holds   []reservation.Event // Recent holds and transfers, which later events refer to.
	// requests are recent ones, which are sent again as a caller would after a crash.
	requests [][]reservation.Event
	// firstReservation advances, because refunds end reservations.
	firstReservation uint32
	// showIDs has the ID of each show of the setup, and of one more. An observed deletion advances it.
	showIDs            []uint32
	hasObservedResults bool
}

// NewGenerator returns a generator that draws from random.
func NewGenerator(random *rand.Rand, options GeneratorOptions) *Generator {
	g := &Generator{random: random, options: options}
	for id := range uint32(options.ShowCount + 1) {
		g.showIDs = append(g.showIDs, id)
	}
	return g
}

func (g *Generator) drawBelow(limit int) uint32 { return uint32(g.random.IntN(limit)) }

func (g *Generator) drawChance(percent int) bool { return g.random.IntN(100) < percent }

func makeID(number uint32) (id reservation.ID) {
	binary.LittleEndian.PutUint32(id[:], number+1)
	return id
}

// GenerateSetup returns the privileged events that create the inventory.
func (g *Generator) GenerateSetup() []reservation.Event {
	var events []reservation.Event
	for show := range uint32(g.options.ShowCount) {
		events = append(events, g.generateShow(show)...)
	}
	return events
}

func (g *Generator) generateShow(show uint32) []reservation.Event {
	events := []reservation.Event{reservation.NewCreateShow(show, g.drawCustomerLimit())}
	events[0].Flags = g.drawAnonymousFlag()
	for section := range uint32(g.options.SectionsPerShow) {
		event := reservation.NewCreateSection(show, section, uint32(g.options.SeatsPerSection))
		if section%3 == 2 {
			event.Operation = reservation.OperationCreatePool
		} else if g.drawChance(50) {
			event.Quantity = uint16(g.drawBelow(g.options.SeatsPerSection))
		}
		events = append(events, event)
		if seatCount := g.options.SeatsPerSection; g.options.HasSeatChanges {
			lastSeat := reservation.Seats{Show: show, Section: section, Seat: uint32(seatCount - 1), Quantity: 1}
			events = append(events, reservation.NewBlock(lastSeat),
				reservation.NewSetCapacity(show, section, g.drawBelow(seatCount+1)))
		}
	}
	return events
}

// getNextShowID returns the ID of the show that replaces a deleted one. The IDs spread over several ranges of 64.
func (g *Generator) getNextShowID(id uint32) uint32 { return id + 13*uint32(len(g.showIDs)) }

// generateShowReplacement deletes a show, creates its successor, or both. Some of these requests are a chain,
// which its last event may roll back. Without results the current IDs are unknown, so it deletes nothing.
func (g *Generator) generateShowReplacement() []reservation.Event {
	show := g.showIDs[g.drawBelow(g.options.ShowCount)]
	events := reservation.LinkEvents(append([]reservation.Event{
		reservation.NewSetSaleState(show, reservation.SaleClosed), reservation.NewDeleteShow(show, g.drawChance(70)),
	}, g.generateShow(g.getNextShowID(show))...))
	switch {
	case !g.hasObservedResults || g.drawChance(45):
		events = g.generateShow(show)
	case g.drawChance(7):
		events = reservation.LinkEvents(events[:2])
	case g.drawChance(50):
		events = append(events, g.generateEvent())
		return reservation.LinkEvents(events[:min(len(events), g.options.MaxEventCount)])
	}
	return events[:min(len(events), g.options.MaxEventCount)]
}

func (g *Generator) drawCustomerLimit() uint32 {
	if g.drawChance(50) {
		return 0
	}
	return min(1+g.drawBelow(2*g.options.SeatsPerSection), reservation.MaxCustomerLimit)
}

func (g *Generator) drawAnonymousFlag() reservation.Flags {
	if g.options.HasRequiredCustomerIDs && g.drawChance(50) {
		return 0
	}
	return reservation.FlagAllowAnonymous
}

// GenerateRequest returns the events of one request. Some of them need the administrator role.
func (g *Generator) GenerateRequest() []reservation.Event {
	if g.drawChance(3) {
		return g.generateShowReplacement()
	}
	if len(g.requests) > 0 && g.drawChance(15) {
		return slices.Clone(g.requests[g.drawBelow(len(g.requests))])
	}
	if g.drawChance(5) {
		g.firstReservation++
	}
	var events []reservation.Event
	switch {
	case g.options.HasClasses && len(g.requests) < g.options.ShowCount: // A scope must precede the show's first hold.
		events = append(events, g.generateLimitScope(g.showIDs[len(g.requests)]))
	case g.options.MaxEventCount >= 3 && g.drawChance(15):
		events = g.generatePurchase()
	default:
		events = g.generateEvents()
	}
	if g.drawChance(25) {
		g.addOperationID(events)
	}
	g.requests = append(g.requests[max(0, len(g.requests)+1-rememberedRequestCount):], slices.Clone(events))
	if last := events[len(events)-1]; g.options.HasVoids && hasOperationID(last) && g.drawChance(10) {
		return []reservation.Event{reservation.NewVoid(last)} // A redelivery of events may follow.
	}
	return events
}

// addOperationID gives one of a few IDs to all events that take one.
func (g *Generator) addOperationID(events []reservation.Event) {
	id := makeID(g.drawBelow(4))
	for index := range events {
		if events[index].Operation.TakesOperationID() || g.drawChance(1) {
			events[index].OperationID = id
		}
	}
}

// generatePurchase returns a hold and its confirmation, or an exchange that starts with a refund.
func (g *Generator) generatePurchase() []reservation.Event {
	var events []reservation.Event
	hold := g.drawAddress()
	if len(g.holds) > 0 && g.drawChance(50) {
		refund := g.holds[g.drawBelow(len(g.holds))]
		refund.Operation, refund.Flags = reservation.OperationRefund, 0
		events = append(events, refund)
		hold.ReservationID, hold.CustomerID = refund.ReservationID, refund.CustomerID
		if g.drawChance(50) {
			hold.Show, hold.Section, hold.Seat = refund.Show, refund.Section, refund.Seat
		}
	}
	hold.Operation, hold.UserData[0] = reservation.OperationHold, byte(g.drawBelow(2))
	hold.TimeoutSeconds = 1 + g.drawBelow(g.options.MaxTimeoutSeconds)
	g.rememberHold(hold)
	confirmation := hold
	confirmation.Operation, confirmation.UserData[0] = reservation.OperationConfirm, byte(g.drawBelow(3))
	events = append(events, hold, confirmation)
	if g.drawChance(80) {
		reservation.LinkEvents(events)
	}
	return events
}

func (g *Generator) generateEvents() []reservation.Event {
	events := make([]reservation.Event, 1+g.drawBelow(g.options.MaxEventCount))
	hasChains := g.drawChance(30)
	isRun := g.drawChance(25) // One event per consecutive seat.
	for index := range events {
		if isRun && index > 0 && g.drawChance(90) {
			events[index] = events[index-1]
			events[index].Seat++
			events[index].UserData[0]++
		} else {
			events[index] = g.generateEvent()
			if isRun {
				events[index].Quantity = 1
			}
		}
		if g.drawChance(3) {
			g.corruptEvent(&events[index])
		}
		events[index].Flags &^= reservation.FlagLinked
		if hasChains && g.drawChance(60) && (index < len(events)-1 || g.drawChance(10)) {
			events[index].Flags |= reservation.FlagLinked
		}
	}
	return events
}

// ObserveResults is optional. It makes later events refer to best available seats too, and replace shows.
func (g *Generator) ObserveResults(events []reservation.Event, results []reservation.Result) {
	g.hasObservedResults = true
	for index, event := range events {
		isDeleted := results[index].Status == reservation.StatusShowDeleted ||
			event.Operation == reservation.OperationDeleteShow && results[index].Status == reservation.StatusOK
		if position := slices.Index(g.showIDs, event.Show); isDeleted && position >= 0 {
			g.showIDs[position] = g.getNextShowID(event.Show)
		}
		if event.Operation == reservation.OperationHoldInShow {
			event = newSectionHold(event, results[index].GetSection(), event.GetClass().PriceLevel)
			clear(event.Reserved[:])
		}
		if event.Operation == reservation.OperationHoldBestAvailable && results[index].Status == reservation.StatusOK {
			event.Seat = results[index].Seat
			g.rememberHold(event)
		}
	}
}

func (g *Generator) rememberHold(event reservation.Event) {
	g.holds = append(g.holds[max(0, len(g.holds)+1-rememberedHoldCount):], event)
}

// operationPool lists each operation as many times as its weight.
var operationPool = func() (pool []reservation.Operation) {
	weights := [256]int{
		reservation.OperationHold: 30, reservation.OperationHoldBestAvailable: 12, reservation.OperationConfirm: 14,
		reservation.OperationRelease: 12, reservation.OperationRefund: 20, reservation.OperationTransfer: 8,
		reservation.OperationExtend: 6, reservation.OperationLookup: 6, reservation.OperationLookupReservation: 4,
		reservation.OperationLookupAvailability: 4, reservation.OperationUnblock: 3,
		reservation.OperationConfirmReservation: 5, reservation.OperationRefundReservation: 4,
		reservation.OperationReleaseReservation: 2, reservation.OperationExtendReservation: 2,
	}
	for value, weight := range weights {
		for range max(weight, 1) {
			if operation := reservation.Operation(value); operation.IsValid() &&
				operation != reservation.OperationTransferReservation &&
				!slices.Contains(showSearchOperations, operation) {
				pool = append(pool, operation)
			}
		}
	}
	return pool
}()

var seatChangeOperations = []reservation.Operation{
	reservation.OperationSetCapacity, reservation.OperationSetCapacity, reservation.OperationBlock,
	reservation.OperationUnblock,
}

func (g *Generator) generateEvent() reservation.Event {
	operation := operationPool[g.drawBelow(len(operationPool))]
	if g.options.HasClasses && g.drawChance(10) {
		operation = classOperations[g.drawBelow(len(classOperations))]
	}
	if operation == reservation.OperationTransfer && g.options.HasOrderTransfers && g.drawChance(50) {
		operation = reservation.OperationTransferReservation
	}
	if g.options.HasSeatChanges && g.drawChance(15) {
		operation = seatChangeOperations[g.drawBelow(len(seatChangeOperations))]
	}
	operation = g.drawShowSearchOperation(operation)
	event := g.drawAddress()
	if len(g.holds) > 0 && (g.drawChance(10) || !operation.IsHold() && g.drawChance(85)) {
		event = g.holds[g.drawBelow(len(g.holds))]
		if g.drawChance(25) {
			event.Quantity = uint16(1 + g.drawBelow(int(event.Quantity)))
			event.Seat += g.drawBelow(2)
		}
	}
	event.Operation, event.Flags, event.UserData = operation, 0, [32]byte{}
	event.TimeoutSeconds = 1 + g.drawBelow(g.options.MaxTimeoutSeconds)
	if g.drawChance(80) {
		binary.LittleEndian.PutUint64(event.UserData[12:], g.random.Uint64())
	}
	if operation == reservation.OperationHold {
		g.rememberHold(event)
	}
	g.drawArguments(&event)
	g.drawClassArguments(&event)
	g.drawShowSearchArguments(&event)
	if attempt := uint32(event.UserData[12] % 8); operation.IsHold() && attempt <= 2 {
		event = event.WithAttempt(attempt)
	}
	if operation.IsWholeReservation() && g.drawChance(30) {
		event = event.WithShow(event.Show)
	}
	return event
}

func (g *Generator) drawAddress() reservation.Event {
	quantity := 1 + g.drawBelow(min(g.options.MaxQuantity, g.options.SeatsPerSection))
	event := reservation.Event{
		Show: g.showIDs[g.drawBelow(g.options.ShowCount)], Section: g.drawBelow(g.options.SectionsPerShow),
		Seat: g.drawBelow(g.options.SeatsPerSection - int(quantity) + 1), Quantity: uint16(quantity),
	}
	event.ReservationID, event.CustomerID = g.drawOwner()
	return event
}

// drawOwner returns a reservation and, nearly always, the same customer for that reservation.
func (g *Generator) drawOwner() (reservationID, customerID reservation.ID) {
	number := g.firstReservation + g.drawBelow(g.options.ReservationCount)
	if reservationID = makeID(number); g.options.FirstIDDate != 0 {
		reservationID = reservationID.WithUnixMilliseconds(1000 * (g.options.FirstIDDate + int64(number)))
	}
	switch {
	case g.drawChance(3):
		return reservationID, makeID(g.drawBelow(g.options.CustomerCount))
	case number%5 == 4:
		return reservationID, reservation.ID{}
	}
	return reservationID, makeID(number % uint32(g.options.CustomerCount))
}

// drawArguments sets the fields that are particular to the event's operation.
func (g *Generator) drawArguments(event *reservation.Event) {
	switch event.Operation {
	case reservation.OperationHoldBestAvailable:
		event.Seat, event.Flags = g.drawBelow(2), reservation.FlagExclusiveLine*reservation.Flags(g.drawBelow(2))
	case reservation.OperationReleaseReservation:
		event.Flags = reservation.FlagExpiredOnly * reservation.Flags(g.drawBelow(2))
	case reservation.OperationTransfer, reservation.OperationTransferReservation:
		if event.TargetReservationID.IsZero() { // Otherwise a transfer has brought the seats, and they return.
			event.TargetReservationID, event.CustomerID = g.drawOwner()
		}
		if len(g.holds) > 0 && g.drawChance(30) {
			recipient := g.holds[g.drawBelow(len(g.holds))]
			event.TargetReservationID, event.CustomerID = recipient.ReservationID, recipient.CustomerID
		}
		received := *event
		received.ReservationID, received.TargetReservationID = event.TargetReservationID, event.ReservationID
		g.rememberHold(received)
	case reservation.OperationLookup, reservation.OperationLookupReservation,
		reservation.OperationLookupSectionLabel, reservation.OperationLookupSeatLabel:
		event.Value = g.drawBelow(4)
	case reservation.OperationCreateShow:
		event.Show, event.Value = g.showIDs[g.drawBelow(len(g.showIDs))], g.drawCustomerLimit()
		if g.drawChance(20) {
			event.Show = 0 // It may be deleted.
		}
		event.Flags = reservation.FlagPaused*reservation.Flags(g.drawBelow(2)) | g.drawAnonymousFlag()
	case reservation.OperationCreateSection, reservation.OperationCreatePool, reservation.OperationSetCapacity:
		event.Section = g.drawBelow(g.options.SectionsPerShow + 1)
		event.Value = uint32(g.options.SeatsPerSection)
		if g.drawChance(60) {
			event.Value = event.Value/2 + g.drawBelow(2*g.options.SeatsPerSection)
		}
	case reservation.OperationDeleteShow:
		event.Show, event.Value = g.showIDs[g.options.ShowCount], g.drawBelow(2) // A show outside the setup.
	case reservation.OperationListShows, reservation.OperationListSections:
		event.Value = g.drawBelow(3)
	case reservation.OperationRaiseLimit:
		*event = reservation.NewRaiseLimit(reservation.Table(g.drawBelow(4)), 0)
	case reservation.OperationSetSaleState:
		event.Value = uint32(reservation.SaleOpen)
		if g.drawChance(15) {
			event.Value += 1 + g.drawBelow(3)
		}
	case reservation.OperationSetCustomerLimit:
		event.Value = g.drawCustomerLimit()
		if g.options.HasRequiredCustomerIDs {
			event.Flags = reservation.FlagAllowAnonymous*reservation.Flags(g.drawBelow(2)) |
				reservation.FlagRequireCustomerID*reservation.Flags(g.drawBelow(2))
		}
	case reservation.OperationSetHoldLimit:
		event.TimeoutSeconds = uint32(g.options.MaxTimeoutSeconds) - 1 + g.drawBelow(3)
	case reservation.OperationSetSectionLabel, reservation.OperationSetSeatLabel,
		reservation.OperationResolveSectionLabel, reservation.OperationResolveSeatLabel:
		// The label is in UserData and TargetReservationID. One of the 9 values is the empty label.
		event.UserData, event.TargetReservationID = [32]byte{byte(g.drawBelow(3))}, reservation.ID{byte(g.drawBelow(3))}
		event.Flags = reservation.FlagGapBefore * reservation.Flags(g.drawBelow(2))
	default:
	}
}

// corruptEvent sets one field to an invalid or a boundary value.
func (g *Generator) corruptEvent(event *reservation.Event) {
	value := []uint32{0, math.MaxUint32, math.MaxUint32 - 1, 1 << 31}[g.drawBelow(4)]
	switch g.drawBelow(11) {
	case 0:
		event.Operation = reservation.Operation(value)
	case 1:
		event.Flags |= 1 << 7
	case 2:
		event.Reserved[g.drawBelow(len(event.Reserved))] = 1
	case 3:
		event.Quantity = uint16(value)
	case 4:
		event.Seat = value
	case 5:
		event.Show = value
	case 6:
		event.Section = value
	case 7:
		event.TimeoutSeconds = value
	case 8:
		event.Value = value
	case 9:
		event.CustomerID[g.drawBelow(len(event.CustomerID))]++
	default:
		event.ReservationID = reservation.ID{}
	}
}
