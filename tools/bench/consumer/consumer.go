// Package consumer reads the change feed through the public client, and records when each change arrives.
package consumer

import (
	"context"
	"fmt"
	"time"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/eventlog"
	"github.com/palomar-seats/packlog/internal/network/eventloop"
	"github.com/palomar-seats/packlog/logclient"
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
	IsEventLog     bool         `json:"is_event_log"`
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

// Consumer reads the changes that are committed after its start.
type Consumer struct {
	Assignment     *Assignment
	CredentialPath string
	// ClockOffset converts eventloop.ReadClock to the coordinator's time.
	ClockOffset time.Duration
	// OnSubscribed is called once, before Emit gets the chunks for checker.Checker.AddConsumerChunk.
	OnSubscribed func()
	Emit         func(*history.Chunk)
}

// RecordChanges emits the events of an event log, or the changes of the venue's seats, until the subscription fails.
func (c *Consumer) RecordChanges(ctx context.Context) error {
	if c.Assignment.IsEventLog {
		return recordChanges(ctx, c, eventlog.Subscribe, appendEntries)
	}
	return recordChanges(ctx, c, client.Subscribe, c.appendChanges)
}

func recordChanges[C any](
	ctx context.Context, c *Consumer,
	subscribe func(context.Context, logclient.SubscribeConfig) (*logclient.Subscription[C], error),
	appendChanges func(chunk *history.Chunk, changes []C, arrival time.Duration),
) error {
	subscription, err := subscribe(ctx, logclient.SubscribeConfig{
		AdminAddresses: c.Assignment.AdminAddresses, CredentialFile: c.CredentialPath,
		Start: logclient.StartLatest, Timeout: outageTimeout,
	})
	if err != nil {
		return err
	}
	defer subscription.Close()
	c.OnSubscribed()
	for {
		chunk := &history.Chunk{StreamIndex: uint32(c.Assignment.Index),
			Events: make([]history.Event, 0, chunkEventCount)}
		flushContext, cancel := context.WithTimeout(ctx, flushInterval)
		var err error
		for err == nil && len(chunk.Events) < chunkEventCount/2 {
			var batch logclient.ChangeBatch[C]
			batch, err = subscription.Receive(flushContext)
			appendChanges(chunk, batch.Changes, eventloop.ReadClock()+c.ClockOffset)
			subscription.Release(batch)
		}
		isFlushDue := flushContext.Err() != nil && ctx.Err() == nil
		cancel()
		if err != nil && !isFlushDue {
			return fmt.Errorf("read the change feed: %w", err)
		}
		if len(chunk.Events) > 0 {
			c.Emit(chunk)
		}
	}
}

func (c *Consumer) appendChanges(chunk *history.Chunk, changes []client.Change, arrival time.Duration) {
	layout := &c.Assignment.Layout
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
