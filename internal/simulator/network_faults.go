package simulator

import (
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// blockLinks blocks, for a while, each direction between two processes that shouldBlock selects.
func (s *simulation) blockLinks(shouldBlock func(sender, receiver int) bool) {
	var links []*bool
	for sender, row := range s.network.isBlocked {
		for receiver := range row {
			if sender != receiver && shouldBlock(sender, receiver) {
				row[receiver], links = true, append(links, &row[receiver])
			}
		}
	}
	s.scheduleUndo(func() {
		for _, isBlocked := range links {
			*isBlocked = false
		}
	})
}

func (s *simulation) isolateReplica(node *replicaNode) {
	// A primary that still hears the gateways goes on to prepare ops that cannot commit.
	nodeCount, directions := drawOneOf(s.random, len(s.replicas), len(s.network.isBlocked)),
		drawOneOf(s.random, 1, 2, 3, 3)
	s.blockLinks(func(sender, receiver int) bool {
		return max(sender, receiver) < nodeCount &&
			(sender == node.node && directions&1 != 0 || receiver == node.node && directions&2 != 0)
	})
}

// blockGatewayLinks cuts gateways off from node until stopFaults. Bit 0 of directions selects what
// they send, and bit 1 what they receive.
func (s *simulation) blockGatewayLinks(node *replicaNode, gateways []*gatewayNode, directions int) {
	s.tracef("%d gateways are cut off from %s in directions %02b", len(gateways), node.name, directions)
	for _, gateway := range gateways {
		s.network.isBlocked[gateway.node][node.node], s.network.isBlocked[node.node][gateway.node] = directions&1 != 0,
			directions&2 != 0
	}
}

// blockRandomGatewayLinks cuts most paths between the gateways and node, long enough for forwarding to begin.
func (s *simulation) blockRandomGatewayLinks(node *replicaNode) {
	for _, gateway := range s.gateways {
		if s.drawChance(0.8) {
			s.blockGatewayLinks(node, []*gatewayNode{gateway}, drawOneOf(s.random, 1, 2, 3))
		}
	}
	s.scheduleWhileInjecting(s.drawDelay(2*time.Second), func() { s.blockGatewayLinks(node, s.gateways, 0) })
}

func (s *simulation) splitCluster(*replicaNode) {
	sides, isOneWay := s.random.Uint64(), s.drawChance(0.3)
	nodeCount := len(s.replicas) + s.random.IntN(2)*len(s.gateways)
	s.blockLinks(func(sender, receiver int) bool {
		senderSide, receiverSide := sides>>sender&1, sides>>receiver&1
		return max(sender, receiver) < nodeCount &&
			(senderSide < receiverSide || senderSide > receiverSide && !isOneWay)
	})
}

func (s *simulation) blockRandomLinks(*replicaNode) {
	s.blockLinks(func(int, int) bool { return s.drawChance(0.25) })
}

// addFilter applies filter for a while, together with any others.
func (s *simulation) addFilter(filter messageFilter) {
	index := len(s.network.filters)
	s.network.filters = append(s.network.filters, filter)
	s.scheduleUndo(func() { s.network.filters[index] = nil })
}

// filterMessages drops or delays some message types, to or from node or everywhere.
func (s *simulation) filterMessages(node *replicaNode) {
	types, isEverywhere, isLost := s.random.Uint64(), s.drawChance(0.3), s.drawChance(0.5)
	types &= s.random.Uint64()
	delay := s.drawDelay(s.parameters.meanFaultDuration)
	s.addFilter(func(receiver int, message *wire.PeerMessage) (time.Duration, bool) {
		if types>>message.Type&1 != 0 && (isEverywhere || receiver == node.index || int(message.Sender) == node.index) {
			return delay, isLost
		}
		return 0, false
	})
}

// withholdPrepares keeps the logs of some replicas from growing, while they take part in everything else.
func (s *simulation) withholdPrepares(node *replicaNode) {
	receivers := s.random.Uint64() | 1<<node.index
	s.addFilter(func(receiver int, message *wire.PeerMessage) (time.Duration, bool) {
		return 0, message.Type.IsBulk() && receivers>>receiver&1 != 0
	})
}

// divergePrimary lets the primary log prepares that few others get, and then ends its view. It gets
// no prepares for a while, so it takes that suffix into later view changes.
func (s *simulation) divergePrimary(node *replicaNode) {
	primary := s.findPrimary()
	if primary == nil {
		return
	}
	view := primary.role.View
	s.addFilter(func(receiver int, message *wire.PeerMessage) (time.Duration, bool) {
		return 0, message.Type.IsBulk() && (receiver == primary.index || message.View == view && receiver != node.index)
	})
	drawOneOf(s.random, s.clients...).submitRandomRequest()
	// Gateways resend nothing of these prepares, so the suffix can stay longer than later logs.
	for range s.random.IntN(16) {
		s.requestCheckpoint()
	}
	for range 1 + s.random.IntN(len(s.replicas)) {
		s.scheduleWhileInjecting(s.drawDelay(s.parameters.meanFaultDuration/3), func() { s.transferPrimary(nil) })
	}
}

// delayLink makes what node sends to some peers arrive late, perhaps after node has lost its disk.
func (s *simulation) delayLink(node *replicaNode) {
	receivers, delay := s.random.Uint64(), s.drawDelay(s.parameters.meanFaultDuration)
	s.addFilter(func(receiver int, message *wire.PeerMessage) (time.Duration, bool) {
		if int(message.Sender) == node.index && receivers>>receiver&1 != 0 {
			return delay, false
		}
		return 0, false
	})
}

func (s *simulation) resetConnection(node *replicaNode) {
	if endpoints := drawOneOf(s.random, s.gateways...).endpoints; len(endpoints) > 0 {
		end := drawOneOf(s.random, endpoints...)
		drawOneOf(s.random, end, end.peer).reset()
	}
	if peer := drawOneOf(s.random, s.replicas...); peer != node {
		node.notifyDisconnect(peer)
	}
}
