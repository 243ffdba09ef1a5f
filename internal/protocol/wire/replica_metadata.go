package wire

// ReplicaMetadata is a replica's durable protocol state apart from the log. Storage encodes the fields in this order.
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
	// HistoryID is zero until the directory has joined a cluster history.
	HistoryID HistoryID
	// Seal is set from a graceful stop until the next claim of a recovery generation.
	Seal StopSeal
	// UnverifiedIncrement is what claims have added to the replica's own generation since its last verification.
	UnverifiedIncrement uint64
	// IsFirstDisk says, until the first verification, that no peer knew a generation of this replica when the
	// directory joined their history, or that the directory has entered a successor history. So no earlier disk of the
	// replica has acknowledged an op of HistoryID.
	IsFirstDisk bool
	// ViewStarts holds those of HistoryID in ascending order, followed by zeros.
	ViewStarts [MaxViewStartCount]ViewStart
	// DroppedClaim is the highest claim of this disk that a trust has replaced with a lower one, or 0. A peer may still
	// report it.
	DroppedClaim uint64
}

// GetLostPosition returns LostView and LostOp.
func (m *ReplicaMetadata) GetLostPosition() Position { return Position{View: m.LostView, Op: m.LostOp} }
