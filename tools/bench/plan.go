package bench

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/palomar-seats/packlog/internal/network/eventloop"
	"github.com/palomar-seats/packlog/internal/node/server"
	"github.com/palomar-seats/packlog/internal/protocol/clientcore"
	"github.com/palomar-seats/packlog/tools/bench/worker"
	"github.com/palomar-seats/packlog/tools/bench/workload"
)

// loopCosts are the microseconds of CPU time for a binary request, and for an HTTP request or read.
type loopCosts struct{ binary, http float64 }

// The costs are those of the slowest processor that was measured (journal/10022-cpus-of-a-local-run.md).
var (
	generatorCosts, tcpGeneratorCosts = loopCosts{21, 30}, loopCosts{24, 30}
	gatewayCosts, tcpGatewayCosts     = loopCosts{13, 55}, loopCosts{21, 55}
	// recoveringGatewayCosts leave time for the handshakes and the backlog that follow a fault.
	recoveringGatewayCosts = loopCosts{18, 55}
)

// Sizing of the local processes.
const (
	// maxLoopUtilization is the share of its time for which an event loop should be busy.
	maxLoopUtilization = 0.72
	// The state of a client that sends minCachedRequestsPerS stays in the CPU cache, and its requests cost
	// cachedCostFactor as much.
	minCachedRequestsPerS, cachedCostFactor = 75, 0.65
	// spareThreadCount are added for each failing gateway while the replicas keep their CPUs. They are for
	// handshakes, probes and the backlog, since real clients do not share a CPU (journal/421-stalls.md).
	spareThreadCount = 2
	// requestsPerSPerGateway leaves the uplink of a gateway process half idle (journal/410-background-writes.md).
	requestsPerSPerGateway = 650_000
	// minClientsPerThread applies to few, deeply pipelined clients. More threads would only make
	// smaller writes, and take the cores from the replicas.
	minClientsPerThread               = 32
	minPipelinedRequestsPerSPerClient = 1000
	// The generator and the gateways each get at most this fraction of the cores. With datagrams a gateway saves
	// more CPU time than the generator, which then gets datagramCoreShift more and the gateways as much less.
	maxThreadsPerCore, datagramCoreShift = 3.0 / 8, 1.0 / 16
	// gatewayFillFraction of a descriptor limit covers a gateway's reserve and uneven reconnections.
	gatewayFillFraction = 0.8
	// httpClientsPerGateway leaves room for the readers within the default max_http_connection_count.
	httpClientsPerGateway = 6000
)

// plan is the number of local processes and threads.
type plan struct {
	workerCount, threadsPerWorker int
	gatewayCount, loopsPerGateway int
	// neededLoopCount is the number of gateway loops before it is rounded up to a multiple of gatewayCount. It is 0
	// unless gateways fail or the workload has cpu_counts.gateways.
	neededLoopCount int
	placement
}

// hasSimultaneousArrivals reports whether the phase's peak rate is unbounded.
func hasSimultaneousArrivals(phase workload.Phase) bool {
	return phase.Arrival == workload.ArrivalBurst || phase.InitialRequestsPerClient > 0 ||
		phase.InitialReconnectFraction > 0
}

func divideRoundingUp(dividend, divisor int) int { return (dividend + divisor - 1) / divisor }

// roundUpProcessCount returns the least count from minCount that divides threadCount, if the threads
// are enough to be pinned. Rounding up the threads of each process instead would take the replicas' CPUs.
func roundUpProcessCount(minCount, threadCount int) int {
	for count := minCount; threadCount >= minPinnedLoopCount &&
		count <= min(threadCount, workload.MaxGatewayCount); count++ {
		if threadCount%count == 0 {
			return count
		}
	}
	return minCount
}

// estimateLoopCount returns the event loops that the busiest phase needs at the given costs.
func (options *Options) estimateLoopCount(costs loopCosts) (loopCount float64) {
	w := options.Workload
	if options.FindMaxRate || slices.ContainsFunc(w.Phases, hasSimultaneousArrivals) {
		return math.Inf(1)
	}
	// A recovery is not cheaper for such clients, and pipelined ones are limited by other rules.
	mayBeCached := !options.hasFaults() && !options.isDeeplyPipelined()
	for _, phase := range w.Phases {
		microseconds := w.Readers.GetRate() * costs.http
		for _, group := range w.Clients.Groups {
			switch rate := phase.RequestsPerS * phase.GetRequestFraction(&group); {
			case group.Protocol == workload.ProtocolHTTP:
				microseconds += rate * costs.http
			case mayBeCached && rate >= minCachedRequestsPerS*group.ClientFraction*float64(w.Clients.Count):
				microseconds += rate * costs.binary * cachedCostFactor
			default:
				microseconds += rate * costs.binary
			}
		}
		loopCount = max(loopCount, math.Ceil(microseconds/1e6/maxLoopUtilization))
	}
	if loopCount > minPinnedLoopCount/2 { // An even number divides among few processes.
		return 2 * math.Ceil(loopCount/2)
	}
	return loopCount
}

// selectCosts returns the costs of the generator and of the gateways.
func (options *Options) selectCosts() (generator, gateways loopCosts) {
	switch {
	case options.Transport == clientcore.TransportTCP:
		return tcpGeneratorCosts, tcpGatewayCosts
	case options.hasFaults():
		return generatorCosts, recoveringGatewayCosts
	default:
		return generatorCosts, gatewayCosts
	}
}

func (options *Options) hasFaults() bool {
	return options.HasRandomFaults || len(options.Workload.Faults) > 0
}

// getCPUCounts returns those of the workload if the benchmark assigns CPUs.
func (options *Options) getCPUCounts() workload.CPUCounts {
	if options.SharesCPUs || options.hasRunningCluster() {
		return workload.CPUCounts{}
	}
	return options.Workload.CPUCounts
}

// isDeeplyPipelined reports whether the clients are so busy that each write carries several requests.
func (options *Options) isDeeplyPipelined() bool {
	return options.Workload.GetPeakRate() >= minPipelinedRequestsPerSPerClient*float64(options.Workload.Clients.Count)
}

// estimateOrderCount returns generator.Assignment.OrderCount.
func (options *Options) estimateOrderCount() int {
	const maxOrderCount = 8 << 20
	orderCount := 0.0
	for _, phase := range options.Workload.Phases {
		if checkout := phase.Traffic.Checkout; checkout != nil {
			orderCount = max(orderCount, phase.RequestsPerS*(checkout.MinDelayS+checkout.MaxDelayS)/4)
		}
	}
	if !options.IsNullServer {
		orderCount = min(orderCount, float64(options.Workload.Inventory.GetSeatCount()/3))
	}
	return int(min(orderCount, maxOrderCount))
}

// estimateCallCount returns generator.Assignment.CallCount.
func (options *Options) estimateCallCount() int {
	const maxCallCount = 4 << 20
	clients := &options.Workload.Clients
	waitS := clients.CallTimeoutMs / 1000 * float64(1+clients.CallRetryCount)
	return int(min(options.Workload.GetPeakRate()*waitS, maxCallCount))
}

// countLoops returns the numbers of generator threads and gateway loops on coreCount cores.
func (options *Options) countLoops(coreCount int) (threadCount, loopCount int) {
	w := options.Workload
	threadCosts, nodeCosts := options.selectCosts()
	usefulCount := float64(w.Clients.Count / minClientsPerThread)
	threads, loops := options.estimateLoopCount(threadCosts), min(options.estimateLoopCount(nodeCosts), usefulCount)
	if threads > minPinnedLoopCount/2 {
		threads = max(threads, minPinnedLoopCount)
	}
	if threads = min(threads, usefulCount); threads >= minPinnedLoopCount {
		idleCoreCount := float64(coreCount-w.ReplicaCount*minOwnCPUCount) - threads - loops
		threads += spareThreadCount *
			max(min(float64(w.CountFailingGateways()), math.Floor(idleCoreCount/spareThreadCount)), 0)
	}
	maxCount, shift := float64(coreCount)*maxThreadsPerCore, math.Floor(float64(coreCount)*datagramCoreShift)
	// HTTP handlers use the CPU time that datagrams save a gateway.
	if options.Transport == clientcore.TransportTCP || w.Clients.CountHTTPClients() > 0 {
		shift = 0
	}
	if options.isDeeplyPipelined() && w.GetPeakRate() > stagedRate && loops > maxCount {
		// A busy gateway makes larger writes, so further loops would only take the replicas' CPUs. The generator's lag
		// is the time of one write and one read for each client of a thread.
		shift *= 2
		maxCount = min(maxCount, max(float64(coreCount-w.ReplicaCount*stagedCPUCount)/2, maxCount/2))
	}
	counts := options.getCPUCounts()
	threadCount = int(min(threads, maxCount+shift))
	loopCount = cmp.Or(counts.Gateways, max(1, int(min(loops, maxCount-shift))))
	if counts.Replica > 0 { // The generator must be able to overload the nodes.
		threadCount = coreCount - loopCount - w.ReplicaCount*counts.Replica - coordinatorCPUCount
		threadCount = min(threadCount, int(usefulCount)) &^ 1
	}
	return max(1, threadCount), loopCount
}

// countProcesses returns the number of processes that hold the clients' connections. Standby connections
// add processes only up to threadCount, since further ones would take the replicas' CPUs.
func countProcesses(clientCount, connectionsPerProcess, threadCount int) int {
	countWithStandbys := divideRoundingUp(2*clientCount, connectionsPerProcess)
	return max(divideRoundingUp(clientCount, connectionsPerProcess), min(countWithStandbys, threadCount))
}

func (options *Options) makePlan() (p plan, err error) {
	if options.SendsPacks {
		return options.makePackPlan()
	}
	maxClientsPerProcess, err := worker.GetMaxClientCount()
	if err != nil {
		return plan{}, err
	}
	p = options.planProcesses(eventloop.GetCoreCount(), maxClientsPerProcess)
	if p.placement, err = options.makePlacement(p); err == nil && p.nodeCPUs == nil &&
		options.getCPUCounts() != (workload.CPUCounts{}) {
		err = fmt.Errorf("the %d CPUs of this process are too few for cpu_counts %+v and %d generator threads; "+
			"lower the counts, or ignore them with --share-cpus", eventloop.GetCoreCount(), options.Workload.CPUCounts,
			p.workerCount*p.threadsPerWorker)
	}
	return p, err
}

// planProcesses returns a plan without a placement.
func (options *Options) planProcesses(coreCount, maxClientsPerProcess int) plan {
	clientCount := options.Workload.Clients.Count
	threadCount, loopCount := options.countLoops(coreCount)
	threadCount = cmp.Or(options.ThreadCount, threadCount)

	p := plan{workerCount: options.WorkerCount}
	if p.workerCount == 0 {
		// The margin covers the rounding of the clients per thread.
		p.workerCount = countProcesses(clientCount, max(1, maxClientsPerProcess-maxClientsPerProcess/64), threadCount)
		p.workerCount = roundUpProcessCount(p.workerCount, threadCount)
	}
	p.threadsPerWorker = divideRoundingUp(threadCount, p.workerCount)

	// A datagram connection needs no descriptor in a gateway, so no client count adds a loop.
	clientsPerGateway := int(float64(maxClientsPerProcess) * gatewayFillFraction)
	p.gatewayCount = min(divideRoundingUp(clientCount, clientsPerGateway), loopCount)
	if options.Transport == clientcore.TransportTCP {
		p.gatewayCount = countProcesses(clientCount, clientsPerGateway, loopCount)
	} else if options.Workload.Clients.CountHTTPClients() > 0 {
		p.gatewayCount = 1 // Each process decodes every seat map, and has its own garbage collections.
	}
	p.gatewayCount = max(p.gatewayCount,
		divideRoundingUp(options.Workload.Clients.CountHTTPClients(), min(httpClientsPerGateway, clientsPerGateway)))
	// The clients of the gateways that fail must fit the others.
	if failingCount := options.Workload.CountFailingGateways(); failingCount > 0 || options.HasRandomFaults {
		p.gatewayCount = max(p.gatewayCount+max(failingCount, 1), options.Workload.GetMinimumGatewayCount())
		p.neededLoopCount = loopCount
	}
	p.gatewayCount = max(p.gatewayCount, divideRoundingUp(loopCount, server.MaxDefaultGatewayLoopCount))
	if clientCount/minClientsPerThread <= loopCount || options.isDeeplyPipelined() { // They can saturate an uplink.
		uplinkCount := int(math.Ceil(options.Workload.GetPeakRate() / requestsPerSPerGateway))
		p.gatewayCount = max(p.gatewayCount, min(uplinkCount, loopCount))
	}
	p.gatewayCount = roundUpProcessCount(p.gatewayCount, loopCount)
	if options.GatewayCount != nil {
		p.gatewayCount = *options.GatewayCount
	}
	p.loopsPerGateway = divideRoundingUp(loopCount, cmp.Or(p.gatewayCount, options.Workload.ReplicaCount))
	p.neededLoopCount = cmp.Or(options.getCPUCounts().Gateways, p.neededLoopCount)
	return p
}
