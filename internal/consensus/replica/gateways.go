package replica

import (
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// gatewayTable tracks the connected gateways and sends them the replica's status.
type gatewayTable struct {
	environment Environment

	ids            []uint64
	lastSentStatus wire.GatewayStatus
	// receivedPackCounts has an entry for each of ids.
	receivedPackCounts map[uint64]uint64
	traffic            trafficMonitor
}

func (t *gatewayTable) addGateway(id uint64) {
	if !slices.Contains(t.ids, id) {
		t.ids = append(t.ids, id)
	}
	t.receivedPackCounts[id] = 0
}

func (t *gatewayTable) removeGateway(id uint64) {
	t.ids = slices.DeleteFunc(t.ids, func(other uint64) bool { return other == id })
	delete(t.receivedPackCounts, id)
}

func (t *gatewayTable) broadcastStatus(status wire.GatewayStatus) {
	t.lastSentStatus = status
	t.traffic.statusCount++
	for _, id := range t.ids {
		status.ReceivedPackCount = t.receivedPackCounts[id]
		t.environment.SendStatus(id, status)
	}
}

// countPack records a pack message from the gateway id, and reports whether that gateway has a link.
func (t *gatewayTable) countPack(id uint64) (isConnected bool) {
	count, isConnected := t.receivedPackCounts[id]
	if isConnected {
		t.receivedPackCounts[id] = count + 1
	}
	return isConnected
}

// HandleGatewayConnect reports a new link from the gateway whose packs carry id.
func (r *Replica) HandleGatewayConnect(id uint64) {
	r.gateways.addGateway(id)
	r.environment.SendStatus(id, r.getGatewayStatus())
}

// HandleGatewayDisconnect reports that the gateway has no link any more.
func (r *Replica) HandleGatewayDisconnect(id uint64) {
	r.gateways.removeGateway(id)
	r.assembler.removeGateway(id)
}

// announceWeightHint sends a changed hint ahead of the results from which clients learn of its cause.
func (r *Replica) announceWeightHint() {
	if r.gateways.lastSentStatus.WeightHint != r.execution.statistics.WeightHint {
		r.gateways.broadcastStatus(r.getGatewayStatus())
	}
}

// HandlePack takes a pack from a gateway, and does not keep message.Pack. It returns an error for a
// malformed pack, after which the link should be closed.
func (r *Replica) HandlePack(message wire.PackMessage) error {
	header, err := verifyPack(message.Pack, r.Limits.PrepareBytes)
	if err != nil {
		return err
	}
	isConnected := r.gateways.countPack(header.ID.Gateway)
	if message.IsFanOut {
		r.assembler.handleFanOutPack(header.ID, message.Pack, isConnected)
		return nil
	}
	r.forwarder.removeRoute(header.ID.Gateway)
	if r.protocol.IsServing() {
		r.gateways.traffic.observePack(message.Mix)
		r.builder.queuePack(header, message)
	} else if message.ShouldForward {
		r.forwarder.forwardPack(message.Pack, 0)
	}
	return nil
}

func (r *Replica) getGatewayStatus() wire.GatewayStatus {
	return wire.GatewayStatus{
		View:        r.protocol.GetView(),
		WindowBytes: uint32(max(r.Limits.WindowBytes/max(len(r.gateways.ids), 1), r.Limits.MinWindowBytes)),
		IsPrimary:   r.offersPrimaryRoute(),
		IsExclusive: r.gateways.traffic.isExclusive(),
		IsLogFull:   r.isLogFull(),
		CanForward:  r.offersForwarding(),
		FanOut:      r.Limits.FanOut && !r.IsStandby(),
		HistoryID:   r.protocol.GetHistoryID(),
		LoggedTime:  r.getDeadlineBaseTime(),

		AcceptsActors: true,
		WeightHint:    r.execution.statistics.WeightHint,
	}
}

// announceRole sends the status at once if the view or the route has changed, or LoggedTime is no longer 0.
func (r *Replica) announceRole() {
	sent := &r.gateways.lastSentStatus
	if sent.View != r.protocol.GetView() || sent.IsPrimary != r.offersPrimaryRoute() ||
		sent.CanForward != r.offersForwarding() || sent.LoggedTime == 0 && r.getDeadlineBaseTime() != 0 {
		r.gateways.broadcastStatus(r.getGatewayStatus())
	}
}
