package replica

import "time"

// MaxShortReadLag replaces MaxReadLag for the reads that refresh a cache.
const MaxShortReadLag = 200 * time.Millisecond

// ExceedsShortReadLag reports whether this replica is a backup that knows no commit of the last MaxShortReadLag.
func (r *Replica) ExceedsShortReadLag() bool {
	if r.protocol.IsPrimary() {
		return false
	}
	_, _, isRecent := r.protocol.GetDatedCommit(MaxShortReadLag)
	return !isRecent
}
