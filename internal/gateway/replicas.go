package gateway

import (
	"fmt"
	"time"

	"github.com/palomar-seats/packlog/internal/wire"
)

const (
	noPrimary         = -1
	maxResendExponent = 3
)

// replicaState is what the gateway knows about one replica.
type replicaState struct {
	link      ReplicaLink // nil while disconnected
	status    wire.GatewayStatus
	hasStatus bool
	heardTime time.Duration
	// sentPackCount counts the pack messages on link. deliveryTime is when the replica last confirmed
	// further ones, or when the first unconfirmed one was sent, whichever is later.
	sentPackCount    uint64
	deliveryTime     time.Duration
	confirmationTime time.Duration
}

// getDeliveryDelay returns for how long packs have been underway without any arriving. A replica
// confirms a pack on arrival, so neither overload nor a slow majority makes this grow.
func (r *replicaState) getDeliveryDelay(now time.Duration) time.Duration {
	if r.status.ReceivedPackCount >= r.sentPackCount {
		return 0
	}
	return now - r.deliveryTime
}

// AddReplicaLink reports a new connection to a replica, which replaces any earlier one, and sends
// the link hello.
func (g *Gateway) AddReplicaLink(now time.Duration, replicaIndex int, link ReplicaLink) {
	g.now = now
	g.RemoveReplicaLink(replicaIndex)
	g.replicas[replicaIndex] = replicaState{link: link, heardTime: now}
	g.frame = wire.AppendLinkHello(g.frame[:0], wire.LinkHello{
		ClusterID: g.options.ClusterID, Sender: g.options.GatewayID, Kind: wire.LinkGateway, Target: uint8(replicaIndex),
		Versions: g.options.LinkVersions,
	})
	link.Write(g.frame)
	link.Flush()
}

// RemoveReplicaLink reports that the connection to a replica is closed.
func (g *Gateway) RemoveReplicaLink(replicaIndex int) {
	g.replicas[replicaIndex] = replicaState{}
	if g.primaryIndex == replicaIndex {
		g.primaryIndex = noPrimary
	}
}

// HandleReplicaData handles the whole link frames at the start of data and returns their size.
// After an error the driver closes the link.
func (g *Gateway) HandleReplicaData(now time.Duration, replicaIndex int, data []byte) (consumedCount int, err error) {
	g.now = now
	replica := &g.replicas[replicaIndex]
	if replica.link == nil {
		return len(data), nil
	}
	replica.heardTime = now
	for {
		frame, size, err := wire.ParseLinkFrame(data[consumedCount:])
		if err == nil && size > 0 {
			err = g.handleLinkFrame(replicaIndex, frame)
		}
		if g.primaryIndex == replicaIndex && g.isRouteWorking() {
			g.primaryContactTime = now
		}
		if err != nil || size == 0 {
			return consumedCount, err
		}
		consumedCount += size
	}
}

func (g *Gateway) handleLinkFrame(replicaIndex int, frame wire.LinkFrame) error {
	switch frame.Type {
	case wire.LinkFrameResult:
		err := g.handleResultPack(frame.Payload)
		g.packer.stages.primaryTiming = wire.PackTiming{}
		return err
	case wire.LinkFrameTiming:
		timing, err := wire.ParsePackTiming(frame.Payload)
		g.packer.stages.primaryTiming = timing
		return err
	case wire.LinkFrameStatus:
		status, err := wire.ParseGatewayStatus(frame.Payload)
		if err == nil {
			err = g.checkHistory(replicaIndex, status)
		}
		if err == nil {
			g.handleStatus(replicaIndex, status)
		}
		return err
	case wire.LinkFrameAcceptance:
		_, err := wire.ParseLinkAcceptance(frame.Payload, g.options.LinkVersions)
		return err
	case wire.LinkFrameRefusal:
		reason := wire.ParseLinkRefusal(frame.Payload, g.options.LinkVersions)
		return fmt.Errorf("replica %d refused the link: %w", replicaIndex, reason)
	default:
		return fmt.Errorf("replica %d sent a link frame of type %d, expected a result or a status", replicaIndex, frame.Type)
	}
}

func (g *Gateway) handleStatus(replicaIndex int, status wire.GatewayStatus) {
	g.selectRoute(replicaIndex, status)
	replica := &g.replicas[replicaIndex]
	if status.ReceivedPackCount != replica.status.ReceivedPackCount {
		replica.deliveryTime, replica.confirmationTime = g.now, g.now
	}
	// A surplus of confirmations would hide as many undelivered packs.
	replica.sentPackCount = max(replica.sentPackCount, status.ReceivedPackCount)
	replica.status, replica.hasStatus = status, true
	if replicaIndex == g.primaryIndex {
		g.updatePackDeadline(status.LoggedTime)
		g.weigher.LargeSectionMask = status.LargeSectionMask
	}
}

func (g *Gateway) getWindowSize() int {
	return min(int(g.replicas[g.primaryIndex].status.WindowBytes), g.options.MaxWindowSize)
}

// getPrimaryOutage returns the time since the last contact with a primary, or 0 if one is reachable.
func (g *Gateway) getPrimaryOutage() time.Duration {
	silence := g.now - g.primaryContactTime
	if g.primaryIndex != noPrimary && silence < g.options.ReplicaSilenceTimeout {
		return 0
	}
	return max(silence, 1)
}

// transmitPack writes a pack to the primary. If the primary asks for fan-out, the first
// transmission is preceded by a copy to each backup that is responsive, current and not backlogged.
func (g *Gateway) transmitPack(data []byte, isFirstTransmission bool) {
	primary := &g.replicas[g.primaryIndex]
	var copyMask uint8
	if primary.status.FanOut && isFirstTransmission && !g.forwarding.isActive {
		for index := range g.options.ReplicaCount {
			backup := &g.replicas[index]
			if backup != primary && backup.hasStatus && g.now-backup.heardTime < g.options.ReplicaSilenceTimeout &&
				primary.status.LaggingMask&(1<<index) == 0 && backup.link.GetBufferedByteCount() <= g.getWindowSize() {
				copyMask |= 1 << index
				g.writePackMessage(backup, wire.PackMessage{IsCopy: true, Pack: data})
			}
		}
	}
	g.writePackMessage(primary, wire.PackMessage{CopyMask: copyMask, ShouldForward: g.forwarding.isActive, Pack: data})
}

func (g *Gateway) writePackMessage(replica *replicaState, message wire.PackMessage) {
	if replica.status.ReceivedPackCount >= replica.sentPackCount {
		replica.deliveryTime = g.now
	}
	replica.sentPackCount++
	link := replica.link
	g.frame = wire.AppendPackMessageHeader(g.frame[:0], message)
	link.Write(g.frame)
	link.Write(message.Pack)
	link.Flush()
}

// checkReplicas closes links that are silent, deliver nothing or do not drain, and resends after ResendTimeout.
func (g *Gateway) checkReplicas() {
	for index := range g.options.ReplicaCount {
		replica := &g.replicas[index]
		if replica.link != nil && (max(g.now-replica.heardTime, replica.getDeliveryDelay(g.now)) >= g.options.LinkTimeout ||
			replica.link.GetBufferedByteCount() > 4*(g.options.MaxWindowSize+g.options.MaxPackSize)) {
			replica.link.Close()
			g.RemoveReplicaLink(index)
		}
	}
	p := &g.packer
	if g.primaryIndex == noPrimary || p.inFlightCount == 0 || g.now-p.progressTime < g.options.ResendTimeout<<p.resendExponent {
		return
	}
	// Packs that have not left the link's buffer are not lost.
	if g.replicas[g.primaryIndex].link.GetBufferedByteCount() == 0 {
		p.resendExponent = min(p.resendExponent+1, maxResendExponent)
		g.rewindPacks()
	}
}
