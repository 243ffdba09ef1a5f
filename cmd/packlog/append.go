package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/palomar-seats/packlog/eventlog"
	"github.com/palomar-seats/packlog/internal/eventlog/eventjson"
	"github.com/palomar-seats/packlog/internal/node/commands"
	"github.com/palomar-seats/packlog/internal/platform/fifo"
	"github.com/palomar-seats/packlog/logclient"
)

func init() { registerCommand(groupUse, newAppendCommand) }

// maxPendingAppendCount is the window of a session.
const maxPendingAppendCount = 64

func newAppendCommand() *cobra.Command {
	var flags userFlags
	var encoding eventjson.Encoding
	var key string
	command := &cobra.Command{
		Use:   "append [EVENT...]",
		Short: "Append events to an event log and print their offsets",
		Long: `Append each argument, or without arguments each line of the standard input, to an
event log, in order. An event has at most 128 bytes, and is padded with zeros.
The command prints each event's offset once a majority has synced it.

An invalid argument appends nothing. An invalid line ends the command after the
lines before it have been appended.

Exit codes: 0 success, 1 invalid usage or input, 2 the idempotency key was used
with other events, 3 the events without a printed offset are not appended, 4 the
events that the error names may be appended.`,
		Example: `  packlog append "order 17 paid" "order 17 shipped"
  packlog append --encoding hex 00ff10
  tail -f orders.txt | packlog append
  packlog tail -c old/cluster.toml | packlog append --encoding jsonl`,
		RunE: func(command *cobra.Command, arguments []string) error {
			input, err := newEventInput(encoding, arguments, command.InOrStdin())
			if err != nil {
				return err
			}
			if key != "" {
				err := appendWithKey(command.Context(), &flags, key, input, command.OutOrStdout())
				if errors.Is(err, eventlog.ErrKeyConflict) && errors.Is(err, logclient.ErrNotApplied) {
					command.PrintErrln("packlog:", err)
					return exitCodeRejected
				}
				return reportRequestError(command, err)
			}
			config, err := flags.buildClientConfig()
			if err != nil {
				return err
			}
			client, err := eventlog.Connect(command.Context(), config)
			if err != nil {
				return reportRequestError(command, err)
			}
			defer client.Close() // A session that is not deleted expires by itself.
			a := appender{client: client, output: bufio.NewWriterSize(command.OutOrStdout(), 64<<10),
				isJSON: flags.isJSON}
			return reportRequestError(command, a.appendAll(command.Context(), input))
		},
	}
	command.Flags().StringVar((*string)(&encoding), "encoding", string(eventjson.EncodingText),
		"`form` of the input: text, hex, base64, jsonl (the lines of 'packlog tail') or raw (128 bytes each)")
	command.Flags().StringVar(&key, "idempotency-key", "",
		"append up to 64 events, all or none, and only once if the command is repeated with this `key`")
	flags.addFlags(command)
	commands.RejectAmbiguousFlags(command)
	return command
}

type pendingAppend struct {
	call       *eventlog.Call
	eventCount int
}

// appender pipelines the requests of one command, and prints their positions in order.
type appender struct {
	client *eventlog.Client
	output *bufio.Writer
	isJSON bool

	pending fifo.Queue[pendingAppend]
	// appendedCount events are acknowledged. The offsets of the first printedCount are flushed.
	appendedCount, printedCount int
}

func (a *appender) appendAll(ctx context.Context, input *eventInput) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	batches := input.startReading(ctx)
	for batches != nil || a.pending.GetLength() > 0 {
		// A nil channel disables its case. A cancellation of ctx ends the pending calls, which report it.
		nextBatch, oldestDone, interrupted := batches, (<-chan struct{})(nil), ctx.Done()
		if a.pending.GetLength() > 0 {
			oldestDone, interrupted = a.pending.GetItems()[0].call.Done(), nil
		}
		if a.pending.GetLength() == maxPendingAppendCount {
			nextBatch = nil
		}
		select {
		case events, isOpen := <-nextBatch:
			if !isOpen {
				batches = nil
				continue
			}
			a.pending.Push(pendingAppend{a.client.AppendAsync(ctx, events...), len(events)})
		case <-oldestDone:
			if err := a.printCompletedAppends(); err != nil {
				cancel()
				return a.describeFailure(err)
			}
		case <-interrupted:
			return a.describeFailure(ctx.Err())
		}
	}
	return input.err
}

// printCompletedAppends leaves a failed request in pending.
func (a *appender) printCompletedAppends() error {
	appendError := a.bufferCompletedAppends()
	if err := a.output.Flush(); err != nil {
		return fmt.Errorf("print the offsets: %w", err)
	}
	a.printedCount = a.appendedCount
	return appendError
}

func (a *appender) bufferCompletedAppends() error {
	for a.pending.GetLength() > 0 {
		call := a.pending.GetItems()[0].call
		select {
		case <-call.Done():
		default:
			return nil
		}
		positions, err := call.Wait()
		if err != nil {
			return err
		}
		for _, position := range positions {
			_, _ = a.output.Write(a.formatPosition(a.output.AvailableBuffer(), position)) // Flush repeats the error.
		}
		a.appendedCount += a.pending.Pop().eventCount
	}
	return nil
}

func (a *appender) formatPosition(line []byte, position eventlog.Position) []byte {
	switch hasOffset := position.Offset != (logclient.Offset{}); {
	case !hasOffset && a.isJSON:
		return fmt.Appendf(line, "{\"sequence\":%d}\n", position.Sequence)
	case !hasOffset:
		return append(line, "unknown\n"...)
	case !a.isJSON:
		line, _ = position.Offset.AppendText(line) // It cannot fail.
		return append(line, '\n')
	}
	line, _ = position.Offset.AppendText(append(line, `{"offset":"`...))
	return append(strconv.AppendUint(append(line, `","sequence":`...), position.Sequence, 10), "}\n"...)
}

// describeFailure waits for the canceled requests, and returns an error that names the events which may be appended.
func (a *appender) describeFailure(cause error) error {
	if requestError, isRequestError := errors.AsType[*logclient.RequestError](cause); isRequestError {
		cause = requestError.Cause
	}
	submittedCount, lastUncertainNumber := a.appendedCount, a.appendedCount
	for _, pending := range a.pending.GetItems() {
		submittedCount += pending.eventCount
		if _, err := pending.call.Wait(); !errors.Is(err, logclient.ErrNotApplied) {
			lastUncertainNumber = submittedCount
		}
	}
	if lastUncertainNumber == a.printedCount {
		return fmt.Errorf("events from %d on: %w", a.printedCount+1, &logclient.RequestError{Cause: cause})
	}
	return fmt.Errorf("events %d to %d: %w", a.printedCount+1, lastUncertainNumber,
		&logclient.RequestError{IsOutcomeUnknown: true, Cause: cause})
}
