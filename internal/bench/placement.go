package bench

import (
	"github.com/palomar-seats/packlog/internal/affinity"
	"github.com/palomar-seats/packlog/internal/config"
	"github.com/palomar-seats/packlog/internal/transport"
)

const (
	// minReplicaCPUCount is the fewest CPUs that the replicas and the coordinator get together.
	minReplicaCPUCount = 8
	// minSharedCPUCount of those must remain if each replica gets one for execution.
	minSharedCPUCount = 5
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
	// sharedCPUs are those of the replicas and the coordinator.
	sharedCPUs    []int
	pinsExecution bool
}

func (options *Options) makePlacement(p plan) (placement, error) {
	cpus, err := affinity.ListCPUs()
	if err != nil {
		return placement{}, err
	}
	generatorCount, gatewayCount := p.workerCount*p.threadsPerWorker, p.gatewayCount*p.loopsPerGateway
	// A CPU quota below the affinity means that the CPUs are shared with other containers.
	if options.SharesCPUs || options.hasRunningCluster() || gatewayCount == 0 || generatorCount < minPinnedLoopCount ||
		len(cpus) < generatorCount+gatewayCount+minReplicaCPUCount || transport.GetCoreCount() < len(cpus) {
		return placement{}, nil
	}
	takeCPUs := func(count int) (taken []int) {
		taken, cpus = cpus[:count], cpus[count:]
		return taken
	}
	result := placement{nodeCPUs: map[config.NodeID][]int{}, workerCPUs: map[int][]int{}}
	for index := range p.gatewayCount {
		result.nodeCPUs[config.NewGatewayID(index)] = takeCPUs(p.loopsPerGateway)
	}
	for index := range p.workerCount {
		result.workerCPUs[index] = takeCPUs(p.threadsPerWorker)
	}
	replicaCount := options.Workload.ReplicaCount
	var executionCPUs []int
	if result.pinsExecution = len(cpus) >= replicaCount+minSharedCPUCount; result.pinsExecution {
		executionCPUs = takeCPUs(replicaCount)
	}
	for index := range replicaCount {
		result.nodeCPUs[config.NewReplicaID(index)] = cpus
		if result.pinsExecution {
			result.nodeCPUs[config.NewReplicaID(index)] = append([]int{executionCPUs[index]}, cpus...)
		}
	}
	result.sharedCPUs = cpus
	return result, nil
}
