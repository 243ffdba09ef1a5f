package vsr

import (
	"errors"
	"fmt"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// transferRecorder is the Host of a node that may request a state transfer.
type transferRecorder struct {
	*testNode
	// unverifiableCount counts the requests during IsCommitUnverifiable.
	requestCount, unverifiableCount int
}

func (h *transferRecorder) RequestStateTransfer(StateTransfer) {
	h.requestCount++
	if h.IsCommitUnverifiable() {
		h.unverifiableCount++
	}
}

// newDivergedCluster leaves replica 1 isolated with a committed op that the others have lost with an old disk.
func newDivergedCluster(t *testing.T, lostViewCount, newViewCount int) *testCluster {
	c, _ := newBareMajority(t, 3)
	oldDisk := c.nodes[0].disk.clone()
	c.changeViews(lostViewCount)
	c.commitAndForget()
	c.advance(5)
	c.isolate(1)
	c.nodes[0].returnToMachine(oldDisk) // The machine is restored with its memory.
	c.nodes[2].start()
	c.advance(500)
	c.changeViews(newViewCount)
	for range 10 {
		c.waitForPrimary().prepare()
	}
	return c
}

// reconnectAfterRecycling ends the isolation of replica 1, whose peers then retain only their last op.
func (c *testCluster) reconnectAfterRecycling() (isTransferRequested bool) {
	recorder := &transferRecorder{testNode: c.nodes[1]}
	c.nodes[1].host = recorder
	c.shouldHold = func(m envelope) bool {
		m.OldestOp, m.Checkpoint.Op = m.Commit, m.Commit
		return false
	}
	c.advance(100)
	return recorder.requestCount > 0
}

func (c *testCluster) findOverwrittenLog() error {
	if isTransferRequested := c.reconnectAfterRecycling(); isTransferRequested {
		return errors.New("the only replica with a committed op replaces its log with a checkpoint")
	}
	if c.nodes[1].GetDivergence() == nil || c.nodes[0].isHalted || c.nodes[2].isHalted {
		c.t.Fatal("expected only replica 1 to halt")
	}
	return nil
}

// Some of the cases use one view number in both logs.
func TestStateTransferDoesNotReplaceADivergedLog(t *testing.T) {
	for lostViewCount := range 4 {
		for _, newViewCount := range []int{0, 1, 2, 3, wire.MaxViewStartCount + 10} {
			t.Run(fmt.Sprintf("%d lost and %d new views", lostViewCount, newViewCount), func(t *testing.T) {
				require.NoError(t, newDivergedCluster(t, lostViewCount, newViewCount).findOverwrittenLog())
			})
		}
	}
}

func TestLaggingReplicaRequestsAStateTransferAfterViewChanges(t *testing.T) {
	for _, viewCount := range []int{0, 1, 2, wire.MaxViewStartCount + 1} {
		c := newTestCluster(t, 3)
		c.isolate(1)
		c.nodes[1].prepare()
		c.advance(500)
		c.changeViews(viewCount)
		for range 10 {
			c.waitForPrimary().prepare()
		}
		if isTransferRequested := c.reconnectAfterRecycling(); !isTransferRequested || c.nodes[1].isHalted {
			t.Fatalf("%d views: divergence is %v, expected a state transfer", viewCount, c.nodes[1].GetDivergence())
		}
	}
}

func TestReplicaLearnsTheViewStartsBeforeItsLog(t *testing.T) {
	c := newTestCluster(t, 3)
	c.changeViews(3)
	clear(c.nodes[0].metadata.ViewStarts[:]) // As InstallCheckpoint does.
	c.advance(viewStartSyncTicks)
	actual, expected := c.nodes[0].disk.metadata.ViewStarts, c.nodes[2].disk.metadata.ViewStarts
	if actual != expected || expected[3].Op == 0 {
		t.Fatalf("view starts are %v, expected the 4 of %v", actual[:4], expected[:4])
	}
}

// No trust marks the view start at which the logs diverge.
func TestStateTransferReplacesNoLogAfterARollbackAndManyViews(t *testing.T) {
	c, _ := newBareMajority(t, 3)
	snapshot := c.nodes[0].disk.clone()
	c.commitAndForget()
	c.isolate(1)
	c.nodes[0].disk = snapshot // The watermark is restored with it.
	c.nodes[0].start()
	c.nodes[2].start()
	c.advance(500)
	c.changeViews(wire.MaxViewStartCount)
	require.NoError(t, c.findOverwrittenLog())
}

// Replicas 0 and 2 are rolled back to disks on which replica 1 lags, so they keep the view starts of the wrong commit.
func TestLogThatTheViewStartsDoNotCoverIsUnverifiableAtItsTransfer(t *testing.T) {
	c := newTestCluster(t, 3)
	c.isolate(1)
	c.advance(500)
	c.changeViews(5)
	snapshots := map[int]testDisk{0: c.nodes[0].disk.clone(), 2: c.nodes[2].disk.clone()}
	c.expectConvergence()
	acknowledged := c.commitAndForget()
	c.advance(5)
	c.isolate(1)
	for _, index := range []int{0, 2} {
		c.nodes[index].disk = snapshots[index]
		c.nodes[index].start()
	}
	c.changeViews(2 * wire.MaxViewStartCount)
	if isTransferRequested := c.reconnectAfterRecycling(); isTransferRequested || !c.nodes[1].hasSynced(acknowledged) {
		t.Fatal("the only replica with a committed op replaces its log with a checkpoint")
	}
	c.advance(GetDefaultLimits().RepairTicks)
	host := c.nodes[1].host.(*transferRecorder)
	if host.requestCount == 0 || host.unverifiableCount != host.requestCount {
		t.Fatalf("%d of %d transfers would keep the files, expected all", host.unverifiableCount, host.requestCount)
	}
	require.NoError(t, c.findOutage())
}

// The restarts erase the peers' knowledge of the absent replicas' commits, except for CommittedMask.
func TestAbsentReplicasRequestAStateTransferAfterRestartsAndManyViews(t *testing.T) {
	for _, initialViewCount := range []int{0, 3, wire.MaxViewStartCount + 1} {
		c := newTestCluster(t, 5)
		c.changeViews(initialViewCount)
		c.nodes[4].kill()
		c.changeViews(5)
		c.isolate(1)
		for range 2 {
			for _, index := range []int{0, 2, 3} {
				c.nodes[index].start()
			}
			c.changeViews(wire.MaxViewStartCount)
		}
		c.nodes[4].start()
		recorder := &transferRecorder{testNode: c.nodes[4]}
		c.nodes[4].host = recorder
		if !c.reconnectAfterRecycling() || recorder.requestCount == 0 ||
			c.nodes[1].IsCommitUnverifiable() || c.nodes[4].IsCommitUnverifiable() {
			t.Fatalf("initialViewCount %d: expected state transfers to replicas 1 and 4", initialViewCount)
		}
	}
}
