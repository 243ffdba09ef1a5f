package bench

import (
	"slices"

	"github.com/palomar-seats/packlog/internal/network/eventloop"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/platform/affinity"
	"github.com/palomar-seats/packlog/tools/bench/workload"
)

const (
	// With fewer than minReplicaCPUCount CPUs left, the replicas and the coordinator also use those of the loops.
	minReplicaCPUCount = 8
	// Above stagedRate requests per second each replica needs stagedCPUCount: its loop, decoding,
	// execution and log are then all busy (journal/141-overload.md).
	stagedRate     = 1_000_000
	stagedCPUCount = 4
	// Each replica gets an equal share of CPUs to itself if it can have minOwnCPUCount, and coordinatorCPUCount remain.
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
	// sharedCPUs are those of the coordinator and the consumers. Without cpu_counts.replica, the replicas use them too.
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
	result := assignCPUs(cpus, p, options.Workload)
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

// cpuList hands out CPUs from its start.
type cpuList []int

func (list *cpuList) takeCPUs(count int) (taken []int) {
	taken, *list = (*list)[:count], (*list)[count:]
	return taken
}

func assignCPUs(allCPUs []int, p plan, w *workload.Workload) placement {
	generatorCount, gatewayCount := p.workerCount*p.threadsPerWorker, p.gatewayCount*p.loopsPerGateway
	result := placement{nodeCPUs: map[config.NodeID][]int{}, workerCPUs: map[int][]int{}}
	// Loops that only round up each gateway's count must not take CPUs that the replicas need
	// (journal/5180-faults-at-the-peak.md).
	result.gatewaysShareCPUs = p.neededLoopCount > 0 && p.neededLoopCount < gatewayCount &&
		(w.CPUCounts.Gateways > 0 || len(allCPUs)-generatorCount-gatewayCount < w.ReplicaCount*minOwnCPUCount)
	if result.gatewaysShareCPUs {
		gatewayCount = p.neededLoopCount
	}
	if w.CPUCounts == (workload.CPUCounts{}) && (gatewayCount == 0 || generatorCount < minPinnedLoopCount) ||
		len(allCPUs) < generatorCount+gatewayCount+w.ReplicaCount*w.CPUCounts.Replica {
		return placement{}
	}
	cpus := cpuList(allCPUs)
	var gatewayCPUs []int
	for index := range p.gatewayCount {
		if !result.gatewaysShareCPUs {
			gatewayCPUs = cpus.takeCPUs(p.loopsPerGateway)
		} else if index == 0 {
			gatewayCPUs = cpus.takeCPUs(gatewayCount)
		}
		result.nodeCPUs[config.NewGatewayID(index)] = gatewayCPUs
	}
	for index := range p.workerCount {
		result.workerCPUs[index] = cpus.takeCPUs(p.threadsPerWorker)
	}
	if w.CPUCounts.Replica > 0 {
		for index := range w.ReplicaCount {
			result.nodeCPUs[config.NewReplicaID(index)] = cpus.takeCPUs(w.CPUCounts.Replica)
		}
		if result.sharedCPUs = cpus; len(cpus) == 0 {
			result.sharedCPUs = allCPUs[gatewayCount:][:generatorCount]
		}
		return result
	}
	if len(cpus) < minReplicaCPUCount || w.GetPeakRate() > stagedRate && len(cpus) < w.ReplicaCount*stagedCPUCount {
		if cpus = allCPUs; w.CPUCounts.Gateways > 0 {
			cpus = allCPUs[gatewayCount:]
		}
		result.assignReplicaCPUs(cpus, w.ReplicaCount, 0)
		return result
	}
	ownCPUCount := (len(cpus) - coordinatorCPUCount) / w.ReplicaCount
	if ownCPUCount < minOwnCPUCount {
		ownCPUCount = min(len(cpus)/(w.ReplicaCount*minOwnCPUCount), 1)
	}
	result.assignReplicaCPUs(cpus, w.ReplicaCount, ownCPUCount)
	return result
}

// assignReplicaCPUs gives each replica ownCPUCount of cpus, and the use of the remaining ones.
func (result *placement) assignReplicaCPUs(cpus cpuList, replicaCount, ownCPUCount int) {
	result.sharedCPUs = cpus[replicaCount*ownCPUCount:]
	// Execution must not stay on the last CPU, which takes the disk's interrupts
	// (journal/4070-prepares-paced-by-execution.md).
	sharedCPUs := result.sharedCPUs
	if result.pinsExecution = ownCPUCount == 1; ownCPUCount > 1 {
		sharedCPUs = sharedCPUs[:len(sharedCPUs)-1]
	}
	for index := range replicaCount {
		result.nodeCPUs[config.NewReplicaID(index)] = slices.Concat(cpus.takeCPUs(ownCPUCount), sharedCPUs)
	}
}
