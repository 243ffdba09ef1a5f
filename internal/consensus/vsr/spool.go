package vsr

import "github.com/palomar-seats/packlog/internal/protocol/wire"

// While the receive buffer is full, the Host may withhold live prepares in a spool and deliver them later. They then
// take the path of any delayed prepare: the log stays contiguous, and only its synced part is acknowledged or reported
// in a view change. The spool may lose any of them. See journal/251-catching-up-under-load.md.

// liveBufferDivisor gives the part of Limits.RepairBufferBytes for live prepares. Repair responses use the rest.
const liveBufferDivisor = 4

// SpoolStart identifies the first prepare in the spool. It is zero if the spool is empty.
type SpoolStart struct {
	Op, Offset uint64
}

// SetSpoolStart makes repair fetch only the ops before start.
func (r *Replica) SetSpoolStart(start SpoolStart) { r.repair.spoolStart = start }

// IsReceiveBufferFull reports whether further live prepares should be spooled.
func (r *Replica) IsReceiveBufferFull() bool {
	return r.repair.bufferedBytes >= r.Limits.RepairBufferBytes/liveBufferDivisor
}

// CanReceiveSpooled reports whether the first prepares in the spool fit the receive buffer or the log.
func (r *Replica) CanReceiveSpooled() bool {
	return !r.IsReceiveBufferFull() ||
		r.repair.spoolStart.Op <= r.repair.matchOp+1 && r.log.getUnsyncedBytes() < r.Limits.UnsyncedBytes
}

// ReceiveSpooled takes the prepare of a wire.PeerPrepare message that HandleMessage has accepted without it.
func (r *Replica) ReceiveSpooled(prepare *wire.Prepare) {
	if !r.IsPrimary() && !r.isHalted {
		r.bufferPrepare(bufferedPrepare{Prepare: prepare, source: prepare.GetPosition()})
		r.appendBufferedPrepares()
	}
}
