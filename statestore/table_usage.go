package statestore

// TableUsage is the occupancy of one bounded table of the replicated state. Used and Limit count
// entries, or bytes if Name ends in "_bytes".
type TableUsage struct {
	Name  string `json:"name"`
	Used  uint64 `json:"used"`
	Limit uint64 `json:"limit"`
	// HasRecentRejection says that a write has not fit in the last minute, and that no space was added since.
	HasRecentRejection bool `json:"has_recent_rejection,omitempty"`
}
