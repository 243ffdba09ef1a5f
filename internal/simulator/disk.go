package simulator

import (
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

// disk is a replica's file system and what the simulator knows about it.
type disk struct {
	*vfs.MemoryFileSystem
	// images are earlier copies, to which a fault can roll the disk back.
	images []*vfs.MemoryFileSystem
	// crashKind is how the process ends at a scheduled CrashAtCall.
	crashKind stopKind

	// damageCount counts the rollbacks, erasures and corruptions. openedDamageCount is its value at
	// the last start, and repairedDamageCount its value at the last start that ended verified.
	damageCount, openedDamageCount, repairedDamageCount int
	wasVerified                                         bool
	// isAbandoned says that the operator has erased the disk since its last verification, outside the fault model.
	isAbandoned bool
	// abandonedDamageCount is the value of damageCount after the last call of abandonDisk.
	abandonedDamageCount int

	// syncedLog is the log as far as its bytes were seen synced: syncedLog[op] is a checksum, or
	// zero where the checkpoint stands in for the prepare.
	syncedLog    []wire.Checksum
	checkpointOp uint64
}

// isFaulty reports whether the disk may lack something that it has synced. Corruption can stay
// unnoticed until the next start, so only a verified restart ends the fault.
func (d *disk) isFaulty() bool { return d.repairedDamageCount < d.damageCount }

// isFaultyWithData reports whether the fault of the disk may be another than the erasure by abandonDisk.
func (d *disk) isFaultyWithData() bool {
	return d.isFaulty() && d.damageCount != d.abandonedDamageCount
}

// markOpened precedes each start, which examines all the damage that has happened so far.
func (d *disk) markOpened() {
	if !d.IsMisdirectionPending() {
		d.openedDamageCount = d.damageCount
	}
}

func (d *disk) markVerified() {
	d.wasVerified, d.isAbandoned, d.repairedDamageCount = true, false, d.openedDamageCount
}

func (d *disk) hasSynced(prepare *wire.Prepare) bool {
	return prepare.Op <= d.checkpointOp ||
		prepare.Op < uint64(len(d.syncedLog)) && d.syncedLog[prepare.Op] == prepare.Checksum
}

// recordSyncedState runs after every storage call that can change the log or the checkpoint. It
// takes the head from storage, but believes only the bytes that would survive a power loss.
func (n *replicaNode) recordSyncedState() {
	disk := &n.disk
	previousCheckpointOp := disk.checkpointOp
	disk.checkpointOp = 0
	if manifest := n.storage.Checkpoints.GetLatest(); manifest != nil {
		disk.checkpointOp = manifest.Head.Op
		n.getOwnOracle().checkCheckpoint(n, manifest)
	}
	if disk.checkpointOp < previousCheckpointOp {
		disk.syncedLog = nil // It is not valid up to previousCheckpointOp.
	}
	head := n.storage.Log.GetHead()
	disk.syncedLog = append(disk.syncedLog,
		make([]wire.Checksum, max(0, int(head.Op)+1-len(disk.syncedLog)))...)[:head.Op+1]
	for op, checksum := head.Op, head.Checksum; op > disk.checkpointOp && disk.syncedLog[op] != checksum; op-- {
		prepare := n.oracle.prepares[checksum]
		if prepare == nil || !disk.isFaulty() && !disk.ContainsSynced(prepare.Bytes) {
			failf("P1: the log of %s includes op %d with checksum %s, whose bytes are not synced", n.name, op, checksum)
		}
		disk.syncedLog[op], checksum = checksum, prepare.Parent
	}
	n.oracle.checkDurability()
}
