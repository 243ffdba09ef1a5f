// Package bench is the coordinator of "packlog bench". It starts or finds a cluster and the workers
// that generate the load, injects faults, and turns the workers' histories into a checked report.
//
// Workers measure nothing themselves. They stream one compact record per request to the coordinator,
// which computes every metric and runs every check on the merged stream while the run continues.
package bench

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"slices"
	"time"

	"github.com/palomar-seats/packlog/internal/network/eventloop"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/server"
	"github.com/palomar-seats/packlog/internal/protocol/clientcore"
	"github.com/palomar-seats/packlog/tools/bench/control"
	"github.com/palomar-seats/packlog/tools/bench/worker"
	"github.com/palomar-seats/packlog/tools/bench/workload"
)

// MaxWorkerCount bounds Options.WorkerCount.
const MaxWorkerCount = 16_384

// Options describes one run. Only Workload is required.
type Options struct {
	Workload *workload.Workload
	// Application is "eventlog", "ticketing", or empty for the latter.
	Application string
	// FindMaxRate replaces the phases, faults and criteria with a search for the highest rate.
	FindMaxRate bool
	// SearchStepDuration is the measured time of each step of the search; 0 selects a default.
	SearchStepDuration time.Duration
	// ConfirmationDuration is the measured time for which the result of the search must hold; 0 omits that step.
	ConfirmationDuration time.Duration
	// HasRandomFaults replaces the workload's faults with a schedule drawn from its seed, and its
	// criteria, which assume its own faults, with none.
	HasRandomFaults bool
	// Transport is that of the load's clients. Empty means the default of the Go client.
	Transport clientcore.Transport
	// IsNullServer selects gateways that answer at once. Their results cannot be checked.
	IsNullServer bool
	// SendsPacks makes each generator thread send packs straight to the replicas of the local cluster.
	SendsPacks bool

	// HasTLS, GatewayCount and Overrides configure the local cluster. A nil GatewayCount is derived
	// from the workload; with 0 the clients use the replicas' embedded gateways.
	HasTLS       bool
	GatewayCount *int
	Overrides    []string
	// NodeExecutable, if set, is another build of packlog, which runs the nodes of the local cluster.
	NodeExecutable string

	// Addresses or RunningCluster selects a running cluster instead of a local one. Without
	// RunningCluster there is no access to the nodes' status, and so no check 5.
	Addresses      []string
	RunningCluster *config.Cluster
	// IsExclusive promises that a running cluster has no other client, as a local one never has.
	// Check 2 then also accounts for every event that the cluster executed.
	IsExclusive bool
	// CredentialPath is the admin credential of a running cluster with TLS.
	CredentialPath string

	// WorkerListener, if not nil, accepts WorkerCount remote workers, and no local one is started.
	// Run closes it.
	WorkerListener net.Listener
	// WorkerSecretPath is the file with the secret that remote workers must have. A cluster with TLS requires it.
	WorkerSecretPath string
	// WorkerTimeout bounds the wait for the next remote worker.
	WorkerTimeout time.Duration
	// WorkerCount and ThreadCount (of all local workers together) are derived from the workload if 0.
	WorkerCount int
	ThreadCount int
	// SharesCPUs leaves every local process on all CPUs. It is off because p99 rises with it on an
	// otherwise idle machine; turn it on if other work occupies some CPUs (journal/004-thread-placement.md).
	SharesCPUs bool
	// SkipsRestoreCheck saves the replay of the archive, about half of the time of the load. It is off because the
	// archive is then unchecked; use it in a series of timed runs (journal/3060-time-around-the-load.md).
	SkipsRestoreCheck bool

	// HistoryPath, if set, receives the full history.
	HistoryPath string
	// ProfileDirectory, if set, receives a CPU profile of each process, and the nodes' logs.
	ProfileDirectory string
	// Progress receives live progress lines. It may be nil.
	Progress io.Writer
}

func (options *Options) hasRunningCluster() bool {
	return len(options.Addresses) > 0 || options.RunningCluster != nil
}

func (options *Options) validate() error {
	switch {
	case !options.Transport.IsValid():
		return fmt.Errorf("transport is %q, expected auto, tcp or udp", options.Transport)
	case options.WorkerCount < 0 || options.WorkerCount > MaxWorkerCount:
		return fmt.Errorf("worker count is %d, expected 1 to %d", options.WorkerCount, MaxWorkerCount)
	case options.ThreadCount < 0 || options.ThreadCount > control.MaxThreadCount:
		return fmt.Errorf("thread count is %d, expected 1 to %d", options.ThreadCount, control.MaxThreadCount)
	case options.GatewayCount != nil && (*options.GatewayCount < 0 || *options.GatewayCount > workload.MaxGatewayCount):
		return fmt.Errorf("gateway count is %d, expected 0 to %d", *options.GatewayCount, workload.MaxGatewayCount)
	case options.WorkerListener != nil && (options.WorkerCount == 0 || !options.hasRunningCluster()):
		return errors.New("remote workers need a worker count and the addresses of a running cluster")
	case options.WorkerListener == nil && options.WorkerSecretPath != "":
		return errors.New("a worker secret applies only to remote workers")
	case options.hasRunningCluster() &&
		(options.GatewayCount != nil || len(options.Overrides) > 0 || options.HasRandomFaults):
		return errors.New("a gateway count, configuration overrides and random faults apply only to a local cluster, " +
			"not to a running one")
	case options.hasRunningCluster() && options.NodeExecutable != "":
		return errors.New("a node executable applies only to a local cluster, not to a running one")
	case options.ConfirmationDuration < 0 || options.ConfirmationDuration > maxConfirmationDuration:
		return fmt.Errorf("confirmation duration is %v, expected 0s to %v",
			options.ConfirmationDuration, maxConfirmationDuration)
	case !options.hasRunningCluster() && !options.HasTLS && len(options.Workload.Clients.GetCredentialNames()) > 0:
		return errors.New("clients.groups[].credential needs a cluster with TLS")
	case options.FindMaxRate && options.HasRandomFaults:
		return errors.New("the search for the highest rate injects no faults")
	}
	if err := options.validatePacks(); err != nil {
		return err
	}
	for _, address := range options.Addresses {
		if host, _, err := net.SplitHostPort(address); err != nil || host == "" {
			return fmt.Errorf("address %q: expected host:port", address)
		}
	}
	return options.Workload.Validate()
}

// Sizing of the local processes. A request costs the generator and the gateway about the same CPU
// time, nearly all of it in the kernel's socket code. journal/071-generator-cpu.md has the figures.
const (
	// These rates leave an event loop about a third idle.
	requestsPerSPerThread, requestsPerSPerTCPThread = 40_000, 33_000
	// spareThreadCount are added for each failing gateway while the replicas keep their CPUs, and at least once.
	// They are for handshakes, probes and the backlog, since real clients do not share a CPU (journal/421-stalls.md).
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
	// httpLoopFactor adds the CPUs of the HTTP handlers (journal/checks/2290-tour-on-one-machine.md).
	httpLoopFactor = 1.25
)

// plan is the number of local processes and threads.
type plan struct {
	workerCount, threadsPerWorker int
	gatewayCount, loopsPerGateway int
	// neededLoopCount is the number of gateway loops before it is rounded up to a multiple of gatewayCount. It is 0
	// unless gateways fail.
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

// estimateThreadCount returns the loops that the peak needs in the generator, and again in the gateways.
func (options *Options) estimateThreadCount() float64 {
	if options.FindMaxRate || slices.ContainsFunc(options.Workload.Phases, hasSimultaneousArrivals) {
		return math.Inf(1)
	}
	ratePerThread := float64(requestsPerSPerThread)
	if options.Transport == clientcore.TransportTCP {
		ratePerThread = requestsPerSPerTCPThread
	}
	threadCount := math.Ceil(options.Workload.GetPeakRate() / ratePerThread)
	if threadCount > minPinnedLoopCount/2 {
		return max(threadCount, minPinnedLoopCount)
	}
	return threadCount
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

// countLoops returns the numbers of generator threads and gateway loops on coreCount cores.
func (options *Options) countLoops(coreCount int) (threadCount, loopCount int) {
	neededCount := min(options.estimateThreadCount(), float64(options.Workload.Clients.Count/minClientsPerThread))
	maxCount, shift := float64(coreCount)*maxThreadsPerCore, math.Floor(float64(coreCount)*datagramCoreShift)
	// HTTP handlers use the CPU time that datagrams save a gateway.
	if options.Transport == clientcore.TransportTCP || options.Workload.Clients.CountHTTPClients() > 0 {
		shift = 0
	}
	neededThreadCount := neededCount
	if neededCount >= minPinnedLoopCount && (len(options.Workload.Faults) > 0 || !options.isDeeplyPipelined()) {
		idleCoreCount := float64(coreCount-options.Workload.ReplicaCount*minOwnCPUCount) - 2*neededCount
		neededThreadCount += max(spareThreadCount,
			min(float64(spareThreadCount*options.Workload.CountFailingGateways()), idleCoreCount))
	}
	if options.Workload.Clients.CountHTTPClients() > 0 {
		neededCount *= httpLoopFactor
	}
	if options.isDeeplyPipelined() && options.Workload.GetPeakRate() > stagedRate && neededCount > maxCount {
		// A busy gateway makes larger writes, so further loops would only take the replicas' CPUs. The generator's lag
		// is the time of one write and one read for each client of a thread.
		shift *= 2
		maxCount = min(maxCount, max(float64(coreCount-options.Workload.ReplicaCount*stagedCPUCount)/2, maxCount/2))
	}
	return max(1, int(min(neededThreadCount, maxCount+shift))), max(1, int(min(neededCount, maxCount-shift)))
}

// countProcesses returns the number of processes that hold the clients' connections. Standby connections
// add processes only up to threadCount, since further ones would take the replicas' CPUs.
func countProcesses(clientCount, connectionsPerProcess, threadCount int) int {
	countWithStandbys := divideRoundingUp(2*clientCount, connectionsPerProcess)
	return max(divideRoundingUp(clientCount, connectionsPerProcess), min(countWithStandbys, threadCount))
}

func (options *Options) makePlan() (plan, error) {
	if options.SendsPacks {
		return options.makePackPlan()
	}
	maxClientsPerProcess, err := worker.GetMaxClientCount()
	if err != nil {
		return plan{}, err
	}
	clientCount := options.Workload.Clients.Count
	threadCount, loopCount := options.countLoops(eventloop.GetCoreCount())

	p := plan{workerCount: options.WorkerCount}
	if p.workerCount == 0 {
		// The margin covers the rounding of the clients per thread.
		p.workerCount = countProcesses(clientCount, max(1, maxClientsPerProcess-maxClientsPerProcess/64), threadCount)
		p.workerCount = roundUpProcessCount(p.workerCount, threadCount)
	}
	p.threadsPerWorker = divideRoundingUp(cmp.Or(options.ThreadCount, threadCount), p.workerCount)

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
	p.placement, err = options.makePlacement(p)
	return p, err
}
