package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
)

// newMembershipParameters retains no log before a checkpoint.
func newMembershipParameters(replicaCount, spareSlotCount int) parameters {
	p := newScriptedParameters(replicaCount, 1)
	p.storage, p.spareSlotCount = storage.Options{SegmentSize: 1 << 10}, spareSlotCount
	return p
}

// recycleLogs waits until no running replica has the present head.
func (s *simulation) recycleLogs() {
	lastOp := uint64(len(s.oracle.log))
	s.waitUntil("the logs are recycled", func() bool {
		s.waitForProgress()
		s.requestCheckpoint()
		return !slices.ContainsFunc(s.replicas, func(node *replicaNode) bool {
			return node.core != nil && node.core.GetStatus().OldestOp <= lastOp
		})
	})
}

// requireVotersAfterPowerLoss restarts every replica, and then requires progress without the primary.
func (s *simulation) requireVotersAfterPowerLoss(expected ...int) {
	s.stopReplicas(stopPowerLoss)
	s.startServers()
	s.waitForProgress()
	s.waitForConvergence()
	for _, node := range s.getMembers() {
		if actual := node.core.GetStatus().Membership.Voters; !slices.Equal(actual, expected) {
			failf("%s has the voters %v, expected %v", node.name, actual, expected)
		}
	}
	s.findPrimary().stop(stopKill)
	s.waitForProgress()
}

func TestVoterWhoseExecutionLagsTwoChangesVotesInTheLatestEpoch(t *testing.T) {
	t.Parallel()
	runScript(t, newMembershipParameters(3, 2), func(s *simulation) {
		s.commitMembershipChange(wire.MembershipChange{Add: []int{3, 4}})
		lagging, stallEnd := s.replicas[0], s.now+10*time.Second
		lagging.workerTimes[replica.WorkerApply] = stallEnd
		firstOp := uint64(len(s.oracle.log)) + 1
		s.waitForProgress()
		s.waitForMembershipChange(wire.MembershipChange{Promote: []int{3}, Demote: []int{1}})
		s.waitForMembershipChange(wire.MembershipChange{Promote: []int{4}, Demote: []int{2}})
		s.waitUntil("the lagging voter has the latest epoch", lagging.hasLatestEpoch)
		if appliedOp := lagging.core.GetStatus().AppliedOp; appliedOp > firstOp {
			failf("%s has applied op %d, expected at most op %d", lagging.name, appliedOp, firstOp)
		}
		s.replicas[3].stop(stopKill) // The next majority needs the lagging voter.
		s.waitForProgress()
		s.startServers()
		s.waitForConvergence()
		s.requireVotersAfterPowerLoss(0, 3, 4)
	})
}

func TestVoterKeepsAPromotionThatPrecedesItsTransferredCheckpoint(t *testing.T) {
	t.Parallel()
	runScript(t, newMembershipParameters(3, 1), func(s *simulation) {
		s.commitMembershipChange(wire.MembershipChange{Add: []int{3}})
		absent := s.replicas[0]
		absent.stop(stopKill)
		s.waitForMembershipChange(wire.MembershipChange{Promote: []int{3}, Demote: []int{1}})
		s.recycleLogs()
		absent.start()
		s.waitForConvergence()
		if count := absent.core.GetStatus().StateTransferCount; count == 0 {
			failf("%s has had no state transfer", absent.name)
		}
		s.requireVotersAfterPowerLoss(0, 2, 3)
	})
}

func TestRemovedVoterThatReturnsAfterACheckpointHasNoEffect(t *testing.T) {
	t.Parallel()
	runScript(t, newMembershipParameters(4, 0), func(s *simulation) {
		removed := s.replicas[3]
		removed.stop(stopKill)
		removed.isKeptStopped = true
		s.waitForMembershipChange(wire.MembershipChange{Demote: []int{3}})
		s.commitMembershipChange(wire.MembershipChange{Remove: []int{3}})
		s.recycleLogs()
		s.requireVotersAfterPowerLoss(0, 1, 2)
		s.startServers()
		s.waitForConvergence()

		view := s.findPrimary().role.View
		removed.isKeptStopped = false
		removed.start()
		s.runFor(2 * time.Second)
		s.waitForProgress()
		if actual := s.findPrimary().role.View; actual != view || removed.role.Status == wire.StatusNormal {
			failf("the view is %d, expected %d; %s has status %s", actual, view, removed.name, removed.role.Status)
		}
		s.requireVotersAfterPowerLoss(0, 1, 2)
	})
}
