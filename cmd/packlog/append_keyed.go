package main

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/palomar-seats/packlog/eventlog"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/logclient"
)

// appendWithKey appends the whole input as one request, and prints its positions.
func appendWithKey(ctx context.Context, flags *userFlags, key string, input *eventInput, output io.Writer) error {
	if len(flags.getAddresses()) > 0 {
		return errors.New("--idempotency-key uses the HTTP addresses of --config, expected no gateway addresses")
	}
	if err := errors.Join(flags.checkTimeout(), wire.CheckIdempotencyKey(key)); err != nil {
		return err
	}
	config, err := (&httpFlags{AccessFlags: flags.AccessFlags, timeout: flags.timeout}).buildClientConfig()
	if err != nil {
		return err
	}
	events, err := input.readOneRequest(ctx)
	if err != nil || len(events) == 0 {
		return err
	}
	positions, err := eventlog.AppendWithKey(ctx, config, key, events...)
	if err != nil {
		return err
	}
	var lines []byte
	for _, position := range positions {
		lines = (&appender{isJSON: flags.isJSON}).formatPosition(lines, position)
	}
	_, err = output.Write(lines)
	return convertOutputError(err)
}

// readOneRequest returns the whole input. It reads on its own goroutine, because ctx cannot interrupt a read.
func (i *eventInput) readOneRequest(ctx context.Context) ([]eventlog.Event, error) {
	var events []eventlog.Event
	readErrors := make(chan error, 1)
	go func() {
		for {
			event, err := i.readEvent()
			if err == nil && len(events) == logclient.MaxEventCount {
				err = fmt.Errorf("--idempotency-key takes at most %d events", logclient.MaxEventCount)
			}
			if err != nil {
				readErrors <- err
				return
			}
			events = append(events, event)
		}
	}()
	select {
	case <-ctx.Done():
		return nil, &logclient.RequestError{Cause: ctx.Err()}
	case err := <-readErrors:
		if errors.Is(err, io.EOF) {
			return events, nil
		}
		return nil, fmt.Errorf("event %d of the input: %w; nothing was appended", len(events)+1, err)
	}
}
