package simulator

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/gateway"
	"github.com/palomar-seats/packlog/internal/protocol/clientcore"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/ticketing/admission"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

// newScriptedParameters returns the production limits and timeouts, without random faults.
func newScriptedParameters(replicaCount, clientCount int) parameters {
	p := drawParameters(rand.New(rand.NewPCG(1, 0)), drawTicketingWorkload)
	p.replicaCount, p.gatewayCount, p.clientCount = replicaCount, 2, clientCount
	p.replica, p.storage, p.archive = replica.GetDefaultLimits(), storage.Options{RetentionBytes: 1 << 30}, nil
	p.gateway = gateway.Options{Admission: admission.New(), ClusterID: clusterID}
	p.client = clientcore.Config{GatewayCount: p.gatewayCount}
	p.session.MaxSessionCount, p.session.IdleTimeout, p.session.ReplyCacheBytes = 2*clientCount, time.Hour, 4<<20
	p.workload.(*ticketingWorkload).generatorOptions.MaxEventCount = 1
	p.network, p.hasUnreliableGatewayLinks = networkConditions{meanDelay: 50 * time.Microsecond}, false
	p.lateFlushProbability, p.standbyProbability = 0, 0
	return p
}

// runScript calls script once every client has had a request applied, with all the checks of Run.
func runScript(t *testing.T, p parameters, script func(s *simulation)) {
	t.Helper()
	runSeededScript(t, p, max(*firstSeed, 1), script)
}

func runSeededScript(t *testing.T, p parameters, seed uint64, script func(s *simulation)) {
	t.Helper()
	s := newSimulation(p, rand.New(rand.NewPCG(seed, 0)), nil)
	err := s.catchFailure(func() {
		s.startServers()
		for _, client := range s.clients {
			client.start()
		}
		s.clients[0].submit(s.setupEvents, 0)
		s.waitForProgress()
		s.waitForConvergence()
		script(s)
	})
	if err != nil {
		t.Fatalf("seed %d: %v", seed, err)
	}
}

func (s *simulation) getBackup(primary *replicaNode, distance int) *replicaNode {
	return s.replicas[(primary.index+distance)%len(s.replicas)]
}

func countBatches(prepare *wire.Prepare) (batchCount int) {
	for header := range prepare.Packs() {
		batchCount += header.BatchCount
	}
	return batchCount
}

// TestHalfReplicatedPrepareSurvivesWholeOrNotAtAll is F3, on five replicas.
func TestHalfReplicatedPrepareSurvivesWholeOrNotAtAll(t *testing.T) {
	for _, scenario := range []halfReplicatedScenario{
		{name: "on no replica", isPrimaryUnsynced: true},
		{name: "on the primary alone"},
		{name: "on a minority that misses the view change", holders: []int{1}, isolatedDistance: 1},
		{name: "on a minority with the next primary", holders: []int{1}, expectsSurvival: true},
		{name: "on a minority that the next primary needs", holders: []int{2}, isolatedDistance: 3,
			expectsSurvival: true},
		{name: "on a majority without the next primary", holders: []int{3, 4}, isolatedDistance: 3,
			expectsSurvival: true},
	} {
		for _, isFanOut := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, fan-out %t", scenario.name, isFanOut), func(t *testing.T) {
				t.Parallel()
				p := newScriptedParameters(5, 100)
				p.replica.FanOut, p.gateway.MaxPackSize, p.gateway.FillDelay = isFanOut, wire.MaxPackSize,
					5*time.Millisecond
				p.gateway.MaxInFlightWeight = 1 << 30 // Admits 50 requests per client, whatever their events are.
				runScript(t, p, scenario.run)
			})
		}
	}
}

// halfReplicatedScenario names backups by their distance from the primary; 1 is the next primary.
type halfReplicatedScenario struct {
	name              string
	isPrimaryUnsynced bool
	holders           []int
	// isolatedDistance, if not 0, is a backup that takes no part in the view change.
	isolatedDistance int
	expectsSurvival  bool
}

const halfReplicatedRequestCount = 5000

func (scenario halfReplicatedScenario) run(s *simulation) {
	primary := s.findPrimary()
	prepare := scenario.replicatePartially(s, primary)
	primary.stop(stopPowerLoss)
	isolatedIndex := s.getBackup(primary, scenario.isolatedDistance).index
	s.network.filters = []messageFilter{func(receiver int, message *wire.PeerMessage) (time.Duration, bool) {
		return 0, receiver == isolatedIndex || int(message.Sender) == isolatedIndex
	}}
	// The gateways resend their packs, and half of the clients retry on a new connection too.
	for _, client := range s.clients[:len(s.clients)/2] {
		client.session.ResetConnection(s.now)
	}
	s.waitForProgress()
	s.stopFaults()
	s.startServers()
	s.waitForConvergence()

	hasSurvived := s.oracle.log[prepare.Op-1].prepare.Checksum == prepare.Checksum
	if hasSurvived != scenario.expectsSurvival {
		failf("survival of op %d is %t, expected %t", prepare.Op, hasSurvived, scenario.expectsSurvival)
	}
	appliedCount := 0
	for _, client := range s.clients {
		for index, request := range client.record.requests {
			if request.outcome != clientcore.OutcomeApplied {
				failf("request %d of %s has outcome %d, expected applied", index+1, client.name, request.outcome)
			}
			if request.op == prepare.Op {
				appliedCount++
			}
		}
	}
	if scenario.expectsSurvival &&
		(appliedCount != halfReplicatedRequestCount || s.counters[CounterDuplicate] < halfReplicatedRequestCount) ||
		!scenario.expectsSurvival && appliedCount != 0 {
		failf("op %d applied %d requests, and the log holds %d duplicates", prepare.Op, appliedCount,
			s.counters[CounterDuplicate])
	}
}

// replicatePartially returns one uncommitted prepare with all the requests, synced on the holders only.
func (scenario halfReplicatedScenario) replicatePartially(s *simulation, primary *replicaNode) *wire.Prepare {
	isHolder := map[int]bool{primary.index: !scenario.isPrimaryUnsynced}
	for _, distance := range scenario.holders {
		isHolder[s.getBackup(primary, distance).index] = true
	}
	// The primary answers no backup, so their votes are dropped until its crash.
	view := primary.role.View
	s.network.filters = []messageFilter{func(receiver int, message *wire.PeerMessage) (time.Duration, bool) {
		return 0, receiver == primary.index || message.Type.IsBulk() && !isHolder[receiver] ||
			message.HasFlag(wire.StateViewFailed)
	}}
	primary.pause()
	for index := range halfReplicatedRequestCount {
		s.clients[index%len(s.clients)].submit(s.workload.GenerateRequest(), 0)
	}
	s.runFor(20 * time.Millisecond)
	if scenario.isPrimaryUnsynced {
		primary.workerTimes[replica.WorkerLog] = s.now + time.Hour
	}
	primary.isFlushScheduled = true
	primary.resume()
	primary.flush()
	s.runFor(50 * time.Millisecond)

	prepare := primary.core.GetPrepare(uint64(len(s.oracle.log)) + 1)
	if count := countBatches(prepare); count != halfReplicatedRequestCount {
		failf("op %d has %d requests, expected %d", prepare.Op, count, halfReplicatedRequestCount)
	}
	for _, node := range s.replicas {
		if node.role.View != view {
			failf("%s is in view %d before the crash, expected %d", node.name, node.role.View, view)
		}
		if node.disk.hasSynced(prepare) != isHolder[node.index] {
			failf("%s has synced op %d: %t, expected %t", node.name, prepare.Op, !isHolder[node.index],
				isHolder[node.index])
		}
	}
	return prepare
}

// TestLoneRequestIsPreparedAtOnce is F1 at a low rate: no timer lies between a client and the log.
func TestLoneRequestIsPreparedAtOnce(t *testing.T) {
	p := newScriptedParameters(3, 1)
	p.network.meanDelay, p.hasInstantThreadWakes = 0, true
	for seed := range uint64(20) { // A seed selects the number of the gateway's cores, and the client's core.
		runSeededScript(t, p, 1+seed, func(s *simulation) {
			for range 50 {
				s.runFor(20 * time.Millisecond)
				primary := s.findPrimary()
				op := primary.core.GetStatus().HeadOp + 1
				s.clients[0].submit(eventview.ViewEventBytes([]reservation.Event{reservation.NewLookupShow(0)}), 0)
				s.runFor(0)
				if prepare := primary.core.GetPrepare(op); prepare == nil || countBatches(prepare) != 1 {
					failf("op %d does not hold the request at the time of its submission", op)
				}
			}
		})
	}
}

// TestFloodStaysWithinThePrimarysBounds is F1 at a high rate, from a gateway that ignores its window.
// The oracle checks the size of every prepare.
func TestFloodStaysWithinThePrimarysBounds(t *testing.T) {
	p := newScriptedParameters(3, 1)
	p.replica.WindowBytes, p.replica.PipelineBytes = 2<<20, 3<<20
	runScript(t, p, func(s *simulation) {
		primary, startOp := s.findPrimary(), len(s.oracle.log)
		builder := multibatch.NewPackBuilder(100 << 10)
		events := eventview.ViewEventBytes([]reservation.Event{reservation.NewLookupShow(0)})
		// No time passes, so nothing commits while 30 MB arrive.
		for sequence := range uint64(300) {
			for builder.TryAdd(multibatch.Batch{Kind: multibatch.KindQuery, Events: events}) {
			}
			pack := builder.Finish(multibatch.PackID{Gateway: 1, Sequence: sequence + 1}, true)
			requireNoError(primary.core.HandlePack(wire.PackMessage{Pack: pack}), "handle a pack")
			primary.flush()
		}
		head := primary.core.GetPrepare(primary.core.GetStatus().HeadOp)
		pipelineBytes := head.Offset - s.oracle.log[startOp-1].prepare.Offset
		if limit := p.replica.PipelineBytes + wire.MaxPrepareSize; pipelineBytes > limit {
			failf("the pipeline holds %d bytes, expected at most %d", pipelineBytes, limit)
		}
		s.waitForProgress()
		var acceptedBytes, largestSize uint64
		for op := startOp; op < len(s.oracle.log); op++ {
			size := s.oracle.log[op].prepare.Offset - s.oracle.log[op-1].prepare.Offset
			acceptedBytes, largestSize = acceptedBytes+size, max(largestSize, size)
		}
		queuedBytes, limit := acceptedBytes-pipelineBytes, uint64(2*p.replica.WindowBytes+128<<10)
		if queuedBytes > limit {
			failf("the queue held %d bytes, expected at most %d", queuedBytes, limit)
		}
		if largestSize < 900<<10 || largestSize > wire.MaxPrepareSize {
			failf("the largest prepare has %d bytes, expected 900 KiB to 1 MiB", largestSize)
		}
	})
}

// TestPrimaryWithAStalledDiskExpiresNothing stalls the primary's log for longer than the session
// timeout. The backups commit without it, so sessions are refreshed and requests complete.
func TestPrimaryWithAStalledDiskExpiresNothing(t *testing.T) {
	p := newScriptedParameters(3, 2)
	p.session.IdleTimeout, p.gateway.SessionIdleTimeout = time.Second, time.Second
	runScript(t, p, func(s *simulation) {
		session := s.clients[0].session
		s.findPrimary().workerTimes[replica.WorkerLog] = s.now + time.Minute
		s.runFor(5 * time.Second)
		startTime := s.now
		s.waitForProgress()
		if s.now-startTime > time.Second || s.clients[0].session != session {
			failf("requests took %v, and the session has state %d", s.now-startTime, session.GetState())
		}
	})
}

// TestStoppedBackupDelaysNoRequest compares simulated latency, so it does not depend on the machine.
func TestStoppedBackupDelaysNoRequest(t *testing.T) {
	for _, isFanOut := range []bool{false, true} {
		p := newScriptedParameters(3, 1)
		p.replica.FanOut, p.meanWorkerDelays = isFanOut,
			[replica.WorkerCount]time.Duration{replica.WorkerLog: 100 * time.Microsecond}
		for distance := 1; distance < p.replicaCount; distance++ {
			runScript(t, p, func(s *simulation) {
				s.getBackup(s.findPrimary(), distance).stop(stopPowerLoss)
				for client := s.clients[0]; len(client.record.requests) < 300; {
					client.submit(s.workload.GenerateRequest(), 0)
					s.runFor(3 * time.Millisecond)
					if client.session.GetPendingCount() > 0 {
						failf("request %d is pending after 3 ms", len(client.record.requests))
					}
				}
			})
		}
	}
}

// TestClientsLeaveAGatewayThatCannotSend cuts one gateway's output to the replicas, and never heals it.
func TestClientsLeaveAGatewayThatCannotSend(t *testing.T) {
	for _, isFanOut := range []bool{false, true} {
		p := newScriptedParameters(3, 10)
		p.replica.FanOut = isFanOut
		runScript(t, p, func(s *simulation) {
			if s.gateways[0].core.GetStatistics().ConnectionCount == 0 {
				failf("the gateway has no client before the fault")
			}
			s.blockGatewayOutput(s.gateways[0])
			startTime := s.now
			s.waitForProgress()
			if s.now-startTime > 4*time.Second {
				failf("the clients took %v to move, expected at most 4 s", s.now-startTime)
			}
		})
	}
}

func TestPrimaryThatReceivesPacksKeepsItsRole(t *testing.T) {
	runScript(t, newScriptedParameters(3, 10), func(s *simulation) {
		role := s.findPrimary().role
		s.blockGatewayLinks(s.findPrimary(), s.gateways[:1], 3)
		for range 20 {
			s.waitForProgress()
			s.runFor(500 * time.Millisecond)
		}
		if actual := s.findPrimary().role; actual != role {
			failf("the primary is in view %d, expected %d", actual.View, role.View)
		}
	})
}

func (s *simulation) blockGatewayOutput(gateway *gatewayNode) {
	for _, replica := range s.replicas {
		s.network.isBlocked[gateway.node][replica.node] = true
	}
}

// TestDivergedPrimaryRejoinsWithOneStateTransfer returns a primary with an uncommitted suffix after
// the others have recycled the log at those ops.
func TestDivergedPrimaryRejoinsWithOneStateTransfer(t *testing.T) {
	p := newScriptedParameters(3, 2)
	p.storage, p.replica.Protocol.CheckpointIntervalBytes = storage.Options{SegmentSize: 1 << 10}, 32<<10
	runScript(t, p, func(s *simulation) {
		primary := s.findPrimary()
		s.network.filters = []messageFilter{func(_ int, message *wire.PeerMessage) (time.Duration, bool) {
			return 0, int(message.Sender) == primary.index
		}}
		for range 10 {
			s.requestCheckpoint()
		}
		s.runFor(100 * time.Millisecond)
		primary.stop(stopKill)
		for range 50 {
			s.waitForProgress()
		}
		s.stopFaults()
		s.startServers()
		s.waitForConvergence()
		s.runFor(time.Second) // The replica counts a transfer after its disk has the checkpoint.
		if count := primary.core.GetStatus().StateTransferCount; count != 1 {
			failf("%s made %d state transfers, expected 1", primary.name, count)
		}
	})
}

// TestMissingCopiesCostOneRequest gives the backups a copy cache that holds nothing, and no repair.
func TestMissingCopiesCostOneRequest(t *testing.T) {
	p := newScriptedParameters(3, 4)
	p.replica.FanOut, p.replica.PackCacheBytes = true, 0
	runScript(t, p, func(s *simulation) {
		s.network.filters = []messageFilter{func(_ int, message *wire.PeerMessage) (time.Duration, bool) {
			return 0, message.Type == wire.PeerRepairResponse
		}}
		view := s.findPrimary().role.View
		s.waitForProgress()
		if s.findPrimary().role.View != view {
			failf("view %d has ended", view)
		}
	})
}

// TestExpiredCompactPrepareIsRepairedAtOnce gives the backups neither copies nor requested packs. Repair must
// not wait the 100 ms for which it leaves out an op that is expected from the primary.
func TestExpiredCompactPrepareIsRepairedAtOnce(t *testing.T) {
	p := newScriptedParameters(3, 1)
	p.replica.FanOut, p.replica.PackCacheBytes, p.replica.FanOutDelay = true, 0, 100*time.Microsecond
	p.meanWorkerDelays = [replica.WorkerCount]time.Duration{}
	runScript(t, p, func(s *simulation) {
		s.network.filters = []messageFilter{func(_ int, message *wire.PeerMessage) (time.Duration, bool) {
			return 0, message.Type == wire.PeerPacks
		}}
		for index := range 10 {
			s.clients[0].submit(s.workload.GenerateRequest(), 0)
			s.runFor(50 * time.Millisecond)
			if s.clients[0].session.GetPendingCount() > 0 {
				failf("request %d is pending after 50 ms of simulated time", index)
			}
		}
		if count := s.getBackup(s.findPrimary(), 1).core.GetStatus().RepairedPrepareCount; count == 0 {
			failf("a backup has repaired no prepare, so no compact prepare has expired")
		}
	})
}

// TestStaleSuffixOfAPeerDoesNotPreventStateTransfer has a lagging backup whose next op is retained
// only in a deposed primary's uncommitted suffix. That peer gets no prepares, so the suffix stays.
func TestStaleSuffixOfAPeerDoesNotPreventStateTransfer(t *testing.T) {
	p := newScriptedParameters(5, 1)
	p.storage = storage.Options{SegmentSize: 1 << 10}
	runScript(t, p, func(s *simulation) {
		deposed := s.findPrimary()
		lagging := s.getBackup(deposed, 4)
		s.runFor(100 * time.Millisecond)
		lagging.stop(stopKill)
		view := deposed.role.View
		s.network.filters = []messageFilter{func(receiver int, message *wire.PeerMessage) (time.Duration, bool) {
			return 0, message.Type.IsBulk() &&
				(receiver == deposed.index || message.View == view || int(message.Sender) == deposed.index)
		}}
		s.requestCheckpoint()
		s.runFor(20 * time.Millisecond)
		s.transferPrimary(nil)
		for range 20 {
			s.waitForProgress()
			s.requestCheckpoint()
		}
		// The lagging backup hears the deposed primary first.
		s.network.filters = append(s.network.filters,
			func(receiver int, message *wire.PeerMessage) (time.Duration, bool) {
				return 0, receiver == lagging.index && int(message.Sender) != deposed.index
			})
		lagging.start()
		s.runFor(100 * time.Millisecond)
		s.network.filters[1] = nil
		s.waitUntil("the lagging backup has a peer's checkpoint", func() bool {
			return lagging.core.GetStatus().StateTransferCount > 0
		})
	})
}

func TestWatermarkOutlastsAnUnfinishedClaim(t *testing.T) {
	runScript(t, newScriptedParameters(3, 2), func(s *simulation) {
		primary := s.findPrimary()
		backup := s.getBackup(primary, 1)
		claim := &wire.PeerMessage{Type: wire.PeerHeartbeat, Sender: uint8(backup.index)}
		claim.Status, claim.Incarnation, claim.HistoryID = wire.StatusRecovering, 1, backup.commitments.historyID
		claim.Generations[backup.index] = backup.commitments.highestGeneration + 1<<32
		s.sendPeerMessage(backup, primary, claim)
		s.waitForConvergence()
		primary.stop(stopKill)
		backup.stop(stopKill)
		backup.start()
		s.waitForProgress()
	})
}
