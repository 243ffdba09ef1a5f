package replica

import "github.com/palomar-seats/packlog/internal/protocol/wire"

// Heartbeats are small and have their own connection, so they also cross a path that drops large packets. A link
// is therefore judged by the forwarded packs and results themselves: each heartbeat names the last one that its
// sender has sent to the receiver, and the last one that it has received. A message counts on arrival, so neither
// overload nor a slow majority fails a link. See journal/270-progress-of-forwarded-packs.md.

// linkRetryFactor times the delivery timeout is the stall after which a failed link is tried again.
const linkRetryFactor = 10

// deliveryProgress describes one direction of a forwardingLink by values of wire.ReplicaState.Sequence.
type deliveryProgress struct {
	sentSequence, receivedSequence uint64
	// abandonedSequence is the last message that is no longer expected to arrive.
	abandonedSequence uint64
	// stallTickCount is for how long messages have been in transit without any arriving.
	stallTickCount int
}

func (p *deliveryProgress) recordArrival(sequence uint64) {
	if sequence > p.receivedSequence {
		p.receivedSequence, p.stallTickCount = sequence, 0
	}
}

func (p *deliveryProgress) countStall(isExpected bool, timeoutTicks int) {
	if !isExpected || p.stallTickCount >= linkRetryFactor*timeoutTicks {
		p.abandonedSequence = p.sentSequence
	}
	if max(p.receivedSequence, p.abandonedSequence) >= p.sentSequence {
		p.stallTickCount = 0
	} else {
		p.stallTickCount++
	}
}

// forwardingLink describes the forwarded messages to and from one incarnation of a peer.
type forwardingLink struct {
	incarnation       uint64
	outbound, inbound deliveryProgress
}

// checkForwardingLinks runs at each tick. A loss counts only in its view, so it causes at most one view change.
func (f *packForwarder) checkForwardingLinks() {
	isSameView := f.linkView == f.protocol.GetView()
	f.linkView = f.protocol.GetView()
	for index := range f.membership.Members.IterateSlots {
		link := &f.links[index]
		state, _ := f.protocol.GetPeerState(index)
		if link.incarnation != state.Incarnation {
			*link = forwardingLink{incarnation: state.Incarnation}
		}
		isExpected := isSameView && f.protocol.IsPeerReachable(index)
		link.outbound.countStall(isExpected, f.getDeliveryTimeoutTicks())
		link.inbound.countStall(isExpected, f.getDeliveryTimeoutTicks())
	}
}

// getDeliveryTimeoutTicks exceeds the silence after which a peer is unreachable, so a pause fails no link.
func (f *packForwarder) getDeliveryTimeoutTicks() int { return 2 * f.limits.Protocol.FailureTicks }

func (f *packForwarder) hasForwardingLinkFailed(index int) bool {
	link := &f.links[index]
	return max(link.outbound.stallTickCount, link.inbound.stallTickCount) > f.getDeliveryTimeoutTicks()
}

// addDeliveryProgress returns heartbeat, which other peers get too, or a copy that describes the link.
func (l *forwardingLink) addDeliveryProgress(heartbeat *wire.PeerMessage) *wire.PeerMessage {
	if l.outbound.sentSequence == 0 && l.inbound.receivedSequence == 0 {
		return heartbeat
	}
	message := *heartbeat
	message.First, message.Last = l.outbound.sentSequence, l.inbound.receivedSequence
	return &message
}

func (f *packForwarder) handleDeliveryProgress(heartbeat *wire.PeerMessage) {
	link := &f.links[heartbeat.Sender]
	if heartbeat.Incarnation != link.incarnation {
		return
	}
	link.inbound.sentSequence = max(link.inbound.sentSequence, heartbeat.First)
	// A value above sentSequence belongs to an earlier incarnation of this replica.
	if heartbeat.Last <= link.outbound.sentSequence {
		link.outbound.recordArrival(heartbeat.Last)
	}
}
