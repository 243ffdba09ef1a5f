package bench

import (
	"github.com/palomar-seats/packlog/internal/affinity"
	"github.com/palomar-seats/packlog/internal/config"
	"github.com/palomar-seats/packlog/internal/transport"
)

// minReplicaCPUCount is the fewest CPUs that the replicas get together if the roles are separated.
const minReplicaCPUCount = 8

// placement gives each role its own CPUs, as separate machines would. Otherwise the kernel wakes a
// replica's thread on the CPU of the busy gateway that wrote to it, where it waits for milliseconds
// (journal/004-thread-placement.md). The zero value leaves all processes on all CPUs.
type placement struct {
	replicaCPUs, gatewayCPUs, generatorCPUs []int
}

// makePlacement separates the roles if each event loop of p can have a CPU. A load that one
// gateway loop carries leaves the CPUs idle, and then a wake-up on the waker's CPU is the faster one.
func (options *Options) makePlacement(p plan) (placement, error) {
	cpus, err := affinity.ListCPUs()
	if err != nil {
		return placement{}, err
	}
	generatorCount, gatewayCount := p.workerCount*p.threadsPerWorker, p.gatewayCount*p.loopsPerGateway
	spareCount := len(cpus) - generatorCount - gatewayCount - minReplicaCPUCount
	// A CPU quota below the affinity means that the CPUs are shared with other containers.
	if options.SharesCPUs || gatewayCount < 2 || spareCount < 0 || transport.GetCoreCount() < len(cpus) {
		return placement{}, nil
	}
	generatorCount, gatewayCount = generatorCount+spareCount/4, gatewayCount+spareCount/4
	replicaCount := len(cpus) - generatorCount - gatewayCount
	return placement{
		replicaCPUs:   cpus[:replicaCount],
		gatewayCPUs:   cpus[replicaCount : replicaCount+gatewayCount],
		generatorCPUs: cpus[replicaCount+gatewayCount:],
	}, nil
}

func (p placement) getNodeCPUs() map[config.NodeKind][]int {
	return map[config.NodeKind][]int{config.KindReplica: p.replicaCPUs, config.KindGateway: p.gatewayCPUs}
}
