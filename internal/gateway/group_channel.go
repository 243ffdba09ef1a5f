package gateway

import (
	"sync"
	"time"
)

// groupChannel passes batch groups to a receiver that waits in an event loop, where it cannot select on a Go channel.
type groupChannel struct {
	// wake may be nil.
	wake func()
	// received belongs to the receiver.
	received []*batchGroup

	mutex           sync.Mutex
	groups          []*batchGroup
	isWakeRequested bool
}

// sendGroup queues group. A call of wakeReceiver follows each series of groups.
func (c *groupChannel) sendGroup(group *batchGroup) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.groups = append(c.groups, group)
}

func (c *groupChannel) wakeReceiver() {
	c.mutex.Lock()
	shouldWake := c.isWakeRequested && len(c.groups) > 0
	if shouldWake {
		c.isWakeRequested = false
	}
	c.mutex.Unlock()
	if shouldWake && c.wake != nil {
		c.wake()
	}
}

// receiveGroups returns the queued groups, in a slice that is valid until the next call, and cancels requestWake.
func (c *groupChannel) receiveGroups() []*batchGroup {
	clear(c.received)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.received, c.groups = c.groups, c.received[:0]
	c.isWakeRequested = false
	return c.received
}

func (c *groupChannel) cancelWake() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isWakeRequested = false
}

// requestWake makes the next group wake the receiver. It returns now if one is queued already, or else noDeadline.
func (c *groupChannel) requestWake(now time.Duration) (deadline time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.groups) > 0 {
		return now
	}
	c.isWakeRequested = true
	return noDeadline
}
