package wire

// StopSeal is what a replica records on its disk at a graceful stop, after its last message. The zero
// value means that the disk is not sealed.
type StopSeal struct {
	// WitnessMask has bit i set if replica i must take part in the next start.
	WitnessMask MemberSet
	// Durable is the end of the synced log, which the disk must still hold at that start.
	Durable Position
}
