package simulator

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/consensus/vsr"
	"github.com/palomar-seats/packlog/internal/execution/changefeed"
	"github.com/palomar-seats/packlog/internal/execution/system"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

const meanReopenDelay = 50 * time.Millisecond

// replicaNode is one replica's machine: its process, disk, watermark and clocks.
type replicaNode struct {
	buffers wire.BufferPool
	process
	// index is the slot of the replica, and id its member ID, or -1 if the slot has had no member.
	index, id int
	// listedMembership is that at the addition of a later member, or at the last abandonDisk.
	listedMembership wire.Membership
	disk             disk
	watermark        storage.MemoryWatermarkStore
	// formerMachines are those that the replica has moved away from, the latest last.
	formerMachines []machine
	machineClocks
	// maxRulesVersion, if not 0, is that of an injected build.
	maxRulesVersion wire.RulesVersion
	// isKeptStopped prevents restarts.
	isKeptStopped bool
	// isAwaitingFork prevents restarts until the next fork.
	isAwaitingFork bool
	// isImpaired is set from injectLastingFault to stopFaults.
	isImpaired  bool
	commitments commitments
	// isReplaced marks an old process. It is no longer among simulation.replicas.
	isReplaced bool
	oldProcess oldProcess

	incarnation
}

// incarnation is the state of one run of a replica process. It is zero while none runs.
type incarnation struct {
	core    *replica.Replica
	storage *storage.Storage
	feed    *changefeed.Feed
	role    replica.Role
	machine packlog.StateMachine
	// hasDamagedState is set by damageState.
	hasDamagedState bool
	// workerTimes and completionTimes keep the stages and the completions of each worker in order.
	workerTimes, completionTimes [replica.WorkerCount]time.Duration
	gatewayLinks                 map[uint64]*endpoint
	isFlushScheduled             bool
	isRepairPending              bool
	isStopping                   bool
	recoveryCount                uint64
	// hasWatermark is the last observed state. isWatermarkExpected says that no peer can refute it.
	hasWatermark, isWatermarkExpected bool
	// mayBeSuperseded says that the old process of this replica has claimed a new generation.
	mayBeSuperseded bool
	// watermarkGeneration is that of the watermark at the start.
	watermarkGeneration uint64
	// sealedGeneration is that of the disk at the start, or the one before it if that continues a sealed start.
	sealedGeneration uint64
	// sentResults holds the result packs of the prepare whose execution is being completed.
	sentResults [][]byte
	executions  executionRecord
}

// start opens the disk and runs the replica. If an injected fault prevents that, it tries again later.
func (n *replicaNode) start() {
	if n.isRunning || n.isKeptStopped || n.isAwaitingFork || n.id < 0 {
		return
	}
	n.tracef("%s starts", n.name)
	watermark, hadWatermark := n.watermark.Load()
	n.isRunning = true
	n.disk.markOpened()
	n.startMonotonicClock()
	n.upgradeBuild()
	if err := n.openCore(); err != nil || n.disk.HasCrashed() {
		n.handleFailure(err)
		return
	}
	n.loadRegions()
	_, n.hasWatermark = n.watermark.Load()
	n.watermarkGeneration = watermark.Generations[n.index]
	n.isWatermarkExpected = hadWatermark && !n.disk.isFaulty() && !n.isEarlierHistory(n.storage.GetHistoryID()) &&
		watermark.Generations[n.index] >= n.commitments.highestGeneration
	if hadWatermark && !n.disk.isFaulty() && !n.hasWatermark {
		failf("%s has an intact disk, but does not reach its watermark", n.name)
	}
	if damage := n.storage.Recovered.Damage; damage != nil {
		n.counters[CounterDetectedDamage]++
		if !n.disk.isFaulty() {
			failf("%s reports damage on an intact disk: %s", n.name, damage.Reason)
		}
	}
	n.recordSyncedState()
	n.sealedGeneration = n.storage.Recovered.Metadata.Generations[n.index]
	if seal, exists := n.watermark.LoadSeal(); exists && seal.Claim == n.sealedGeneration {
		n.sealedGeneration = seal.Generations[n.index]
	}
	n.commitments.startView, n.commitments.startGeneration = n.oracle.highestView, n.commitments.lastVerifiedGeneration
	n.observeRole()
	n.post(time.Duration(n.random.Int64N(int64(vsr.TickInterval))), n.tick)
	for _, peer := range n.replicas {
		if peer != n {
			n.notifyPeer(peer, (*replica.Replica).HandlePeerConnect)
			peer.notifyPeer(n, (*replica.Replica).HandlePeerConnect)
		}
	}
	n.flush()
}

func (n *replicaNode) openCore() (err error) {
	parameters := &n.parameters
	identity := storage.Identity{ClusterID: clusterID, ReplicaIndex: n.id, ReplicaCount: parameters.replicaCount}
	options := parameters.storage
	options.Archives = n.getArchives()
	options.Secret, options.DecodeCatalog = n.random.Uint64(), system.DecodeCatalog
	var fileSystem vfs.FileSystem = n.disk.MemoryFileSystem
	if parameters.wrapDisk != nil {
		fileSystem = parameters.wrapDisk(n)
	}
	if n.storage, err = storage.Open(fileSystem, identity, options); err != nil {
		return err
	}
	config := replica.Config{
		Index:             n.index,
		InitialMembership: n.getInitialMembership(),
		Limits:            parameters.replica,
		Random:            rand.New(rand.NewPCG(n.random.Uint64(), 0)),
		Logger:            n.newLogger(),
		Buffers:           &n.buffers,
		BootID:            n.bootID,
		Storage:           n.storage,
		Watermark:         &n.watermark,
		SpoolFile:         n.newSpoolFile(),
		ObserveExecution:  n.observeExecution,
	}
	config.Limits.Protocol.RulesVersions.Max = n.getMaxRulesVersion()
	state := n.newState()
	state.Executor.RandomizeSchedule(n.takeScheduleSeed())
	n.machine = state.Machine
	if err := n.openFeed(state.Executor); err != nil {
		return err
	}
	config.Store, config.Executor, config.ChangeRecorder = state.Store, state.Executor, n.feed
	config.ObserveResults, config.ChecksLoggedResults = n.observeResults, parameters.losesOps()
	n.gatewayLinks = map[uint64]*endpoint{}
	n.core, err = replica.Open(config, n)
	return err
}

func (n *replicaNode) newLogger() *slog.Logger {
	if n.trace == nil {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(n.trace,
		&slog.HandlerOptions{ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
			if attribute.Key == slog.TimeKey {
				return slog.String("node", n.name)
			}
			return attribute
		}}))
}

// stopKind says how a replica process ends.
type stopKind string

const (
	// stopClose closes the storage first.
	stopClose stopKind = "close"
	// stopKill leaves unsynced writes visible.
	stopKill stopKind = "kill"
	// stopPowerLoss loses the watermark and a random part of the unsynced writes.
	stopPowerLoss stopKind = "power loss"
)

func (n *replicaNode) stop(kind stopKind) {
	n.tracef("%s stops: %s", n.name, kind)
	if n.core != nil {
		n.counters.addReplicaStatus(n.core.GetStatus())
	}
	if kind == stopClose && n.feed != nil {
		n.feed.Close()
	}
	if kind == stopClose && n.storage != nil {
		_ = n.storage.Close() // An injected fault may fail it.
	}
	for _, peer := range n.replicas {
		if peer != n && n.isRunning && kind != stopPowerLoss {
			n.notifyDisconnect(peer)
		}
	}
	n.terminate(kind == stopPowerLoss)
	n.incarnation = incarnation{}
	if kind == stopPowerLoss {
		n.bootID = 0
		n.disk.LosePower()
		n.watermark.Delete()
	} else {
		n.disk.RestartProcess()
	}
}

// notifyPeer tells peer, after the network delay, about a change of its link with this replica.
func (n *replicaNode) notifyPeer(peer *replicaNode, handle func(core *replica.Replica, index int)) {
	if peer.isRunning && !n.network.isBlocked[n.node][peer.node] {
		peer.post(n.drawDelay(n.network.meanDelay), func() {
			handle(peer.core, n.index)
			peer.finishCall()
		})
	}
}

func (n *replicaNode) notifyDisconnect(peer *replicaNode) {
	n.notifyPeer(peer, (*replica.Replica).HandlePeerDisconnect)
}

// handleFailure restarts a replica that an injected fault has stopped. Any other failure is a violation.
func (n *replicaNode) handleFailure(err error) {
	n.tracef("%s fails: %v", n.name, err)
	kind := stopClose
	switch {
	case n.disk.HasCrashed():
		n.counters[CounterCrashInStorageCall]++
		kind = n.disk.crashKind
	case errors.Is(err, vfs.ErrSyncFailed):
		n.counters[CounterFailedSync]++
	case errors.Is(err, vfs.ErrNoSpace) && n.core == nil:
	case errors.Is(err, wire.ErrUnknownRules) && n.isReplaced:
	case errors.Is(err, replica.ErrReopen) && n.disk.isFaulty():
		n.counters[CounterReopen]++
	case errors.Is(err, replica.ErrDiverged) && n.hasDamagedState:
		n.outvotedCount++
	case errors.Is(err, replica.ErrRemoved) && !n.isMember():
		n.stop(kind)
		return
	default:
		failf("%s fails: %v", n.name, err)
	}
	n.stop(kind)
	n.schedule(n.drawDelay(meanReopenDelay), n.start)
}

func (n *replicaNode) tick() {
	n.post(vsr.TickInterval, n.tick)
	n.core.Tick()
	n.repeatBootstrap()
	n.finishCall()
}

func (n *replicaNode) handlePeerFrame(data []byte) {
	frame, _, err := wire.ParseLinkFrame(data)
	requireNoError(err, "parse a link frame")
	message, err := n.buffers.ParsePeerMessage(frame.Payload)
	requireNoError(err, "parse a peer message")
	if n.isCutByOperator(message) {
		return
	}
	if n.trace != nil {
		n.tracef("%s receives %s", n.name, describeMessage(message))
	}
	n.core.HandlePeerMessage(message)
	n.sentResults = n.sentResults[:0] // A relayed result belongs to no execution here. Its client checks it.
	n.finishCall()
}

// finishCall follows each call of the core. Sometimes it lets further calls precede the ProcessPendingWork.
func (n *replicaNode) finishCall() {
	switch {
	case n.isFlushScheduled:
	case n.drawChance(n.parameters.lateFlushProbability):
		n.isFlushScheduled = true
		n.post(n.drawDelay(n.network.meanDelay), n.flush)
	default:
		n.flush()
	}
}

func (n *replicaNode) flush() {
	n.isFlushScheduled = false
	n.core.ProcessPendingWork()
	if err := n.core.GetFailure(); err != nil {
		n.handleFailure(err)
	} else {
		n.executions.recordSubmission(n.core.GetSubmittedPosition())
		n.observeCommit()
		n.observeWatermark()
		n.observeRole()
		n.observeRepair()
	}
}

// observeWatermark checks that a mere restart needs no recovery.
func (n *replicaNode) observeWatermark() {
	if !n.hasWatermark || n.role.Status != wire.StatusRecovering {
		return
	}
	_, n.hasWatermark = n.watermark.Load()
	if n.hasWatermark {
		return
	}
	if n.isWatermarkExpected && !n.mayBeSuperseded && !n.hasEpochEndedWatermark() {
		failf("%s has an intact disk and its latest generation, but deletes its watermark", n.name)
	}
}

func (n *replicaNode) observeRole() {
	role, previous := n.core.GetRole(), n.role
	if role == previous {
		return
	}
	n.role = role
	n.tracef("%s has status %s in view %d, primary %t", n.name, role.Status, role.View, role.IsPrimary)
	switch wasVerified := previous.Status > wire.StatusRecovering; {
	case role.Status != wire.StatusRecovering && !wasVerified:
		n.observeVerification()
	case role.Status == wire.StatusRecovering && wasVerified:
		n.observeLostVerification()
	}
}

func (n *replicaNode) observeVerification() {
	recoveryCount := n.core.GetStatus().RecoveryCount
	hasRecovered := recoveryCount > n.recoveryCount
	n.recoveryCount, n.isRepairPending = recoveryCount, false
	if n.isEarlierHistory(n.storage.GetHistoryID()) {
		return
	}
	if !hasRecovered && !n.hasWatermark {
		n.oracle.checkSealedStart(n)
	}
	if hasRecovered || !n.hasWatermark {
		n.recordRecovery()
	}
	n.isRepairPending = true
	n.oracle.checkVerification(n, hasRecovered)
}

// observeRepair ends a disk fault once the replica reports its verification to the operator.
func (n *replicaNode) observeRepair() {
	if n.isRepairPending && n.core.IsVerified() {
		n.isRepairPending = false
		n.disk.markVerified()
		n.oracle.checkDurability()
	}
}

func (n *replicaNode) observeExecution(prepare *wire.Prepare) {
	if n.trace != nil {
		n.tracef("%s executes op %d of view %d", n.name, prepare.Op, prepare.View)
	}
	n.getOwnOracle().checkExecution(n, prepare)
	n.checkRollbackCount(prepare)
}

func (n *replicaNode) observeResults(op uint64) {
	n.getOwnOracle().checkResults(n, op, n.sentResults)
	n.sentResults = n.sentResults[:0]
}
