package httpjson

import (
	"context"
	"sync"
	"time"
)

// DetachedContext has the values of another context, and ends only at its own deadline or by Cancel. It starts no timer
// until it is observed, which a request that does not wait never does.
type DetachedContext struct {
	values   context.Context
	deadline time.Time

	mutex       sync.Mutex
	observed    context.Context
	cancel      context.CancelFunc
	isCancelled bool
}

// WithDetachedTimeout is context.WithTimeout of context.WithoutCancel. The caller must call Cancel.
func WithDetachedTimeout(values context.Context, timeout time.Duration) *DetachedContext {
	return &DetachedContext{values: values, deadline: time.Now().Add(timeout)}
}

// Deadline implements context.Context.
func (c *DetachedContext) Deadline() (time.Time, bool) { return c.deadline, true }

// Done implements context.Context.
func (c *DetachedContext) Done() <-chan struct{} { return c.observeContext().Done() }

// Err implements context.Context.
func (c *DetachedContext) Err() error { return c.observeContext().Err() }

// Value implements context.Context.
func (c *DetachedContext) Value(key any) any { return c.values.Value(key) }

// AfterFunc lets package context derive a context without a goroutine.
func (c *DetachedContext) AfterFunc(function func()) (stop func() bool) {
	return context.AfterFunc(c.observeContext(), function)
}

// Cancel ends the context.
func (c *DetachedContext) Cancel() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isCancelled = true; c.cancel != nil {
		c.cancel()
	}
}

func (c *DetachedContext) observeContext() context.Context {
	if exchange := getExchange(c.values); exchange != nil { // The observer is about to wait.
		exchange.LeaveLoop()
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.observed == nil {
		if c.observed, c.cancel = context.WithDeadline(context.Background(), c.deadline); c.isCancelled {
			c.cancel()
		}
	}
	return c.observed
}
