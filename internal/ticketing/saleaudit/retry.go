package saleaudit

import (
	"fmt"
	"slices"

	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

// attempt sums the executions of one chain that have taken seats.
type attempt struct {
	taken         []*ticketRecord
	refundedCount int
}

// makeAttemptKey is equal for the retries of a chain, and for the sections that one search tries.
func makeAttemptKey(chain []reservation.Event) string {
	event := chain[0]
	if len(chain) == 1 && event.Operation == reservation.OperationHoldBestAvailable &&
		event.Flags&reservation.FlagExclusiveLine != 0 {
		event.Section = 0
		chain = []reservation.Event{event}
	}
	return string(eventview.ViewEventBytes(chain))
}

// checkRetry returns why all executions of a chain, the last of which took the tickets taken, have taken
// more seats than one may, or "". A seat counts while it is held and, once sold, for ever. The seats that the
// chain itself refunds are subtracted.
func (a *Auditor) checkRetry(chain []reservation.Event, taken []*ticketRecord) string {
	var requestedCount, refundedCount int
	for _, event := range chain {
		if isHold(event) || event.Operation == reservation.OperationTransfer {
			requestedCount += int(event.Quantity)
		} else if event.Operation == reservation.OperationRefund {
			refundedCount += int(event.Quantity)
		}
	}
	key := makeAttemptKey(chain)
	total := a.attempts[key]
	if total == nil {
		a.attempts[key] = &attempt{taken, refundedCount}
		return ""
	}
	total.taken = slices.DeleteFunc(append(total.taken, taken...), func(record *ticketRecord) bool {
		isHeld := a.tickets[record.key] == record && a.lookUpTicket(record.key).State == reservation.SeatHeld
		return record.isDeleted || !record.wasSold && !isHeld
	})
	total.refundedCount += refundedCount
	if count, limit := len(total.taken)-total.refundedCount, max(requestedCount-refundedCount, 0); count > limit {
		return fmt.Sprintf("its retries have taken %d seats, and one attempt takes %d", count, limit)
	}
	return ""
}
