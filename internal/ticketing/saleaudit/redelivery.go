package saleaudit

import (
	"fmt"

	"github.com/palomar-seats/packlog/reservation"
)

// chainedEvent names one event of all executions of a chain.
type chainedEvent struct {
	attemptKey string
	index      int
}

// checkRedelivery adds a violation for each sales event of a successful chain that applies twice within the time for
// which the inventory remembers an ended hold.
func (a *Auditor) checkRedelivery(chain []reservation.Event, results []reservation.Result) {
	for index, event := range chain {
		if event.Operation.IsReadOnly() || event.Operation.IsPrivileged() ||
			results[index].Status != reservation.StatusOK {
			continue
		}
		key := chainedEvent{makeAttemptKey(chain), index}
		if appliedAt, exists := a.appliedTimes[key]; exists &&
			a.nowSeconds-appliedAt < a.machine.GetRetentionSeconds() {
			reason := fmt.Sprintf("it has applied %d s earlier", a.nowSeconds-appliedAt)
			a.violations = append(a.violations, Violation{PropertyRedelivery, event, results[index], reason})
		}
		a.appliedTimes[key] = a.nowSeconds
	}
}
