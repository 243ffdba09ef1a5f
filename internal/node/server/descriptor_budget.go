package server

import (
	"github.com/palomar-seats/packlog/internal/network/eventloop"
	"github.com/palomar-seats/packlog/internal/node/httpserver"
)

const (
	// Clients leave a reserve of descriptors for peers, files, and admin and HTTP connections. It is
	// larger in a replica's process, and never more than half of the limit.
	standaloneDescriptorReserve = 1024
	embeddedDescriptorReserve   = 4096
	maxAdminConnectionCount     = 128
	maxRefusedClientCount       = 64
	// A replica keeps a quarter of its reserve for files. Clients supply what that lacks of this count.
	minFileDescriptorCount = 256
)

// descriptorBudget divides RLIMIT_NOFILE among the listeners. The remainder is for files and outbound connections.
type descriptorBudget struct {
	clientCount, adminCount int
	// reservedHTTPCount connections of the HTTP API take no descriptor of a client.
	reservedHTTPCount int
	// These connections beyond a limit are accepted in order to tell them why they are refused.
	refusedClientCount, refusedHTTPCount int
	// These are the connections to the peer port before and after their hello.
	anonymousLinkCount, linkCount int
}

func readDescriptorBudget(isReplica bool) (descriptorBudget, error) {
	descriptorLimit, err := eventloop.GetDescriptorLimit()
	return computeDescriptorBudget(descriptorLimit, isReplica), err
}

func computeDescriptorBudget(descriptorLimit int, isReplica bool) (budget descriptorBudget) {
	reserve := min(standaloneDescriptorReserve, descriptorLimit/2)
	budget.reservedHTTPCount, budget.refusedHTTPCount = reserve/2, reserve/8
	if isReplica {
		reserve = min(embeddedDescriptorReserve, descriptorLimit/2)
		budget.reservedHTTPCount = reserve / 8
		budget.refusedHTTPCount = min(reserve/16, httpserver.MaxRefusedConnectionCount)
		budget.anonymousLinkCount = reserve / 8
	}
	budget.clientCount = descriptorLimit - reserve
	budget.adminCount = min(reserve/8, maxAdminConnectionCount)
	budget.refusedClientCount = min(reserve/16, maxRefusedClientCount)
	if isReplica {
		budget.linkCount = descriptorLimit - budget.countConnections() - reserve/4
		budget.clientCount -= max(min(minFileDescriptorCount, descriptorLimit/4)-reserve/4, 0)
	}
	return budget
}

func (b descriptorBudget) countConnections() int {
	return b.clientCount + b.adminCount + b.reservedHTTPCount + b.refusedClientCount + b.refusedHTTPCount +
		b.anonymousLinkCount + b.linkCount
}
