package simulator

import (
	"bytes"
	"slices"

	"github.com/palomar-seats/packlog/internal/execution/executor"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
)

// oracle checks what the replicas do. The first execution of an op anywhere defines the log.
type oracle struct {
	*simulation
	oracleOrigin
	// prepares holds every prepare that a primary has sent, committed or not.
	prepares map[wire.Checksum]*wire.Prepare
	// positions holds the checksum of the one prepare at each fork number, view and op.
	positions   map[[3]uint64]wire.Checksum
	highestView uint64
	// latestPosition is the last of positions.
	latestPosition wire.Position
	// log[op-1] is the committed prepare at op.
	log         []logEntry
	stateHashes map[uint64]wire.Checksum
	// highestCommitOp may exceed the length of log. It needs Options.LosesOps.
	highestCommitOp uint64

	// reference never restarts, so its replies are those that every replica must give. The history
	// has the Workload check them.
	reference *execution
	history   history
	time      timeOracle
}

type logEntry struct {
	prepare *wire.Prepare
	outcome
}

func newOracle(s *simulation) *oracle {
	return &oracle{
		simulation:  s,
		prepares:    map[wire.Checksum]*wire.Prepare{},
		positions:   map[[3]uint64]wire.Checksum{},
		stateHashes: map[uint64]wire.Checksum{},
		history:     newHistory(s.workload, &s.counters),
		reference:   s.newExecution(),
	}
}

// checkMessage records new prepares, and checks what the sender claims to have synced.
func (o *oracle) checkMessage(sender *replicaNode, message *wire.PeerMessage) {
	if message.Type == wire.PeerPrepare || message.Type == wire.PeerCompactPrepare {
		o.recordPrepare(sender.core.GetPrepare(message.Head.Op), message.HistoryID)
	}
	o.observeMembership(message)
	o.recordCommitments(sender, message)
	if report := &message.CheckpointReport; report.Op != 0 && !sender.hasDamagedState {
		sender.getOwnOracle().checkStateHash(sender, report.Op, report.StateHash)
	}
	if sender.hasDamagedState {
		sender.lastDamagedOps[sender.index] = max(sender.lastDamagedOps[sender.index], message.Head.Op)
	}
	durable := message.Durable
	if durable.Op > 0 && !sender.disk.isFaulty() && !sender.disk.hasSynced(o.prepares[durable.Checksum]) {
		failf("P1: %s reports op %d of view %d as durable before it is synced", sender.name, durable.Op, durable.View)
	}
}

func (o *oracle) recordPrepare(prepare *wire.Prepare, historyID wire.HistoryID) {
	position := [3]uint64{uint64(historyID.GetForkNumber()), prepare.View, prepare.Op}
	if checksum, exists := o.positions[position]; exists {
		if checksum != prepare.Checksum {
			failf("P2: view %d has two prepares at op %d", prepare.View, prepare.Op)
		}
		return
	}
	o.positions[position], o.prepares[prepare.Checksum] = prepare.Checksum, clonePrepare(prepare)
	if !o.isEarlierHistory(historyID) {
		o.highestView = max(o.highestView, prepare.View)
	}
	if o.latestPosition.IsBefore(prepare.GetPosition()) {
		o.latestPosition = prepare.GetPosition()
	}
	rawSize := wire.PrepareHeaderSize
	for header := range prepare.Packs() {
		rawSize += header.RawSize
	}
	if limit := o.parameters.replica.PrepareBytes; rawSize > limit {
		failf("F1: op %d has %d decoded bytes, expected at most %d", prepare.Op, rawSize, limit)
	}
	o.checkRulesVersion(prepare)
	o.time.recordPrepare(prepare, o.now)
}

// clonePrepare returns a prepare that stays valid when the replica recycles the original.
func clonePrepare(prepare *wire.Prepare) *wire.Prepare {
	return &wire.Prepare{PrepareHeader: prepare.PrepareHeader, Bytes: slices.Clone(prepare.Bytes)}
}

// checkExecution checks a prepare that node has executed.
func (o *oracle) checkExecution(node *replicaNode, prepare *wire.Prepare) {
	if prepare.Op == uint64(len(o.log))+1 {
		prepare = clonePrepare(prepare)
		if len(o.log) > 0 && prepare.Parent != o.log[len(o.log)-1].prepare.Checksum {
			failf("P2: %s executes op %d, whose parent is not the committed op before it", node.name, prepare.Op)
		}
		o.commitPrepare(prepare)
	}
	if prepare.Op > uint64(len(o.log)) || prepare.Checksum != o.log[prepare.Op-1].prepare.Checksum {
		failf("P2: %s executes op %d of view %d, which differs from the log of %d committed ops", node.name, prepare.Op,
			prepare.View, len(o.log))
	}
}

// checkResults checks the result packs that node has sent for op, which it has executed.
func (o *oracle) checkResults(node *replicaNode, op uint64, sentResults [][]byte) {
	isEqual := func(actual []byte, expected executor.ResultPack) bool { return bytes.Equal(actual, expected.Bytes) }
	if !slices.EqualFunc(sentResults, o.log[op-1].results, isEqual) {
		failf("P3: the results of op %d from %s differ from those of an executor that never restarted", op, node.name)
	}
}

// commitPrepare appends prepare to the log, and checks its reference execution.
func (o *oracle) commitPrepare(prepare *wire.Prepare) {
	o.reference.applyPrepare(prepare)
	stateError := o.history.workload.CheckState(o.reference.Machine)
	entry := logEntry{prepare: prepare, outcome: o.reference.collectOutcome()}
	o.log = append(o.log, entry)
	o.counters[CounterOp]++
	o.checkDurability()
	o.time.checkCommitted(prepare)
	o.history.checkPrepare(prepare, entry.results)
	if stateError != nil {
		failf("the state after op %d is invalid: %v", prepare.Op, stateError)
	}
	o.checkChanges(entry.changes)
}

// checkDurability requires, at all times, that a majority has synced the last executed op. Results
// are sent only after execution, so this covers P1 and P5. A faulty disk may have lost its copy.
func (o *oracle) checkDurability() {
	if !o.hasOwnOp() || !o.isLatest() {
		return
	}
	prepare := o.log[len(o.log)-1].prepare
	var syncedMask wire.MemberSet
	for _, node := range o.replicas {
		if node.disk.isFaulty() || node.disk.hasSynced(prepare) {
			syncedMask |= 1 << node.index
		}
	}
	// The voters of a later epoch inherit the op.
	for _, membership := range slices.Backward(o.memberships.committed) {
		if membership.GetEpoch() >= wire.GetEpoch(prepare.View) && membership.HasMajority(syncedMask) {
			return
		}
	}
	failf("P1: op %d of view %d was executed, but only the slots %b hold it synced", prepare.Op, prepare.View,
		syncedMask)
}

// checkCheckpoint requires a committed head, and the same state hash wherever the op is the same.
func (o *oracle) checkCheckpoint(node *replicaNode, manifest *storage.Manifest) {
	op := manifest.Head.Op
	if op > uint64(len(o.log)) || manifest.Head != o.log[op-1].prepare.PrepareHeader {
		failf("P2: the checkpoint of %s ends with op %d of view %d, which is not committed", node.name, op,
			manifest.Head.View)
	}
	o.checkStateHash(node, op, manifest.StateHash)
}
