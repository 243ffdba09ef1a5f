package main

import (
	"context"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/eventlog"
)

// writeSession is a Go client of either application.
type writeSession interface {
	// submitEvents sends sent.Events. The returned function waits for the response and stores it in sent.
	submitEvents(ctx context.Context, sent *request) func() error
	GetStatistics() client.Statistics
	Shutdown(ctx context.Context) error
	Close() error
}

type ticketingSession struct{ *client.Client }

func (s ticketingSession) submitEvents(ctx context.Context, sent *request) func() error {
	call := s.SubmitAsync(ctx, sent.Events...)
	return func() (err error) {
		sent.Results, err = call.Wait()
		return err
	}
}

type eventLogSession struct{ *eventlog.Client }

func (s eventLogSession) submitEvents(ctx context.Context, sent *request) func() error {
	call := s.AppendAsync(ctx, encodeLogEvents(sent.Events)...)
	return func() (err error) {
		sent.Positions, err = call.Wait()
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
	return ticketingSession{session}, err
}

// connectSession returns a registered session.
func (w *workload) connectSession(ctx context.Context, config client.Config) (writeSession, error) {
	if w.isEventLog {
		session, err := eventlog.Connect(ctx, config)
		return eventLogSession{session}, err
	}
	session, err := client.Connect(ctx, config)
	return ticketingSession{session}, err
}
