package vsr

import (
	"flag"
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

var spoolSearchDepth = flag.Int("spool-search-depth", 3, "steps of each history in TestSpoolLosesNoCommittedOp")

// spoolHistory is a cluster whose replica 0 lacks a committed op, and spools every live prepare after it.
type spoolHistory struct {
	*testCluster
	spool []*wire.Prepare
	// isRepairBlocked keeps the gap open, and isReplica2Blocked keeps new prepares from committing without replica 0.
	isRepairBlocked, isReplica2Blocked bool
}

func newSpoolHistory(t *testing.T) *spoolHistory {
	h := &spoolHistory{testCluster: newTestCluster(t, 3), isRepairBlocked: true}
	h.shouldHold = h.interceptMessage
	h.nodes[1].prepare()
	h.spool = nil
	h.nodes[1].prepare()
	return h
}

func (h *spoolHistory) interceptMessage(message envelope) (isHeld bool) {
	lagging := h.nodes[0]
	if message.from == 0 && message.Type == wire.PeerPrepareOK {
		h.expectContiguousLog(message.Durable)
	}
	switch {
	case message.to == 0 && message.Type == wire.PeerPrepare:
		withoutPrepare := *message.PeerMessage
		withoutPrepare.Prepares = nil
		isAccepted := lagging.HandleMessage(&withoutPrepare)
		if isAccepted {
			h.setSpool(append(h.spool, message.Prepares[0]))
		}
		return true
	case message.to == 0:
		return h.isRepairBlocked && message.Type == wire.PeerRepairResponse
	default:
		return message.to == 2 && h.isReplica2Blocked && len(message.Prepares) > 0
	}
}

// expectContiguousLog checks the disk of replica 0 up to what it acknowledges.
func (h *spoolHistory) expectContiguousLog(durable wire.Position) {
	var checksum wire.Checksum
	for _, prepare := range h.nodes[0].disk.log {
		if prepare.Parent == checksum && prepare.Op <= durable.Op {
			checksum = prepare.Checksum
		}
	}
	if checksum != durable.Checksum {
		h.t.Fatalf("replica 0 acknowledges op %d, but its disk has no chain of prepares up to it", durable.Op)
	}
}

func (h *spoolHistory) setSpool(spool []*wire.Prepare) {
	h.spool = spool
	var start SpoolStart
	if len(spool) > 0 {
		start = SpoolStart{Op: spool[0].Op, Offset: spool[0].Offset}
	}
	h.nodes[0].SetSpoolStart(start)
}

func (h *spoolHistory) loseFirstSpooled() { h.setSpool(h.spool[min(1, len(h.spool)):]) }

func (h *spoolHistory) deliverFirstSpooled() {
	if len(h.spool) > 0 {
		h.nodes[0].ReceiveSpooled(h.spool[0])
		h.loseFirstSpooled()
	}
}

func (h *spoolHistory) deliverSpool() {
	for len(h.spool) > 0 {
		h.deliverFirstSpooled()
	}
}

func (h *spoolHistory) prepareOp(isReplica2Blocked bool) {
	h.isReplica2Blocked = isReplica2Blocked
	for _, node := range h.nodes {
		if node.Replica != nil && node.IsServing() {
			node.prepare()
		}
	}
}

func (h *spoolHistory) unblockRepair() {
	h.isRepairBlocked = false
	h.release(func(m envelope) bool { return m.to == 0 && m.Type == wire.PeerRepairResponse })
}

// toggleReplica kills or starts a replica, and gives the others the time for a view change.
func (h *spoolHistory) toggleReplica(index int) {
	if node := h.nodes[index]; node.Replica == nil {
		node.start()
	} else {
		node.kill()
	}
	h.isReplica2Blocked = false
	h.advance(2 * GetDefaultLimits().MinFailureTicks)
}

type spoolStep struct {
	name string
	run  func(*spoolHistory)
}

var spoolSteps = []spoolStep{
	{"prepare", func(h *spoolHistory) { h.prepareOp(false) }},
	{"prepare without replica 2", func(h *spoolHistory) { h.prepareOp(true) }},
	{"deliver one", (*spoolHistory).deliverFirstSpooled},
	{"deliver all", (*spoolHistory).deliverSpool},
	{"lose one", (*spoolHistory).loseFirstSpooled},
	{"repair", (*spoolHistory).unblockRepair},
	{"kill or start replica 1", func(h *spoolHistory) { h.toggleReplica(1) }},
	{"kill or start replica 2", func(h *spoolHistory) { h.toggleReplica(2) }},
	{"restart replica 0", func(h *spoolHistory) { h.spool = nil; h.nodes[0].start() }},
}

func (h *spoolHistory) expectCommittedOpsOnAMajority() {
	for op, checksum := range h.committed {
		holders := slices.DeleteFunc(slices.Clone(h.nodes), func(node *testNode) bool {
			return !node.hasSynced(&wire.PrepareHeader{Op: op, Checksum: checksum})
		})
		if len(holders) < 2 {
			h.t.Fatalf("committed op %d is on %d disks, expected at least 2", op, len(holders))
		}
	}
}

func runSpoolHistory(t *testing.T, steps []spoolStep) {
	defer func() {
		for index := 0; index < len(steps) && t.Failed(); index++ {
			t.Log(steps[index].name)
		}
	}()
	h := newSpoolHistory(t)
	for _, step := range steps {
		step.run(h)
		h.runUntilIdle()
		h.expectCommittedOpsOnAMajority()
	}
	h.unblockRepair()
	h.deliverSpool()
	for _, node := range h.nodes {
		if node.Replica == nil {
			node.start()
		}
	}
	h.expectConvergence()
}

// TestSpoolLosesNoCommittedOp runs the replicas through every sequence of spoolSteps. The cluster also checks that no
// two replicas commit different ops.
func TestSpoolLosesNoCommittedOp(t *testing.T) {
	var extendHistory func(t *testing.T, steps []spoolStep)
	extendHistory = func(t *testing.T, steps []spoolStep) {
		if len(steps) == *spoolSearchDepth {
			runSpoolHistory(t, steps)
			return
		}
		for _, step := range spoolSteps {
			extendHistory(t, append(steps, step))
		}
	}
	for _, first := range spoolSteps {
		t.Run(first.name, func(t *testing.T) {
			t.Parallel()
			extendHistory(t, []spoolStep{first})
		})
	}
}
