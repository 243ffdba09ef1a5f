package vsr

import (
	"cmp"
	"math/rand/v2"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// incarnationSet holds an incarnation for each replica index, or 0.
type incarnationSet [wire.MaxMemberCount]uint64

// poll is the second round of a view change or a recovery. The first round is any earlier message
// from each peer, which tells its incarnation. A reply counts only if it echoes the nonce and comes
// from the incarnation that was known before the nonce was drawn. So all counted repliers were
// running at one instant, and none of them can have lost its disk between that instant and its reply.
type poll struct {
	// requestType is 0 when no poll is open.
	requestType  wire.PeerMessageType
	nonce        uint64
	incarnations incarnationSet
	replies      [wire.MaxMemberCount]*wire.ReplicaState
	// previousGenerations holds the peer.previousGeneration that each reply reports for this replica.
	previousGenerations wire.RecoveryGenerations
	// endingView is the highest getEndingView in any reply, and commitView the highest CommitView.
	endingView, commitView uint64
}

// pollRequest is a peer's request, held until the reply can report synced state.
type pollRequest struct {
	// replyType is 0 when there is no request.
	replyType wire.PeerMessageType
	nonce     uint64
	view      uint64
	// headOp was the head when the request arrived, at tick.
	headOp uint64
	tick   int
}

func drawNonzero(random *rand.Rand) uint64 { return random.Uint64() | 1 }

// openPoll adds incarnations to those that are polled, and draws a fresh nonce if any of them is new. It removes none,
// so a poll finishes even if some peer becomes unreachable within every round trip. It polls no learner.
func (r *Replica) openPoll(requestType wire.PeerMessageType, incarnations incarnationSet) {
	for index := range (r.membership.Members &^ r.membership.Voters).IterateSlots {
		incarnations[index] = 0
	}
	if r.poll.requestType == requestType {
		for index, polled := range r.poll.incarnations {
			incarnations[index] = cmp.Or(incarnations[index], polled)
		}
		if incarnations == r.poll.incarnations {
			return
		}
	}
	r.poll = poll{requestType: requestType, nonce: drawNonzero(r.Random), incarnations: incarnations}
	r.resendPoll()
}

func (r *Replica) resendPoll() {
	if r.poll.requestType == 0 {
		return
	}
	message := r.NewMessage(r.poll.requestType)
	message.Nonce = r.poll.nonce
	for index := range r.iteratePeers {
		if r.poll.incarnations[index] != 0 {
			r.host.Send(index, message)
		}
	}
}

func (p *poll) recordReply(message *wire.PeerMessage) {
	if p.requestType == 0 || message.Nonce != p.nonce || message.Incarnation != p.incarnations[message.Sender] {
		return
	}
	if previous := p.replies[message.Sender]; previous == nil || previous.Sequence < message.Sequence {
		p.replies[message.Sender], p.previousGenerations[message.Sender] = &message.ReplicaState, message.First
		p.endingView, p.commitView = max(p.endingView, message.Last), max(p.commitView, message.CommitView)
	}
}

func (p *poll) iterateReplies(yield func(int, *wire.ReplicaState) bool) {
	for index, reply := range p.replies {
		if reply != nil && !yield(index, reply) {
			return
		}
	}
}

// summarizeReplies returns the senders of the counted replies and the latest log among them.
func (p *poll) summarizeReplies() (replyMask wire.MemberSet, latest wire.Position) {
	for index, reply := range p.iterateReplies {
		replyMask |= 1 << index
		if latest.IsBefore(reply.Durable) {
			latest = reply.Durable
		}
	}
	return replyMask, latest
}

func (r *Replica) handlePollRequest(message *wire.PeerMessage) {
	request := &r.peers[message.Sender].request
	if request.replyType != 0 && request.nonce == message.Nonce {
		return // A later headOp would postpone the reply for as long as the load lasts.
	}
	*request = pollRequest{replyType: wire.PeerRecoveryResponse, nonce: message.Nonce, view: message.View,
		headOp: r.log.getHead().Op, tick: r.tick}
	if message.Type == wire.PeerRequestDoViewChange {
		request.replyType = wire.PeerDoViewChange
	}
}

// answerPollRequests replies once the view and everything that was in the log at the time of the
// request are synced. For a primary that includes every prepare that the requester may have
// acknowledged and forgotten. A backup has promised nothing of its unsynced prepares, so it answers a recovery without
// them after RepairTicks: its disk may be full.
func (r *Replica) answerPollRequests() {
	for index, peer := range r.iteratePeers {
		request := peer.request
		if request.replyType == wire.PeerDoViewChange && (r.status != wire.StatusViewChange || request.view != r.view) {
			peer.request = pollRequest{}
			continue
		}
		isLogSynced := r.log.durable.Op >= min(request.headOp, r.log.getHead().Op) &&
			(!r.IsPrimary() || r.log.durable.View == r.view)
		isOverdue := request.replyType == wire.PeerRecoveryResponse && !r.IsPrimary() &&
			r.tick-request.tick > r.Limits.RepairTicks
		if request.replyType != 0 && r.isViewDurable() && (isLogSynced || isOverdue) {
			peer.request = pollRequest{}
			reply := r.NewMessage(request.replyType)
			reply.Nonce, reply.First, reply.Last = request.nonce, peer.previousGeneration, r.getEndingView()
			r.host.Send(index, reply)
		}
	}
}
