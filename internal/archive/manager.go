package archive

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palomar-seats/packlog/internal/execution/executor"
	"github.com/palomar-seats/packlog/internal/execution/replay"
	"github.com/palomar-seats/packlog/internal/platform/lasterror"
	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

// maintenanceInterval is the delay before a failed task is repeated.
const maintenanceInterval = time.Second

// Options configures a Manager.
type Options struct {
	Source *replay.Source
	// FileSystem is the replica's data directory.
	FileSystem vfs.FileSystem
	// Executor is that of the replica.
	Executor *executor.Executor
	Logger   *slog.Logger

	// Archives is storage.Options.Archives.
	Archives []objectstore.Store
	// PeerArchives are the further stores of the other replicas. They need not exist on this machine.
	PeerArchives []objectstore.Store
	// ProposeEdit, if not nil, logs a result of FindDueEdit and waits for its commit.
	ProposeEdit func(context.Context, *catalog.Edit) error
	// ConnectPeers is nil for a replica that asks no peer.
	ConnectPeers PeerConnector
	// KeepsDataInLog is that of the packlog.Application.
	KeepsDataInLog bool
	// ArchiveBytesPerSecond paces the copy of a checkpoint to a store by sleeping. 0 is unlimited.
	ArchiveBytesPerSecond int64
	// ArchiveRetention is the age from which ops are pruned from Archives. 0 keeps them.
	ArchiveRetention time.Duration
	// RequestCheckpoint is required with ArchiveRetention. It has no effect on a backup.
	RequestCheckpoint func()

	// Tests and the simulator set the remaining fields.
	OpenStore func(url string) objectstore.Store
	GetTime   func() time.Time
}

// HasArchive reports whether the replica writes a store.
func (o *Options) HasArchive() bool { return len(o.Archives) > 0 }

func (o *Options) getArchiveURLs() (urls []string) {
	for _, store := range o.Archives {
		urls = append(urls, store.String())
	}
	return urls
}

// ApplyDefaults sets the optional fields that are nil.
func (o *Options) ApplyDefaults() {
	if o.OpenStore == nil {
		o.OpenStore = objectstore.Open
	}
	if o.GetTime == nil {
		o.GetTime = time.Now
	}
}

// Execution is what a Manager needs from the execution of the log on its replica.
type Execution struct {
	// GetCompleted returns the last prepare that is executed and committed.
	GetCompleted func() wire.PrepareHeader
	// GetLimitOp returns the last op whose results a majority has computed.
	GetLimitOp func() uint64
	// GetProgressChannel returns nil if op is completed, and otherwise a channel that the next completion closes.
	GetProgressChannel func(op uint64) <-chan struct{}
	// ReplayState computes the state after op from an earlier one. During visit, all its chunks are dirty.
	ReplayState func(op uint64, visit func(*replay.State) error) error
}

// Manager knows which ops one replica can replay from its data directory and from the stores of all replicas. It keeps
// each store of that replica sufficient for a replay of every required op. Its methods are safe for concurrent use.
//
// Only Start and StartRefill use goroutines and timers. The simulator calls the methods that they call.
type Manager struct {
	options   *Options
	execution Execution

	listing atomic.Pointer[replicaListing]
	// listSlot is a semaphore of capacity 1.
	listSlot chan struct{}
	// openStores holds the results of Options.OpenStore by URL. listSlot guards it.
	openStores map[string]objectstore.Store
	// hasListingFailed says that listing is outdated, because the last call of list has failed.
	hasListingFailed atomic.Bool
	lastError        lasterror.Value
	peerSurvey       atomic.Pointer[peerSurvey]

	corruptOps corruptRangeSet
	// corruptBases has the ops of the archived checkpoints whose corruption has failed a replay.
	corruptBases corruptRangeSet
	damaged      damagedObjectSet

	pruner   pruner
	refiller refiller
	editor   catalogEditor

	ctx        context.Context
	goroutines sync.WaitGroup
}

// NewManager keeps options, which must have their defaults. The background work ends with ctx.
func NewManager(ctx context.Context, options *Options, execution Execution) *Manager {
	m := &Manager{
		options: options, execution: execution, ctx: ctx, listSlot: make(chan struct{}, 1),
		openStores: map[string]objectstore.Store{},
	}
	m.damaged.loadKeys(options)
	m.pruner = pruner{
		manager: m, options: options, prunes: make([]storePrune, len(options.Archives)),
		erasures: make([]storeErasure, len(options.Archives)), baseHeads: map[Base]wire.PrepareHeader{},
	}
	m.refiller = refiller{manager: m, options: options}
	m.editor = catalogEditor{manager: m, options: options}
	return m
}

// Start precedes any concurrent use of m. It limits the duration of each call of a store, and proposes the due edits.
func (m *Manager) Start() {
	m.addTimeouts(m.ctx)
	m.goroutines.Go(m.editor.runCatalogEditor)
}

// StartRefill follows Start, and scrubs and refills the stores.
func (m *Manager) StartRefill() {
	m.goroutines.Go(func() { m.refiller.runRefiller(m.options.ConnectPeers) })
	m.goroutines.Go(m.runScrubber)
}

// Close follows the end of the context of NewManager. It gives the ops that the log archives at its close their base.
func (m *Manager) Close() {
	m.goroutines.Wait()
	m.logFailure("archiving a checkpoint", m.archiveBasesAtClose())
}

// Maintain lists the stores when that is due, archives checkpoints and applies the retention. One goroutine calls it.
func (m *Manager) Maintain(hasConsumers bool) {
	missing, _ := m.findMissingRanges()
	isListingUsed := hasConsumers || m.options.KeepsDataInLog || len(missing) > 0
	if err := m.maintainBases(m.ctx, isListingUsed); m.ctx.Err() == nil {
		m.logFailure("archiving a checkpoint", err)
		m.logFailure("pruning the archive", m.pruner.applyRetention())
	}
}

// FindDueEdit returns the next fact that this replica knows and the catalog lacks, or nil. One goroutine calls it.
func (m *Manager) FindDueEdit() (*catalog.Edit, error) { return m.editor.findDueEdit() }

// RefillStores copies the required ops that a store of this replica lacks from the other stores that it can read, and
// then from those of its peers. One goroutine calls it.
func (m *Manager) RefillStores(connectPeers PeerConnector) (hasFailed bool) {
	return m.refiller.refillStores(connectPeers)
}

// GetStatus returns the archive's part of a status, and the last errors of Maintain. It does not block.
func (m *Manager) GetStatus() (changestream.FeedStatus, error) {
	status := changestream.FeedStatus{Stores: m.getStoreStatuses()}
	status.MissingRanges, status.IsArchiveUnlisted = m.findMissingRanges()
	if err := cmp.Or(m.checkArchiveIsSet(), m.editor.catalogError.Get(), m.checkArchiveIsRecorded()); err != nil {
		status.CatalogError = err.Error()
	}
	return status, errors.Join(m.lastError.Get(), m.pruner.lastError.Get())
}

// IsListed reports whether the last listing has read every store that may have an op. It does not block.
func (m *Manager) IsListed() bool {
	listing := m.getListing()
	return !m.options.HasArchive() || !listing.time.IsZero() && listing.readErr == nil
}

func (m *Manager) getCompletedOp() uint64 { return m.execution.GetCompleted().Op }

func (m *Manager) logFailure(action string, err error) {
	if err != nil {
		m.options.Logger.Warn("a task of the archive failed", "task", action, "error", err)
	}
}
