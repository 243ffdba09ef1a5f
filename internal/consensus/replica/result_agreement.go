package replica

import (
	"cmp"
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

// opDigest describes the results up to one executed and committed op.
type opDigest struct {
	header wire.PrepareHeader
	// record has their digest, and the first op with that digest.
	record executor.ResultsRecord
}

func newOpDigest(header *wire.PrepareHeader, digest uint64) opDigest {
	return opDigest{*header, executor.ResultsRecord{Op: header.Op, Checksum: header.Checksum, Digest: digest}}
}

// peerReports is what one peer has reported of its results.
type peerReports struct {
	// early holds, in ascending order, the reports of ops that this replica has yet to execute.
	early fifo.Queue[wire.ResultsReport]
	// earlySpeculations is the same for wire.ReplicaState.Speculation.
	earlySpeculations fifo.Queue[wire.SpeculationReport]
	// matchingOp is that of the last report with this replica's digest.
	matchingOp uint64
	// mismatchOp is that of the first later report with another digest, or 0.
	mismatchOp uint64
}

// resultAgreement finds the last op up to which a majority has computed the same results as this replica.
type resultAgreement struct {
	*coreContext
	getPeerState func(index int) (state *wire.ReplicaState, isLive bool)

	agreed opDigest
	// pending holds the executed and committed ops after agreed.
	pending fifo.Queue[opDigest]
	// uncommitted holds the executed ops after pending. Only a rollback discards one, and that resets all fields.
	uncommitted fifo.Queue[wire.SpeculationReport]
	// accepted holds the last values of agreed, for the reports of the peers outside the first majority.
	accepted fifo.Queue[opDigest]
	peers    [wire.MaxMemberCount]peerReports
	// mismatchMask has bit i set if peer i has reported another digest since pending was last empty.
	mismatchMask wire.MemberSet
}

// getLatest returns the last executed and committed op.
func (a *resultAgreement) getLatest() *opDigest {
	if pending := a.pending.GetItems(); len(pending) > 0 {
		return &pending[len(pending)-1]
	}
	return &a.agreed
}

// addOp takes the digest after the next op. An unchanged digest needs a majority too, because this replica may have
// omitted a result or a change.
func (a *resultAgreement) addOp(header *wire.PrepareHeader, digest uint64) {
	next := newOpDigest(header, digest)
	if latest := a.getLatest(); latest.record.Digest == digest {
		next.record = latest.record
	}
	if a.pending.GetLength() == maxPendingDigestCount {
		a.pending.Pop()
	}
	a.pending.Push(next)
	if a.uncommitted.GetLength() > 0 && a.uncommitted.GetItems()[0].Op == header.Op {
		a.uncommitted.Pop()
	}
}

// acceptUpTo takes an executed op up to which a majority has computed this replica's results.
func (a *resultAgreement) acceptUpTo(last opDigest) {
	for a.pending.GetLength() > 0 && a.pending.GetItems()[0].header.Op <= last.header.Op {
		if a.accepted.GetLength() == maxAcceptedDigestCount {
			a.accepted.Pop()
		}
		a.agreed = a.pending.Pop()
		a.accepted.Push(a.agreed)
	}
	if a.agreed.header.Op < last.header.Op {
		a.agreed = last
	}
}

// discardReports discards what the peers in mask have reported. The agreed ops stay agreed.
func (a *resultAgreement) discardReports(mask wire.MemberSet) {
	for index := range mask.IterateSlots {
		a.peers[index] = peerReports{}
	}
	a.mismatchMask &^= mask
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

// advanceAgreement moves the ops that a majority has computed from pending to agreed. Before wire.RulesVersion3 a
// peer may run version 0.3, which sends no report.
func (a *resultAgreement) advanceAgreement() {
	executedOp := a.getLatest().header.Op
	for index := range a.membership.Members.IterateSlots {
		for early := &a.peers[index].early; early.GetLength() > 0 && early.GetItems()[0].Op <= executedOp; {
			a.compareReport(index, early.Pop())
		}
		a.compareSpeculations(index)
	}
	for a.pending.GetLength() > 0 {
		next := &a.pending.GetItems()[0]
		if next.header.RulesVersion.GetLogPart() >= wire.RulesVersion3 && !a.hasMajority(next.header.Op) {
			return
		}
		a.acceptUpTo(*next)
	}
	a.mismatchMask = 0
}

// findDigest returns this replica's digest after the committed op, or nil.
func (a *resultAgreement) findDigest(op uint64) *opDigest {
	if op == a.agreed.header.Op {
		return &a.agreed
	}
	digests := a.pending.GetItems()
	if op < a.agreed.header.Op {
		digests = a.accepted.GetItems()
	}
	position := sort.Search(len(digests), func(index int) bool { return digests[index].header.Op >= op })
	if position == len(digests) || digests[position].header.Op != op {
		return nil
	}
	return &digests[position]
}

func (a *resultAgreement) compareReport(sender int, report wire.ResultsReport) {
	own := a.findDigest(report.Op)
	switch peer := &a.peers[sender]; {
	case own == nil:
	case own.record.Digest == report.Digest:
		peer.matchingOp, peer.mismatchOp = max(peer.matchingOp, report.Op), 0
		a.mismatchMask &^= 1 << sender
	default:
		peer.mismatchOp = cmp.Or(peer.mismatchOp, report.Op)
		a.mismatchMask |= 1 << sender
	}
}

// hasLiveMismatch reports whether the last compared report of a live peer has another digest.
func (a *resultAgreement) hasLiveMismatch() bool {
	for index := range a.membership.Members.IterateSlots {
		if a.isPeerLive(index) && a.peers[index].mismatchOp != 0 {
			return true
		}
	}
	return false
}

// hasMajority reports whether a majority has computed this replica's results up to op, which it has executed.
// A silent peer does not count, because its next process may be part of a majority with other results.
func (a *resultAgreement) hasMajority(op uint64) bool {
	var matchingMask wire.MemberSet
	for index := range a.membership.Voters.IterateSlots {
		if index == a.index || a.peers[index].matchingOp >= op && a.isPeerLive(index) {
			matchingMask |= 1 << index
		}
	}
	return a.membership.HasMajority(a.omitContestedCopies(matchingMask, a.findUnconfirmedCopies(a.getPeerState)))
}

func (a *resultAgreement) isPeerLive(index int) bool {
	_, isLive := a.getPeerState(index)
	return isLive
}
