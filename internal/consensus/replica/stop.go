package replica

// BeginStop tells the peers that a graceful stop has begun. The replica keeps serving.
func (r *Replica) BeginStop() { r.protocol.BeginStop() }

// FinishStop seals the data directory if the next start may need that, after which the replica no
// longer votes. The caller runs the replica until IsStopComplete.
func (r *Replica) FinishStop() {
	// Sealing deletes the watermark, and a full disk may never store the seal that replaces it.
	if r.writer.spaceError == nil {
		r.protocol.FinishStop()
	} else {
		r.protocol.BeginStop()
	}
}

// IsStopComplete reports whether FinishStop has nothing left to do.
func (r *Replica) IsStopComplete() bool { return r.protocol.IsStopComplete() }
