package wire

// TimeEstimate is a replica's estimate of logged time, as it outlasts the process. Storage encodes the fields in this
// order.
type TimeEstimate struct {
	HistoryID HistoryID
	// BootID identifies the monotonic clock, and Offset is logged time minus that clock.
	BootID uint64
	Offset int64
	// View is the last one whose primary set Offset. It is 0 if the replica has no estimate.
	View uint64
}
