package eventlog

import (
	"context"
	"errors"

	"github.com/palomar-seats/packlog/logclient"
)

// Client is one session with an event log. It is safe for concurrent use. Release it with Close.
type Client struct {
	*logclient.Client
}

// New is logclient.New for an event log.
func New(config logclient.Config) (*Client, error) {
	config.Application = ApplicationName
	return wrapClient(logclient.New(config))
}

// Connect is logclient.Connect for an event log.
func Connect(ctx context.Context, config logclient.Config) (*Client, error) {
	config.Application = ApplicationName
	return wrapClient(logclient.Connect(ctx, config))
}

func wrapClient(client *logclient.Client, err error) (*Client, error) {
	if err != nil {
		return nil, err
	}
	return &Client{client}, nil
}

// Append adds 1 to logclient.MaxEventCount events to the log, all or none, at consecutive positions. It returns
// those once a majority of the replicas has synced the events. An error is a *logclient.RequestError.
func (c *Client) Append(ctx context.Context, events ...Event) ([]Position, error) {
	return c.AppendAsync(ctx, events...).Wait()
}

// AppendAsync is Append without the wait. It copies events. The log has the events in the order of the calls.
func (c *Client) AppendAsync(ctx context.Context, events ...Event) *Call {
	return (*Call)(c.SubmitAsync(ctx, events...))
}

// Call is a submitted append.
type Call logclient.Call

// Done returns a channel that is closed when the call has its positions or its error.
func (call *Call) Done() <-chan struct{} { return (*logclient.Call)(call).Done() }

// Wait blocks until the call is done and returns what Append would have returned.
func (call *Call) Wait() ([]Position, error) {
	results, err := (*logclient.Call)(call).Wait()
	if err != nil {
		return nil, err
	}
	positions := make([]Position, len(results))
	for index := range results {
		result := DecodeResult(&results[index])
		positions[index] = Position{(*logclient.Call)(call).BuildOffset(result.Op, result.Index), result.Sequence}
	}
	return positions, nil
}

// ErrNoSnapshot is the error of a subscription with logclient.StartSnapshot.
var ErrNoSnapshot = errors.New("an event log has no snapshot; start at oldest, latest or an offset")

// Subscribe is logclient.Subscribe for an event log.
func Subscribe(ctx context.Context, config logclient.SubscribeConfig) (*logclient.Subscription[Entry], error) {
	if config.Start == logclient.StartSnapshot {
		return nil, ErrNoSnapshot
	}
	config.Application = ApplicationName
	return logclient.SubscribeWithResolver(ctx, config, decodeEntry, NewNameResolver())
}

// DecodeEntry converts a change that package logclient has delivered from an event log. NewNameResolver adds its
// Credential.
func DecodeEntry(raw *logclient.Change) (entry Entry) {
	decodeEntry(&entry, raw.Offset, raw.Timestamp, &raw.Record, &raw.Result)
	return entry
}

func decodeEntry(entry *Entry, offset logclient.Offset, timestamp int64, event *Event, result *logclient.Result) {
	entry.Offset, entry.Timestamp = offset, timestamp
	decoded := DecodeResult(result)
	entry.Sequence, entry.credentialNumber = decoded.Sequence, decoded.CredentialNumber
	entry.Event = *event
}
