// Package replica joins the replication protocol, storage and execution. Like the protocol, it has
// no I/O, clock, goroutine or global randomness: the server and the simulator give it an Environment.
package replica

import (
	"errors"
	"time"

	"github.com/palomar-seats/packlog/internal/consensus/vsr"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// gatewayHeartbeatTicks is the longest time without a status message to each gateway.
const gatewayHeartbeatTicks = 5

// expectedBytesPerSession is what a client logs in half a minute of an on-sale.
const expectedBytesPerSession = 64 << 10

var (
	// ErrReopen marks a failure that a new Replica on the same storage repairs from its peers.
	ErrReopen = errors.New("the replica's own data is damaged")
	// ErrDiverged means that the state differs from that of the other replicas at the same op.
	ErrDiverged = errors.New("the state has diverged")
)

// Replica is one replica of the log. It routes each input to the component that owns the affected state. One thread
// calls its methods and the callbacks of Environment.Submit, and calls ProcessPendingWork after each series of those
// calls.
type Replica struct {
	Config
	*coreContext
	protocol   *vsr.Replica
	monitor    protocolMonitor
	comparison stateComparison
	standbyLag standbyLag

	gateways  gatewayTable
	forwarder packForwarder
	builder   prepareBuilder
	systemOps systemOpQueue
	catalog   catalogPublisher
	sender    prepareSender
	assembler prepareAssembler
	spool     prepareSpool

	writer         diskWriter
	reader         diskReader
	execution      executionPipeline
	publisher      resultPublisher
	stateReader    stateReader
	checkpoints    checkpointManager
	coordinator    checkpointCoordinator
	blockedLog     blockedLogState
	salvage        salvageState
	logDiscard     logDiscardState
	transfer       stateTransfer
	transferSource stateTransferSource
	catchUp        catchUpCheckpoint

	// primaryTransferView is the last view that this replica has decided to end as its primary.
	primaryTransferView uint64
	// announcedCommit is the last commit that takeCommitAnnouncementDue has handled.
	announcedCommit uint64
	// nextAnnouncementTime is set by deferAnnouncements.
	nextAnnouncementTime time.Duration
	// followedMembership is the last one that followMembership has handled.
	followedMembership wire.Membership
	// followedHistoryID and peerIncarnations are those to which the peers' digests and state hashes belong.
	followedHistoryID wire.HistoryID
	peerIncarnations  [wire.MaxMemberCount]uint64
	// storedHistoryCommit is the last commit of this process in the history that its metadata on disk names.
	storedHistoryCommit uint64
}

// HandlePeerMessage takes a message from a peer, and keeps its slices.
func (r *Replica) HandlePeerMessage(message *wire.PeerMessage) {
	isAccepted := r.spool.deliverMessage(message)
	r.monitor.reportLostVerification()
	r.followMembership()
	r.followHistory()
	if !isAccepted {
		return
	}
	if err := r.checkPeerRules(message); err != nil {
		r.fail(err)
		return
	}
	r.followIncarnation(int(message.Sender), message.Incarnation)
	r.publisher.agreement.addSpeculation(int(message.Sender), message.Speculation)
	switch message.Type {
	case wire.PeerCompactPrepare:
		r.assembler.handleCompactPrepare(message)
	case wire.PeerRepairResponse:
		r.repairCorruptRecords(message)
	case wire.PeerRequestPacks:
		r.sender.handleRequestPacks(message)
	case wire.PeerPacks:
		r.assembler.handlePacks(message)
	case wire.PeerRequestManifest:
		r.transferSource.handleRequestManifest(message)
		r.releaseLog()
	case wire.PeerManifest:
		r.transfer.handleManifest(message)
	case wire.PeerRequestChunks:
		r.transferSource.handleRequestChunks(message)
	case wire.PeerChunks:
		r.transfer.handleChunks(message)
	case wire.PeerForwardedPack, wire.PeerForwardedResult:
		r.forwarder.handleForwardedMessage(message)
	case wire.PeerHeartbeat:
		r.forwarder.handleDeliveryProgress(message)
		r.publisher.handleHeartbeat(message)
	default:
	}
	r.assembler.assemblePrepares()
}

// GetIncarnation returns the wire.ReplicaState.Incarnation of this replica.
func (r *Replica) GetIncarnation() uint64 { return r.protocol.GetIncarnation() }

// GetPeerIncarnation returns that of the last message that a peer sent, or 0, and whether the peer is live.
func (r *Replica) GetPeerIncarnation(index int) (incarnation uint64, isLive bool) {
	state, isLive := r.protocol.GetPeerState(index)
	return state.Incarnation, isLive
}

// HandlePeerConnect reports that messages to a peer can now arrive.
func (r *Replica) HandlePeerConnect(index int) { r.protocol.HandleConnect(index) }

// HandlePeerDisconnect reports that a peer has closed a link.
func (r *Replica) HandlePeerDisconnect(index int) { r.protocol.HandleDisconnect(index) }

// Tick is called every vsr.TickInterval.
func (r *Replica) Tick() {
	r.tick++
	r.protocol.Tick()
	r.storeTimeEstimate()
	r.sender.updateLaggingMask(r.execution.applied.Offset)
	r.updateStandbyLag()
	r.forwarder.updatePath()
	if r.tick%gatewayHeartbeatTicks == 0 {
		r.gateways.broadcastStatus(r.getGatewayStatus())
	}
	r.writer.retryWriteOnFullDisk()
	r.writer.updateStallError()
	r.transferSource.expireLeases()
	r.releaseLog()
	r.Storage.Log.SetExpectedBytes(int64(r.execution.statistics.SessionCount) * expectedBytesPerSession)
	r.Storage.Log.MarkCommitted(r.protocol.GetCommittedHeader().GetPosition())
	if r.protocol.GetStatus() == wire.StatusNormal && !r.IsIsolated() {
		r.Storage.Log.ConfirmCommit()
	}
	r.updateCheckpointNeed()
	r.checkpointForBlockedLog()
	r.requestCorruptRecord()
	r.appendSalvagedPrepares()
	r.updateCatchUpCheckpoint()
	if !r.awaitsCatchUpCheckpoint() {
		r.transfer.skipLongReplay()
	}
	r.transfer.renewLease()
	r.transfer.expireRequests()
	r.transfer.refreshUncomparedLogs()
	r.compareCheckpoints()
	r.monitor.logFork()
	r.monitor.logHistoryWait()
	r.monitor.logCommitConflicts()
}

func (r *Replica) compareCheckpoints() {
	r.followHistory()
	r.comparison.recordConfirmation(r.checkpoints.confirmed)
	r.comparison.compareStateHashes(r.checkpoints.computed)
	r.confirmCopy()
	if r.comparison.agreement == agreementImpossible && r.tick%r.Limits.TransferTicks == 0 && r.hasIndirectPeer() {
		r.protocol.StepDown() // Another primary may reach an agreeing majority.
	}
	r.coordinator.handleTick()
	if r.publisher.isComparisonDue() {
		r.builder.prepareCheckpoint()
	}
	if r.tick%mismatchCheckpointTicks == 0 && !r.checkpoints.isOccupied() {
		hasMismatch := r.publisher.agreement.hasLiveMismatch() || r.comparison.hasLiveMismatch()
		hasCopy := r.comparison.findUnconfirmedCopies(r.protocol.GetPeerState) != 0
		r.comparison.retryComparison(r.protocol.GetHead().Offset, hasMismatch || hasCopy, r.builder.prepareCheckpoint)
	}
}

// hasIndirectPeer reports whether a peer hears a replica that this one does not reach.
func (r *Replica) hasIndirectPeer() bool {
	var heardMask, reachedMask wire.MemberSet = 0, 1 << r.index
	for index := range r.membership.Voters.IterateSlots {
		if state, _ := r.protocol.GetPeerState(index); index != r.index && r.protocol.IsPeerReachable(index) {
			heardMask, reachedMask = heardMask|state.LivePeerMask, reachedMask|1<<index
		}
	}
	return r.membership.CountVoters(heardMask&^reachedMask) > 0
}

// ProcessPendingWork acts on everything that happened since its last call.
func (r *Replica) ProcessPendingWork() {
	r.followMembership()
	r.followHistory()
	if r.failure != nil {
		return
	}
	if r.writer.spaceError != nil || r.comparison.agreement == agreementOutnumbered {
		r.protocol.StepDown()
	}
	r.assembler.assemblePrepares()
	r.spool.processBatches(r.writer.spaceError != nil)
	r.execution.publishCommitted()
	r.announceWeightHint()
	r.publishCatalog()
	r.publisher.publishAgreed()
	r.continuePrimaryTransfer()
	r.systemOps.failProposalsOfOldView()
	r.builder.prepareSystemOps()
	if r.comparison.canAnswer() {
		r.builder.preparePacks()
	}
	r.protocol.ProcessPendingWork()
	r.monitor.logViewChange()
	r.announceRole()
	r.execution.executePrepares()
	r.announceProgress()
	r.checkpoints.isExecutionBehind.Store(r.execution.isPipelined())
	r.stateReader.advanceReads()
	r.continueCheckpoint()
	r.execution.reloadState()
	if r.execution.isIdle() && (!r.checkpoints.isBusy || r.publisher.isStalled()) {
		r.checkpoints.rewriteDamagedChunks(r.Store)
		r.checkpoints.storeCopyConfirmation(r.Store)
	}
}

// RequestCheckpoint makes all replicas checkpoint at one of the next ops. It reports false, and has
// no effect, on a backup.
func (r *Replica) RequestCheckpoint() bool { return r.builder.requestCheckpoint() }

// CancelCheckpoint makes a checkpoint that is being written end early, and prevents later ones. It
// may be called from any goroutine.
func (r *Replica) CancelCheckpoint() { r.checkpoints.isCanceled.Store(true) }

// MarkFinalCommit lets Storage.Close archive every op that this replica knows to be committed. It is the last call.
func (r *Replica) MarkFinalCommit() {
	if r.failure == nil {
		r.Storage.Log.MarkFinalCommit(r.protocol.GetCommittedHeader().GetPosition(), r.protocol.GetPrepare)
	}
}

// CompleteWrite takes the result of the write that Config.TryStartWrite has started.
func (r *Replica) CompleteWrite(err error) { r.writer.completeAsyncWrite(err) }

// Bootstrap begins the history of a new cluster. It does nothing if this replica has a history.
func (r *Replica) Bootstrap() error { return r.protocol.Bootstrap() }

// CorrectTime sets calendar time to the wall clocks of a majority. It reports false, and has no effect, on a backup.
func (r *Replica) CorrectTime() bool {
	r.protocol.CorrectCalendarTime()
	return r.protocol.IsServing()
}

// GetCommittedRange returns the ops that the log on disk holds and will never replace.
func (r *Replica) GetCommittedRange() (firstOp, lastOp uint64) {
	return r.reader.getCommittedRange()
}

// GetFailure returns the error that has stopped the replica, which must then be discarded, or nil.
func (r *Replica) GetFailure() error { return r.failure }
