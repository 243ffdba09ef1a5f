package replica

import (
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// gatewayTable tracks the connected gateways and what they were told.
type gatewayTable struct {
	ids    []uint64
	status wire.GatewayStatus
	// receivedPackCounts has an entry for each of ids.
	receivedPackCounts map[uint64]uint64
}

// HandleGatewayConnect reports a new link from the gateway whose packs carry id.
func (r *Replica) HandleGatewayConnect(id uint64) {
	if !slices.Contains(r.gateways.ids, id) {
		r.gateways.ids = append(r.gateways.ids, id)
	}
	if r.gateways.receivedPackCounts == nil {
		r.gateways.receivedPackCounts = map[uint64]uint64{}
	}
	r.gateways.receivedPackCounts[id] = 0
	r.environment.SendStatus(id, r.getGatewayStatus())
}

// HandleGatewayDisconnect reports that the gateway has no link any more.
func (r *Replica) HandleGatewayDisconnect(id uint64) {
	r.gateways.ids = slices.DeleteFunc(r.gateways.ids, func(other uint64) bool { return other == id })
	delete(r.gateways.receivedPackCounts, id)
	delete(r.copies.lastArrivals, id)
}

// countPack records a pack message from the gateway id, and reports whether that gateway has a link.
func (t *gatewayTable) countPack(id uint64) (isConnected bool) {
	count, isConnected := t.receivedPackCounts[id]
	if isConnected {
		t.receivedPackCounts[id] = count + 1
	}
	return isConnected
}

func (r *Replica) getGatewayStatus() wire.GatewayStatus {
	return wire.GatewayStatus{
		View:        r.protocol.GetView(),
		WindowBytes: uint32(max(r.Limits.WindowBytes/max(len(r.gateways.ids), 1), r.Limits.MinWindowBytes)),
		IsPrimary:   r.protocol.IsServing(),
		CanForward:  r.canForward(),
		FanOut:      r.Limits.FanOut,
		HistoryID:   r.protocol.GetHistoryID(),
		LoggedTime:  r.getDeadlineBaseTime(),

		LargeSectionMask: r.execution.statistics.LargeSectionMask,
	}
}

// announceRole tells the gateways at once that the view has changed, whether the replica accepts their packs,
// or that those may have deadlines.
func (r *Replica) announceRole() {
	sent := &r.gateways.status
	if sent.View != r.protocol.GetView() || sent.IsPrimary != r.protocol.IsServing() ||
		sent.CanForward != r.canForward() || sent.LoggedTime == 0 && r.getDeadlineBaseTime() != 0 {
		r.broadcastGatewayStatus()
	}
}

func (r *Replica) broadcastGatewayStatus() {
	r.gateways.status = r.getGatewayStatus()
	for _, id := range r.gateways.ids {
		status := r.gateways.status
		status.ReceivedPackCount = r.gateways.receivedPackCounts[id]
		r.environment.SendStatus(id, status)
	}
}
