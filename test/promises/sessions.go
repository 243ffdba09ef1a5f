package main

import (
	"context"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/eventlog"
	"github.com/palomar-seats/packlog/logclient"
	"github.com/palomar-seats/packlog/reservation"
)

// writeSession is a Go client of either application.
type writeSession interface {
	// submitEvents sends sent.Events. The returned function waits for the response and stores it in sent.
	submitEvents(ctx context.Context, sent *request) func() error
	GetStatistics() client.Statistics
	Shutdown(ctx context.Context) error
	Close() error
}

// A fork may pause the sales, and a request whose marker is rejected would have no position in the feed. So each
// request of a run with opensSales begins with an event that opens its sale. The record omits it and its result.
func prependSaleOpening(events []reservation.Event) []reservation.Event {
	return append([]reservation.Event{reservation.NewSetSaleState(events[0].Show, reservation.SaleOpen)}, events...)
}

// mayOpenSale is false for a request with the role sales.
func (r *request) mayOpenSale() bool { return r.Credential == "" }

func isPause(change client.Change) bool {
	return change.Event.Operation == reservation.OperationSetSaleState &&
		change.Event.Value == uint32(reservation.SalePaused)
}

type ticketingSession struct {
	*client.Client
	opensSales bool
}

func (s ticketingSession) submitEvents(ctx context.Context, sent *request) func() error {
	events := sent.Events
	if s.opensSales && sent.mayOpenSale() {
		events = prependSaleOpening(events)
	}
	call := s.SubmitAsync(ctx, events...)
	return func() error {
		results, err := call.Wait()
		if err == nil {
			sent.Results = results[len(events)-len(sent.Events):]
			sent.History = (*logclient.Call)(call).BuildOffset(0, 0).Cluster
		}
		return err
	}
}

type eventLogSession struct{ *eventlog.Client }

func (s eventLogSession) submitEvents(ctx context.Context, sent *request) func() error {
	call := s.AppendAsync(ctx, encodeLogEvents(sent.Events)...)
	return func() (err error) {
		if sent.Positions, err = call.Wait(); err == nil {
			sent.History = sent.Positions[0].Offset.Cluster
		}
		return err
	}
}

// newSession returns a session that connects in the background.
func (w *workload) newSession(config client.Config) (writeSession, error) {
	if w.isEventLog {
		session, err := eventlog.New(config)
		return eventLogSession{session}, err
	}
	session, err := client.New(config)
	return ticketingSession{session, w.options.opensSales}, err
}

// connectSession returns a registered session.
func (w *workload) connectSession(ctx context.Context, config client.Config) (writeSession, error) {
	if w.isEventLog {
		session, err := eventlog.Connect(ctx, config)
		return eventLogSession{session}, err
	}
	session, err := client.Connect(ctx, config)
	return ticketingSession{session, w.options.opensSales}, err
}
