// Package consumer reads the change feed through the public client, and records when each change arrives.
package consumer

import (
	"context"
	"fmt"
	"time"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/network/eventloop"
	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/tools/bench/venue"
	"github.com/palomar-seats/packlog/tools/checker/history"
)

const (
	// outageTimeout outlasts the outages of a fault schedule.
	outageTimeout = 10 * time.Minute
	// chunkEventCount ends a chunk early, so that it stays within history.MaxChunkRequestCount.
	chunkEventCount = 16 << 10
	flushInterval   = 50 * time.Millisecond
)

// Assignment describes one consumer.
type Assignment struct {
	// Index is the stream index of the consumer's chunks.
	Index          int          `json:"index"`
	AdminAddresses []string     `json:"admin_addresses"`
	Layout         venue.Layout `json:"layout"`
}

// Subscribe starts a subscription to the changes that are committed from now on.
func Subscribe(ctx context.Context, assignment *Assignment, credentialPath string) (*client.Subscription, error) {
	return client.Subscribe(ctx, client.SubscribeConfig{
		AdminAddresses: assignment.AdminAddresses, CredentialFile: credentialPath,
		Start: client.StartLatest, Timeout: outageTimeout,
	})
}

// ReadSnapshot reads one whole snapshot, and returns its number of changes.
func ReadSnapshot(ctx context.Context, adminAddresses []string, credentialPath string) (changeCount int, err error) {
	subscription, err := client.Subscribe(ctx, client.SubscribeConfig{
		AdminAddresses: adminAddresses, CredentialFile: credentialPath, Start: client.StartSnapshot,
	})
	if err != nil {
		return 0, err
	}
	defer subscription.Close()
	for {
		batch, err := subscription.Receive(ctx)
		changeCount += len(batch.Changes)
		if err != nil || !batch.NextOffset.IsInSnapshot() {
			return changeCount, err
		}
		subscription.Release(batch)
	}
}

// RecordChanges emits the changes of the venue's seats, as checker.Checker.AddConsumerChunk expects
// them, until the subscription fails. clockOffset converts transport.ReadClock to the coordinator's time.
func RecordChanges(ctx context.Context, subscription *client.Subscription, assignment *Assignment,
	clockOffset time.Duration, emit func(*history.Chunk),
) error {
	for {
		chunk := &history.Chunk{StreamIndex: uint32(assignment.Index),
			Events: make([]history.Event, 0, chunkEventCount)}
		flushContext, cancel := context.WithTimeout(ctx, flushInterval)
		var err error
		for err == nil && len(chunk.Events) < chunkEventCount/2 {
			var batch client.ChangeBatch
			batch, err = subscription.Receive(flushContext)
			appendChanges(chunk, &assignment.Layout, batch.Changes, eventloop.ReadClock()+clockOffset)
			subscription.Release(batch)
		}
		isFlushDue := flushContext.Err() != nil && ctx.Err() == nil
		cancel()
		if err != nil && !isFlushDue {
			return fmt.Errorf("read the change feed: %w", err)
		}
		if len(chunk.Events) > 0 {
			emit(chunk)
		}
	}
}

func appendChanges(chunk *history.Chunk, layout *venue.Layout, changes []client.Change, arrival time.Duration) {
	var record *history.Request
	for index := range changes {
		event := &changes[index].Event
		isAdministrative := changes[index].State == reservation.SeatState(0)
		if isAdministrative || event.Show-layout.FirstShow >= layout.ShowCount {
			continue
		}
		operation := event.Operation
		if operation == reservation.OperationHoldBestAvailable {
			operation = reservation.OperationHold
		}
		if record == nil || record.Operation != operation || record.EventCount == history.MaxEventCount {
			chunk.Requests = append(chunk.Requests,
				history.Request{Completed: arrival, Operation: operation, Outcome: history.OutcomeAcknowledged})
			record = &chunk.Requests[len(chunk.Requests)-1]
		}
		record.EventCount++
		chunk.Events = append(chunk.Events,
			history.Event{Seat: layout.GetSeatIndex(event), Owner: history.GetOwner(&event.ReservationID)})
	}
}
