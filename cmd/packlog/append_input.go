package main

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/palomar-seats/packlog/eventlog"
	"github.com/palomar-seats/packlog/internal/eventlog/eventjson"
	"github.com/palomar-seats/packlog/logclient"
)

const (
	// encodingJSONLines has one eventjson.Input per line, and encodingRaw whole events without separators.
	encodingJSONLines eventjson.Encoding = "jsonl"
	encodingRaw       eventjson.Encoding = "raw"

	maxInputLineSize = 64 << 10
)

// eventInput decodes the events of the append command.
type eventInput struct {
	reader   *bufio.Reader
	encoding eventjson.Encoding
	// err is why the input has ended early. It is set before the channel of startReading is closed.
	err error
}

// newEventInput reads standardInput unless there are arguments, all of which it validates.
func newEventInput(encoding eventjson.Encoding, arguments []string, standardInput io.Reader) (*eventInput, error) {
	switch {
	case !encoding.IsValid() && encoding != encodingJSONLines && encoding != encodingRaw:
		return nil, fmt.Errorf("--encoding is %q, expected text, hex, base64, jsonl or raw", encoding)
	case len(arguments) == 0 || len(arguments) == 1 && arguments[0] == "-":
		return &eventInput{reader: bufio.NewReaderSize(standardInput, maxInputLineSize), encoding: encoding}, nil
	case encoding == encodingRaw:
		return nil, errors.New("--encoding raw reads the standard input, expected no arguments")
	}
	var events bytes.Buffer
	for index, argument := range arguments {
		event, err := decodeEventText(encoding, []byte(argument))
		if err != nil {
			return nil, fmt.Errorf("argument %d: %w; nothing was appended", index+1, err)
		}
		events.Write(event[:])
	}
	return &eventInput{reader: bufio.NewReaderSize(&events, maxInputLineSize), encoding: encodingRaw}, nil
}

func decodeEventText(encoding eventjson.Encoding, text []byte) (eventlog.Event, error) {
	if encoding != encodingJSONLines {
		return encoding.DecodeEvent(text)
	}
	return eventjson.DecodeLine(text)
}

// startReading returns the events as requests. It reads on its own goroutine, which ctx cannot interrupt in a read.
func (i *eventInput) startReading(ctx context.Context) <-chan []eventlog.Event {
	batches := make(chan []eventlog.Event, maxPendingAppendCount)
	go func() {
		defer close(batches)
		i.err = i.sendBatches(ctx, batches)
	}()
	return batches
}

func (i *eventInput) sendBatches(ctx context.Context, batches chan<- []eventlog.Event) error {
	for eventCount := 0; ; {
		events, err := i.readBatch()
		if len(events) > 0 {
			select {
			case batches <- events:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		eventCount += len(events)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("event %d of the input: %w; only the %d before it were appended", eventCount+1, err,
				eventCount)
		}
	}
}

// readBatch waits for one event, and adds those that have already arrived. It also returns events with an error.
func (i *eventInput) readBatch() ([]eventlog.Event, error) {
	events := make([]eventlog.Event, 0, logclient.MaxEventCount)
	for len(events) == 0 || len(events) < cap(events) && i.hasBufferedEvent() {
		event, err := i.readEvent()
		if err != nil {
			return events, err
		}
		events = append(events, event)
	}
	return events, nil
}

func (i *eventInput) hasBufferedEvent() bool {
	buffered, _ := i.reader.Peek(i.reader.Buffered()) // It cannot fail.
	if i.encoding == encodingRaw {
		return len(buffered) >= logclient.EventSize
	}
	return bytes.IndexByte(buffered, '\n') >= 0
}

func (i *eventInput) readEvent() (eventlog.Event, error) {
	if i.encoding == encodingRaw {
		return i.readRawEvent()
	}
	line, err := i.reader.ReadSlice('\n')
	switch {
	case errors.Is(err, bufio.ErrBufferFull):
		return eventlog.Event{}, fmt.Errorf("the line exceeds %d bytes, expected an event of at most %d",
			maxInputLineSize, logclient.EventSize)
	case err == nil:
		line = bytes.TrimSuffix(line[:len(line)-1], []byte{'\r'})
	case len(line) == 0 || !errors.Is(err, io.EOF):
		return eventlog.Event{}, err
	}
	return decodeEventText(i.encoding, line)
}

func (i *eventInput) readRawEvent() (event eventlog.Event, err error) {
	data, err := i.reader.Peek(len(event))
	if errors.Is(err, io.EOF) && len(data) > 0 {
		return event, fmt.Errorf("the input ends after %d of its %d bytes", len(data), len(event))
	} else if err != nil {
		return event, err
	}
	_, err = i.reader.Discard(copy(event[:], data))
	return event, err
}
