package vsr

import (
	"github.com/palomar-seats/packlog/internal/consensus/failuredetector"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// peer is the latest that is known of another replica.
type peer struct {
	// state is zero until the first message.
	state wire.ReplicaState
	// request is the peer's unanswered poll request.
	request pollRequest
	contact peerContact
	// conflictingCommit is the result of GetConflictingCommit.
	conflictingCommit wire.Position
	// previousGeneration is the highest generation of the peer, below the latest, that this replica
	// may have known. If that is uncertain, it is the latest.
	previousGeneration uint64
	// stopWriteCount is the metadataWriteCount at which this replica learned that stoppingIncarnation stops.
	stoppingIncarnation, stopWriteCount uint64
}

func (r *Replica) getOwnMask() wire.MemberSet { return 1 << r.Index }

func (r *Replica) isVoter(index int) bool { return r.membership.Voters.Contains(index) }

func (r *Replica) iteratePeers(yield func(int, *peer) bool) {
	for index := range r.membership.Members.IterateSlots {
		if index != r.Index && !yield(index, &r.peers[index]) {
			return
		}
	}
}

func (r *Replica) visitPeers(minHealth failuredetector.Health, yield func(int, *peer) bool) {
	for index := range r.membership.Members.IterateSlots {
		if r.detector.GetHealth(index) >= minHealth && !yield(index, &r.peers[index]) {
			return
		}
	}
}

// iterateLivePeers visits the peers whose messages arrive.
func (r *Replica) iterateLivePeers(yield func(int, *peer) bool) {
	r.visitPeers(failuredetector.OneWay, yield)
}

// iterateReachablePeers visits the live peers that also receive the messages of this replica.
func (r *Replica) iterateReachablePeers(yield func(int, *peer) bool) {
	r.visitPeers(failuredetector.Suspected, yield)
}

// iterateResponsivePeers visits the reachable peers that answer within their echo timeout.
func (r *Replica) iterateResponsivePeers(yield func(int, *peer) bool) {
	r.visitPeers(failuredetector.Responsive, yield)
}

// hasLiveMajority is false while hasClockJumped, because no tick has counted the peers' silence in that interval.
func (r *Replica) hasLiveMajority() bool {
	if now, _ := r.host.GetTime(); r.hasClockJumped(now) {
		return false
	}
	liveMask := r.getOwnMask()
	for index := range r.iterateLivePeers {
		liveMask |= 1 << index
	}
	return r.membership.HasMajority(liveMask)
}

// IsPeerReachable reports whether messages pass in both directions between this replica and the peer at index.
func (r *Replica) IsPeerReachable(index int) bool {
	return r.detector.GetHealth(index) >= failuredetector.Suspected
}

// IsViewCurrent reports whether a majority in this view has received a message from this replica within the echo
// timeout. It is false after a pause. It predicts a commit and guarantees nothing.
func (r *Replica) IsViewCurrent() bool {
	now, _ := r.host.GetTime()
	currentMask := r.getOwnMask()
	for index, peer := range r.iterateLivePeers {
		if peer.state.View == r.view && r.detector.HasRecentEcho(index, now) {
			currentMask |= 1 << index
		}
	}
	return r.membership.HasMajority(currentMask)
}

func (r *Replica) observePeer(index int, state *wire.ReplicaState) {
	peer := &r.peers[index]
	isSameIncarnation := state.Incarnation == peer.state.Incarnation
	if isSameIncarnation && state.Sequence <= peer.state.Sequence {
		return
	}
	now, _ := r.host.GetTime()
	hasReturned := !isSameIncarnation || !r.detector.IsLive(index)
	peer.state = *state
	r.detector.ObserveMessage(index, state, now, r.view)
	r.clock.ObserveMessage(index, state, now, r.IsPrimary())
	if hasReturned && len(r.selectViewStarts(index)) > 0 {
		r.sendHeartbeat(index) // Any other message could make the peer begin a state transfer first.
	}
}

// GetPeerState returns the latest state of a peer, and whether the peer is live.
func (r *Replica) GetPeerState(index int) (*wire.ReplicaState, bool) {
	return &r.peers[index].state, r.detector.IsLive(index)
}

// HandleConnect reports that messages to a peer can now arrive.
func (r *Replica) HandleConnect(index int) { r.host.Send(index, r.NewMessage(wire.PeerHeartbeat)) }

// HandleDisconnect reports that a peer closed its link, which detects a dead process without a timeout.
func (r *Replica) HandleDisconnect(index int) { r.detector.MarkDisconnected(index) }
