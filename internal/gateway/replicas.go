package gateway

import (
	"fmt"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

const (
	noPrimary         = -1
	maxResendExponent = 3
)

// replicaState is what the gateway knows about one replica.
type replicaState struct {
	link            ReplicaLink // nil while disconnected
	status          wire.GatewayStatus
	hasStatus       bool
	lastReceiveTime time.Duration
	// silenceEndTime is when the replica was last heard after Options.ReplicaSilenceTimeout without a frame.
	silenceEndTime time.Duration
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

// AddReplicaLink reports a new connection to a replica, which replaces any earlier one of its wire.GetSlot, and sends
// the link hello.
func (u *Uplink) AddReplicaLink(now time.Duration, replicaIndex int, link ReplicaLink) {
	u.now = now
	u.RemoveReplicaLink(replicaIndex)
	u.replicas[wire.GetSlot(replicaIndex)] = replicaState{link: link, lastReceiveTime: now}
	u.frame = wire.AppendLinkHello(u.frame[:0], wire.LinkHello{
		ClusterID: u.options.ClusterID, Sender: u.options.GatewayID, Kind: wire.LinkGateway,
		Target:   uint8(replicaIndex),
		Versions: u.options.LinkVersions, ConfigurationHash: u.options.Application.ComputeHash(),
	})
	link.Write(u.frame)
	link.Flush()
}

// RemoveReplicaLink reports that the connection to a replica is closed.
func (u *Uplink) RemoveReplicaLink(replicaIndex int) {
	u.replicas[wire.GetSlot(replicaIndex)] = replicaState{}
	if u.primaryIndex == wire.GetSlot(replicaIndex) {
		u.setPrimaryIndex(noPrimary)
	}
}

// HandleReplicaData handles the whole link frames at the start of data and returns their size.
// After an error the driver closes the link.
func (u *Uplink) HandleReplicaData(now time.Duration, replicaIndex int, data []byte) (consumedCount int, err error) {
	u.now = now
	replica := &u.replicas[wire.GetSlot(replicaIndex)]
	if replica.link == nil {
		return len(data), nil
	}
	if now-replica.lastReceiveTime >= u.options.ReplicaSilenceTimeout {
		replica.silenceEndTime = now
	}
	replica.lastReceiveTime = now
	for {
		frame, size, err := wire.ParseLinkFrame(data[consumedCount:])
		if err == nil && size > 0 {
			err = u.handleLinkFrame(replicaIndex, frame)
		}
		if u.primaryIndex == wire.GetSlot(replicaIndex) && u.isRouteWorking() {
			u.primaryContactTime.Store(int64(now))
		}
		if err != nil || size == 0 {
			return consumedCount, err
		}
		consumedCount += size
	}
}

func (u *Uplink) handleLinkFrame(replicaIndex int, frame wire.LinkFrame) error {
	switch frame.Type {
	case wire.LinkFrameResult:
		err := u.handleResultPack(frame.Payload)
		u.primaryTiming = wire.PackTiming{}
		return err
	case wire.LinkFrameTiming:
		timing, err := wire.ParsePackTiming(frame.Payload)
		u.primaryTiming = timing
		return err
	case wire.LinkFrameStatus:
		status, err := wire.ParseGatewayStatus(frame.Payload)
		if err == nil {
			err = u.checkHistory(replicaIndex, status)
		}
		if err == nil {
			u.handleStatus(wire.GetSlot(replicaIndex), status)
		}
		return err
	case wire.LinkFrameAcceptance:
		_, err := wire.ParseLinkAcceptance(frame.Payload, u.options.LinkVersions)
		return err
	case wire.LinkFrameRefusal:
		reason := wire.ParseLinkRefusal(frame.Payload)
		return fmt.Errorf("replica %d refused the link: %w", replicaIndex, reason)
	default:
		return fmt.Errorf("replica %d sent a link frame of type %d, expected a result or a status", replicaIndex,
			frame.Type)
	}
}

func (u *Uplink) handleStatus(replicaIndex int, status wire.GatewayStatus) {
	u.selectRoute(replicaIndex, status)
	replica := &u.replicas[replicaIndex]
	if status.ReceivedPackCount != replica.status.ReceivedPackCount {
		replica.deliveryTime, replica.confirmationTime = u.now, u.now
	}
	// A surplus of confirmations would hide as many undelivered packs.
	replica.sentPackCount = max(replica.sentPackCount, status.ReceivedPackCount)
	replica.status, replica.hasStatus = status, true
	if replicaIndex == u.primaryIndex {
		u.updateLoggedTime(status.LoggedTime)
		u.isExclusive.Store(status.IsExclusive)
		u.weightHint.Store(status.WeightHint)
		u.isLogFull.Store(status.IsLogFull)
	}
}

func (u *Uplink) getWindowSize() int {
	return min(int(u.replicas[u.primaryIndex].status.WindowBytes), u.options.MaxWindowSize)
}

// transmitPack writes a pack to the primary. If the primary asks for fan-out, the first
// transmission is preceded by a copy to each backup that asks too, and is responsive and not backlogged.
func (u *Uplink) transmitPack(data []byte, mix wire.TrafficMix, isFirstTransmission bool) {
	primary := &u.replicas[u.primaryIndex]
	var fanOutMask wire.MemberSet
	if primary.status.FanOut && isFirstTransmission && !u.forwarding.isActive {
		for index := range u.replicas {
			backup := &u.replicas[index]
			if backup != primary && backup.status.FanOut &&
				u.now-backup.lastReceiveTime < u.options.ReplicaSilenceTimeout &&
				backup.link.GetBufferedByteCount() <= u.getWindowSize() {
				fanOutMask |= 1 << index
				u.writePackMessage(backup, wire.PackMessage{IsFanOut: true, Pack: data})
			}
		}
	}
	u.writePackMessage(primary,
		wire.PackMessage{FanOutMask: fanOutMask, ShouldForward: u.forwarding.isActive, Mix: mix, Pack: data})
}

func (u *Uplink) writePackMessage(replica *replicaState, message wire.PackMessage) {
	if replica.status.ReceivedPackCount >= replica.sentPackCount {
		replica.deliveryTime = u.now
	}
	replica.sentPackCount++
	link := replica.link
	u.frame = wire.AppendPackMessageHeader(u.frame[:0], message)
	link.Write(u.frame)
	link.Write(message.Pack)
	link.Flush()
}

// checkReplicas closes links that are silent, deliver nothing or do not drain, and resends after ResendTimeout.
func (u *Uplink) checkReplicas() {
	for index := range u.replicas {
		replica := &u.replicas[index]
		if replica.link != nil &&
			(max(u.now-replica.lastReceiveTime, replica.getDeliveryDelay(u.now)) >= u.options.LinkTimeout ||
				replica.link.GetBufferedByteCount() > 4*(u.options.MaxWindowSize+u.options.MaxPackSize)) {
			replica.link.Close()
			u.RemoveReplicaLink(index)
		}
	}
	p := &u.packer
	if u.primaryIndex == noPrimary || p.inFlightCount == 0 ||
		u.now-p.progressTime < u.options.ResendTimeout<<p.resendExponent {
		return
	}
	// Packs that have not left the link's buffer are not lost.
	if u.replicas[u.primaryIndex].link.GetBufferedByteCount() == 0 {
		p.resendExponent = min(p.resendExponent+1, maxResendExponent)
		u.rewindPacks()
	}
}
