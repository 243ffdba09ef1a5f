package bench

import (
	"cmp"
	"errors"
	"math"

	"github.com/palomar-seats/packlog/internal/network/eventloop"
)

// packedRequestsPerSPerThread leaves a thread that sends its own packs about half idle.
const packedRequestsPerSPerThread = 500_000

func (options *Options) validatePacks() error {
	switch {
	case !options.SendsPacks:
	case options.hasRunningCluster() || options.IsNullServer || options.GatewayCount != nil:
		return errors.New("--packs needs a local cluster with replicas, and takes no gateway count")
	case options.HasRandomFaults || len(options.Workload.Faults) > 0 && !options.FindMaxRate ||
		options.Workload.Clients.HasMisbehavingGroup():
		return errors.New("--packs needs a workload without faults whose groups have behavior normal")
	case options.Workload.Clients.CallTimeoutMs != 0:
		return errors.New("--packs needs a workload without clients.call_timeout_ms")
	}
	return nil
}

// makePackPlan has one gateway loop, for the setup and the final read.
func (options *Options) makePackPlan() (p plan, err error) {
	threadCount := float64(eventloop.GetCoreCount()) * maxThreadsPerCore
	if !options.FindMaxRate {
		threadCount = min(threadCount, math.Ceil(options.Workload.GetPeakRate()/packedRequestsPerSPerThread))
	}
	p = plan{workerCount: max(options.WorkerCount, 1), gatewayCount: 1, loopsPerGateway: 1}
	p.threadsPerWorker = divideRoundingUp(cmp.Or(options.ThreadCount, int(threadCount), 1), p.workerCount)
	p.placement, err = options.makePlacement(p)
	return p, err
}
