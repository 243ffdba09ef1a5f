package logclient

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palomar-seats/packlog/internal/network/resolver"
	"github.com/palomar-seats/packlog/internal/platform/sliceview"
	"github.com/palomar-seats/packlog/internal/protocol/clientcore"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

const (
	// connectRoundCount is how often Connect tries an address at which no gateway of the cluster listens.
	connectRoundCount = 2
	// closeTimeout bounds Close.
	closeTimeout = 2 * time.Second
)

// Client is one session with a cluster. Create it with Connect or New, and release it with Close.
type Client struct {
	config    Config
	startTime time.Time
	// pendingSlots is a semaphore with one element per incomplete call. Urgent calls use urgentSlots instead.
	pendingSlots, urgentSlots chan struct{}
	// ready, unreachable and finished are each closed once: at the first welcome, when Connect
	// should give up, and when the client has stopped for good.
	ready, unreachable, finished chan struct{}
	goroutines                   sync.WaitGroup
	failedCallCount              atomic.Uint64

	// mutex guards the remaining fields and every call of session. Release it with unlock.
	mutex      sync.Mutex
	group      *clientcore.Group
	session    *clientcore.Session
	connection *connection             // It is the last active one, or nil.
	queue      clientcore.Queue[*Call] // The calls that wait for space in the session's window.
	// inFlight holds the calls that the session has accepted, by sequence modulo its length.
	inFlight [wire.ClientMaxInFlight]*Call
	// untransmitted collects the calls that outlive an expired session.
	untransmitted []*Call
	timer         *time.Timer
	timerDeadline time.Duration
	// connectionError is the reason of the last disconnection, until the next welcome.
	connectionError error
	failureCount    int
	failedAddresses map[string]bool
	latency         LatencyHistogram
	// stopReason is the error of new calls once the client is closing or has failed.
	stopReason error
	// finishError is nil if the session was closed cleanly.
	finishError error
}

// New returns a client that connects in the background and retries without limit. Requests wait for
// the connection. Use it where a process must start during an outage.
// It stops only if every gateway refuses it, for example its credential.
func New(config Config) (*Client, error) { return startClient(config, true) }

func startClient(config Config, needsUnanimousRefusal bool) (*Client, error) {
	if err := config.Normalize(); err != nil {
		return nil, err
	}
	group, err := clientcore.NewGroup(clientcore.Config{
		Addresses: config.Addresses, ClusterID: config.ClusterID, Token: []byte(config.Token),
		Transport: config.Transport, LearnsGateways: config.canLearnGateways(),
		Application: wire.ApplicationName(config.Application), ObserveHistoryChange: config.reportHistoryChange,
		NeedsUnanimousRefusal: needsUnanimousRefusal, MinHistoryID: config.MinHistoryID,
	}, mathrand.Uint64())
	if err != nil {
		return nil, err
	}
	c := &Client{
		config: config, startTime: time.Now(), group: group,
		pendingSlots: make(chan struct{}, config.MaxPendingCount),
		urgentSlots:  make(chan struct{}, config.MaxPendingCount),
		ready:        make(chan struct{}), unreachable: make(chan struct{}), finished: make(chan struct{}),
		timerDeadline: clientcore.NoDeadline, failedAddresses: map[string]bool{},
	}
	c.queue.IsCancelled = (*Call).isDone
	if config.AreRelated != nil {
		c.queue.AreRelated = func(earlier, later []byte) bool {
			return config.AreRelated(sliceview.Convert[Event](earlier), sliceview.Convert[Event](later))
		}
	}
	c.mutex.Lock()
	defer c.unlock()
	c.timer = time.AfterFunc(clientcore.NoDeadline, c.handleTimer)
	c.openSession(mathrand.IntN(len(config.Addresses)))
	return c, nil
}

// Connect returns a client whose session is registered. It retries through an overload or an outage until
// RequestTimeout has passed or ctx ends. It fails earlier if the gateways refuse the client permanently, or if
// every address has shown a wrong configuration, such as a closed port or another certificate, twice on average.
// ctx has no effect on the returned client.
func Connect(ctx context.Context, config Config) (*Client, error) {
	c, err := startClient(config, false)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, c.config.RequestTimeout)
	defer cancel()
	select {
	case <-c.ready:
		return c, nil
	case <-c.finished:
	case <-c.unreachable:
		err = errors.New("no gateway accepts a connection")
	case <-ctx.Done():
		err = ctx.Err()
	}
	c.mutex.Lock()
	if err == nil {
		err = c.finishError
	} else {
		err = c.addConnectionState(err)
	}
	c.session.Abort()
	c.unlock()
	c.goroutines.Wait()
	return nil, fmt.Errorf("connect to the cluster: %w", &RequestError{Cause: err})
}

// Shutdown refuses new requests, waits for the pending ones and deletes the session. When ctx ends
// first, pending requests fail with ErrClosed, the session is left to expire, and Shutdown returns
// the context's error. No goroutine of the client survives the call, except a DNS lookup in progress.
func (c *Client) Shutdown(ctx context.Context) error {
	c.mutex.Lock()
	if c.stopReason == nil {
		c.stopReason = ErrClosed
	}
	if c.session.GetState() != clientcore.StateReady && c.session.GetPendingCount() == 0 && c.queue.GetLength() == 0 {
		c.session.Abort() // Reconnecting only to delete the session is not worth a wait.
	}
	c.unlock()

	var err error
	select {
	case <-c.finished:
	case <-ctx.Done():
		c.mutex.Lock()
		if c.session.GetState() != clientcore.StateFinished {
			err = fmt.Errorf("close the session: %w", ctx.Err())
			c.session.Abort()
		}
		c.unlock()
	}
	c.goroutines.Wait()
	return err
}

// Close is Shutdown with a timeout of two seconds. It may be called more than once.
func (c *Client) Close() error {
	ctx, cancel := context.WithTimeout(context.Background(), closeTimeout)
	defer cancel()
	return c.Shutdown(ctx)
}

func (c *Client) getTime() time.Duration { return time.Since(c.startTime) }

func (c *Client) getGatewayAddress() string { return c.group.GetAddress(c.session.GetGatewayIndex()) }

func (c *Client) openSession(gatewayIndex int) {
	var secret [16]byte
	_, _ = rand.Read(secret[:]) // crypto/rand.Read never fails.
	c.session = c.group.NewSession((*sessionDriver)(c), secret, gatewayIndex)
	if !c.config.DisableStandby {
		c.session.EnableStandby()
	}
	c.session.Start(c.getTime())
}

// unlock does the work that any change of state can cause, and releases the mutex.
func (c *Client) unlock() {
	if c.queue.GetLength() > 0 {
		c.admitQueuedCalls()
	}
	if c.stopReason != nil && c.queue.GetLength() == 0 {
		c.session.Close(c.getTime())
	}
	// The timer only moves earlier, so a busy client rarely touches it.
	deadline := c.session.GetNextDeadline()
	if c.queue.GetLength() > 0 {
		deadline = min(deadline, c.queue.GetNextDeadline(c.session))
	}
	if deadline < c.timerDeadline {
		c.timerDeadline = deadline
		c.timer.Reset(deadline - c.getTime())
	}
	c.mutex.Unlock()
}

func (c *Client) handleTimer() {
	c.mutex.Lock()
	defer c.unlock()
	c.timerDeadline = clientcore.NoDeadline
	c.session.Tick(c.getTime())
}

// addConnectionState explains a timeout with the reason for which the client has no session.
func (c *Client) addConnectionState(err error) error {
	dnsError := resolver.Default.CheckPending(c.getGatewayAddress())
	switch failure := c.session.GetActiveFailure(); {
	case failure != nil:
		return fmt.Errorf("%w (last failure: gateway %s: %w)", err, c.getGatewayAddress(), failure)
	case dnsError != nil:
		return fmt.Errorf("%w (%w)", err, dnsError)
	case c.connectionError != nil:
		// The %v keeps the connection's own timeouts out of the chain that errors.Is sees.
		return fmt.Errorf("%w (last failure: %v)", err, c.connectionError.Error())
	case c.session.GetState() == clientcore.StateHandshaking:
		return fmt.Errorf("%w (the gateway has not opened the session; a majority of the replicas may be down)", err)
	default:
		return err
	}
}

// closeOnce closes a channel that is closed only under the mutex.
func closeOnce(channel chan struct{}) {
	select {
	case <-channel:
	default:
		close(channel)
	}
}
