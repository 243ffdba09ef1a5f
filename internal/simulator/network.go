package simulator

import (
	"time"

	"github.com/zeebo/xxh3"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// networkConditions apply to every link.
type networkConditions struct {
	meanDelay time.Duration
	// meanBulkDelay is added for bulk messages, so that control messages overtake them.
	meanBulkDelay        time.Duration
	lossProbability      float64
	duplicateProbability float64
	// longDelayProbability is the share of messages that take meanLongDelay, and so outlive views
	// and incarnations.
	longDelayProbability float64
}

const meanLongDelay = 400 * time.Millisecond

// messageFilter returns the additional delay of a message between replicas, and whether it is lost.
type messageFilter func(receiver int, message *wire.PeerMessage) (delay time.Duration, isLost bool)

// network holds the faults of the links between all processes.
type network struct {
	networkConditions
	// isBlocked is indexed by the sender's and then the receiver's process.node.
	isBlocked [][]bool
	// filters holds nil in place of those that have ended.
	filters []messageFilter
	// bulkResetTimes holds, for each path that drops large packets, the time until which its bulk link is blocked.
	bulkResetTimes map[path]time.Duration
}

func (n *network) unblockAll() {
	for _, row := range n.isBlocked {
		clear(row)
	}
	n.bulkResetTimes = nil
}

// sendDatagram calls deliver any number of times, after independent delays of at least minDelay.
func (s *simulation) sendDatagram(sender, receiver *process, minDelay time.Duration, deliver func()) {
	network := &s.network
	if network.isBlocked[sender.node][receiver.node] || s.drawChance(network.lossProbability) {
		return
	}
	for isDue := true; isDue; isDue = s.drawChance(network.duplicateProbability) {
		delay := minDelay + sender.slowdown.outputDelay + s.drawDelay(network.meanDelay)
		if s.drawChance(network.longDelayProbability) {
			delay += s.drawDelay(meanLongDelay)
		}
		s.schedule(delay, deliver)
	}
}

// sendPeerMessage passes message through the wire format. Whichever incarnation of the receiver runs
// at the time of arrival gets it.
func (s *simulation) sendPeerMessage(sender, receiver *replicaNode, message *wire.PeerMessage) {
	var delay time.Duration
	for _, filter := range s.network.filters {
		if filter == nil {
			continue
		}
		filterDelay, isLost := filter(receiver.index, message)
		delay += filterDelay
		if isLost {
			return
		}
	}
	if message.Type.IsBulk() {
		delay += s.drawDelay(s.network.meanBulkDelay)
	}
	s.scratch = wire.AppendPeerMessageHeader(s.scratch[:0], message)
	s.addToTraceHash(xxh3.Hash(s.scratch))
	for payload := range message.GetPayloads {
		s.scratch = append(s.scratch, payload...)
	}
	isDelivered := s.sendOnPeerLink(&sender.process, &receiver.process, message.Type, len(s.scratch))
	if !isDelivered {
		return
	}
	data := append([]byte(nil), s.scratch...)
	handle := func() { receiver.handlePeerFrame(data) }
	s.sendDatagram(&sender.process, &receiver.process, delay, func() { receiver.dispatch(handle) })
}
