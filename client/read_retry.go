package client

import (
	"context"
	"time"

	"github.com/palomar-seats/packlog/reservation"
)

const (
	// workLimitRetryDelay lets the cluster regain the work budget of one large lookup.
	workLimitRetryDelay = 5 * time.Millisecond
	// maxWorkLimitRetryCount suffices if only one event of each request fits the budget.
	maxWorkLimitRetryCount = MaxEventCount
)

// submitLookups submits one request of lookups, and again those with reservation.StatusWorkLimitExceeded.
func (o Operations) submitLookups(ctx context.Context, events []reservation.Event) ([]reservation.Result, error) {
	results, err := o.submitter.Submit(ctx, events...)
	if err != nil {
		return nil, err
	}
	for range maxWorkLimitRetryCount {
		var limitedIndexes []int
		var limitedEvents []reservation.Event
		for index := range results {
			if results[index].Status == reservation.StatusWorkLimitExceeded {
				limitedIndexes, limitedEvents = append(limitedIndexes, index), append(limitedEvents, events[index])
			}
		}
		if len(limitedEvents) == 0 {
			break
		}
		select {
		case <-time.After(workLimitRetryDelay):
		case <-ctx.Done(): // Submit reports it.
		}
		retried, err := o.submitter.Submit(ctx, limitedEvents...)
		if err != nil {
			return nil, err
		}
		for retriedIndex, index := range limitedIndexes {
			results[index] = retried[retriedIndex]
		}
	}
	return results, nil
}
