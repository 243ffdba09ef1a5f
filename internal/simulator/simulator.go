// Package simulator runs the production replica, gateway, client and storage code in one goroutine,
// under faults and limits that are drawn from one seed, and checks every promise against a reference
// model. docs/internals/simulator.md describes it.
package simulator

import (
	"cmp"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/execution/replay"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

const (
	// livenessTimeout is the simulated time that a healed cluster gets for each step.
	livenessTimeout = 30 * time.Second
	pollInterval    = 20 * time.Millisecond
)

// Result describes one run.
type Result struct {
	// TraceHash covers the time and order of all events and the messages between replicas.
	TraceHash uint64
	Counters  Counters
	// OutvotedCount counts the replicas that have exited because of Options.DamagesMemory.
	OutvotedCount int
}

// Options configures Run.
type Options struct {
	// DrawWorkload is called once per run.
	DrawWorkload func(random *rand.Rand) Workload
	// Trace, if not nil, receives a line for each fault, message and completion. That does not change the run.
	Trace io.Writer
	// AdvanceWallClock, if not nil, enables the determinism check. Nothing else may change the result of time.Now.
	AdvanceWallClock func(time.Duration)
	// DamagesMemory adds faults that make the states of a minority of the replicas diverge.
	DamagesMemory bool
	// HasCredentials gives each request an actor with limits.
	HasCredentials bool
	// ChangesMembers adds, promotes, demotes and removes replicas during the faults.
	ChangesMembers bool
	// HasRegions puts those new members into other regions.
	HasRegions bool
	// RegistersGateways adds gateways that join and leave during the faults.
	RegistersGateways bool
	// LosesOps adds losses of a majority of the voters, after which forced quorums lose committed ops.
	LosesOps bool
	// Overloads offers calls with timeouts and priorities at a higher rate than the gateways admit.
	Overloads bool
}

// Run simulates one seed. The error describes the first violated check or panic.
func Run(seed uint64, options Options) (result Result, err error) {
	random := rand.New(rand.NewPCG(seed, 0))
	parameters := drawParameters(random, options.DrawWorkload)
	parameters.replica.LogWriteCount = 1 + int(seed%replica.MaxLogWriteCount)
	parameters.advanceWallClock = options.AdvanceWallClock
	if options.HasCredentials {
		parameters.gateway.Authenticator = actorAuthenticator{}
	}
	if options.ChangesMembers {
		parameters.spareSlotCount = min(drawOneOf(random, 1, 2, 3, 3, 4, 9),
			wire.MaxMemberCount-parameters.replicaCount)
		parameters.meanFaultInterval *= drawOneOf[time.Duration](random, 1, 2, 4)
	}
	if options.HasRegions {
		parameters.spareSlotCount = max(parameters.spareSlotCount, wire.MinReplicaCount+1)
	}
	if options.RegistersGateways {
		parameters.spareGatewayCount = 1 + random.IntN(3)
		parameters.gatewayCount += parameters.spareGatewayCount
	}
	if options.Overloads {
		parameters.adaptToOverload(random)
	}
	if options.LosesOps {
		parameters.adaptToLossyForks(random)
		parameters.redrawWorkload = func() Workload {
			return drawParameters(rand.New(rand.NewPCG(seed, 0)), options.DrawWorkload).workload
		}
	}
	var s *simulation
	err = new(simulation).catchFailure(func() { s = newSimulation(parameters, random, options.Trace) })
	if err != nil {
		return Result{}, fmt.Errorf("seed %d: %w", seed, err)
	}
	defer s.releaseResources()
	s.scheduleSeed += seed
	s.hasDatagrams, s.damagesMemory = seed >= firstDatagramSeed, options.DamagesMemory
	if options.HasRegions {
		s.drawRegions()
	}
	err = s.catchFailure(s.runPhases)
	if options.AdvanceWallClock != nil {
		// A determinism error explains any other failure.
		err = cmp.Or(s.oracle.checkDeterminism(err != nil), err)
	}
	if err != nil {
		err = fmt.Errorf("seed %d: %w", seed, err)
	}
	return Result{TraceHash: s.traceHash, Counters: s.counters, OutvotedCount: s.outvotedCount}, err
}

// simulation is one cluster with its gateways and clients.
type simulation struct {
	scheduler
	parameters parameters
	network    network
	replicas   []*replicaNode
	gateways   []*gatewayNode
	clients    []*clientNode
	consumers  []*consumer
	// lastDamagedOps has, for each slot, the last op whose digest or hash a damaged process may have reported.
	lastDamagedOps [wire.MaxMemberCount]uint64
	datagramNetwork

	workload       Workload
	setupEvents    []byte
	keyedBatches   []multibatch.Batch
	plan           faultPlan
	forks          forkState
	drawnHistories drawnHistories
	memberships    membershipState
	regions        wire.Regions
	isInjecting    bool
	// hasCorruptedDisk is set by the first bit flip or misdirected write.
	hasCorruptedDisk bool
	// damagesMemory and outvotedCount are the fields of Options and Result.
	damagesMemory bool
	outvotedCount int
	// scheduleSeed belongs to takeScheduleSeed.
	scheduleSeed uint64
	// commonClockOffset is an error of all wall clocks.
	commonClockOffset time.Duration

	// backups holds the content of each backup file.
	backups [][]byte

	// stateSize is the size in bytes of the application's arrays.
	stateSize int
	// mappedStates holds the states that the garbage collector does not release.
	mappedStates []*replay.State

	oracle *oracle
	// earlierOracles are those of the replaced histories, the oldest first. It needs Options.LosesOps.
	earlierOracles []*oracle
	counters       Counters
	// scratch holds a frame while it is encoded.
	scratch []byte
}

func newSimulation(parameters parameters, random *rand.Rand, trace io.Writer) *simulation {
	s := &simulation{scheduler: scheduler{random: random, trace: trace}, parameters: parameters}
	s.maxEventCount, s.forks.inheritedHeads = defaultMaxEventCount, map[wire.HistoryID]wire.Position{}
	s.tracef("parameters %+v", parameters)
	s.network.networkConditions = parameters.network
	s.workload = parameters.workload
	s.setupEvents = s.workload.Start(random, &s.counters)
	s.measureState()
	s.oracle = newOracle(s)
	s.oracle.history.actors.maxPackSize = parameters.gateway.MaxPackSize
	s.memberships.committed = []wire.Membership{wire.NewMembership(parameters.replicaCount)}
	slotCount := parameters.replicaCount + parameters.spareSlotCount
	newProcess := func(kind string, index int) process {
		s.network.isBlocked = append(s.network.isBlocked,
			make([]bool, slotCount+parameters.gatewayCount+parameters.clientCount))
		return process{simulation: s, name: fmt.Sprint(kind, "-", index), node: len(s.network.isBlocked) - 1}
	}
	for index := range slotCount {
		s.replicas = append(s.replicas, &replicaNode{process: newProcess("replica", index), index: index,
			id: s.getMembership().GetID(index), disk: disk{MemoryFileSystem: s.newFileSystem()}})
	}
	for index := range parameters.gatewayCount {
		s.gateways = append(s.gateways, &gatewayNode{process: newProcess("gateway", index),
			isAbsent: index >= parameters.gatewayCount-parameters.spareGatewayCount})
	}
	for index := range parameters.clientCount {
		s.clients = append(s.clients, &clientNode{process: newProcess("client", index)})
	}
	return s
}

// releaseResources frees what the garbage collector does not: the coroutines of snapshots, and mapped arrays.
func (s *simulation) releaseResources() {
	for _, consumer := range s.consumers {
		consumer.disconnect()
	}
	for _, state := range s.mappedStates {
		state.Close()
	}
}

// catchFailure turns a violation or any other panic in run into an error.
func (s *simulation) catchFailure(run func()) (err error) {
	defer func() {
		switch value := recover().(type) {
		case nil:
		case violation:
			err = fmt.Errorf("at %v: %s", s.now, value)
		default:
			err = fmt.Errorf("at %v: panic: %v\n%s", s.now, value, debug.Stack())
		}
	}()
	run()
	return nil
}

func (s *simulation) runPhases() {
	s.startServers()
	s.startFaults()
	if s.damagesMemory {
		s.scheduleMemoryFaults()
	}
	if s.parameters.spareSlotCount > 0 {
		s.scheduleMembershipChanges(drawOneOf[time.Duration](s.random, 5, 20, 80) * time.Millisecond)
	}
	if s.regions != (wire.Regions{}) {
		s.scheduleRegionLosses()
	}
	if s.parameters.spareGatewayCount > 0 {
		s.scheduleRegistrations(drawOneOf[time.Duration](s.random, 20, 80, 300) * time.Millisecond)
	}
	if s.parameters.losesOps() {
		s.scheduleMajorityLosses()
		s.addConsumer(0, false)
	}
	s.runArchiveTimer()
	s.startConsumers()
	for _, client := range s.clients {
		client.start()
		client.runWorkload()
	}
	s.runFor(s.parameters.injectionDuration)

	s.stopFaults()
	if s.drawChance(0.5) && s.hasEveryReplicaJoined() && len(s.oracle.log) > 0 && !s.isMembershipChanging() &&
		!s.parameters.losesOps() {
		s.runWithMajorityOnly()
	}
	s.startServers()
	s.completeForks()
	s.waitForProgress()
	s.waitForConvergence()

	if primary := s.findPrimary(); primary != nil && s.drawChance(0.1) {
		s.blockGatewayLinks(primary, s.gateways, drawOneOf(s.random, 1, 2, 3))
		s.waitForProgress()
		s.stopFaults()
	}
	if s.drawChance(0.2) {
		s.runWithRecreatedContainers()
	}
	if s.drawChance(0.3) {
		s.stopReplicas(stopPowerLoss)
		s.startServers()
		s.waitForProgress()
		s.waitForConvergence()
	}
	if s.drawChance(0.1) {
		s.runWithLostMajority()
	}
	if s.oracle.time.hadCommonClockError {
		s.repairClocks()
	}
	s.finishConsumers()
	s.checkArchive()
	s.stopReplicas(stopClose)
	s.checkForkRecords()
}

func (s *simulation) startServers() {
	for _, node := range s.replicas {
		node.correctClock()
		node.resume()
		node.start()
	}
	for _, gateway := range s.gateways {
		gateway.resume()
		gateway.start()
	}
}

func (s *simulation) stopReplicas(kind stopKind) {
	for _, node := range s.replicas {
		node.stop(kind)
	}
}

// stopFaults heals the network and the disks. Corruption that has happened stays.
func (s *simulation) stopFaults() {
	s.tracef("faults stop")
	s.isInjecting, s.network.filters = false, nil
	s.network.networkConditions = networkConditions{meanDelay: s.network.meanDelay,
		meanBulkDelay: s.network.meanBulkDelay}
	s.network.unblockAll()
	for _, gateway := range s.gateways {
		gateway.setSlowdown(slowdown{})
	}
	for _, node := range s.replicas {
		node.isKeptStopped, node.isImpaired = false, false
		node.disk.CancelFaults()
		node.setSlowdown(slowdown{})
		node.stopOldProcess()
		if node.isStopping {
			node.stop(stopKill)
		}
	}
}

// runWithMajorityOnly requires progress from a majority with intact disks while the other replicas
// are impaired. If that cannot verify its disks, the operator forces a quorum.
func (s *simulation) runWithMajorityOnly() {
	var majority []*replicaNode
	for _, index := range s.random.Perm(len(s.replicas)) {
		node := s.replicas[index]
		if node.isVoter() && !node.disk.isFaulty() && len(majority) < s.getMembership().GetMajority() {
			majority = append(majority, node)
			if node.hasDamagedState {
				node.stop(stopKill)
			}
		} else {
			s.injectLastingFault(node)
		}
	}
	s.counters[CounterMajorityOnly]++
	s.startServers()
	stopOperator := s.startOperator(majority)
	s.waitForMajorityProgress(majority)
	stopOperator()
	s.stopFaults()
}

// waitForMajorityProgress is waitForProgress with an operator. A verified disk may still lack old events that a
// corruption has destroyed, so an event log can wait for the replica with their only copy. The operator then heals the
// other replicas, after half of livenessTimeout.
func (s *simulation) waitForMajorityProgress(majority []*replicaNode) {
	isWaiting := true
	s.schedule(livenessTimeout/2, func() {
		isAwaitingCopy := func(node *replicaNode) bool {
			return node.hasWaitingReason("may have the only intact copy") &&
				s.hasOpWithoutCopy(majority, node.core.GetStatus().CommitOp+1)
		}
		if isWaiting && s.hasCorruptedDisk && slices.ContainsFunc(majority, isAwaitingCopy) {
			s.stopFaults()
			s.startServers()
		}
	})
	s.waitForProgress()
	isWaiting = false
}

// hasOpWithoutCopy reports whether a committed op from firstOp on is readable in the log of none of nodes.
func (s *simulation) hasOpWithoutCopy(nodes []*replicaNode, firstOp uint64) bool {
	for op := firstOp; op <= uint64(len(s.oracle.log)); op++ {
		hasCopy := func(node *replicaNode) bool {
			if node.core == nil {
				return false
			}
			_, err := node.storage.Log.Read(op, op, 0)
			return err == nil
		}
		if !slices.ContainsFunc(nodes, hasCopy) {
			return true
		}
	}
	return false
}

// injectLastingFault stops node, or blocks random directions of its links, until stopFaults.
func (s *simulation) injectLastingFault(node *replicaNode) {
	node.isImpaired = true
	if s.drawChance(0.4) {
		node.stop(drawOneOf(s.random, stopKill, stopPowerLoss))
		node.isKeptStopped = true
		return
	}
	for _, peer := range s.replicas {
		s.network.isBlocked[node.node][peer.node], s.network.isBlocked[peer.node][node.node] = s.drawChance(0.5),
			s.drawChance(0.5)
	}
	s.tracef("%s is impaired; blocked links %v", node.name, s.network.isBlocked[:len(s.replicas)])
}

// waitUntil runs the simulation until isDone, which it calls every pollInterval.
func (s *simulation) waitUntil(description string, isDone func() bool) {
	for deadline := s.now + livenessTimeout; !isDone(); s.runFor(pollInterval) {
		if s.now > deadline {
			failf("liveness: timeout of %v while waiting until %s\n%s", livenessTimeout, description, s.describeNodes())
		}
		if s.now > deadline-livenessTimeout/2 {
			s.eraseRefusedDisks()
		}
	}
}

// waitForProgress waits until each client has completed all its requests, and has had a new one applied.
func (s *simulation) waitForProgress() {
	startTag := uint64(s.now)
	s.waitUntil("every request has completed", func() bool {
		isDone := true
		for _, client := range s.clients {
			if client.acknowledgedTag <= startTag && client.session.GetPendingCount() == 0 && uint64(s.now) > startTag {
				client.submit(s.workload.GenerateRequest(), 0)
			}
			isDone = isDone && client.acknowledgedTag > startTag && client.session.GetPendingCount() == 0 &&
				client.calls.GetLength() == 0
		}
		return isDone
	})
}

// waitForConvergence waits until all replicas are in normal status with the same new checkpoint,
// whose state hashes the oracle has compared, and none would need a recovery after a restart.
func (s *simulation) waitForConvergence() {
	startOp, nextRequestTime := uint64(len(s.oracle.log)), s.now
	s.waitUntil("every replica has converged", func() bool {
		if s.now >= nextRequestTime {
			nextRequestTime = s.now + 10*pollInterval
			s.requestCheckpoint()
		}
		members := s.getMembers()
		first := members[0]
		return first.disk.checkpointOp > startOp && !slices.ContainsFunc(members, func(node *replicaNode) bool {
			return node.role.Status != wire.StatusNormal || node.role.View != first.role.View ||
				node.disk.checkpointOp != first.disk.checkpointOp || !node.core.IsVerified()
		})
	})
	s.waitUntil("every replica has a watermark that no peer can refute", func() bool {
		return !slices.ContainsFunc(s.getMembers(), (*replicaNode).needsRecoveryAfterRestart)
	})
}

// findPrimary returns the primary with the highest view, or nil.
func (s *simulation) findPrimary() (primary *replicaNode) {
	for _, node := range s.replicas {
		if node.role.IsPrimary && (primary == nil || node.role.View > primary.role.View) {
			primary = node
		}
	}
	return primary
}

func (s *simulation) requestCheckpoint() {
	if primary := s.findPrimary(); primary != nil {
		primary.dispatch(func() {
			primary.core.RequestCheckpoint()
			primary.finishCall()
		})
	}
}

func (s *simulation) describeNodes() string {
	var text strings.Builder
	for _, node := range s.replicas {
		if node.core == nil {
			fmt.Fprintf(&text, "%s: stopped\n", node.name)
			continue
		}
		status := node.core.GetStatus()
		fmt.Fprintf(&text, "%s: %s, view %d, oldest %d, checkpoint %d, applied %d, commit %d, head %d, faulty disk "+
			"%t; %s %s\n", node.name, status.State, status.View,
			status.OldestOp, status.CheckpointOp, status.AppliedOp, status.CommitOp, status.HeadOp,
			node.disk.isFaulty(), status.WaitingReason, status.StorageError)
	}
	for _, client := range s.clients {
		fmt.Fprintf(&text, "%s: state %d, %d pending; ", client.name, client.session.GetState(),
			client.session.GetPendingCount())
	}
	return text.String()
}
