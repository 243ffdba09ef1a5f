package wire

// UnprovenLogEndOp is the ReplicaMetadata.LostOp of a log from a release before 0.4 that shows no damage, but has no
// proof of its end. No log reaches this op.
const UnprovenLogEndOp = 1 << 39
