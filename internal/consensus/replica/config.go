package replica

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/palomar-seats/packlog/internal/consensus/vsr"
	"github.com/palomar-seats/packlog/internal/execution/executor"
	"github.com/palomar-seats/packlog/internal/execution/system"
	"github.com/palomar-seats/packlog/internal/node/defaults"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/arraystore"
)

// Limits are the bounds and the packing policy of a Replica. Byte counts are decoded sizes unless
// stated otherwise.
type Limits struct {
	Protocol vsr.Limits

	// PrepareBytes bounds a prepare with its header. It must fit the largest pack of any gateway.
	PrepareBytes int
	// PipelineDepth is the number of uncommitted prepares from which the primary accumulates packs.
	PipelineDepth int
	// PipelineInterval is the age of the last prepare at which another may exceed PipelineDepth, so the depth grows
	// with the round trip. No timer waits for it.
	PipelineInterval time.Duration
	// BusyPrepareBytes is the size up to which packs accumulate while a prepare waits for the primary's execution.
	BusyPrepareBytes int
	// PipelineBytes bounds the prepares that the primary has created and a majority has not executed.
	PipelineBytes uint64
	// UncommittedBytes is the stored size of the uncommitted prepares from which the primary creates no more. It is
	// below the backlog at which a link drops messages, so a slow link that the majority needs loses no prepare.
	UncommittedBytes int
	// WindowBytes is shared equally among the gateways for their unanswered packs, down to
	// MinWindowBytes each.
	WindowBytes, MinWindowBytes int

	// LogWriteCount bounds the log writes in flight. One is always allowed.
	LogWriteCount int

	// SpeculativeExecution makes the replica execute a prepare before it is committed.
	SpeculativeExecution bool
	// StagedExecutionBytes is the execution backlog from which each stage has its own thread.
	StagedExecutionBytes uint64
	// ReplayTime is the execution time after which the primary adds a checkpoint, but not within
	// MinCheckpointInterval of the last one. A backup skips no shorter replay (replay_skip.go).
	ReplayTime, MinCheckpointInterval time.Duration
	// AddedCheckpointBytesPerSecond, if not 0, extends MinCheckpointInterval after a large checkpoint, so that the
	// added ones write at most this on average (journal/5140-disk-bandwidth.md).
	AddedCheckpointBytesPerSecond int64

	// FanOut makes the primary ask the gateways to send their packs to the backups too.
	FanOut bool
	// PackCacheBytes bounds the stored size of the fan-out packs that no prepare has referred to yet.
	PackCacheBytes int
	// FanOutDelay is how long a backup waits for a fan-out pack before it asks the primary for it.
	FanOutDelay time.Duration

	// SpoolBytes bounds Config.SpoolFile.
	SpoolBytes int64
	// TransferTicks bounds the wait for a response during state transfer.
	TransferTicks int
	// TransferChunkCount is the number of checkpoint chunks in one request.
	TransferChunkCount int
}

// GetDefaultLimits returns the production limits.
func GetDefaultLimits() Limits {
	return Limits{
		Protocol:              vsr.GetDefaultLimits(),
		PrepareBytes:          wire.MaxPrepareSize,
		PipelineDepth:         defaults.PipelineDepth,
		PipelineInterval:      500 * time.Microsecond,
		BusyPrepareBytes:      256 << 10,
		PipelineBytes:         32 << 20,
		UncommittedBytes:      15 << 20,
		WindowBytes:           64 << 20,
		MinWindowBytes:        256 << 10,
		LogWriteCount:         MaxLogWriteCount,
		SpeculativeExecution:  defaults.SpeculativeExecution,
		ReplayTime:            500 * time.Millisecond,
		MinCheckpointInterval: 4 * time.Second,
		StagedExecutionBytes:  1 << 20,
		PackCacheBytes:        64 << 20,
		FanOutDelay:           3 * time.Millisecond,
		SpoolBytes:            4 << 30,
		TransferTicks:         200,
		TransferChunkCount:    16,

		AddedCheckpointBytesPerSecond: 48 << 20,
	}
}

// Config is everything that a Replica is built from. The caller closes Storage and Store after it
// has discarded the Replica and the last job has finished.
type Config struct {
	// Index and InitialMembership are those of vsr.Config. Every index of a replica in this package is a slot.
	Index             int
	InitialMembership wire.Membership
	Limits            Limits
	// Random must be seeded differently at every start.
	Random *rand.Rand
	Logger *slog.Logger
	// Buffers belongs to the replica's thread. It may be nil.
	Buffers *wire.BufferPool
	// BootID is vsr.Config.BootID.
	BootID uint64
	// LastHistoryID is the last history that the replica has entered on this machine, or zero if that is unknown.
	LastHistoryID wire.HistoryID

	Storage   *storage.Storage
	Watermark storage.WatermarkStore
	SpoolFile SpoolFile
	// Store is empty, and holds all the state of Executor.
	Store    *arraystore.Store
	Executor *executor.Executor

	// EarlierResults is the last argument of RecordResults before this start. A replay must reproduce it.
	EarlierResults executor.ResultsRecord
	// ChecksLoggedResults makes it also reproduce the digest in the log that covers the highest op, if that is later.
	// Without it, RecordResults is first called when the replay has reached the head of the log.
	ChecksLoggedResults bool
	// RecordResults, if set, is called on the replica's thread before the results of a later op are published.
	RecordResults func(executor.ResultsRecord)

	// ObserveExecution, if set, is called on the replica's thread with each prepare that is executed
	// and committed. It must not keep the prepare's Bytes.
	ObserveExecution func(prepare *wire.Prepare)
	// ObserveSystemState, if set, is called by Open, and on the replica's thread whenever GetSystemState changes.
	ObserveSystemState func(*system.State)
	// ObserveResults, if set, is called on the replica's thread after the result packs of op have been sent.
	ObserveResults func(op uint64)
	// TryStartWrite, if set, may start one write to the log without a worker. If it returns true, the
	// result is later passed to Replica.CompleteWrite.
	TryStartWrite func(write *storage.LogWrite) bool
	// TimingReporter may be nil.
	TimingReporter TimingReporter
	// ChangeRecorder, if set, records the changes that Executor makes.
	ChangeRecorder ChangeRecorder
}

// ChangeRecorder is the change feed's view of execution.
type ChangeRecorder interface {
	// BeginApply and FinishApply enclose the execution of each prepare, on the executor's thread.
	// The prepare may be uncommitted, so FinishApply only returns its changes.
	BeginApply(header *wire.PrepareHeader)
	FinishApply(header *wire.PrepareHeader) (changes any)
	// PublishChanges takes those changes back, on the replica's thread, once the prepare is committed.
	PublishChanges(header *wire.PrepareHeader, changes any)
	// LimitChanges withholds the changes after head from consumers. digest is that of the results up to head. It is
	// called on the replica's thread, from Open on.
	LimitChanges(head *wire.PrepareHeader, digest uint64)
	// DiscardWithheldChanges removes the withheld changes. No execution may be in flight.
	DiscardWithheldChanges()
	// FlushChanges blocks until the changes that are not withheld are durable. It precedes the commit of each
	// checkpoint, after which a restart no longer executes them again. Its error cancels that checkpoint.
	FlushChanges() error
	// BeginHistory durably removes what is recorded of the ops after commonOp, which the history id may replace. It
	// runs on a worker, before the metadata names that history. Its error fails that write.
	BeginHistory(id wire.HistoryID, commonOp uint64) error
	// DiscardUncomparedOps durably removes what is derived from the log, which ends by lastOp and may have diverged. It
	// runs on a worker, before a peer's checkpoint replaces that log.
	DiscardUncomparedOps(lastOp uint64) error
	// GetRecordedForkID returns the last fork for which an earlier process has called BeginHistory, or zero.
	GetRecordedForkID() wire.HistoryID
}

// Worker is a worker that runs the stages given to it one at a time, in order.
type Worker int

// MaxLogWriteCount is the highest Limits.LogWriteCount.
const MaxLogWriteCount = 4

// The workers of a replica.
const (
	WorkerLog Worker = iota
	WorkerRead
	WorkerDecode
	WorkerApply
	WorkerEncode
	WorkerCheckpoint
	WorkerSpool
	// WorkerOverlappingLog and the workers after it take the log writes that start while WorkerLog is busy.
	WorkerOverlappingLog
	WorkerCount = WorkerOverlappingLog + MaxLogWriteCount - 1
)

// IsLog reports whether the worker writes the log.
func (l Worker) IsLog() bool { return l == WorkerLog || l >= WorkerOverlappingLog }

// JobStage is blocking work for one worker.
type JobStage struct {
	Worker Worker
	Run    func()
}

// Environment is the network, the clock and the threads of a Replica. No method calls the Replica
// before it returns. Messages may be lost, delayed, duplicated or reordered; their contents are
// immutable.
type Environment interface {
	SendToPeer(index int, message *wire.PeerMessage)
	// HasUnsentPrepares reports whether the bytes of a prepare given to SendToPeer may still be read.
	HasUnsentPrepares() bool
	// SendResult does not keep resultPack.
	SendResult(gateway uint64, resultPack []byte)
	SendStatus(gateway uint64, status wire.GatewayStatus)
	// GetTime returns a monotonic time and the wall clock in Unix nanoseconds.
	GetTime() (monotonic time.Duration, wall int64)
	// Submit queues each stage on its worker when the previous one has run, and then calls done on the
	// replica's thread. Jobs with the same workers complete in order.
	Submit(done func(), stages ...JobStage)
}
