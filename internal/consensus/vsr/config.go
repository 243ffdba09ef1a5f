package vsr

import (
	"math/rand/v2"
	"time"

	"github.com/palomar-seats/packlog/internal/consensus/clock"
	"github.com/palomar-seats/packlog/internal/node/defaults"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// TickInterval is how often the owner of a Replica calls Tick. Timeouts count ticks, and a missed
// tick is not made up for, so a replica that was itself paused does not suspect its peers.
const TickInterval = clock.TickInterval

// Limits are the timeouts and memory bounds of a Replica. Byte counts are differences of
// wire.PrepareHeader.Offset unless stated otherwise.
type Limits struct {
	// HeartbeatTicks is the longest time without a message to each peer.
	HeartbeatTicks int
	// RetryTicks is the interval at which an unanswered request is repeated.
	RetryTicks int
	// FailureTicks is the silence after which a peer is no longer live. The echo timeout, after which a backup votes
	// against its primary, lies between MinFailureTicks and FailureTicks (package failuredetector).
	MinFailureTicks, FailureTicks int
	// ViewChangeTicks bounds a view change. It grows with each one that times out.
	ViewChangeTicks int
	// StallTicks is how long a primary may fail to commit before it steps down.
	StallTicks int
	// RepairTicks bounds the wait for a repair response.
	RepairTicks int

	// MinPrepareBytes is what the smallest prepare adds to the offset: its cost on disk and in memory.
	MinPrepareBytes uint64
	// CheckpointIntervalBytes is the distance between checkpoints.
	CheckpointIntervalBytes uint64
	// CacheBytes bounds the committed and synced prepares that stay in memory.
	CacheBytes uint64
	// UnsyncedBytes bounds the prepares that wait for the disk.
	UnsyncedBytes uint64
	// WriteBytes bounds the log writes in flight.
	WriteBytes uint64
	// MaxPrimaryLagBytes is the execution lag at which a replica lets another become primary.
	MaxPrimaryLagBytes uint64
	// RepairResponseBytes bounds the stored size of one repair response.
	RepairResponseBytes int
	// RepairBufferBytes bounds the stored size of the prepares that wait for their parents.
	RepairBufferBytes int
	// KeepsDataInLog makes the replica fetch every op that a peer can serve, however long that takes.
	KeepsDataInLog bool
	// HasArchive says that the change feed can replay the ops that no replica's log has.
	HasArchive bool
	// MarksEventChanges makes a primary set wire.PrepareEventChanges.
	MarksEventChanges bool

	// RulesVersions are those of the build. Tests set them to run a rolling upgrade.
	RulesVersions wire.RulesVersionRange
}

// GetDefaultLimits returns the production limits.
func GetDefaultLimits() Limits {
	return Limits{
		HeartbeatTicks:          1,
		RetryTicks:              4,
		MinFailureTicks:         int(defaults.MinFailureTimeout / TickInterval),
		FailureTicks:            int(defaults.FailureTimeout / TickInterval),
		ViewChangeTicks:         50,
		StallTicks:              300,
		RepairTicks:             100,
		MinPrepareBytes:         4 << 10,
		CheckpointIntervalBytes: defaults.CheckpointIntervalBytes,
		CacheBytes:              32 << 20,
		UnsyncedBytes:           256 << 20,
		WriteBytes:              8 << 20,
		MaxPrimaryLagBytes:      64 << 20,
		RepairResponseBytes:     1 << 20,
		RepairBufferBytes:       128 << 20,
		RulesVersions:           wire.GetSupportedRulesVersions(),
	}
}

// Config identifies a Replica.
type Config struct {
	// Index is the slot of this replica. Every index in this package is a slot.
	Index int
	// InitialMembership is that with which this replica would begin a history. It has the ID of Index.
	InitialMembership wire.Membership
	Limits            Limits
	// Random draws the incarnation and the nonces. Its seed must differ at every start.
	Random *rand.Rand
	// Buffers, which may be nil, provides the memory of new prepares.
	Buffers *wire.BufferPool
	// BootID identifies the monotonic clock of Host.GetTime across restarts. 0 says that the clock is new.
	BootID uint64
}

// DiskState is what a replica found on its disk.
type DiskState struct {
	Metadata wire.ReplicaMetadata
	// Committed is the last prepare that is known to be committed, and Suffix is the log after it.
	Committed wire.PrepareHeader
	Suffix    []*wire.Prepare
	// HasWatermark says that the disk reaches the watermark, so it has forgotten nothing of its generation.
	HasWatermark bool
	// WatermarkView is the view of this machine's watermark, also if the disk is sealed, or 0.
	WatermarkView uint64
	// HasSeal says that the disk is sealed and reaches Metadata.Seal. It excludes HasWatermark.
	HasSeal bool
	// StoredSeal is set if the disk has neither, but reaches the last Host.StoreSeal.
	StoredSeal StoredSeal
}

// StoredSeal is a seal that a kill has left only in the machine's memory.
type StoredSeal struct {
	wire.StopSeal
	// Generation is the sealed one. If the disk has another, that is the claim of the start from this seal.
	Generation uint64
}

// Host provides the network, the clocks and the disk of a Replica. No method calls the Replica before it returns. Disk
// operations complete in order, except that WriteMetadata may overtake the others on a full disk. If one fails, the
// Host discards the Replica without calling done.
type Host interface {
	// Send may lose, delay, duplicate or reorder the message.
	Send(replica int, message *wire.PeerMessage)
	// GetTime returns a monotonic time and the wall clock in Unix nanoseconds.
	GetTime() (monotonic time.Duration, wall int64)
	// DescribeState sets OldestOp, ExecutedOffset, Checkpoint and PrimaryPathLength.
	DescribeState(state *wire.ReplicaState)
	// AppendLog writes and syncs consecutive prepares, which replace any logged from their first op on.
	AppendLog(prepares []*wire.Prepare, done func())
	// CanOverlapAppend reports whether another AppendLog would start before those in flight have completed.
	CanOverlapAppend() bool
	// IsLogAwaitingCheckpoint reports that the disk has no room for more repair until a checkpoint frees space.
	IsLogAwaitingCheckpoint() bool
	// ReleasePrepare reports that the Replica no longer refers to a committed and synced prepare.
	ReleasePrepare(prepare *wire.Prepare)
	// ResetLog discards the log, which continues after head, the head of a durable checkpoint.
	ResetLog(head wire.PrepareHeader)
	// ReadLog reads committed prepares from first on: as many as are readable, within the limits.
	ReadLog(first, last uint64, maxBytes int, done func([]*wire.Prepare))
	// WriteMetadata stores metadata durably.
	WriteMetadata(metadata wire.ReplicaMetadata, done func())
	// StoreWatermark records, outside the disk, what the disk must still hold after a restart.
	StoreWatermark(metadata *wire.ReplicaMetadata, durable wire.Position)
	// StoreSeal replaces the watermark with seal, the sealed metadata, and the claim of a start from it or 0.
	// StoreWatermark and DeleteWatermark discard them.
	StoreSeal(metadata *wire.ReplicaMetadata, seal wire.StopSeal, claim uint64)
	// DeleteWatermark makes the next start a recovery.
	DeleteWatermark()
	// RequestStateTransfer asks for a checkpoint, unless a transfer is under way. It ends with a call of
	// Replica.InstallCheckpoint or Replica.HandleStateTransferFailure.
	RequestStateTransfer(transfer StateTransfer)
	// IsTransferringState reports whether such a transfer is under way.
	IsTransferringState() bool
	// GetRecordedForkID returns the fork that the disk named outside its metadata at the start, or zero.
	GetRecordedForkID() wire.HistoryID
}
