package client

import (
	"context"

	"github.com/palomar-seats/packlog/internal/platform/sliceview"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/logclient"
	"github.com/palomar-seats/packlog/reservation"
)

// Client is one session with a cluster. Create it with Connect or New, and release it with Close.
type Client struct {
	Operations

	log *logclient.Client
}

// New returns a client that connects in the background and retries without limit. Requests wait for
// the connection. Use it where a process must start during an outage.
func New(config Config) (*Client, error) {
	return wrapClient(logclient.New(addTicketingDefaults(config)))
}

// Connect returns a client whose session is registered. It retries through an overload or an outage until
// RequestTimeout has passed or ctx ends. It fails earlier if the gateways refuse the client permanently, or if
// every address has twice shown a wrong configuration, such as a closed port or another certificate.
// ctx has no effect on the returned client.
func Connect(ctx context.Context, config Config) (*Client, error) {
	return wrapClient(logclient.Connect(ctx, addTicketingDefaults(config)))
}

func wrapClient(log *logclient.Client, err error) (*Client, error) {
	if err != nil {
		return nil, err
	}
	c := &Client{log: log}
	c.Operations = NewOperations(c)
	return c, nil
}

func addTicketingDefaults(config Config) Config {
	config.Application = wire.DefaultApplication
	if config.IsUrgent == nil {
		config.IsUrgent = func(events []logclient.Event) bool {
			return eventview.IsUrgent(sliceview.Convert[reservation.Event](events))
		}
	}
	if config.IsLookup == nil {
		config.IsLookup = func(events []logclient.Event) bool {
			return eventview.IsLookup(sliceview.Convert[reservation.Event](events))
		}
	}
	if config.AreRelated == nil {
		config.AreRelated = func(earlier, later []logclient.Event) bool {
			return eventview.SharesReservation(sliceview.Convert[byte](earlier), sliceview.Convert[byte](later))
		}
	}
	return config
}

// Submit sends 1 to MaxEventCount events as one request and returns one result per event, in order,
// once a majority of the replicas has synced it. A rejected event is a result, not an error.
// An error is a *RequestError.
func (c *Client) Submit(ctx context.Context, events ...reservation.Event) ([]reservation.Result, error) {
	results, err := c.log.Submit(ctx, sliceview.Convert[logclient.Event](events)...)
	return sliceview.Convert[reservation.Result](results), err
}

// SubmitAsync is Submit without the wait. It copies events. Requests are applied in the order of
// the SubmitAsync calls. It blocks only while Config.MaxPendingCount requests are pending.
// ctx governs the request until it is done.
func (c *Client) SubmitAsync(ctx context.Context, events ...reservation.Event) *Call {
	return (*Call)(c.log.SubmitAsync(ctx, sliceview.Convert[logclient.Event](events)...))
}

// GetStatistics returns the latency that the callers have seen, which includes the waits that no gateway can
// measure, and what the client has done to hide faults.
func (c *Client) GetStatistics() Statistics { return c.log.GetStatistics() }

// Shutdown refuses new requests, waits for the pending ones and deletes the session. When ctx ends
// first, pending requests fail with ErrClosed, the session is left to expire, and Shutdown returns
// the context's error. No goroutine of the client survives the call, except a DNS lookup in progress.
func (c *Client) Shutdown(ctx context.Context) error { return c.log.Shutdown(ctx) }

// Close is Shutdown with a timeout of two seconds. It may be called more than once.
func (c *Client) Close() error { return c.log.Close() }

// Call is a submitted request.
type Call logclient.Call

// Done returns a channel that is closed when the call has its results or its error.
func (call *Call) Done() <-chan struct{} { return (*logclient.Call)(call).Done() }

// Wait blocks until the call is done and returns what Submit would have returned.
func (call *Call) Wait() ([]reservation.Result, error) {
	results, err := (*logclient.Call)(call).Wait()
	return sliceview.Convert[reservation.Result](results), err
}
