package vsr

import (
	"fmt"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

func TestCommitNeedsAStrictMajorityOfSyncs(t *testing.T) {
	for replicaCount, majority := range map[int]int{3: 2, 4: 3, 5: 3, 6: 4} {
		t.Run(fmt.Sprint(replicaCount), func(t *testing.T) {
			c := newTestCluster(t, replicaCount)
			for _, node := range c.nodes {
				node.isDiskPaused = true
			}
			prepare := c.nodes[1].prepare()
			// The primary's disk comes last: the majority does not need it.
			for syncedCount := range majority {
				c.expectCommitted(prepare, false)
				c.nodes[(2+syncedCount)%replicaCount].isDiskPaused = false
				c.advance(5)
			}
			c.expectCommitted(prepare, true)
		})
	}
}

func TestViewChangePrefersTheLaterLogViewToTheLongerLog(t *testing.T) {
	c := newTestCluster(t, 3)
	c.isolate(1)
	var stale *wire.PrepareHeader
	for range 10 {
		stale = c.nodes[1].prepare()
	}
	c.waitUntil("replica 2 to lead", c.nodes[2].IsServing)
	acknowledged := c.nodes[2].prepare()
	c.expectCommitted(acknowledged, true)
	c.nodes[2].kill()
	c.expectConvergence()
	c.expectCommitted(stale, false)
	if !c.nodes[1].hasSynced(acknowledged) || c.nodes[1].statistics.TruncationCount != 1 {
		t.Fatalf("replica 1 has head %d after %d truncations, expected the log of view 2", c.nodes[1].GetHead().Op,
			c.nodes[1].statistics.TruncationCount)
	}
}

func TestNewPrimaryWithALongerLogOfAnOlderViewWaitsForRepair(t *testing.T) {
	c := newTestCluster(t, 3)
	c.isolate(1)
	for range 10 {
		c.nodes[1].prepare()
	}
	c.waitUntil("replica 2 to lead", c.nodes[2].IsServing)
	acknowledged := c.nodes[2].prepare()
	c.shouldHold = func(m envelope) bool { return m.to == 1 && len(m.Prepares) > 0 }
	c.nodes[2].StepDown()
	c.waitUntil("replica 0 to lead", c.nodes[0].IsServing)
	c.nodes[0].StepDown()
	c.advance(c.nodes[1].Limits.FailureTicks)
	if c.nodes[1].GetPrimaryIndex() != 1 || c.nodes[1].IsPrimary() {
		t.Fatalf("replica 1 has status %s in view %d, expected a view change to it", c.nodes[1].GetStatus(),
			c.nodes[1].GetView())
	}
	c.expectCommittedSurvives(acknowledged)
}

// The 2012 paper has a backup truncate to its commit when it learns of a later view.
func TestBackupKeepsItsLogUntilTheReplacementArrives(t *testing.T) {
	c := newTestCluster(t, 3)
	c.shouldHold = func(m envelope) bool { return m.to == 2 || m.to == 0 && m.Type != wire.PeerPrepare }
	acknowledged := c.nodes[1].prepare()
	c.expectCommitted(acknowledged, true)
	c.nodes[1].kill()
	c.shouldHold = func(m envelope) bool { return m.Type == wire.PeerRepairResponse && m.View == 2 }
	c.expectCommittedSurvives(acknowledged)
}

func (c *testCluster) expectCommittedSurvives(prepare *wire.PrepareHeader) {
	c.t.Helper()
	if primary := c.waitForPrimary(); !primary.hasSynced(prepare) {
		c.t.Fatalf("primary %d of view %d lacks committed op %d", primary.index, primary.view, prepare.Op)
	}
	c.expectConvergence()
}

func TestOpOfAnOlderViewCommitsOnlyBehindAnOpOfTheCurrentView(t *testing.T) {
	c := newTestCluster(t, 3)
	c.shouldHold = func(m envelope) bool { return m.to == 1 }
	old := c.nodes[1].prepare()
	c.nodes[1].kill()
	c.shouldHold = func(m envelope) bool { return len(m.Prepares) > 0 }
	c.waitUntil("replica 2 to lead", c.nodes[2].IsServing)
	c.advance(10)
	c.expectCommitted(old, false)
	c.expectConvergence()
	c.expectCommitted(old, true)
}

func TestOneBackupThatHearsNothingCausesNoViewChange(t *testing.T) {
	c := newTestCluster(t, 3)
	c.shouldHold = func(m envelope) bool { return m.to == 0 }
	c.advance(500)
	c.expectConvergence()
	if view := c.nodes[0].view; view != 1 {
		t.Fatalf("view is %d, expected 1", view)
	}
}

func TestBackupWhoseMessagesMissThePrimaryVotesAlone(t *testing.T) {
	c := newTestCluster(t, 3)
	backup := c.nodes[0]
	c.shouldHold = func(m envelope) bool { return m.from == 0 && m.to == 1 }
	c.advance(500)
	if !backup.viewChange.isVoting() {
		t.Fatal("replica 0 does not vote against a primary that reports receiving nothing from it")
	}
	c.expectConvergence()
	c.advance(10)
	if backup.view != 1 || backup.viewChange.isVoting() {
		t.Fatalf("view is %d with vote reason %q, expected 1 without a vote", backup.view, backup.viewChange.voteReason)
	}
}

func TestIdlePrimaryThatCannotReceiveStepsDown(t *testing.T) {
	c := newTestCluster(t, 4)
	c.shouldHold = func(m envelope) bool { return m.to == 1 }
	c.waitUntil("replica 2 to lead", c.nodes[2].IsServing)
	c.expectCommitted(c.nodes[2].prepare(), true)
}

func TestPrimaryWhosePreparesAreLostStepsDown(t *testing.T) {
	c := newTestCluster(t, 3)
	c.shouldHold = func(m envelope) bool { return m.from == 1 && m.Type.IsBulk() }
	c.nodes[1].prepare()
	c.waitUntil("another primary to commit", func() bool {
		return c.findPrimary() != nil && c.findPrimary().index != 1
	})
}

func TestClosedLinksStartAViewChangeWithoutATimeout(t *testing.T) {
	c := newTestCluster(t, 5)
	for _, dead := range []int{2, 1} {
		c.nodes[dead].kill()
		for _, index := range []int{0, 3, 4} {
			c.nodes[index].HandleDisconnect(dead)
		}
	}
	c.runUntilIdle()
	if c.findPrimary() != c.nodes[3] {
		t.Fatalf("replica 3 is %s in view %d, expected the primary", c.nodes[3].status, c.nodes[3].view)
	}
}

func TestEvenSplitCommitsNothing(t *testing.T) {
	c := newTestCluster(t, 6)
	c.isolate(0, 1, 2)
	prepare := c.nodes[1].prepare()
	c.advance(1000)
	c.expectCommitted(prepare, false)
	if primary := c.findPrimary(); primary != nil {
		t.Fatalf("replica %d serves without a majority", primary.index)
	}
	c.expectConvergence()
}

func TestRepairRunsUnderContinuousLoad(t *testing.T) {
	c := newTestCluster(t, 3)
	c.isolate(0)
	for range 100 {
		c.nodes[1].prepare()
	}
	c.shouldHold = nil
	if last := c.nodes[1].prepare(); !c.nodes[0].hasSynced(last) {
		t.Fatalf("replica 0 has head %d without a tick, expected %d", c.nodes[0].GetHead().Op, last.Op)
	}
}

func TestRepairAvoidsAPeerThatCannotHearTheRequests(t *testing.T) {
	c := newTestCluster(t, 3)
	c.shouldHold = func(message envelope) bool {
		return message.to == 2 && message.Sender == 0 || message.to == 0 && message.Type == wire.PeerPrepare
	}
	c.advance(c.nodes[0].Limits.FailureTicks * 2)
	for range 3 {
		last := c.nodes[1].prepare()
		c.advance(c.nodes[0].Limits.RepairTicks / 4)
		if !c.nodes[0].hasSynced(last) {
			t.Fatalf("replica 0 has head %d, expected %d from the primary", c.nodes[0].GetHead().Op, last.Op)
		}
	}
}

func TestPrimaryThatOnlyAMinorityHearsStepsDown(t *testing.T) {
	c := newTestCluster(t, 4)
	c.shouldHold = func(m envelope) bool { return m.from == 1 && m.to != 0 }
	c.waitUntil("replica 2 to lead", c.nodes[2].IsServing)
}

// Replicas 2 and 3 lag behind replica 1, and that lags behind replica 0, whose messages reach no majority.
func TestLaggingReplicaBecomesPrimaryIfTheMostAdvancedOneCannot(t *testing.T) {
	c := newTestCluster(t, 4)
	lagBytes, oldView := 2*c.nodes[0].Limits.MaxPrimaryLagBytes, c.nodes[1].view
	c.nodes[0].executedOffset, c.nodes[1].executedOffset = 2*lagBytes, lagBytes
	c.shouldHold = func(m envelope) bool { return m.from == 0 && m.to != 1 }
	c.nodes[1].StepDown()
	c.waitUntil("a later view to have a primary", func() bool {
		primary := c.findPrimary()
		return primary != nil && primary.view > oldView
	})
}

func TestPrimaryWithoutAClusterTimeCannotPrepare(t *testing.T) {
	primary := newTestCluster(t, 3).nodes[1]
	primary.HandleDisconnect(0)
	if !primary.CanPrepare() {
		t.Fatal("the primary cannot prepare with one live backup")
	}
	primary.HandleDisconnect(2)
	if primary.CanPrepare() {
		t.Fatal("the primary can prepare without a live backup")
	}
}

func TestTimestampIgnoresOneWrongClock(t *testing.T) {
	for _, offset := range []time.Duration{time.Hour, -time.Hour} {
		c := newTestCluster(t, 3)
		c.nodes[1].clockOffset = offset
		c.advance(100)
		_, expected := c.nodes[0].GetTime()
		if actual := c.nodes[1].prepare().Timestamp; actual != expected {
			t.Errorf("timestamp with the primary's clock off by %s is off by %s", offset,
				time.Duration(actual-expected))
		}
	}
}

func TestViewChangeNamesItsReason(t *testing.T) {
	for expected, injectFault := range map[string]func(*testCluster){
		reasonPrimarySilent: func(c *testCluster) { c.isolate(1) },
		reasonPrimaryVoted:  func(c *testCluster) { c.nodes[1].StepDown() },
	} {
		c := newTestCluster(t, 3)
		injectFault(c)
		c.waitUntil("replica 2 to lead", c.nodes[2].IsServing)
		first, second := c.nodes[0].GetViewChangeCause().Reason, c.nodes[2].GetViewChangeCause().Reason
		if first != expected && second != expected {
			t.Errorf("the backups have the reasons %q and %q, expected %q", first, second, expected)
		}
	}
}

func TestViewChangeThatNeedsMoreThanItsFirstTimeoutFinishes(t *testing.T) {
	const delayTicks = 25
	c := newTestCluster(t, 3)
	c.nodes[1].kill()
	c.shouldHold = func(envelope) bool { return true }
	c.waitUntil("a primary", func() bool {
		c.release(func(m envelope) bool { return c.now-m.Monotonic >= delayTicks*TickInterval })
		return c.findPrimary() != nil
	})
}
