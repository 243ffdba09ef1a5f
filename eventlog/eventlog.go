// Package eventlog is the Go client of an event log: a cluster that was created with
// "packlog init --application eventlog". It appends opaque 128-byte events, and reads them from an offset.
//
//	client, err := eventlog.Connect(ctx, logclient.Config{Addresses: gatewayAddresses})
//	...
//	event, err := eventlog.NewEvent([]byte("order 17 paid"))
//	...
//	positions, err := client.Append(ctx, event)
//	...
//	subscription, err := eventlog.Subscribe(ctx,
//		logclient.SubscribeConfig{AdminAddresses: adminAddresses, From: positions[0].Offset})
//
// Package logclient documents the configuration, the errors and the subscription.
package eventlog

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/palomar-seats/packlog/logclient"
)

// ApplicationName is the application of an event log's cluster file and of its clients.
const ApplicationName = "eventlog"

// Event is any 128 bytes. The log does not interpret them.
type Event = logclient.Event

// NewEvent returns data followed by zero bytes. It fails if data is longer than an Event. The log does not store
// the length of data.
func NewEvent(data []byte) (event Event, err error) {
	if len(data) > len(event) {
		return event, fmt.Errorf("the event has %d bytes, expected at most %d", len(data), len(event))
	}
	copy(event[:], data)
	return event, nil
}

// TrimPadding returns event without its trailing zero bytes.
func TrimPadding(event *Event) []byte {
	const wordSize = 8
	data := event[:]
	for len(data) > 0 && binary.LittleEndian.Uint64(data[len(data)-wordSize:]) == 0 {
		data = data[:len(data)-wordSize]
	}
	return bytes.TrimRight(data, "\x00")
}

// Position locates an event in the log.
type Position struct {
	// Offset is the logclient.SubscribeConfig.From that reads the event first. It is zero for a repeated key whose
	// event is not retained and may precede a restore by version 0.3.
	Offset logclient.Offset `json:"offset,omitzero"`
	// Sequence is the number of earlier events in the log.
	Sequence uint64 `json:"sequence"`
}

// Entry is one committed event.
type Entry struct {
	Position
	// Timestamp is the time at which the event was logged, in Unix nanoseconds.
	Timestamp int64
	Event     Event
	// Credential names the sender. It is empty without TLS, and if version 0.4 has served the append.
	Credential string

	credentialNumber uint32
}
