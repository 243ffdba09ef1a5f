package vsr

import (
	"cmp"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// A view change has four steps:
//
//  1. start_view_change. A replica that finds the view failed sets StateViewFailed, and clears it
//     when the cause ends. The view advances only on the votes of a majority, so one replica that has
//     lost its link to the primary changes nothing. Views with an unsuitable primary are skipped.
//  2. join_view. Each replica records the new view on disk and announces its incarnation.
//  3. do_view_change. The new primary polls a majority of those incarnations for their logs.
//  4. start_view. It repairs its log up to the latest of them and prepares an empty op.

// maxViewChangeBackoff bounds the multiplier of Limits.ViewChangeTicks.
const maxViewChangeBackoff = 16

// After maxImmediateViewCount views without a normal status, each further one lasts a tick longer, up to
// maxViewDelayTicks. Over one-way links, votes can otherwise end every view at once.
const (
	maxImmediateViewCount = 2 * wire.MaxReplicaCount
	maxViewDelayTicks     = 10
)

type viewChangeState struct {
	// voteReason is that of the replica's current start_view_change vote, or "" without one.
	voteReason string
	cause      ViewChangeCause
	// hasSteppedDown stays set until the view changes.
	hasSteppedDown bool
	// hasPrimaryLinkFailed is the last argument of SetPrimaryLinkFailed in this view.
	hasPrimaryLinkFailed bool
	startTick            int
	// timeoutCount counts the view changes that timed out since the last normal status.
	timeoutCount int
	// enteredViewCount counts the views that the replica has entered since then.
	enteredViewCount int
	// clockDeadlineTick ends the wait of awaitClocks, and is 0 before it.
	clockDeadlineTick int
}

func (s *viewChangeState) isVoting() bool { return s.voteReason != "" }

// StepDown makes the primary of the current view ask for the next view.
func (r *Replica) StepDown() {
	if r.GetPrimaryIndex() == r.Index {
		r.viewChange.hasSteppedDown = true
	}
}

// HasSteppedDown reports whether StepDown has taken effect in the current view.
func (r *Replica) HasSteppedDown() bool { return r.viewChange.hasSteppedDown }

// SetPrimaryLinkFailed makes a backup vote against a primary that answers heartbeats, but with which it cannot
// exchange packs.
func (r *Replica) SetPrimaryLinkFailed(hasFailed bool) { r.viewChange.hasPrimaryLinkFailed = hasFailed }

// enterView moves to a view that a majority has voted for.
func (r *Replica) enterView(view uint64) {
	timeoutCount := r.viewChange.timeoutCount
	if r.hasViewChangeTimedOut() {
		timeoutCount++
	}
	r.view, r.metadata.View = view, view
	reason := cmp.Or(r.viewChange.voteReason, reasonPeersVoted)
	now, _ := r.host.GetTime()
	cause := ViewChangeCause{Reason: reason, LongestPause: r.detector.GetLongestPause(now)}
	r.viewChange = viewChangeState{
		startTick: r.tick, timeoutCount: timeoutCount, cause: cause,
		enteredViewCount: r.viewChange.enteredViewCount + 1,
	}
	r.repair.expireRequestsOfOldView()
	if r.status != wire.StatusRecovering {
		r.status = wire.StatusViewChange
		r.poll = poll{}
	}
}

func (r *Replica) enterNormalStatus() {
	r.status = wire.StatusNormal
	r.viewChange.timeoutCount, r.viewChange.enteredViewCount = 0, 0
	r.poll = poll{}
	r.statistics.ViewChangeCount++
}

func (r *Replica) continueViewChange() {
	if r.status == wire.StatusRecovering {
		return
	}
	r.updateVote()
	delayTicks := min(r.viewChange.enteredViewCount-maxImmediateViewCount, maxViewDelayTicks)
	if r.isVoter(r.Index) && r.countVotes() >= r.membership.GetMajority() &&
		r.tick-r.viewChange.startTick >= delayTicks {
		r.enterView(r.selectNextView())
		r.viewChange.voteReason = r.findViewFailure()
		r.broadcast(wire.PeerStartViewChange)
	}
	if r.status == wire.StatusViewChange && r.GetPrimaryIndex() == r.Index && !r.viewChange.isVoting() {
		r.collectDoViewChanges()
	}
}

func (r *Replica) updateVote() {
	wasVoting := r.viewChange.isVoting()
	r.viewChange.voteReason = r.findViewFailure()
	if r.viewChange.isVoting() != wasVoting {
		r.broadcast(wire.PeerStartViewChange)
	}
}

func (r *Replica) countVotes() int {
	var voteMask wire.MemberSet
	if r.viewChange.isVoting() {
		voteMask = r.getOwnMask()
	}
	for index, peer := range r.iterateLivePeers {
		if peer.state.View == r.view && peer.state.HasFlag(wire.StateViewFailed) {
			voteMask |= 1 << index
		}
	}
	return r.membership.CountVoters(voteMask)
}

func (r *Replica) hasViewChangeTimedOut() bool {
	backoff := min(1+r.viewChange.timeoutCount, maxViewChangeBackoff)
	return r.status == wire.StatusViewChange && r.tick-r.viewChange.startTick > backoff*r.Limits.ViewChangeTicks
}

// isExecutionLagging reports whether another replica in this view could answer clients much sooner.
func (r *Replica) isExecutionLagging() bool {
	executedOffset := r.getExecutedOffset()
	for index, peer := range r.iterateLivePeers {
		if r.isVoter(index) && peer.state.View == r.view && peer.state.Status != wire.StatusRecovering &&
			peer.state.ExecutedOffset > executedOffset+r.Limits.MaxPrimaryLagBytes {
			return true
		}
	}
	return false
}

// collectDoViewChanges runs steps 3 and 4 on the new primary.
func (r *Replica) collectDoViewChanges() {
	if !r.isViewDurable() {
		return
	}
	if !r.hasLatestLogOfMajority() || r.commit < r.membership.Start.Op {
		r.pollJoinedPeers()
		return
	}
	mustWait := r.awaitClocks()
	if mustWait {
		return
	}
	r.clock.StartView(r.view, r.log.getHead(), r.GetCommittedHeader().View)
	r.enterNormalStatus()
	r.primary = primaryState{progressTick: r.tick, suppression: r.newTransferSuppression()}
	r.repair = newRepairState(r.log.getHead().Op)
	r.Prepare(nil, 0, 0, wire.LoggedResults{})
}

// hasLatestLogOfMajority accepts any majority, so a later log that cannot be fetched blocks nothing.
func (r *Replica) hasLatestLogOfMajority() bool {
	head, coveredMask := r.log.getHead().GetPosition(), r.getOwnMask()
	for index, reply := range r.poll.iterateReplies {
		if !head.IsBefore(reply.Durable) || r.isFromEarlierEpoch(reply.Durable.View) {
			coveredMask |= 1 << index
		}
	}
	return r.membership.HasMajority(coveredMask)
}

func (r *Replica) pollJoinedPeers() {
	var incarnations incarnationSet
	joinedMask := r.getOwnMask()
	for index, peer := range r.iterateLivePeers {
		state := &peer.state
		if state.View == r.view && state.Status == wire.StatusViewChange && state.HasFlag(wire.StateViewDurable) {
			incarnations[index] = state.Incarnation
			joinedMask |= 1 << index
		}
	}
	if r.membership.HasMajority(joinedMask) {
		r.openPoll(wire.PeerRequestDoViewChange, incarnations)
	}
}
