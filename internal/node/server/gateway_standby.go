package server

import (
	"cmp"
	"time"

	"github.com/palomar-seats/packlog/internal/gateway"
	"github.com/palomar-seats/packlog/internal/network/eventloop"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// standbyReserveDivisor gives the part of each connection limit that standby connections leave free. It
// takes the new clients that arrive while a sweep closes standby connections.
const standbyReserveDivisor = 8

// isNearLimit is gateway.Options.IsNearLimit.
func (l *gatewayLoop) isNearLimit(link gateway.ClientLink) bool {
	if conn, isConn := link.(*eventloop.Conn); isConn && conn.IsDatagram() {
		return l.endpoint.GetRemainingCount() <= l.node.getDatagramLimit()/standbyReserveDivisor
	}
	limit := l.node.connectionLimit
	return limit-l.node.listener.AdjustConnectionCount(0) <= limit/standbyReserveDivisor
}

// updateGatewayAddresses follows the reloads of the cluster file.
func (l *gatewayLoop) updateGatewayAddresses() {
	if current := l.node.options.Cluster.GetCurrent(); current != l.listedCluster {
		l.listedCluster = current
		var gateways []wire.ClientGateway
		for _, address := range current.GetClientAddresses() {
			gateways = append(gateways, current.DescribeGateway(address))
		}
		l.core.SetTopology(current.DescribeGateway(cmp.Or(l.node.options.ClientAddress, l.node.GetAddress())), gateways)
	}
}

// ShedClients stops accepting connections, and returns when it has gradually sent the clients to other gateways,
// except those that always had unanswered requests. Drain follows it.
func (n *GatewayNode) ShedClients() {
	n.loops[0].loop.Post(n.listener.Close)
	completions := make([]chan struct{}, len(n.loops))
	for index, l := range n.loops {
		completed := make(chan struct{})
		completions[index] = completed
		l.loop.Post(func() { l.continueShedding(l.core.BeginShedding(l.loop.GetTime()), completed) })
	}
	for index, l := range n.loops {
		select {
		case <-completions[index]:
		case <-l.drained: // The loop has stopped.
		}
	}
}

func (l *gatewayLoop) continueShedding(shedder gateway.Shedder, completed chan<- struct{}) {
	const stepInterval = 2 * time.Millisecond
	if shedder.CloseDueClients(l.loop.GetTime()) {
		close(completed)
		return
	}
	l.loop.ScheduleAfter(stepInterval, func() { l.continueShedding(shedder, completed) })
}
