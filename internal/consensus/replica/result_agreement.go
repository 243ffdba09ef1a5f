package replica

import (
	"cmp"
	"math/bits"
	"sort"

	"github.com/palomar-seats/packlog/internal/execution/executor"
	"github.com/palomar-seats/packlog/internal/platform/fifo"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// A digest covers all earlier results, so the entries beyond these bounds can be dropped.
const (
	maxPendingDigestCount  = 8192
	maxAcceptedDigestCount = 1024
	maxEarlyReportCount    = 1024
)

// reportTimeoutTicks is the longest wait for an optional report.
const reportTimeoutTicks = 10

// digestRange describes consecutive ops after which the results have the same digest.
type digestRange struct {
	first executor.ResultsRecord
	last  wire.PrepareHeader
}

// peerReports is what one peer has reported of its results.
type peerReports struct {
	// early holds, in ascending order, the reports of ops that this replica has yet to execute.
	early fifo.Queue[wire.ResultsReport]
	// matchingOp is that of the last report with this replica's digest.
	matchingOp uint64
	// mismatchOp is that of the first later report with another digest, or 0.
	mismatchOp uint64
}

// resultAgreement finds the last op up to which a majority has computed the same results as this replica.
type resultAgreement struct {
	*coreContext
	getPeerState func(index int) (state *wire.ReplicaState, isLive bool)

	agreed digestRange
	// pending holds the executed and committed ops after agreed.
	pending fifo.Queue[digestRange]
	// accepted holds the last values of agreed, for the reports of the peers outside the first majority.
	accepted fifo.Queue[digestRange]
	peers    [wire.MaxReplicaCount]peerReports
	// mismatchMask has bit i set if peer i has reported another digest since pending was last empty.
	mismatchMask uint8
	// isOwnStateCopied is this replica's wire.CheckpointSummary.IsUnconfirmedCopy.
	isOwnStateCopied bool
	// isLoadedStateAgreed says that a majority has computed the results up to the checkpoint that was loaded.
	isLoadedStateAgreed bool
	// isOptional accepts results without a majority while isMajorityLate.
	isOptional bool
	// opsByTick holds the first op of the latest range at each recent tick, by tick modulo its length.
	opsByTick [reportTimeoutTicks + 1]uint64
}

// getLatestRange returns the range of the last executed and committed op.
func (a *resultAgreement) getLatestRange() *digestRange {
	if pending := a.pending.GetItems(); len(pending) > 0 {
		return &pending[len(pending)-1]
	}
	return &a.agreed
}

// addOp takes the digest after the next op.
func (a *resultAgreement) addOp(header *wire.PrepareHeader, digest uint64) {
	if latest := a.getLatestRange(); latest.first.Digest == digest {
		latest.last = *header
		return
	}
	if a.pending.GetLength() == maxPendingDigestCount {
		a.pending.Pop()
	}
	first := executor.ResultsRecord{Op: header.Op, Checksum: header.Checksum, Digest: digest}
	a.pending.Push(digestRange{first: first, last: *header})
}

// acceptNextRange moves the first range of pending to agreed.
func (a *resultAgreement) acceptNextRange() {
	if a.accepted.GetLength() == maxAcceptedDigestCount {
		a.accepted.Pop()
	}
	a.agreed = a.pending.Pop()
	a.accepted.Push(a.agreed)
}

// acceptPending moves all ranges to agreed.
func (a *resultAgreement) acceptPending() {
	for a.pending.GetLength() > 0 {
		a.acceptNextRange()
	}
}

// addReport keeps a report for the next call of advanceAgreement.
func (a *resultAgreement) addReport(sender int, report wire.ResultsReport) {
	early := &a.peers[sender].early
	if count := early.GetLength(); count > 0 {
		// A peer repeats its last report in each heartbeat, and reports earlier ops again after a restart.
		if lastOp := early.GetItems()[count-1].Op; lastOp >= report.Op || count == maxEarlyReportCount {
			early.RemoveIf(func(other wire.ResultsReport) bool { return other.Op >= min(report.Op, lastOp) })
		}
	}
	early.Push(report)
}

// advanceAgreement moves the ranges that a majority has computed from pending to agreed. Before wire.RulesVersion3 a
// peer may run release 2c04144, which sends no report.
func (a *resultAgreement) advanceAgreement() {
	executedOp := a.getLatestRange().last.Op
	for index := range a.replicaCount {
		for early := &a.peers[index].early; early.GetLength() > 0 && early.GetItems()[0].Op <= executedOp; {
			a.compareReport(index, early.Pop())
		}
	}
	for a.pending.GetLength() > 0 {
		next := &a.pending.GetItems()[0]
		if next.last.RulesVersion.GetLogPart() >= wire.RulesVersion3 && !a.hasMajority(next.first.Op) &&
			(!a.isOptional || !a.isMajorityLate()) {
			return
		}
		a.acceptNextRange()
	}
	a.mismatchMask = 0
}

// recordTick is called once per tick.
func (a *resultAgreement) recordTick() {
	a.opsByTick[a.tick%len(a.opsByTick)] = a.getLatestRange().first.Op
}

// isMajorityLate reports whether no live peer has other results, and no live majority has reported those that this
// replica had computed reportTimeoutTicks ago. The other results of a stopped peer count until they are outvoted.
func (a *resultAgreement) isMajorityLate() bool {
	dueOp, punctualCount := a.opsByTick[(a.tick+1)%len(a.opsByTick)], 1
	for index := range a.replicaCount {
		switch _, isLive := a.getPeerState(index); {
		case a.peers[index].mismatchOp != 0 && (isLive || !a.hasMajority(a.peers[index].mismatchOp)):
			return false
		case !isLive || index == a.index:
		case a.peers[index].matchingOp >= dueOp:
			punctualCount++
		}
	}
	return punctualCount <= a.replicaCount/2
}

// findDigest returns the digest after op, which is at most the last op of ranges.
func findDigest(ranges []digestRange, op uint64) (digest uint64, exists bool) {
	position := sort.Search(len(ranges), func(index int) bool { return ranges[index].first.Op > op }) - 1
	if position < 0 {
		return 0, false
	}
	return ranges[position].first.Digest, true
}

func (a *resultAgreement) compareReport(sender int, report wire.ResultsReport) {
	digest, exists := findDigest(a.pending.GetItems(), report.Op)
	if !exists {
		digest, exists = findDigest(a.accepted.GetItems(), report.Op)
	}
	switch peer := &a.peers[sender]; {
	case !exists:
	case digest == report.Digest:
		peer.matchingOp, peer.mismatchOp = max(peer.matchingOp, report.Op), 0
		a.mismatchMask &^= 1 << sender
	default:
		peer.mismatchOp = cmp.Or(peer.mismatchOp, report.Op)
		a.mismatchMask |= 1 << sender
	}
}

// hasLiveMismatch reports whether the last compared report of a live peer has another digest.
func (a *resultAgreement) hasLiveMismatch() bool {
	for index := range a.replicaCount {
		if _, isLive := a.getPeerState(index); isLive && a.peers[index].mismatchOp != 0 {
			return true
		}
	}
	return false
}

// hasUncomparedPeer reports whether a live peer has no matching report. It may have other results for an op before
// this replica's checkpoint, which compareReport cannot detect. A recovering peer is exempt, because it may wait
// for an operator.
func (a *resultAgreement) hasUncomparedPeer() bool {
	for index := range a.replicaCount {
		state, isLive := a.getPeerState(index)
		if isLive && index != a.index && state.Status != wire.StatusRecovering && a.peers[index].matchingOp == 0 {
			return true
		}
	}
	return false
}

// hasOutstandingReport reports whether a live peer other than excludedIndex has committed op in its own log, and has
// yet to report matching results for it.
func (a *resultAgreement) hasOutstandingReport(op uint64, excludedIndex int) bool {
	for index := range a.replicaCount {
		state, isLive := a.getPeerState(index)
		if isLive && index != a.index && index != excludedIndex && state.Status != wire.StatusRecovering &&
			min(state.Head.Op, state.Commit) >= op && a.peers[index].matchingOp < op {
			return true
		}
	}
	return false
}

// hasMajority counts an unconfirmed copy of a state only while no peer has other results, as evaluateAgreement does.
func (a *resultAgreement) hasMajority(op uint64) bool {
	var mask uint8
	if !a.isOwnStateCopied || a.mismatchMask == 0 && (a.isLoadedStateAgreed || !a.hasUncomparedPeer()) {
		mask = 1 << a.index
	}
	for index := range a.replicaCount {
		state, _ := a.getPeerState(index)
		if a.peers[index].matchingOp >= op && (a.mismatchMask == 0 || !state.Checkpoint.IsUnconfirmedCopy) {
			mask |= 1 << index
		}
	}
	return bits.OnesCount8(mask) > a.replicaCount/2
}
