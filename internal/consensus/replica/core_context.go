package replica

import (
	"log/slog"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// coreContext is the configuration, the Environment and the failure that the components of a Replica share. It
// refers to no component.
type coreContext struct {
	index int
	// membership is vsr.Replica.GetMembership.
	membership  *wire.Membership
	limits      *Limits
	logger      *slog.Logger
	buffers     *wire.BufferPool
	environment Environment

	// isUnconfirmedCopy is this replica's wire.CheckpointSummary.IsUnconfirmedCopy.
	isUnconfirmedCopy bool
	// tick counts the calls of Replica.Tick.
	tick int
	// failure is the first argument of fail.
	failure error
}

func (c *coreContext) fail(err error) {
	if c.failure == nil {
		c.failure = err
	}
}

// submit is Environment.Submit, except that done is not called after a failure.
func (c *coreContext) submit(done func(), stages ...JobStage) {
	c.environment.Submit(c.skipAfterFailure(done), stages...)
}

func (c *coreContext) skipAfterFailure(callback func()) func() {
	return func() {
		if c.failure == nil {
			callback()
		}
	}
}

func (c *coreContext) getMonotonicTime() time.Duration {
	monotonic, _ := c.environment.GetTime()
	return monotonic
}
