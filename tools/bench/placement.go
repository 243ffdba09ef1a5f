package bench

import (
	"slices"

	"github.com/palomar-seats/packlog/internal/network/eventloop"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/platform/affinity"
)

const (
	// With fewer than minReplicaCPUCount CPUs left, the replicas and the coordinator also use those of the loops.
	minReplicaCPUCount = 8
	// Above stagedRate requests per second each replica needs stagedCPUCount: its loop, decoding,
	// execution and log are then all busy (journal/141-overload.md).
	stagedRate     = 1_000_000
	stagedCPUCount = 4
	// Each replica gets CPUs of its own if it can have minOwnCPUCount, and the coordinator and the consumers
	// coordinatorCPUCount.
	minOwnCPUCount, coordinatorCPUCount = 3, 3
	// minPinnedLoopCount is the number of generator threads from which the loops get their own CPUs.
	// Below it most CPUs are idle, and two benchmarks on one machine would compete for the same ones.
	minPinnedLoopCount = 8
)

// placement gives each event loop of the gateways and the generator its own CPU, and the replicas
// the rest, as separate machines would (journal/004-thread-placement.md). The zero value leaves all
// processes on all CPUs.
type placement struct {
	nodeCPUs   map[config.NodeID][]int
	workerCPUs map[int][]int
	// sharedCPUs are those of the coordinator, the consumers and the replicas that have none of their own.
	sharedCPUs []int
	// pinsExecution says that each replica's first CPU is its own, and the others are sharedCPUs.
	pinsExecution bool
	// gatewaysShareCPUs says that all gateways have the same CPUs, from which they cannot derive their loops.
	gatewaysShareCPUs bool
}

func (options *Options) makePlacement(p plan) (placement, error) {
	cpus, err := affinity.ListCPUs()
	if err != nil {
		return placement{}, err
	}
	// A CPU quota below the affinity means that the CPUs are shared with other containers.
	if options.SharesCPUs || options.hasRunningCluster() || eventloop.GetCoreCount() < len(cpus) {
		return placement{}, nil
	}
	result := assignCPUs(cpus, p, options.Workload.ReplicaCount, options.Workload.GetPeakRate())
	// A replica that is added replays at full speed, so it may use every idle CPU.
	for index := options.Workload.ReplicaCount; result.nodeCPUs != nil &&
		index < options.Workload.GetTotalReplicaCount(); index++ {
		result.nodeCPUs[config.NewReplicaID(index)] = cpus
	}
	// A gateway that joins takes a share of the clients, and so of the CPUs.
	for index := 0; result.nodeCPUs != nil && index < options.Workload.CountJoiningGateways(); index++ {
		result.nodeCPUs[config.NewGatewayID(p.gatewayCount+index)] = result.nodeCPUs[config.NewGatewayID(index)]
	}
	return result, nil
}

func assignCPUs(allCPUs []int, p plan, replicaCount int, peakRate float64) placement {
	generatorCount, gatewayCount := p.workerCount*p.threadsPerWorker, p.gatewayCount*p.loopsPerGateway
	if gatewayCount == 0 || generatorCount < minPinnedLoopCount || len(allCPUs) < generatorCount+gatewayCount {
		return placement{}
	}
	cpus := allCPUs
	takeCPUs := func(count int) (taken []int) {
		taken, cpus = cpus[:count], cpus[count:]
		return taken
	}
	result := placement{nodeCPUs: map[config.NodeID][]int{}, workerCPUs: map[int][]int{}}
	// Loops that only round up each gateway's count must not take CPUs that the replicas need
	// (journal/5180-faults-at-the-peak.md).
	result.gatewaysShareCPUs = p.neededLoopCount > 0 && p.neededLoopCount < gatewayCount &&
		len(allCPUs)-generatorCount-gatewayCount < replicaCount*minOwnCPUCount
	var gatewayCPUs []int
	for index := range p.gatewayCount {
		if !result.gatewaysShareCPUs {
			gatewayCPUs = takeCPUs(p.loopsPerGateway)
		} else if index == 0 {
			gatewayCPUs = takeCPUs(p.neededLoopCount)
		}
		result.nodeCPUs[config.NewGatewayID(index)] = gatewayCPUs
	}
	for index := range p.workerCount {
		result.workerCPUs[index] = takeCPUs(p.threadsPerWorker)
	}
	if len(cpus) < minReplicaCPUCount || peakRate > stagedRate && len(cpus) < replicaCount*stagedCPUCount {
		cpus = allCPUs
	}
	ownCPUCount := (len(cpus) - coordinatorCPUCount) / replicaCount
	hasOwnCPUs := len(cpus) < len(allCPUs) && ownCPUCount >= minOwnCPUCount && peakRate <= stagedRate
	// Otherwise execution may stay on the CPU of the disk's interrupts (journal/4070-prepares-paced-by-execution.md).
	result.pinsExecution = !hasOwnCPUs && len(cpus) < len(allCPUs) && len(cpus) >= replicaCount*minOwnCPUCount
	sharedCPUs := cpus[min(replicaCount, len(cpus)):]
	for index := range replicaCount {
		result.nodeCPUs[config.NewReplicaID(index)] = cpus
		if hasOwnCPUs {
			result.nodeCPUs[config.NewReplicaID(index)] = takeCPUs(ownCPUCount)
		} else if result.pinsExecution {
			result.nodeCPUs[config.NewReplicaID(index)] = slices.Concat(takeCPUs(1), sharedCPUs)
		}
	}
	result.sharedCPUs = cpus
	return result
}
