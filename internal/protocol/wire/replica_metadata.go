package wire

// ReplicaMetadata is a replica's durable protocol state apart from the log.
type ReplicaMetadata struct {
	// View is the highest view that the replica has joined.
	View uint64
	// WasVerified reports that the replica has completed recovery at least once.
	WasVerified bool
	// LostView and LostOp are the highest position that was synced here and then became unreadable, or 0. Storage
	// raises them when it opens the directory; the replica clears them once it has recovered.
	LostView, LostOp uint64
	// Generations holds the replica's own recovery generation, and the latest that it knows of each peer.
	Generations RecoveryGenerations
	// Reservations holds the highest generation that each peer has reserved, if that is above its Generations, or 0.
	Reservations RecoveryGenerations
	// HistoryID is zero until the directory has joined a cluster history.
	HistoryID HistoryID
	// Seal is set from a graceful stop until the next claim of a recovery generation.
	Seal StopSeal
	// ViewStarts holds those of HistoryID in ascending order, followed by zeros.
	ViewStarts [MaxViewStartCount]ViewStart
	// ForkRecord is that of HistoryID.
	ForkRecord ForkRecord
	// IdleCommit is the commit when the log was last idle, or zero. Only a forced quorum reads it.
	IdleCommit Position
	// Membership is the latest of HistoryID that the replica knows to be committed.
	Membership Membership
	// SuccessorID is a fork that has served without the end of this log, or zero.
	SuccessorID HistoryID
	// HasForkConflict says that neither of SuccessorID and HistoryID knew the other. Either may have the higher number.
	HasForkConflict bool
	// FirstForkedID is the earliest history whose undamaged log this disk has brought into a fork, or zero.
	FirstForkedID HistoryID
	// RefilledID is the history in which this disk has replaced another one of the same learner, or zero.
	RefilledID HistoryID
	// HadWatermarkAtReplacement says that the disk was no old copy when it stopped voting for SuccessorID.
	HadWatermarkAtReplacement bool
	// ReplacedHead is the end of the synced log when the replica recorded SuccessorID, and deleted its watermark.
	ReplacedHead Position
	// InheritedLogs has an element for each ParentID of ForkRecord. It is zero unless this disk was a voter of that
	// history and has brought its complete log into the fork.
	InheritedLogs [MaxForkCount]VoterLog
}

// VoterLog describes the undamaged log of a voter of a replaced history.
type VoterLog struct {
	// Epoch is the last that the disk knew, and VoterCount is that of Epoch.
	Epoch      uint64 `json:"epoch"`
	VoterCount uint8  `json:"voter_count"`
	// IsCurrent says that the disk is known to be no old copy.
	IsCurrent bool `json:"is_current"`
}

// GetLostPosition returns LostView and LostOp.
func (m *ReplicaMetadata) GetLostPosition() Position { return Position{View: m.LostView, Op: m.LostOp} }
