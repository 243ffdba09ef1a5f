package replica

import (
	"cmp"
	"errors"

	"github.com/palomar-seats/packlog/internal/node/metrics"
	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/statestore"
)

// Status is a snapshot of one replica for operators, metrics and tests. Counts
// and histograms start at zero with the process.
type Status struct {
	// State is the protocol status, such as "normal", "view_change" or "recovering".
	State string `json:"state"`
	View  uint64 `json:"view"`
	// IsPrimary is true only for a primary in normal status.
	IsPrimary  bool `json:"is_primary"`
	IsVerified bool `json:"is_verified"`
	// Membership is zero until the data directory has joined a history.
	Membership MembershipStatus `json:"membership,omitzero"`
	IsLearner  bool             `json:"is_learner,omitzero"`
	// IsStandby marks a learner in a region without a voter. It has synced and executed every op that was committed
	// StandbyLagSeconds ago, which is at most its uptime.
	IsStandby         bool    `json:"is_standby,omitzero"`
	StandbyLagSeconds float64 `json:"standby_lag_seconds,omitzero"`
	// IsUnconfirmed marks an unverified disk that reaches its watermark. It needs a majority, not a recovery.
	IsUnconfirmed bool `json:"is_unconfirmed"`
	// HasLostLog marks an unverified disk that is empty or damaged.
	HasLostLog bool `json:"has_lost_log,omitzero"`
	// ParentHistoryID is the history that a forced quorum has replaced with HistoryID, or zero. Their ops up to ForkOp
	// are the same.
	ParentHistoryID wire.HistoryID `json:"parent_history_id,omitzero"`
	ForkOp          uint64         `json:"fork_op,omitzero"`
	// MayHaveLostRequests is wire.Fork.MayLoseRequests of that forced quorum. Every promotion of a region sets it.
	MayHaveLostRequests bool `json:"is_promotion,omitzero"`
	// LastHistoryID is the last history that the replica had entered on this machine before its start, or zero.
	LastHistoryID wire.HistoryID `json:"last_history_id,omitzero"`
	// SuccessorID is a fork that has served without this replica, or zero.
	SuccessorID wire.HistoryID `json:"successor_history_id,omitzero"`
	// LatestHistoryID is the latest related history that the replica or one of its peers has, served or not.
	LatestHistoryID wire.HistoryID `json:"latest_history_id,omitzero"`
	// Incarnation differs after each restart of the replica.
	Incarnation uint64 `json:"incarnation,omitzero,string"`
	// ForkToken is vsr.Replica.GetForkToken.
	ForkToken uint64 `json:"fork_token,omitzero,string"`
	// HasServedFork says that HistoryID is a fork, and that the log has an op of it.
	HasServedFork bool `json:"has_served_fork,omitzero"`
	// HistoryID is zero until the data directory has joined a history. NeedsBootstrap says that the
	// connected peers are empty too.
	HistoryID      wire.HistoryID `json:"history_id,omitzero"`
	NeedsBootstrap bool           `json:"needs_bootstrap"`
	// WaitingReason says what a replica that is not in normal status waits for.
	WaitingReason string `json:"waiting_reason,omitempty"`
	// MajorityWait says which results or checkpoints have long lacked a majority. The text lacks its subject.
	MajorityWait string `json:"majority_wait,omitempty"`
	// StorageError is the error that currently keeps the replica out of the quorum.
	StorageError       string `json:"storage_error,omitempty"`
	ConnectedPeerCount int    `json:"connected_peer_count"`
	// ConnectedGatewayCount counts links, of which each gateway event loop has one.
	ConnectedGatewayCount int `json:"connected_gateway_count"`

	// LogMaintenanceError is the current failure to recycle or prepare a log segment. The
	// replica keeps voting, but its log may grow beyond the retention.
	LogMaintenanceError string `json:"log_maintenance_error,omitempty"`
	// IsReserveIncomplete says that the log has yet to prepare space for a burst of its sessions.
	IsReserveIncomplete bool `json:"is_reserve_incomplete"`
	// ArchivedOp is the last op in this replica's archive, or 0.
	ArchivedOp uint64 `json:"archived_op"`
	// ArchiveError is the current failure to archive. The log keeps the unarchived ops while the disk has space.
	ArchiveError string `json:"archive_error,omitempty"`
	// ArchiveGap names required ops that no replica has. The server sets it.
	ArchiveGap string `json:"archive_gap,omitempty"`
	// ArchiveLagSeconds bounds the time for which a committed op has been missing from this replica's archive.
	ArchiveLagSeconds float64 `json:"archive_lag_seconds"`
	// RetentionBytes is the log's share of retention_bytes, lowered to fit this replica's disk.
	RetentionBytes int64 `json:"retention_bytes"`
	// IsLogFull is storage.LogSpace.IsFull. HasRecycledLog says that no op before the log is needed from it.
	IsLogFull      bool `json:"is_log_full"`
	HasRecycledLog bool `json:"has_recycled_log"`
	// KeepsUnarchivedOps is storage.Options.KeepsUnarchivedOps.
	KeepsUnarchivedOps bool `json:"keeps_unarchived_ops,omitzero"`
	// OldestReplayableOp is the first op of the log that follows a checkpoint in the data directory, or 1.
	OldestReplayableOp uint64 `json:"oldest_replayable_op"`
	// ReadError is the current failure to read an op or a checkpoint chunk that a peer needs.
	ReadError string `json:"read_error,omitempty"`
	// UncomparedLogOps has the head of each log that was too old to compare, and whose files are kept.
	UncomparedLogOps []uint64 `json:"uncompared_log_ops,omitempty"`

	OldestOp  uint64 `json:"oldest_op"`
	HeadOp    uint64 `json:"head_op"`
	HeadView  uint64 `json:"head_view"`
	CommitOp  uint64 `json:"commit_op"`
	AppliedOp uint64 `json:"applied_op"`
	// LagBytes is the decoded log that a peer has executed and this replica has not. IsCatchingUp
	// says that it is too much for this replica to become primary.
	LagBytes     uint64 `json:"lag_bytes"`
	IsCatchingUp bool   `json:"is_catching_up"`

	// RulesVersion is that of the prepare at CommitOp, and MaxRulesVersion the highest that the build executes.
	RulesVersion    wire.RulesVersion `json:"rules_version"`
	MaxRulesVersion wire.RulesVersion `json:"max_rules_version"`

	// ClockSkewSeconds is how far the wall clocks of a majority are ahead of the cluster's calendar time, and
	// WallClockErrorSeconds how far that of this replica is. Each is 0 while it is unknown.
	ClockSkewSeconds      float64 `json:"clock_skew_seconds"`
	WallClockErrorSeconds float64 `json:"wall_clock_error_seconds"`
	// HasUnsettledGap says that deadlines from before a long outage are suspended instead of expiring.
	HasUnsettledGap bool `json:"has_unsettled_gap"`

	// CheckpointOp is that of the last confirmed checkpoint in the data directory.
	CheckpointOp uint64 `json:"checkpoint_op"`
	// StateHash is the hexadecimal hash of the replicated state at CheckpointOp.
	StateHash            string `json:"state_hash"`
	HasStateHashMismatch bool   `json:"has_state_hash_mismatch"`
	// DisagreementOp is a checkpoint on whose hash no majority can agree, or 0. If set, the replica answers no request.
	DisagreementOp uint64 `json:"disagreement_op,omitempty"`

	// Tables lists the use and the limit of each bounded table of the replicated state at AppliedOp.
	Tables []statestore.TableUsage `json:"tables"`

	// Feed is added by the owner of the change feed.
	Feed changestream.FeedStatus `json:"feed"`
	// ReceivedMessageCount, which the owner of the links adds, counts the frames from gateways and peers.
	ReceivedMessageCount uint64 `json:"received_message_count"`

	SessionCount       uint64 `json:"session_count"`
	ViewChangeCount    uint64 `json:"view_change_count"`
	CheckpointCount    uint64 `json:"checkpoint_count"`
	StateTransferCount uint64 `json:"state_transfer_count"`
	// TruncationCount counts the log suffixes that a later log replaced.
	TruncationCount      uint64 `json:"truncation_count"`
	RepairedPrepareCount uint64 `json:"repaired_prepare_count"`
	// RollbackCount counts the times that a later log replaced prepares that this replica had executed.
	RollbackCount uint64 `json:"rollback_count"`
	// RecoveryCount counts the verifications of the disk by the peers, and SealedStartCount those by a seal.
	RecoveryCount    uint64 `json:"recovery_count"`
	SealedStartCount uint64 `json:"sealed_start_count"`
	// SupersededCount counts the times that this process found that the replica had been started elsewhere.
	SupersededCount uint64 `json:"superseded_count"`
	// SpooledPrepareCount counts the live prepares that were queued in the spool while the replica caught up.
	SpooledPrepareCount uint64 `json:"spooled_prepare_count"`
	// MissingPackCount counts the prepares for which this backup had to ask the primary for packs.
	MissingPackCount uint64 `json:"missing_copy_count"`
	// PrepareCount, RequestCount, EventCount and DuplicateCount count what was executed.
	PrepareCount   uint64 `json:"prepare_count"`
	RequestCount   uint64 `json:"request_count"`
	EventCount     uint64 `json:"event_count"`
	DuplicateCount uint64 `json:"duplicate_count"`
	// EvaluatedRequestCount counts the requests whose results the workers have computed in parallel.
	EvaluatedRequestCount uint64 `json:"evaluated_request_count"`

	// QueueDelay runs from a pack's arrival at the primary to its prepare.
	QueueDelay metrics.Histogram `json:"queue_delay"`
	// SyncLatency is the duration of one log write and sync.
	SyncLatency metrics.Histogram `json:"sync_latency"`
	// CommitLatency runs from the creation of a prepare on the primary to its commit.
	CommitLatency metrics.Histogram `json:"commit_latency"`
	// ExecutionLatency runs from the start of a prepare's execution job to its completion.
	ExecutionLatency metrics.Histogram `json:"execution_latency"`
}

// Role is the part of Status that is cheap to read.
type Role struct {
	Status    wire.ReplicaStatus
	View      uint64
	IsPrimary bool
}

// GetRole returns the replica's present role.
func (r *Replica) GetRole() Role {
	return Role{Status: r.protocol.GetStatus(), View: r.protocol.GetView(), IsPrimary: r.protocol.IsPrimary()}
}

// IsVerified reports whether the disk is known to have forgotten nothing.
func (r *Replica) IsVerified() bool { return r.protocol.IsVerified() }

// GetHeadOp returns the last op of the log, which may be uncommitted and unsynced.
func (r *Replica) GetHeadOp() uint64 { return r.protocol.GetHead().Op }

// GetGenerations returns the generation of this process, and the latest known one of each peer.
func (r *Replica) GetGenerations() wire.RecoveryGenerations { return r.protocol.GetGenerations() }

// IsIsolated reports whether the replica lacks a commit op that a serving primary had within MaxReadLag.
func (r *Replica) IsIsolated() bool {
	_, _, isCurrent := r.stateReader.getRecentCommit(r.getMonotonicTime())
	return !isCurrent
}

// GetPrepare returns the prepare at op if it is in memory, and otherwise nil. Its Bytes are valid until
// the next ProcessPendingWork.
func (r *Replica) GetPrepare(op uint64) *wire.Prepare { return r.protocol.GetPrepare(op) }

// GetStatus returns a snapshot of the replica.
func (r *Replica) GetStatus() Status {
	status, role := r.collectCounters(), r.GetRole()
	status.State, status.View, status.IsPrimary = role.Status.String(), role.View, role.IsPrimary
	status.IsVerified, status.Incarnation = r.IsVerified(), r.GetIncarnation()
	status.IsUnconfirmed = role.Status == wire.StatusRecovering && r.protocol.HasWatermark()
	fork := r.protocol.GetForkRecord().Forks[0]
	status.HasLostLog, status.ParentHistoryID, status.ForkOp = r.protocol.HasLostLog(), fork.ParentID, fork.Common.Op
	status.MayHaveLostRequests, status.HeadView = fork.MayLoseRequests, r.protocol.GetHead().View
	status.LastHistoryID, status.SuccessorID = r.LastHistoryID, r.protocol.GetSuccessorID()
	status.HistoryID, status.NeedsBootstrap = r.protocol.GetHistoryID(), r.protocol.NeedsBootstrap()
	status.ForkToken = r.protocol.GetForkToken()
	status.LatestHistoryID = r.protocol.FindLatestHistory(wire.HistoryID{})
	status.HasServedFork = !status.HistoryID.IsZero() && r.protocol.GetServedFork() == status.HistoryID
	status.WaitingReason = cmp.Or(r.transfer.describeUncomparedLog(), r.protocol.DescribeLogWait(),
		r.protocol.DescribeWait())
	status.UncomparedLogOps = r.transfer.uncompared.headOps
	status.IsLearner = !r.membership.Voters.Contains(r.index)
	if status.IsStandby = r.IsStandby(); status.IsStandby {
		status.StandbyLagSeconds = (r.getMonotonicTime() - r.standbyLag.currentTime).Seconds()
	}
	if !status.HistoryID.IsZero() {
		status.Membership = r.GetMembershipStatus()
	}
	status.MajorityWait = r.describeMajorityWait()
	if err := errors.Join(r.failure, r.writer.spaceError, r.writer.stallError); err != nil {
		status.StorageError = err.Error()
	}
	for index := range r.membership.Voters.IterateSlots {
		if state, isLive := r.protocol.GetPeerState(index); isLive {
			status.ConnectedPeerCount++
			status.LagBytes = max(status.LagBytes,
				state.ExecutedOffset-min(state.ExecutedOffset, r.execution.getExecutedOffset()))
		}
	}
	status.IsCatchingUp = status.LagBytes > r.Limits.Protocol.MaxPrimaryLagBytes
	status.ConnectedGatewayCount = len(r.gateways.ids)

	log := r.Storage.Log.GetStatus()
	status.IsReserveIncomplete = log.IsReserveIncomplete
	status.LogMaintenanceError, status.ArchivedOp = log.MaintenanceError, log.ArchivedOp
	status.ArchiveError, status.ArchiveLagSeconds = log.ArchiveError, log.ArchiveLag.Seconds()
	status.RetentionBytes = log.RetentionBytes
	status.KeepsUnarchivedOps = r.Storage.Log.KeepsUnarchivedOps()
	space := r.Storage.Log.GetSpace()
	status.IsLogFull, status.HasRecycledLog = space.IsFull, space.HasRecycled ||
		r.Limits.Protocol.KeepsDataInLog && r.Storage.Log.IsPrefixRecyclable(log.OldestOp)
	status.OldestReplayableOp, status.ReadError = r.findOldestReplayableOp(), r.reader.describeRecentError()
	status.OldestOp, status.HeadOp = log.OldestOp, r.protocol.GetHead().Op
	status.CommitOp, status.AppliedOp = r.protocol.GetCommit(), r.execution.applied.Op
	status.CheckpointOp, status.StateHash = r.checkpoints.latest.Op, r.checkpoints.latest.StateHash.String()
	if r.comparison.agreement == agreementImpossible {
		status.DisagreementOp = r.comparison.agreementOp
	}

	majoritySkew, ownError := r.protocol.GetClockErrors()
	status.ClockSkewSeconds, status.WallClockErrorSeconds = majoritySkew.Seconds(), ownError.Seconds()
	status.RulesVersion = r.protocol.GetCommittedHeader().RulesVersion
	status.MaxRulesVersion = r.Limits.Protocol.RulesVersions.Max

	executed := &r.execution.statistics
	status.HasUnsettledGap = executed.HasUnsettledGap
	status.Tables = executed.Tables.CopyEntries()
	status.SessionCount, status.DuplicateCount = uint64(executed.SessionCount),
		executed.StatusCounts[multibatch.StatusDuplicate]
	status.PrepareCount, status.RequestCount, status.EventCount = executed.PrepareCount, executed.BatchCount,
		executed.EventCount
	status.EvaluatedRequestCount = executed.EvaluatedBatchCount
	return status
}

// collectCounters returns a Status with the counts and histograms of the components.
func (r *Replica) collectCounters() Status {
	protocol := r.protocol.GetStatistics()
	return Status{
		ViewChangeCount:      protocol.ViewChangeCount,
		TruncationCount:      protocol.TruncationCount,
		RepairedPrepareCount: protocol.RepairedPrepareCount,
		RecoveryCount:        protocol.RecoveryCount,
		SealedStartCount:     protocol.SealedStartCount,
		SupersededCount:      protocol.SupersededCount,
		HasStateHashMismatch: r.comparison.mismatchMask != 0,
		CheckpointCount:      r.checkpoints.writtenCount,
		StateTransferCount:   r.transfer.installedCount,
		RollbackCount:        r.execution.rollbackCount,
		SpooledPrepareCount:  r.spool.prepareCount,
		MissingPackCount:     r.assembler.requestCount,
		QueueDelay:           r.builder.queueDelay,
		SyncLatency:          r.writer.syncLatency,
		CommitLatency:        r.builder.commitLatency,
		ExecutionLatency:     r.execution.jobLatency,
	}
}
