package simulator

import (
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

const (
	// maxSmallPacketSize is the largest payload that crosses a path with a wrong MTU.
	maxSmallPacketSize = 1400
	// bulkLinkTimeout is the time after which a replica replaces a link that delivers nothing.
	bulkLinkTimeout = 2 * time.Second
)

// path is one direction between two values of process.node.
type path struct{ sender, receiver int }

// dropLargePackets lasts until stopFaults. Bit 0 of directions selects the path from other to node, and bit 1 the
// path from node to other.
func (s *simulation) dropLargePackets(node, other *process, directions int) {
	s.tracef("large packets between %s and %s are lost in directions %02b", node.name, other.name, directions)
	if s.network.bulkResetTimes == nil {
		s.network.bulkResetTimes = map[path]time.Duration{}
	}
	if directions&1 != 0 {
		s.network.bulkResetTimes[path{sender: other.node, receiver: node.node}] = 0
	}
	if directions&2 != 0 {
		s.network.bulkResetTimes[path{sender: node.node, receiver: other.node}] = 0
	}
}

// dropLargePacketsOfReplica applies dropLargePackets to the paths between node and all other servers.
func (s *simulation) dropLargePacketsOfReplica(node *replicaNode, directions int) {
	for _, peer := range s.replicas {
		s.dropLargePackets(&node.process, &peer.process, directions)
	}
	for _, gateway := range s.gateways {
		s.dropLargePackets(&node.process, &gateway.process, directions)
	}
}

// dropRandomLargePackets lasts long enough for forwarding to begin and to fail.
func (s *simulation) dropRandomLargePackets(node *replicaNode) {
	s.dropLargePacketsOfReplica(node, drawOneOf(s.random, 1, 2, 3))
	s.scheduleWhileInjecting(s.drawDelay(3*time.Second), func() { s.network.bulkResetTimes = nil })
}

func (n *network) isPacketTooLarge(sender, receiver *process, size int) bool {
	_, dropsLargePackets := n.bulkResetTimes[path{sender.node, receiver.node}]
	return dropsLargePackets && size > maxSmallPacketSize
}

// sendOnPeerLink reports whether a message of size bytes arrives. The bulk link is a stream, so a lost message
// blocks the later ones until the link is replaced.
func (s *simulation) sendOnPeerLink(sender, receiver *process, messageType wire.PeerMessageType, size int) bool {
	link := path{sender.node, receiver.node}
	usesBulkLink := messageType.IsBulk() && messageType != wire.PeerRepairResponse && messageType != wire.PeerChunks
	if usesBulkLink && s.now < s.network.bulkResetTimes[link] {
		return false
	}
	isLost := s.network.isPacketTooLarge(sender, receiver, size)
	if isLost && usesBulkLink {
		s.network.bulkResetTimes[link] = s.now + bulkLinkTimeout
	}
	return !isLost
}
