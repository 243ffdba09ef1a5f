package server

import (
	"cmp"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/consensus/vsr"
	"github.com/palomar-seats/packlog/internal/execution/changefeed"
	"github.com/palomar-seats/packlog/internal/execution/executor"
	"github.com/palomar-seats/packlog/internal/execution/replay"
	"github.com/palomar-seats/packlog/internal/execution/system"
	"github.com/palomar-seats/packlog/internal/network/eventloop"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/arraystore"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

// checkpointBytesPerSecond leaves most of the disk to the log.
const checkpointBytesPerSecond = 256 << 20

// replicaHost runs one incarnation of a replica core on an event loop. It is the core's
// replica.Environment.
type replicaHost struct {
	// systemState is replica.Replica.GetSystemState, for other goroutines.
	systemState atomic.Pointer[system.State]

	*workerPool
	options           ReplicaNodeOptions
	configurationHash uint64
	clock             *bootClock
	loop              *eventloop.Loop
	storage           *storage.Storage
	spoolFile         *vfs.TemporaryFile
	resultsFile       *resultsFile
	store             *arraystore.Store
	core              *replica.Replica
	history           *replay.Source
	feed              *changefeed.Feed
	feedStripes       changestream.StripeRegistry
	// machine may be read only through core.ReadState, or as a nameFinder.
	machine packlog.StateMachine
	// appender is nil if the kernel offers no AIO.
	appender *storage.AsyncAppender
	// submissionTime is the time at which the running call of appender.TryStart began, or 0.
	submissionTime atomic.Int64
	nextTickTime   time.Duration
	logged         replica.Role

	descriptors descriptorBudget
	// peers is indexed by slot, and has links for the other members of membership.
	peers                  [wire.MaxMemberCount]peerLinks
	membership             wire.Membership
	regions                wire.Regions
	links                  map[linkKey]*inboundLink
	anonymousLinks         []*inboundLink
	tick, linkTimeoutTicks int
	nextKeepAliveTime      time.Duration
	credentialsGeneration  uint64
	lastRefusal            string
	receivedMessageCount   atomic.Uint64
	scratch                []byte
	buffers                wire.BufferPool
}

// openReplicaHost loads the data directory and listens on the peer port.
func openReplicaHost(options ReplicaNodeOptions) (_ *replicaHost, err error) {
	cluster := options.Cluster
	h := &replicaHost{
		options:           options,
		clock:             newBootClock(),
		spoolFile:         vfs.NewTemporaryFile(cluster.GetDataDirectory(options.Index)),
		configurationHash: cluster.ComputeConfigurationHash() + uint64(cluster.GetInitialReplicaCount()),
		links:             map[linkKey]*inboundLink{},
		linkTimeoutTicks:  getLinkTimeoutTicks(cluster),
	}
	defer func() {
		if err != nil {
			h.close()
		}
	}()
	if h.descriptors, err = readDescriptorBudget(true); err != nil {
		return nil, err
	}
	if h.loop, err = eventloop.NewLoop(eventloop.LoopOptions{IsBusyPolling: cluster.Replica.BusyPoll}); err != nil {
		return nil, err
	}
	if h.workerPool, err = startWorkers(h.loop, cluster.Replica.PinExecution); err != nil {
		return nil, err
	}
	if err := h.openCore(); err != nil {
		return nil, err
	}
	h.feed.Start()
	h.feed.Archive.StartRefill()
	h.loop.SetIterationHook(h.runIteration)
	node := cluster.Replicas[options.Index]
	_, err = h.loop.Listen(node.GetListenAddress(node.PeerAddress), eventloop.ListenOptions{
		SocketOptions:      eventloop.SocketOptions{IsNodeLink: true},
		TLS:                options.Credentials.NewPeerListenerTLSConfig(),
		HandshakeTimeout:   linkHelloTimeout,
		IsPermitted:        newOwnerFilter(cluster, options.Logger),
		MaxConnectionCount: maxInboundLinkCount,
	}, h.acceptLink)
	return h, err
}

func (h *replicaHost) openCore() (err error) {
	options := h.options
	// storage.Open converts the directory of an earlier release, so NewState and Reserve, which can fail, run first.
	state, err := replay.NewState(options.Application, options.Cluster.Limits)
	if err != nil {
		return err
	}
	if err := state.Store.Reserve(state.Store.ExpectSnapshots); err != nil {
		return err
	}
	h.store, h.machine = state.Store, state.Machine
	h.storage, err = storage.Open(options.FileSystem, replay.GetIdentity(options.Cluster, options.Index),
		storage.Options{
			RetentionBytes:           int64(options.Cluster.RetentionBytes),
			Archives:                 options.Archives,
			DecodeCatalog:            system.DecodeCatalog,
			KeepsUnarchivedOps:       options.Application.KeepsDataInLog && !options.Cluster.DeleteUnarchivedEvents,
			RecyclesUnarchivedOps:    options.Cluster.DeleteUnarchivedEvents,
			UseGoroutines:            true,
			ObserveHistory:           func(id wire.HistoryID) { writeHistoryRecord(&options, id) },
			CheckpointBytesPerSecond: checkpointBytesPerSecond,
			Watermark:                options.Watermark,
		})
	if err != nil {
		return err
	}
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // It never fails.
	if err := h.openFeed(state.Executor); err != nil {
		return err
	}
	directory := options.Cluster.GetDataDirectory(options.Index)
	isLogEmpty := h.storage.Log.GetHead().Op == 0
	h.resultsFile, err = openResultsFile(directory, isLogEmpty, h.loops[replica.WorkerSpool], options.Logger)
	if err != nil {
		return err
	}
	h.history.GetResultsRecord = h.getAgreedResults
	if h.appender, err = storage.NewAsyncAppender(h.loop.GetWakeDescriptor()); err != nil {
		options.Logger.Warn("log writes take a worker thread, because the kernel offers no AIO", "error", err)
	} else if options.Cluster.Replica.PinExecution {
		h.appender.AllowLargeWrites()
	}
	h.core, err = replica.Open(replica.Config{
		Index:             wire.GetSlot(options.Index),
		InitialMembership: options.Cluster.GetMembership(),
		Limits:            getReplicaLimits(options.Cluster, options.Application),
		Random:            rand.New(rand.NewChaCha8(seed)),
		Logger:            options.Logger,
		Buffers:           &h.buffers,
		BootID:            h.clock.id,
		LastHistoryID:     readHistoryRecord(&options),
		Storage:           h.storage,
		Watermark:         options.Watermark,
		SpoolFile:         h.spoolFile,
		Store:             h.store,
		Executor:          state.Executor,
		EarlierResults:    h.resultsFile.getRecord(),
		RecordResults:     h.resultsFile.setRecord,
		TimingReporter:    h,
		ChangeRecorder:    h.feed,
		TryStartWrite:     h.tryStartWrite,

		ChecksLoggedResults: !h.resultsFile.wasAbsent,
		ObserveSystemState:  h.systemState.Store,
	}, h)
	return err
}

// getAgreedResults returns the zero record while the state is known to have diverged, so that a corrected build can
// restore a backup of that state.
func (h *replicaHost) getAgreedResults() executor.ResultsRecord {
	if h.core.CheckAgreement() != nil {
		return executor.ResultsRecord{}
	}
	return h.resultsFile.getRecord()
}

func getReplicaLimits(cluster *config.Cluster, application *packlog.Application) replica.Limits {
	tuning, limits := cluster.Replica, replica.GetDefaultLimits()
	failureTicks := int(time.Duration(tuning.FailureTimeout) / vsr.TickInterval)
	limits.Protocol.FailureTicks = failureTicks
	limits.Protocol.MinFailureTicks = int(time.Duration(tuning.GetMinFailureTimeout()) / vsr.TickInterval)
	limits.Protocol.ViewChangeTicks = max(limits.Protocol.ViewChangeTicks, 2*failureTicks)
	limits.Protocol.StallTicks = max(limits.Protocol.StallTicks, 2*failureTicks)
	limits.Protocol.CheckpointIntervalBytes = uint64(min(tuning.CheckpointIntervalBytes, cluster.RetentionBytes/2))
	limits.PipelineDepth, limits.SpeculativeExecution = tuning.PipelineDepth, tuning.SpeculativeExecution
	limits.Protocol.RulesVersions = wire.GetApplicationRulesVersions(application.RulesVersion)
	limits.Protocol.KeepsDataInLog = application.KeepsDataInLog
	limits.FanOut = cluster.GetReplication() == config.ReplicationFanOut
	return limits
}

// run returns nil after loop.Stop, and otherwise the failure of the core. A panic skips close, which runs
// queued work.
func (h *replicaHost) run() error {
	err := cmp.Or(h.loop.Run(), h.core.GetFailure())
	if errors.Is(err, executor.ErrResultsChanged) {
		h.feed.InvalidateChanges()
		err = fmt.Errorf("%w; start a build that gives the earlier results, or delete %s to accept the new ones",
			err, h.resultsFile.path)
	}
	if errors.Is(err, replica.ErrDiverged) {
		err = &divergenceError{err, h.computeRecentHashes()}
	}
	h.close()
	return err
}

func (h *replicaHost) close() {
	if h.loop != nil {
		h.loop.Close()
	}
	if h.core != nil {
		h.core.CancelCheckpoint()
	}
	if h.workerPool != nil {
		h.stop()
	}
	h.spoolFile.Clear()
	if h.appender != nil {
		h.appender.Close()
	}
	if h.core != nil {
		h.core.MarkFinalCommit()
	}
	if h.feed != nil {
		h.feed.Close()
	}
	if h.resultsFile != nil {
		h.resultsFile.close()
	}
	if h.storage != nil {
		if err := h.storage.Close(); err != nil {
			h.options.Logger.Warn("closing the data directory", "error", err)
		}
	}
	if h.store != nil {
		h.store.Close()
	}
}

func (h *replicaHost) runIteration(now time.Duration) time.Duration {
	if h.appender != nil {
		if isComplete, err := h.appender.Poll(); isComplete {
			h.core.CompleteWrite(err)
		}
	}
	if now >= h.nextTickTime {
		// Late ticks are not made up for: see vsr.TickInterval.
		h.nextTickTime = max(h.nextTickTime+vsr.TickInterval, now+vsr.TickInterval/2)
		h.core.Tick()
		h.maintainLinks(now)
		h.closeRevokedLinks()
	}
	h.core.ProcessPendingWork()
	if role := h.core.GetRole(); role != h.logged {
		h.logged = role
		h.options.Logger.Info("replica status", "status", role.Status, "view", role.View, "is_primary", role.IsPrimary)
	}
	if h.core.GetFailure() != nil {
		h.loop.Stop()
	}
	return h.nextTickTime
}

// GetTime implements replica.Environment.
func (h *replicaHost) GetTime() (time.Duration, int64) {
	monotonic, wall := h.clock.getTime()
	if h.options.GetWallClockError != nil {
		wall += int64(h.options.GetWallClockError())
	}
	return monotonic, wall
}
