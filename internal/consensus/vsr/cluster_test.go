package vsr

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// startWallTime is the true wall clock when a testCluster starts.
const startWallTime = 24 * time.Hour

// testCluster runs replicas step by step, with scripted control of each message and disk write.
type testCluster struct {
	// recycledOp is the last op that ReadLog does not return.
	recycledOp uint64

	t     *testing.T
	nodes []*testNode
	now   time.Duration
	// shouldHold diverts a message from the network to held.
	shouldHold func(envelope) bool
	network    []envelope
	held       []envelope
	// committed holds every op that any replica has committed.
	committed  map[uint64]wire.Checksum
	startCount uint64
	// initialCount is the number of nodes in epoch 0.
	initialCount int
}

type envelope struct {
	*wire.PeerMessage
	from, to int
}

type testDisk struct {
	metadata wire.ReplicaMetadata
	log      []*wire.Prepare
}

func (d testDisk) clone() testDisk { return testDisk{d.metadata, slices.Clone(d.log)} }

// testNode is the Host of a replica, which is nil while the node is down.
type testNode struct {
	*Replica
	cluster           *testCluster
	index             int
	disk              testDisk
	diskQueue         []func()
	isDiskPaused      bool
	isWatermarkStored bool
	storedSeal        StoredSeal
	storedClaim       uint64
	// isDiverged exempts the node from checkCommitted.
	isDiverged     bool
	executedOffset uint64
	// clockOffset and monotonicOffset are the errors of the node's clocks.
	clockOffset, monotonicOffset time.Duration
	bootCount                    uint64
}

// newTestCluster returns a cluster in normal status in view 1, whose primary is node 1.
func newTestCluster(t *testing.T, replicaCount int) *testCluster {
	c := newEmptyCluster(t, replicaCount)
	c.waitUntil("the bootstrap to be accepted", func() bool { return c.nodes[0].Bootstrap() == nil })
	if primary := c.waitForPrimary(); primary.index != 1 || primary.view != 1 {
		t.Fatalf("first primary is replica %d in view %d, expected replica 1 in view 1", primary.index, primary.view)
	}
	return c
}

// newEmptyCluster returns running replicas with empty disks.
func newEmptyCluster(t *testing.T, replicaCount int) *testCluster {
	c := &testCluster{t: t, committed: map[uint64]wire.Checksum{}, initialCount: replicaCount}
	for index := range replicaCount {
		c.nodes = append(c.nodes, &testNode{cluster: c, index: index})
	}
	for _, node := range c.nodes {
		node.start()
	}
	return c
}

func (n *testNode) start() {
	n.cluster.startCount++
	n.diskQueue, n.isDiskPaused = nil, false
	isSealed := n.disk.metadata.Seal != wire.StopSeal{}
	disk := DiskState{
		Metadata: n.disk.metadata, Suffix: slices.Clone(n.disk.log),
		HasWatermark: n.isWatermarkStored && !isSealed, HasSeal: isSealed,
	}
	generation := n.disk.metadata.Generations[n.index]
	if !isSealed && (generation == n.storedSeal.Generation || generation == n.storedClaim) {
		disk.StoredSeal = n.storedSeal
	}
	if n.isWatermarkStored {
		disk.WatermarkView = n.disk.metadata.View
	}
	membership := wire.NewMembership(n.cluster.initialCount)
	for id := n.cluster.initialCount; id <= n.index; id++ {
		require.NoError(n.cluster.t, membership.AddLearner(id))
	}
	n.Replica = NewReplica(Config{
		Index:             n.index,
		InitialMembership: membership,
		Limits:            GetDefaultLimits(),
		Random:            rand.New(rand.NewPCG(1, n.cluster.startCount)),
		BootID:            1 + n.bootCount,
	}, disk, n)
}

func (n *testNode) kill() { n.Replica = nil }

// reboot restarts the node from disk, without its watermark.
func (n *testNode) reboot(disk testDisk) {
	n.disk = disk.clone()
	n.DeleteWatermark()
	n.bootCount++
	n.start()
}

func (n *testNode) Send(to int, message *wire.PeerMessage) {
	n.cluster.network = append(n.cluster.network, envelope{message, n.index, to})
}

func (n *testNode) GetTime() (time.Duration, int64) {
	return n.cluster.now + n.monotonicOffset + time.Duration(n.bootCount)*time.Hour,
		int64(startWallTime + n.cluster.now + n.clockOffset)
}

func (n *testNode) DescribeState(state *wire.ReplicaState) {
	state.OldestOp, state.ExecutedOffset = 1, n.executedOffset
}

func (n *testNode) AppendLog(prepares []*wire.Prepare, done func()) {
	n.diskQueue = append(n.diskQueue, func() {
		n.disk.log = append(n.disk.log[:prepares[0].Op-1], prepares...)
		done()
	})
}

func (n *testNode) IsLogAwaitingCheckpoint() bool { return false }

func (n *testNode) IsTransferringState() bool { return false }

func (n *testNode) CanOverlapAppend() bool { return len(n.diskQueue) < 2 }

func (n *testNode) WriteMetadata(metadata wire.ReplicaMetadata, done func()) {
	n.diskQueue = append(n.diskQueue, func() {
		n.disk.metadata = metadata
		done()
	})
}

func (n *testNode) ReadLog(first, last uint64, _ int, done func([]*wire.Prepare)) {
	if first <= n.cluster.recycledOp {
		last = first - 1
	}
	n.diskQueue = append(n.diskQueue, func() { done(n.disk.log[first-1 : last]) })
}

func (n *testNode) StoreWatermark(*wire.ReplicaMetadata, wire.Position) {
	n.isWatermarkStored, n.storedSeal = true, StoredSeal{}
}

func (n *testNode) StoreSeal(metadata *wire.ReplicaMetadata, seal wire.StopSeal, claim uint64) {
	n.isWatermarkStored, n.storedSeal, n.storedClaim = false, StoredSeal{seal, metadata.Generations[n.index]}, claim
}

func (n *testNode) DeleteWatermark()             { n.isWatermarkStored, n.storedSeal = false, StoredSeal{} }
func (n *testNode) ResetLog(wire.PrepareHeader)  { n.cluster.t.Fatal("unexpected log reset") }
func (n *testNode) ReleasePrepare(*wire.Prepare) {}
func (n *testNode) RequestStateTransfer(StateTransfer) {
	n.cluster.t.Fatal("unexpected state transfer")
}

func (n *testNode) hasSynced(prepare *wire.PrepareHeader) bool {
	return uint64(len(n.disk.log)) >= prepare.Op && n.disk.log[prepare.Op-1].Checksum == prepare.Checksum
}

// prepare has the node, a primary, prepare an op, and settles the cluster.
func (n *testNode) prepare() *wire.PrepareHeader {
	n.Prepare(nil, 0, 0, wire.LoggedResults{})
	header := n.GetHead()
	n.cluster.runUntilIdle()
	return header
}

// runUntilIdle runs disks and the network, without advancing time, until nothing is left to do.
func (c *testCluster) runUntilIdle() {
	for isBusy := true; isBusy; {
		isBusy = false
		for _, node := range c.nodes {
			if node.Replica == nil {
				continue
			}
			node.ProcessPendingWork()
			c.checkCommitted(node)
			if len(node.diskQueue) > 0 && !node.isDiskPaused {
				operation := node.diskQueue[0]
				node.diskQueue, isBusy = node.diskQueue[1:], true
				operation()
			}
		}
		network := c.network
		c.network = nil
		for _, message := range network {
			isBusy = true
			if c.shouldHold != nil && c.shouldHold(message) {
				c.held = append(c.held, message)
			} else {
				c.deliver(message)
			}
		}
	}
}

func (c *testCluster) deliver(message envelope) {
	if node := c.nodes[message.to]; node.Replica != nil {
		node.HandleMessage(message.PeerMessage)
	}
}

// release delivers the held messages that match, late.
func (c *testCluster) release(matches func(envelope) bool) {
	for _, message := range c.held {
		if matches(message) {
			c.deliver(message)
		}
	}
	c.held = slices.DeleteFunc(c.held, matches)
	c.runUntilIdle()
}

// checkCommitted fails if the node commits another op than its peers.
func (c *testCluster) checkCommitted(node *testNode) {
	c.t.Helper()
	for op := uint64(1); op <= node.commit && !node.isDiverged; op++ {
		checksum := node.log.getHeader(max(op, node.log.base.Op)).Checksum
		if op < node.log.base.Op {
			checksum = node.disk.log[op-1].Checksum
		}
		if expected, exists := c.committed[op]; exists && expected != checksum {
			c.t.Fatalf("replica %d commits %s at op %d, but %s is committed", node.index, checksum, op, expected)
		}
		c.committed[op] = checksum
	}
}

func (c *testCluster) advance(tickCount int) {
	c.runUntilIdle()
	for range tickCount {
		c.now += TickInterval
		for _, node := range c.nodes {
			if node.Replica != nil {
				node.Tick()
			}
		}
		c.runUntilIdle()
	}
}

func (c *testCluster) findPrimary() *testNode {
	for _, node := range c.nodes {
		if node.Replica != nil && node.IsServing() && node.commit == node.GetHead().Op {
			return node
		}
	}
	return nil
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	for range 2000 {
		c.advance(1)
		if condition() {
			return
		}
	}
	for _, node := range c.nodes {
		if node.Replica != nil {
			c.t.Logf("replica %d: %s, view %d, commit %d; %s", node.index, node.status, node.view, node.commit,
				node.DescribeWait())
		}
	}
	c.t.Fatalf("timeout: expected %s", description)
}

func (c *testCluster) waitForPrimary() *testNode {
	c.t.Helper()
	c.waitUntil("a primary", func() bool { return c.findPrimary() != nil })
	return c.findPrimary()
}

// isolate cuts every link between the given nodes and the others.
func (c *testCluster) isolate(indexes ...int) {
	c.shouldHold = func(m envelope) bool { return slices.Contains(indexes, m.from) != slices.Contains(indexes, m.to) }
}

// expectConvergence heals the network and the disks, and checks that every running node ends up in
// normal status with all committed ops and a new one.
func (c *testCluster) expectConvergence() {
	c.t.Helper()
	c.shouldHold = nil
	for _, node := range c.nodes {
		node.isDiskPaused = false
	}
	c.advance(2 * GetDefaultLimits().RepairTicks)
	last := c.waitForPrimary().prepare()
	c.waitUntil("all replicas to commit the last op", func() bool {
		return !slices.ContainsFunc(c.nodes, func(node *testNode) bool {
			return node.Replica != nil && (node.commit < last.Op || node.status != wire.StatusNormal)
		})
	})
}

func (c *testCluster) expectStatus(index int, expected wire.ReplicaStatus) {
	c.t.Helper()
	if node := c.nodes[index]; node.status != expected {
		c.t.Fatalf("replica %d has status %s (%s), expected %s", index, node.status, node.DescribeWait(), expected)
	}
}

func (c *testCluster) expectCommitted(prepare *wire.PrepareHeader, expected bool) {
	c.t.Helper()
	if actual := c.committed[prepare.Op] == prepare.Checksum; actual != expected {
		c.t.Fatalf("op %d of view %d is committed: %t, expected %t", prepare.Op, prepare.View, actual, expected)
	}
}
