package reservation

// ImportReport says what the import of a manifest changed.
type ImportReport struct {
	IsShowCreated       bool `json:"is_show_created"`
	CreatedSectionCount int  `json:"created_section_count"`
	ResizedPoolCount    int  `json:"resized_pool_count"`
	CreatedSeatCount    int  `json:"created_seat_count"`
	ExistingSeatCount   int  `json:"existing_seat_count"`
	// UnlistedSeatCount counts the seats of the manifest's sections that exist only in the cluster.
	// They are kept.
	UnlistedSeatCount int `json:"unlisted_seat_count"`
	// TakenBlockedSeatCount counts the seats that the manifest blocks, but that stay held or sold.
	TakenBlockedSeatCount int `json:"taken_blocked_seat_count"`
	// UnblockedSeatCount counts the existing seats that the option unblock has put on sale. Without that
	// option, BlockConflictCount counts them, and FirstBlockConflictLine is the line of the first.
	UnblockedSeatCount     int `json:"unblocked_seat_count"`
	BlockConflictCount     int `json:"block_conflict_count"`
	FirstBlockConflictLine int `json:"first_block_conflict_line,omitempty"`
	// ValueConflictCount counts the capacities, classes and rankings that the show keeps although the manifest has
	// other values. The option overwrite replaces them.
	ValueConflictCount int `json:"value_conflict_count,omitempty"`
	// KeptBlockedSeatCount counts the blocked seats whose line has no value for blocked.
	KeptBlockedSeatCount int `json:"kept_blocked_seat_count"`
	// SeparatedNeighborCount counts the pairs of seats that are adjacent in the manifest, but not for best
	// available, because an earlier import has fixed their indexes.
	SeparatedNeighborCount int `json:"separated_neighbor_count"`
	// IsSalePaused reports that the show still rejects holds.
	IsSalePaused bool `json:"is_sale_paused"`
}
