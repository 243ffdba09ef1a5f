package server

// The replicated state is off the Go heap, so the live heap is small and the packs that pass through
// would trigger several collections per second. Each one stops every loop twice and moves the loops
// between threads. A pointer-free allocation that is never touched raises the heap goal by twice its
// size, and costs resident memory only as garbage accumulates (journal/005-replica-latency.md).
const (
	replicaBallastSize = 256 << 20
	gatewayBallastSize = 128 << 20
)

func allocateBallast(isReplica bool) []byte {
	if isReplica {
		return make([]byte, replicaBallastSize)
	}
	return make([]byte, gatewayBallastSize)
}
