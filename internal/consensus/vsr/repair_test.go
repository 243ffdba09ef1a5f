package vsr

import (
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

func isPrepareForReplica0(message envelope) bool {
	return message.to == 0 && message.Type == wire.PeerPrepare
}

func TestRepairFetchesOnlyTheGapBeforeTheLivePrepares(t *testing.T) {
	c := newTestCluster(t, 3)
	c.shouldHold = isPrepareForReplica0
	c.nodes[1].prepare()
	afterGap := c.nodes[1].prepare()
	for range 20 {
		c.nodes[1].prepare()
	}
	c.nodes[1].broadcast(wire.PeerHeartbeat)
	c.runUntilIdle()
	c.release(func(message envelope) bool { return message.Prepares[0].Op == afterGap.Op })
	if backup := c.nodes[0]; !backup.hasSynced(afterGap) || backup.GetHead().Op != afterGap.Op {
		t.Fatalf("replica 0 has head %d, expected %d, since the later prepares are in transit", backup.GetHead().Op,
			afterGap.Op)
	}
}

func TestRepairWaitsWhileAPrepareIsExpected(t *testing.T) {
	c := newTestCluster(t, 3)
	c.shouldHold = isPrepareForReplica0
	backup, late := c.nodes[0], c.nodes[1].prepare()
	for range 3 * streamTimeoutTicks {
		backup.ExpectPrepare(late.Op)
		c.advance(1)
	}
	if backup.hasSynced(late) {
		t.Fatalf("replica 0 repaired op %d while it was expected", late.Op)
	}
	c.advance(streamTimeoutTicks)
	if !backup.hasSynced(late) {
		t.Fatalf("replica 0 has head %d after the timeout, expected %d", backup.GetHead().Op, late.Op)
	}
}

func TestLostRepairRequestIsRepeatedWithoutATimeout(t *testing.T) {
	c := newTestCluster(t, 3)
	for _, node := range c.nodes {
		node.Limits.RepairResponseBytes = 2 * wire.PrepareHeaderSize
	}
	c.isolate(0)
	for range 200 {
		c.nodes[1].prepare()
	}
	c.held = nil
	c.shouldHold = func(m envelope) bool { return m.Type == wire.PeerRequestPrepares && len(c.held) == 0 }
	last := c.nodes[1].prepare()
	if len(c.held) != 1 || !c.nodes[0].hasSynced(last) {
		t.Fatalf("replica 0 has head %d after %d lost requests, expected %d after 1",
			c.nodes[0].GetHead().Op, len(c.held), last.Op)
	}
}

func TestRepairRequestThatItsSendersClaimOvertakesIsAnswered(t *testing.T) {
	c := newTestCluster(t, 3)
	committed := c.nodes[1].prepare()
	isRequest := func(m envelope) bool { return m.Type == wire.PeerRequestPrepares }
	c.shouldHold = isRequest
	c.nodes[0].reboot(testDisk{})
	c.waitUntil("a repair request and a claim", func() bool {
		return len(c.held) > 0 && c.nodes[0].recovery.hasClaimed
	})
	for _, request := range c.held {
		request.Generations[0] = 0
	}
	if c.release(isRequest); !c.nodes[0].hasSynced(committed) {
		t.Fatalf("replica 0 lacks op %d after the delivery of its requests", committed.Op)
	}
}

func TestBackupThatHearsOnlyAnotherBackupLearnsTheLastCommit(t *testing.T) {
	c := newTestCluster(t, 3)
	c.shouldHold = func(m envelope) bool { return m.from == 1 && m.to == 0 && m.Type != wire.PeerPrepare }
	last := c.nodes[1].prepare()
	c.waitUntil("the commit", func() bool { return c.nodes[0].commit >= last.Op })
	if view := c.nodes[0].view; view != last.View {
		t.Fatalf("the view is %d, expected %d", view, last.View)
	}
}
