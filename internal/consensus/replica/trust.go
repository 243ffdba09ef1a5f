package replica

// IsTrustPending reports whether TrustDisk must be called again before it can verify the replica.
func (r *Replica) IsTrustPending() bool { return r.protocol.IsTrustPending() }
