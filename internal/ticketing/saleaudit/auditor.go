// Package saleaudit checks three properties of the inventory that do not depend on its rules:
//
//  1. A success implies that the event's effect, with its customer, quantity and user data, is in the state.
//  2. No sequence of retries takes more seats than one attempt.
//  3. No redelivery applies within the time for which an ended hold is remembered.
//
// It never predicts a status, so it finds the errors that internal/ticketing/inventory and
// internal/ticketing/referencemodel share. It knows only the events, their results, and what lookups and the feed
// show.
package saleaudit

import (
	"fmt"
	"time"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/internal/ticketing/inventory"
	"github.com/palomar-seats/packlog/reservation"
)

// Property names a checked property.
type Property string

// The properties.
const (
	PropertyEffect     Property = "effect"
	PropertyRetry      Property = "retry"
	PropertyRedelivery Property = "redelivery"
)

// Violation is a successful event that contradicts a property.
type Violation struct {
	Property Property
	Event    reservation.Event
	Result   reservation.Result
	Reason   string
}

func (v Violation) Error() string {
	return fmt.Sprintf("%s property: %v is %v, but %s; event %+v",
		v.Property, v.Event.Operation, v.Result.Status, v.Reason, v.Event)
}

// ticketKey names a ticket, of a pool too.
type ticketKey struct {
	reservationID       reservation.ID
	show, section, seat uint32
}

// ticketRecord is what the events with StatusOK have said about one ticket.
type ticketRecord struct {
	key ticketKey
	// event is the hold or transfer that gave the ticket to its reservation, as one of the seats from firstSeat.
	event     reservation.Event
	firstSeat uint32
	wasSold   bool
	// isDeleted is set once the ticket's show has been deleted and created again.
	isDeleted bool
}

// Auditor executes requests on an inventory of its own, because its lookups change Result.Sequence.
type Auditor struct {
	machine    *inventory.Machine
	nowSeconds uint32
	// redeliveryRules is the first rules version for which PropertyRedelivery is checked.
	rulesVersion, redeliveryRules wire.RulesVersion
	tickets                       map[ticketKey]*ticketRecord
	// attempts is keyed by the bytes of a chain. An unlinked event is a chain of one.
	attempts     map[string]*attempt
	appliedTimes map[chainedEvent]uint32 // In Unix seconds.
	// orderTransfers has the successful transfers of whole reservations.
	orderTransfers []reservation.Event
	violations     []Violation
	commands       []byte
	channel        uint8
}

// New returns an auditor of an empty machine, which nothing else may use.
func New(machine *inventory.Machine) *Auditor {
	machine.SetChangeRecording(true)
	return &Auditor{
		machine: machine, tickets: map[ticketKey]*ticketRecord{}, attempts: map[string]*attempt{},
		appliedTimes: map[chainedEvent]uint32{}, redeliveryRules: wire.RulesVersion4,
	}
}

// BeginPrepare has the arguments of inventory.Machine.BeginPrepare.
func (a *Auditor) BeginPrepare(op uint64, timestamp int64, rulesVersion wire.RulesVersion) {
	a.nowSeconds, a.rulesVersion = uint32(timestamp/int64(time.Second)), rulesVersion
	a.machine.AdvanceTime(timestamp, rulesVersion)
}

// ApplyCalendarStep follows BeginPrepare for a prepare with a step.
func (a *Auditor) ApplyCalendarStep(step wire.CalendarStep) {
	size := time.Duration(step.Seconds) * time.Second
	a.machine.ApplyCalendarStep(packlog.CalendarStep{Size: size, IsCorrection: step.Cause == wire.StepCorrection})
}

// ApplyPromotion is inventory.Machine.ApplyPromotion.
func (a *Auditor) ApplyPromotion() { a.machine.ApplyPromotion() }

// SetChannel sets the sales channel of the following unprivileged requests.
func (a *Auditor) SetChannel(channel uint8) { a.channel = channel }

// PauseOpenSales applies a restore.
func (a *Auditor) PauseOpenSales() { a.machine.PauseOpenSales() }

// Execute applies a request one chain at a time, and inspects the state after each.
func (a *Auditor) Execute(events []reservation.Event, isPrivileged bool) ([]reservation.Result, []Violation) {
	var results []reservation.Result
	a.violations = nil
	for index, event := range events {
		if event.Flags&reservation.FlagLinked != 0 && index < len(events)-1 {
			continue
		}
		chain := events[len(results) : index+1]
		a.machine.SwapChanges(nil)
		chainResults := a.executeEvents(isPrivileged, chain...)
		if chainResults[0].Status.IsSuccess() {
			a.auditChain(chain, chainResults)
		}
		results = append(results, chainResults...)
	}
	return results, a.violations
}

func (a *Auditor) executeEvents(isPrivileged bool, events ...reservation.Event) []reservation.Result {
	results := make([]reservation.Result, len(events))
	a.commands = a.machine.CompileBatch(a.commands[:0], eventview.ViewEventBytes(events))
	if isPrivileged {
		a.machine.Execute(a.commands, eventview.ViewResultBytes(results), true)
	} else {
		a.machine.ApplyBatch(packlog.Batch{Events: a.commands, Channel: a.channel}, eventview.ViewResultBytes(results))
	}
	return results
}

func (a *Auditor) auditChain(chain []reservation.Event, results []reservation.Result) {
	var taken []*ticketRecord
	transfers := a.listTransferChanges()
	for index, event := range chain {
		if event.Operation.IsReadOnly() {
			continue
		}
		result := results[index]
		if event.Operation == reservation.OperationHoldInShow {
			event.Operation, event.Section = reservation.OperationHoldBestAvailable, result.GetSection()
			result.SetSection(0)
		}
		reason := a.checkProvenance(event, result)
		if reason == "" && !isOverridden(event, chain[index+1:]) {
			reason = a.checkState(event, result, chain[index+1:])
		}
		if event.Operation.GetSeatOperation() == reservation.OperationTransfer &&
			result.Status == reservation.StatusOK {
			changes := transfers[:min(len(transfers), int(result.Quantity))]
			transfers = transfers[len(changes):]
			if event.Operation.IsWholeReservation() {
				reason += a.auditOrderTransfer(event, result, changes, chain[index+1:])
			}
		}
		if reason != "" {
			a.violations = append(a.violations, Violation{PropertyEffect, event, result, reason})
		}
		if result.Status == reservation.StatusOK {
			taken = append(taken, a.recordEffect(event, result)...)
		}
	}
	if a.rulesVersion >= a.redeliveryRules {
		a.checkRedelivery(chain, results)
	}
	if len(taken) == 0 {
		return
	}
	if reason := a.checkRetry(chain, taken); reason != "" {
		result := reservation.Result{Status: reservation.StatusOK}
		a.violations = append(a.violations, Violation{PropertyRetry, taken[0].event, result, reason})
	}
}

func isHold(event reservation.Event) bool { return event.Operation.IsHold() }

func listTickets(event reservation.Event, id reservation.ID, firstSeat uint32) []ticketKey {
	keys := make([]ticketKey, event.Quantity)
	for offset := range keys {
		keys[offset] = ticketKey{id, event.Show, event.Section, firstSeat + uint32(offset)}
	}
	return keys
}

// listResultTickets returns the tickets that the result of a sales operation describes.
func listResultTickets(event reservation.Event, result reservation.Result) []ticketKey {
	if event.Operation == reservation.OperationTransfer {
		return listTickets(event, event.TargetReservationID, result.Seat)
	}
	return listTickets(event, event.ReservationID, result.Seat)
}

// recordEffect records an event with StatusOK, and returns the tickets that it has given to a reservation.
func (a *Auditor) recordEffect(event reservation.Event, result reservation.Result) (taken []*ticketRecord) {
	switch isTransfer := event.Operation == reservation.OperationTransfer; {
	case isHold(event) || isTransfer:
		for _, key := range listResultTickets(event, result) {
			a.tickets[key] = &ticketRecord{key: key, event: event, firstSeat: result.Seat, wasSold: isTransfer}
			taken = append(taken, a.tickets[key])
		}
	case event.Operation == reservation.OperationConfirm:
		for _, key := range listResultTickets(event, result) {
			if record := a.tickets[key]; record != nil {
				record.wasSold = true
			}
		}
	case event.Operation == reservation.OperationCreateShow:
		for _, earlier := range a.attempts {
			for _, record := range earlier.taken {
				record.isDeleted = record.isDeleted || record.key.show == event.Show
			}
		}
	}
	return taken
}
