package vsr

// IsUnparentedForkIdle reports whether the history has begun with a possible loss from disks that had lost their
// metadata, and has no request yet.
func (r *Replica) IsUnparentedForkIdle() bool {
	fork := r.metadata.ForkRecord.Forks[0]
	if !fork.ParentID.IsZero() || !fork.MayLoseRequests {
		return false
	}
	for op := fork.Head.Op + 1; op <= r.log.getHead().Op; op++ {
		if prepare := r.log.getPrepare(op); prepare == nil || prepare.HasPacks() {
			return false
		}
	}
	return true
}
