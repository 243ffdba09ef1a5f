package bench

import "github.com/palomar-seats/packlog/tools/bench/workload"

// minFloodRate is the lowest rate of a group that floods the cluster.
const minFloodRate = 500_000

// findFloodingGroups returns one bit for each deeply pipelined or HTTP group that reaches minFloodRate, and the sum of
// the other groups' highest rates.
func findFloodingGroups(w *workload.Workload) (groupMask uint64, otherRate float64) {
	boundaries := w.Clients.GetGroupBoundaries()
	for index := range w.Clients.Groups {
		rate, clientCount := 0.0, float64(boundaries[index+1]-boundaries[index])
		for _, phase := range w.Phases {
			rate = max(rate, phase.RequestsPerS*phase.GetRequestFraction(&w.Clients.Groups[index]))
		}
		usesHTTP := w.Clients.Groups[index].Protocol == workload.ProtocolHTTP
		if rate >= minFloodRate && (usesHTTP || rate >= minPipelinedRequestsPerSPerClient*clientCount) {
			groupMask |= 1 << index
		} else {
			otherRate += rate
		}
	}
	return groupMask, otherRate
}

// separateFlood returns the flooding groups, and the threads of the last half of the workers for them, if the others
// suffice for the remaining groups. Bots share neither a CPU nor a garbage collector with real clients.
func (pool *workerPool) separateFlood(w *workload.Workload) (groupMask uint64, streamCount int) {
	groupMask, otherRate := findFloodingGroups(w)
	for _, handle := range pool.workers[divideRoundingUp(len(pool.workers), 2):] {
		streamCount += handle.hello.ThreadCount
	}
	if groupMask == 0 || streamCount == 0 || otherRate == 0 ||
		otherRate*generatorCosts.binary/1e6 > maxLoopUtilization*float64(pool.getThreadCount()-streamCount) {
		return 0, 0
	}
	return groupMask, streamCount
}
