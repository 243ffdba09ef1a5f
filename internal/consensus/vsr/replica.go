package vsr

import (
	"github.com/palomar-seats/packlog/internal/consensus/clock"
	"github.com/palomar-seats/packlog/internal/consensus/failuredetector"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// Statistics count protocol events since the start of a Replica.
type Statistics struct {
	// ViewChangeCount counts the views in which the replica reached normal status.
	ViewChangeCount uint64 `json:"view_change_count"`
	// TruncationCount counts the log suffixes that a later log replaced.
	TruncationCount uint64 `json:"truncation_count"`
	// RepairedPrepareCount counts the prepares in repair responses.
	RepairedPrepareCount uint64 `json:"repaired_prepare_count"`
	// RecoveryCount counts the verifications by the peers rather than by a watermark or a seal.
	RecoveryCount uint64 `json:"recovery_count"`
	// SealedStartCount is 1 once the replica was verified by its seal.
	SealedStartCount uint64 `json:"sealed_start_count"`
	// SupersededCount counts the times that a later generation of this replica ended its verification or watermark.
	SupersededCount uint64 `json:"superseded_count"`
}

// Replica is one member of a replica group. After each call or series of calls of its Handle
// methods, Tick or a completion callback, the owner calls ProcessPendingWork.
type Replica struct {
	Config
	host        Host
	incarnation uint64
	sequence    uint64
	tick        int

	status wire.ReplicaStatus
	view   uint64
	commit uint64
	log    logSuffix
	peers  [wire.MaxMemberCount]peer
	// membership points to metadata.Membership.
	membership *wire.Membership
	regions    wire.Regions
	// viewStartsOp is the last op that recordViewStarts has read.
	viewStartsOp uint64
	// sampledCommit is commit at the last call of recordIdleCommit.
	sampledCommit uint64

	detector        *failuredetector.Detector
	clock           *clock.Clock
	executedOffsets executionSamples

	// metadata is what the disk should hold, and durableMetadata what it does hold.
	metadata, durableMetadata wire.ReplicaMetadata
	isWritingMetadata         bool
	// metadataWriteCount counts the completed writes. Below requiredWriteCount, even unchanged metadata is written.
	metadataWriteCount, requiredWriteCount uint64
	// hasWatermark says that the watermark follows the disk. In StatusRecovering it awaits confirmation.
	hasWatermark bool
	// isHalted is final: the replica handles no message, and writes only its metadata.
	isHalted   bool
	divergence error

	stop       stopState
	primary    primaryState
	viewChange viewChangeState
	recovery   recoveryState
	repair     repairState
	poll       poll
	statistics Statistics
}

// NewReplica starts a replica from its disk. A watermark that the disk does not reach must be deleted.
func NewReplica(config Config, disk DiskState, host Host) *Replica {
	if disk.Metadata.HistoryID.IsZero() || disk.Metadata.Membership.Members == 0 {
		disk.Metadata.Membership = config.InitialMembership
	}
	r := &Replica{
		Config:          config,
		host:            host,
		incarnation:     drawNonzero(config.Random),
		status:          wire.StatusRecovering,
		commit:          disk.Committed.Op,
		log:             newLogSuffix(disk.Committed, disk.Suffix),
		metadata:        disk.Metadata,
		durableMetadata: disk.Metadata,
		hasWatermark:    disk.HasWatermark,
	}
	r.membership = &r.metadata.Membership
	r.view = max(disk.Metadata.View, r.log.getHead().View)
	r.metadata.View = r.view
	r.repair = newRepairState(r.log.getHead().Op)
	now, _ := host.GetTime()
	r.detector = failuredetector.New(failuredetector.Config{
		Index: r.Index, Membership: r.membership,
		// The silence begins up to HeartbeatTicks before a pause.
		MinFailureTicks: r.Limits.MinFailureTicks + r.Limits.HeartbeatTicks, FailureTicks: r.Limits.FailureTicks,
	}, now)
	r.clock = clock.New(clock.Config{
		Index: r.Index, Membership: r.membership, FailureTicks: r.Limits.FailureTicks,
		BootID: r.BootID, GetTime: host.GetTime, IsPeerLive: r.detector.IsLive,
	})
	r.clock.RestoreEstimate(r.log.getHead(), disk.WatermarkView, r.hasUncommittedGap())
	for index, peer := range r.iteratePeers {
		peer.previousGeneration = disk.Metadata.Generations[index]
	}
	r.isHalted = r.IsRemoved()
	r.restoreSeal(&disk)
	r.storeWatermark()
	return r
}

// GetView returns the current view.
func (r *Replica) GetView() uint64 { return r.view }

// GetIncarnation returns the random ID of this run of the replica.
func (r *Replica) GetIncarnation() uint64 { return r.incarnation }

// GetEnteredHistoryID returns the history of IsInHistory. The disk may still name an earlier one.
func (r *Replica) GetEnteredHistoryID() wire.HistoryID { return r.metadata.HistoryID }

// GetStatus returns the current subprotocol.
func (r *Replica) GetStatus() wire.ReplicaStatus { return r.status }

// HasWatermark reports whether the disk reaches a watermark that no peer has refuted.
func (r *Replica) HasWatermark() bool { return r.hasWatermark }

// GetCommit returns the highest op that is known to be committed.
func (r *Replica) GetCommit() uint64 { return r.commit }

// GetCommittedHeader returns the header of the prepare at GetCommit.
func (r *Replica) GetCommittedHeader() *wire.PrepareHeader { return r.log.getHeader(r.commit) }

// GetHead returns the header of the last prepare in the log.
func (r *Replica) GetHead() *wire.PrepareHeader { return r.log.getHead() }

// GetDurableOp returns the last synced op.
func (r *Replica) GetDurableOp() uint64 { return r.log.durable.Op }

// GetPrepare returns the prepare at op if it is in memory. An op up to the head that is not in
// memory is committed and synced.
func (r *Replica) GetPrepare(op uint64) *wire.Prepare { return r.log.getPrepare(op) }

// GetPrimaryIndex returns the primary of the current view.
func (r *Replica) GetPrimaryIndex() int { return r.membership.GetPrimary(r.view) }

// GetStatistics returns the event counts.
func (r *Replica) GetStatistics() Statistics { return r.statistics }

// HandleMessage processes a message from a peer. It takes note of the sender's state in messages of
// any type, and ignores the rest of those that belong to the Host. If it returns false, the Host must
// ignore the message too.
func (r *Replica) HandleMessage(message *wire.PeerMessage) (isAccepted bool) {
	sender := int(message.Sender)
	if sender == r.Index || r.isHalted || r.isFromRemovedMember(message) {
		return false
	}
	hasSameHistory := r.recordContact(message)
	if !hasSameHistory || !r.followEpoch(message) || r.isDelayedClaim(message) {
		return false
	}
	r.mergeGenerations(&message.Generations)
	r.mergeReservations(&message.Reservations)
	if r.isFenced(message) {
		if message.Type == wire.PeerRequestPrepares && message.Incarnation == r.peers[sender].state.Incarnation {
			r.handleRequestPrepares(message) // The sender's own claim has overtaken its request.
		}
		return false
	}
	r.detectDivergence(message)
	if r.isHalted {
		return false
	}
	if message.View > r.view {
		r.enterView(message.View)
	}
	if r.isExcluded(message) {
		return false
	}
	r.observePeer(sender, &message.ReplicaState)
	if message.View == r.view && message.Status == wire.StatusNormal {
		if sender == r.GetPrimaryIndex() {
			r.handlePrimaryState(&message.ReplicaState)
		} else {
			r.handlePrepareOK(sender, message.Durable)
		}
	}
	switch message.Type {
	case wire.PeerHeartbeat:
		r.handleStopHeartbeat(message)
		r.mergeViewStarts(message)
		r.recordViewStartCoverage(message)
	case wire.PeerPrepare:
		r.receivePrepares(message)
		r.relayPrepare(message)
	case wire.PeerRequestDoViewChange, wire.PeerRecovery:
		r.handlePollRequest(message)
	case wire.PeerDoViewChange, wire.PeerRecoveryResponse:
		r.poll.recordReply(message)
	case wire.PeerRequestPrepares:
		r.handleRequestPrepares(message)
	case wire.PeerRequestManifest:
		r.sendHeartbeat(sender) // A diverged sender must halt before it installs the checkpoint.
	case wire.PeerRepairResponse:
		r.handleRepairResponse(message)
	default:
	}
	return true
}

// Tick advances the timeouts by TickInterval.
func (r *Replica) Tick() {
	r.tick++
	now, _ := r.host.GetTime()
	r.detector.Tick(now, r.view)
	r.clock.Tick(r.IsPrimary())
	if r.tick%failuredetector.SamplePeriodTicks == 0 {
		r.finishSamplePeriod(now)
	}
	if r.tick%r.Limits.HeartbeatTicks == 0 {
		for index := range r.iteratePeers {
			r.sendHeartbeat(index)
		}
	}
	if r.tick%r.Limits.RetryTicks == 0 && (!r.hasRecoveryTarget() || r.tick%(slowPollFactor*r.Limits.RetryTicks) == 0) {
		r.resendPoll()
	}
	if r.tick%r.Limits.RetryTicks == 0 {
		r.announceFork()
		r.sendPrefixProofs()
	}
	if r.tick%idleCommitTicks == 0 {
		r.recordIdleCommit()
	}
	if r.IsPrimary() {
		r.selectRelays()
	}
	r.adoptCommitsWithoutThePrimary()
	r.expireRepairRequests()
}

// ProcessPendingWork acts on everything that happened since its last call.
func (r *Replica) ProcessPendingWork() {
	r.continueStop()
	if r.isHalted {
		r.writeMetadata()
		return
	}
	r.followFork()
	r.followDistantFork()
	r.leaveUnusedHistory()
	r.joinHistory()
	if !r.isClaimPending() {
		r.continueRepair()
	}
	r.commitEpochStart()
	r.commitReplacedLog()
	r.continueRecovery()
	r.continueViewChange()
	r.answerPollRequests()
	r.recordViewStarts()
	r.writeMetadata()
	r.writeLog()
	r.log.evict(r.commit, r.Limits.CacheBytes, r.host)
}

// halt ends this incarnation's part in the protocol.
func (r *Replica) halt() {
	r.revokeVerification()
	r.isHalted = true
}

// NewMessage returns a message that carries the replica's present state.
func (r *Replica) NewMessage(messageType wire.PeerMessageType) *wire.PeerMessage {
	r.sequence++
	message := &wire.PeerMessage{Type: messageType, Sender: uint8(r.Index)}
	message.ReplicaState = wire.ReplicaState{
		Status:      r.status,
		Flags:       r.getFlags(),
		Incarnation: r.incarnation,
		Sequence:    r.sequence,
		View:        r.view,
		Commit:      r.commit,
		Head:        r.log.getHead().GetPosition(),
		Durable:     r.log.durable.GetPosition(),
		Lost:        r.getAnnouncedLostPosition(),
		Generations: r.durableMetadata.Generations,
		HistoryID:   r.durableMetadata.HistoryID,
		IsReplaced:  !r.durableMetadata.SuccessorID.IsZero(),
		Membership:  *r.getAnnouncedMembership(),
	}
	message.SealWitnessMask, message.HasRecovered = r.getUnconsumedWitnessMask(), r.hasRecovered()
	r.describeReservations(&message.ReplicaState)
	committed := r.GetCommittedHeader()
	message.CommitView, message.CommitChecksum = committed.View, committed.Checksum
	message.HeadRulesVersion, message.MaxRulesVersion = r.log.getHead().RulesVersion, r.Limits.RulesVersions.Max
	message.LacksChangeRecorder = r.Limits.MarksEventChanges
	r.clock.DescribeState(&message.ReplicaState)
	if r.IsPrimary() && !r.clock.CheckPrimaryTime(message.Monotonic) {
		message.TimeView = 0 // The backups keep their own estimates.
	}
	r.detector.DescribeState(&message.ReplicaState)
	r.host.DescribeState(&message.ReplicaState)
	return message
}

func (r *Replica) getFlags() wire.StateFlags {
	var flags wire.StateFlags
	if r.viewChange.isVoting() {
		flags |= wire.StateViewFailed
	}
	if r.isViewDurable() {
		flags |= wire.StateViewDurable
	}
	if !r.durableMetadata.WasVerified {
		flags |= wire.StateEmpty
	}
	if r.hasWatermark {
		flags |= wire.StateWatermark
	}
	if r.stop.isStopping {
		flags |= wire.StateStopping
	}
	return flags
}

func (r *Replica) broadcast(messageType wire.PeerMessageType) {
	message := r.NewMessage(messageType)
	for index := range r.iteratePeers {
		r.host.Send(index, message)
	}
}
