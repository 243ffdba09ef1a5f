package simulator

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// With Options.LosesOps each history has its own oracle, and simulation.oracle is that of the latest one. The
// histories form a tree. Without that option all of them have one log, and so one oracle.

// oracleOrigin describes the beginning of the history of an oracle.
type oracleOrigin struct {
	// historyID is zero before the first fork.
	historyID wire.HistoryID
	// parent is nil for the history of the bootstrap.
	parent *oracle
	fork   wire.Fork
	// parentOpCount is the length of the parent's log at the survey of the command that has begun the fork.
	parentOpCount uint64
	// selectedHead ends the latest log with which a command has begun to continue this history. Its replicas remember
	// that, also once the operator's record describes another history.
	selectedHead wire.Position
}

// getOracle returns that of the latest history if id is zero.
func (s *simulation) getOracle(id wire.HistoryID) *oracle {
	for _, earlier := range s.earlierOracles {
		if earlier.historyID == id {
			return earlier
		}
	}
	return s.oracle
}

// getOwnOracle returns that of the history whose ops the replica executes. Its disk may still name the previous one.
func (n *replicaNode) getOwnOracle() *oracle {
	if len(n.earlierOracles) == 0 || n.core != nil && n.core.IsInHistory(n.oracle.historyID) {
		return n.oracle
	}
	for _, earlier := range n.earlierOracles {
		if n.core != nil && n.core.IsInHistory(earlier.historyID) {
			return earlier
		}
	}
	id := n.storage.GetHistoryID()
	if !id.IsZero() {
		return n.getOracle(id)
	}
	// The disk has lost its metadata. If it has lost its checkpoint too, only its log shows the history.
	if checkpoint := n.storage.Checkpoints.GetLatest(); checkpoint != nil {
		return cmp.Or(n.findLatestOracle(checkpoint.Head.Op, checkpoint.Head.Checksum), n.oracle)
	}
	prepare := n.oracle.prepares[n.storage.Log.GetHead().Checksum]
	for ; prepare != nil; prepare = n.oracle.prepares[prepare.Parent] {
		if o := n.findLatestOracle(prepare.Op, prepare.Checksum); o != nil {
			return o
		}
	}
	return n.oracle
}

// findLatestOracle returns that of the latest history that has committed the prepare with checksum at op, or nil.
func (s *simulation) findLatestOracle(op uint64, checksum wire.Checksum) *oracle {
	for _, o := range slices.Backward(s.listOracles()) {
		if o.isCommitted(op, checksum) {
			return o
		}
	}
	return nil
}

func (s *simulation) listOracles() []*oracle { return append(slices.Clip(s.earlierOracles), s.oracle) }

func (o *oracle) isLatest() bool { return o == o.oracle }

// hasOwnOp reports whether the history has committed an op that it has not inherited.
func (o *oracle) hasOwnOp() bool { return uint64(len(o.log)) > o.fork.Head.Op }

// isCommitted reports whether the log has the prepare with checksum at op. It has op 0.
func (o *oracle) isCommitted(op uint64, checksum wire.Checksum) bool {
	return op == 0 || op <= uint64(len(o.log)) && o.log[op-1].prepare.Checksum == checksum
}

// commitUnexecutedOps appends the ops up to the prepare with checksum, if a replica has committed that op. A fork can
// end a history before any replica has executed its last ops, which an archive or a backup may still have.
func (o *oracle) commitUnexecutedOps(checksum wire.Checksum) {
	prepare := o.prepares[checksum]
	if prepare == nil || prepare.Op <= uint64(len(o.log)) || prepare.Op > o.highestCommitOp {
		return
	}
	o.commitUnexecutedOps(prepare.Parent)
	if o.isCommitted(prepare.Op-1, prepare.Parent) {
		o.commitPrepare(prepare)
	}
}

// observeCommit records the last committed op on the disk of the replica.
func (n *replicaNode) observeCommit() {
	if n.parameters.losesOps() {
		_, lastOp := n.core.GetCommittedRange()
		own := n.getOwnOracle()
		own.highestCommitOp = max(own.highestCommitOp, lastOp)
	}
}

// findLastCommonOp returns the length of the common prefix of the two logs.
func (o *oracle) findLastCommonOp(other *oracle) uint64 {
	op := uint64(len(o.log))
	for op > 0 && !other.isCommitted(op, o.log[op-1].prepare.Checksum) {
		op--
	}
	return op
}

// beginOracle adds the oracle of a fork. A new reference execution and a new model execute the inherited log.
func (s *simulation) beginOracle(origin oracleOrigin) {
	previous, next := s.oracle, newOracle(s)
	workload := s.parameters.redrawWorkload()
	workload.Start(rand.New(rand.NewPCG(0, 0)), new(Counters))
	next.oracleOrigin, next.history = origin, origin.parent.history.cloneRequests(workload)
	next.prepares, next.positions, next.time = previous.prepares, previous.positions, previous.time
	next.latestPosition = origin.fork.Head
	s.earlierOracles, s.oracle = append(s.earlierOracles, previous), next

	var inherited []*wire.Prepare
	for prepare := next.prepares[origin.fork.Head.Checksum]; prepare != nil; prepare = next.prepares[prepare.Parent] {
		inherited = append(inherited, prepare)
	}
	counters := s.counters
	for _, prepare := range slices.Backward(inherited) {
		next.commitPrepare(prepare)
	}
	s.counters = counters
	// The fork reuses the ID of a session that a lost op has opened.
	maps.DeleteFunc(next.history.sessions, func(_ uint64, session *sessionRecord) bool { return !session.isLogged })
	commonOp := next.findLastCommonOp(origin.parent)
	for op, hash := range origin.parent.stateHashes {
		if op <= commonOp {
			next.stateHashes[op] = hash
		}
	}
	s.tracef("history %s inherits %d ops of history %s, and has %d of its %d committed ops", origin.historyID,
		len(inherited), origin.parent.historyID, commonOp, len(origin.parent.log))
}

// cloneRequests returns a history with the requests of h, of which its log has applied none.
func (h *history) cloneRequests(workload Workload) history {
	cloned := newHistory(workload, h.counters)
	cloned.actors.maxPackSize = h.actors.maxPackSize
	for id, session := range h.sessions {
		cloned.sessions[id] = &sessionRecord{id: id, actor: session.actor}
		for _, request := range session.requests {
			cloned.sessions[id].requests = append(cloned.sessions[id].requests, request.cloneUnapplied())
		}
	}
	for key, request := range h.keyedRequests {
		cloned.keyedRequests[key] = request.cloneUnapplied()
	}
	for events, request := range h.keylessRequests {
		cloned.keylessRequests[events] = request.cloneUnapplied()
	}
	return cloned
}

// cloneUnapplied omits the outcome, because a fork may inherit a prepare that a lost view has replaced.
func (r *requestRecord) cloneUnapplied() *requestRecord {
	return &requestRecord{events: r.events, actor: r.actor, isCompleted: r.isCompleted}
}

// checkForkRecords compares each wire.Fork with the logs. It runs last, because a replica may execute a committed op
// of a history after its fork.
func (s *simulation) checkForkRecords() {
	for _, o := range s.listOracles()[1:] {
		commonOp := o.findLastCommonOp(o.parent)
		if common := o.fork.Common; !o.isCommitted(common.Op, common.Checksum) ||
			common.Op > commonOp && commonOp < uint64(len(o.parent.log)) {
			failf("history %s has Common op %d, but only %d ops in common with its parent", o.historyID, common.Op,
				commonOp)
		}
		if commonOp < uint64(len(o.parent.log)) {
			s.counters[CounterLossyFork]++
		}
		// A majority of the parent may resume after the survey. The fork then cannot serve without a further one.
		isDue := o.hasOwnOp() || commonOp < o.parentOpCount
		if lossy := o.findUnflaggedLoss(); lossy != nil && isDue {
			failf("history %s has lost the ops %d to %d of history %s, but MayLoseRequests is false", o.historyID,
				lossy.findLastCommonOp(lossy.parent)+1, len(lossy.parent.log), lossy.parent.historyID)
		}
	}
}

// findUnflaggedLoss returns o or an ancestor that lacks ops of its parent, if no fork since has MayLoseRequests.
func (o *oracle) findUnflaggedLoss() *oracle {
	for ; o.parent != nil && !o.fork.MayLoseRequests; o = o.parent {
		if o.findLastCommonOp(o.parent) < uint64(len(o.parent.log)) {
			return o
		}
	}
	return nil
}
