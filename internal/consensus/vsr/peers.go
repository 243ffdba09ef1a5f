package vsr

import (
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// peer is the latest that is known of another replica.
type peer struct {
	// state is zero until the first message.
	state           wire.ReplicaState
	lastReceiveTick int
	// isDisconnected is set when a link closes, and cleared by the next message.
	isDisconnected bool
	silence        peerSilence
	roundTrip      latencyFloor
	clocks         peerClocks
	// request is the peer's unanswered poll request.
	request pollRequest
	contact peerContact
	// conflictingCommit is the result of GetConflictingCommit.
	conflictingCommit wire.Position
	// previousGeneration is the highest generation of the peer, below the latest, that this replica
	// may have known. If that is uncertain, it is the latest.
	previousGeneration uint64
}

func (r *Replica) iteratePeers(yield func(int, *peer) bool) {
	for index := range r.peers {
		if index != r.Index && !yield(index, &r.peers[index]) {
			return
		}
	}
}

// iterateLivePeers visits the peers that have sent a message recently.
func (r *Replica) iterateLivePeers(yield func(int, *peer) bool) {
	for index, peer := range r.iteratePeers {
		if r.isLive(peer) && !yield(index, peer) {
			return
		}
	}
}

// iterateReachablePeers visits the live peers that also hear this replica, and so can answer requests.
func (r *Replica) iterateReachablePeers(yield func(int, *peer) bool) {
	for index, peer := range r.iterateLivePeers {
		if peer.state.LivePeerMask&(1<<r.Index) != 0 && !yield(index, peer) {
			return
		}
	}
}

func (r *Replica) hasLiveMajority() bool {
	liveCount := 1
	for range r.iterateLivePeers {
		liveCount++
	}
	return liveCount >= r.getMajority()
}

func (r *Replica) isLive(peer *peer) bool { return peer.state.Incarnation != 0 && !r.hasFailed(peer) }

// hasFailed is not the negation of isLive: just after the start, a peer is neither.
func (r *Replica) hasFailed(peer *peer) bool {
	return peer.isDisconnected || r.tick-peer.lastReceiveTick > r.Limits.FailureTicks
}

func (r *Replica) observePeer(index int, state *wire.ReplicaState) {
	peer := &r.peers[index]
	isSameIncarnation := state.Incarnation == peer.state.Incarnation
	if isSameIncarnation && state.Sequence <= peer.state.Sequence {
		return
	}
	now, _ := r.host.GetTime()
	r.observeEcho(peer, state, now)
	peer.state, peer.lastReceiveTick, peer.isDisconnected = *state, r.tick, false
	r.observeClocks(index, state, now)
}

// GetPeerState returns the latest state of a peer, and whether the peer is live.
func (r *Replica) GetPeerState(index int) (*wire.ReplicaState, bool) {
	return &r.peers[index].state, r.isLive(&r.peers[index])
}

// HandleConnect reports that messages to a peer can now arrive.
func (r *Replica) HandleConnect(index int) { r.host.Send(index, r.NewMessage(wire.PeerHeartbeat)) }

// HandleDisconnect reports that a peer closed its link, which detects a dead process without a timeout.
func (r *Replica) HandleDisconnect(index int) { r.peers[index].isDisconnected = true }

// selectReached returns the highest value that count of the values reach, or 0 if there are fewer.
func selectReached[T ~int64 | uint64](values []T, count int) T {
	if len(values) < count {
		return 0
	}
	slices.Sort(values)
	return values[len(values)-count]
}
