package replica

import (
	"slices"
	"time"

	"github.com/palomar-seats/packlog/internal/consensus/vsr"
	"github.com/palomar-seats/packlog/internal/execution/executor"
	"github.com/palomar-seats/packlog/internal/platform/fifo"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// mismatchCheckpointTicks is the interval of the checkpoints that locate a difference between the results.
const mismatchCheckpointTicks = 20

// prepareResults are the result packs of one committed prepare.
type prepareResults struct {
	op, offset uint64
	packs      []executor.ResultPack
	// buffer is executionOutcome.resultBuffer.
	buffer []byte
	// readyTime is when the prepare was both committed and executed.
	readyTime time.Duration
}

// resultPublisher withholds the results and the changes of committed prepares until resultAgreement covers them
// and the next start would check their replay.
// See journal/bugs/793-diverged-replicas-answer.md and journal/bugs/7204-replay-ignored-the-logged-digest.md.
type resultPublisher struct {
	*coreContext
	protocol   *vsr.Replica
	comparison *stateComparison
	// changeRecorder, recordResults and observeResults are from Config, and may be nil.
	changeRecorder ChangeRecorder
	recordResults  func(executor.ResultsRecord)
	observeResults func(op uint64)
	// sendResult takes each result pack and its readyTime, and does not keep its bytes.
	sendResult func(executor.ResultPack, time.Duration)
	// recorded is the last argument of recordResults, and at first Config.EarlierResults.
	recorded executor.ResultsRecord
	// replayCheckOp is executionPipeline.minCheckpointOp. Before it, all replicas may agree on a changed rule.
	replayCheckOp uint64
	// minRecordOp is the lowest op of the first call of recordResults, unless the log ends earlier.
	minRecordOp uint64
	// awaitsLoggedDigest is prepareBuilder.logsAllResults.
	awaitsLoggedDigest bool

	agreement resultAgreement
	// coveredOp is the last op whose results need no further digest in the log.
	coveredOp uint64
	// published is the last agreed op that has no results after coveredOp.
	published opDigest
	withheld  fifo.Queue[prepareResults]
	// reportedOps holds the last op whose digest was sent to each peer.
	reportedOps [wire.MaxMemberCount]uint64
	// limitOp is that of the last call of LimitChanges.
	limitOp uint64
	// progressTick is when limitOp last changed or getAgreedOp was the head of the log.
	progressTick int
}

// getAgreedOp returns the last op up to which a majority has computed this replica's results.
func (p *resultPublisher) getAgreedOp() uint64 { return p.agreement.agreed.header.Op }

// getPublishedOp returns the last op whose results and state may leave this replica.
func (p *resultPublisher) getPublishedOp() uint64 { return p.published.header.Op }

// isStalled reports whether the next op of the log has lacked a majority's results for Limits.TransferTicks.
func (p *resultPublisher) isStalled() bool { return p.tick-p.progressTick >= p.limits.TransferTicks }

// resetToCheckpoint follows the loading of the state after head. Of a checkpoint without a confirmation, only the
// results up to recorded count as agreed.
func (p *resultPublisher) resetToCheckpoint(head *wire.PrepareHeader, digest uint64) {
	p.withheld = fifo.Queue[prepareResults]{}
	clear(p.reportedOps[:])
	p.agreement = resultAgreement{
		coreContext: p.coreContext, getPeerState: p.protocol.GetPeerState, agreed: newOpDigest(head, digest),
	}
	if !hasConfirmedCheckpoints(head) && p.recorded.Op < head.Op {
		p.agreement.agreed = opDigest{header: wire.PrepareHeader{Op: p.recorded.Op}, record: p.recorded}
		p.agreement.addOp(head, digest)
	}
	p.coveredOp, p.published = head.Op, p.agreement.agreed
	p.limitChanges()
}

// addOutcome takes the next executed and committed prepare.
func (p *resultPublisher) addOutcome(outcome *executionOutcome) {
	header := &outcome.prepare.PrepareHeader
	p.agreement.addOp(header, outcome.statistics.ResultsDigest)
	if latest := p.agreement.getLatest(); latest.record == p.recorded && header.Op == p.recorded.Op {
		p.acceptUpTo(*latest) // These results were published before the replay.
	}
	p.updateCoveredOp(header)
	// The gateways resend the packs of earlier views, so a long replay need not accumulate their results.
	if len(outcome.results) > 0 && (header.Op <= p.getAgreedOp() || header.View == p.protocol.GetView()) {
		p.withheld.Push(
			prepareResults{header.Op, header.Offset, outcome.results, outcome.resultBuffer, p.getMonotonicTime()})
	} else {
		p.buffers.Release(outcome.resultBuffer)
	}
	p.publishAgreed()
}

// acceptUpTo takes an executed op whose results need neither further reports nor a digest in the log.
func (p *resultPublisher) acceptUpTo(last opDigest) {
	p.agreement.acceptUpTo(last)
	p.coveredOp = max(p.coveredOp, last.header.Op)
}

// updateCoveredOp takes the last executed and committed prepare. A majority has synced its digest, so a replay to
// other results stops a replica of every majority.
func (p *resultPublisher) updateCoveredOp(header *wire.PrepareHeader) {
	if !p.awaitsLoggedDigest || header.RulesVersion.GetLogPart() < wire.RulesVersion3 {
		p.coveredOp = header.Op
	} else if op := header.Op - uint64(header.Results.Distance); p.coveredOp < op && op < header.Op {
		if own := p.agreement.findDigest(op); own != nil && uint32(own.record.Digest) == header.Results.Digest {
			p.coveredOp = op
		}
	}
}

func (p *resultPublisher) updatePublished() {
	last := &p.agreement.agreed
	if last.record.Op > p.coveredOp {
		last = p.agreement.findDigest(p.coveredOp)
	}
	if last != nil && last.header.Op > p.getPublishedOp() {
		p.published = *last
	}
}

// isFull reports whether the primary must accept no more packs. Only gateways that exceed their windows cause that.
func (p *resultPublisher) isFull() bool {
	withheld := p.withheld.GetItems()
	return len(withheld) > 0 && withheld[len(withheld)-1].offset-withheld[0].offset > 2*uint64(p.limits.WindowBytes)
}

// publishAgreed sends the results on which a majority has agreed.
func (p *resultPublisher) publishAgreed() {
	if p.comparison.canAnswer() &&
		p.agreement.getLatest().header.Op >= min(p.replayCheckOp, p.protocol.GetHead().Op) {
		p.agreement.advanceAgreement()
	}
	p.updatePublished()
	record := p.published.record
	if p.minRecordOp != 0 { // record.Op is that of the last result, which may precede an op with a logged digest.
		record = newOpDigest(&p.published.header, record.Digest).record
	}
	if record.Op > p.recorded.Op && record.Digest != p.recorded.Digest &&
		record.Op >= min(p.minRecordOp, p.protocol.GetHead().Op) {
		p.recorded, p.minRecordOp = record, 0
		if p.recordResults != nil {
			p.recordResults(record)
		}
	}
	if p.limitOp != p.getPublishedOp() {
		p.limitChanges()
	} else if p.getAgreedOp() >= p.protocol.GetHead().Op {
		p.progressTick = p.tick
	}
	for p.withheld.GetLength() > 0 && p.withheld.GetItems()[0].op <= p.getPublishedOp() {
		results := p.withheld.Pop()
		for _, pack := range results.packs {
			p.sendResult(pack, results.readyTime)
		}
		p.buffers.Release(results.buffer)
		if p.observeResults != nil {
			p.observeResults(results.op)
		}
	}
}

func (p *resultPublisher) limitChanges() {
	p.limitOp, p.progressTick = p.getPublishedOp(), p.tick
	if p.changeRecorder != nil {
		p.changeRecorder.LimitChanges(&p.published.header, p.published.record.Digest)
	}
}

// attachReport returns heartbeat with this replica's wire.ResultsReport.
func (p *resultPublisher) attachReport(heartbeat *wire.PeerMessage) *wire.PeerMessage {
	message, latest := *heartbeat, p.agreement.getLatest()
	report := wire.ResultsReport{Op: latest.header.Op, Digest: latest.record.Digest}
	message.Body = wire.AppendResultsReport(slices.Clip(heartbeat.Body), report)
	return &message
}

func (p *resultPublisher) handleHeartbeat(heartbeat *wire.PeerMessage) {
	if report, exists := wire.ParseResultsReport(heartbeat.Body); exists {
		p.agreement.addReport(int(heartbeat.Sender), report)
	}
}

// isComparisonDue reports whether a reachable peer has other results, and no checkpoint shows that yet. Here only a
// mismatch that withholds results repeats the checkpoint; stateComparison.retryComparison covers the others.
func (p *resultPublisher) isComparisonDue() bool {
	mask := p.agreement.mismatchMask &^ p.comparison.mismatchMask
	for index := range p.membership.Members.IterateSlots {
		isUncovered := p.agreement.peers[index].mismatchOp > p.comparison.getLatestOp()
		if (mask&(1<<index) != 0 || isUncovered) && p.protocol.IsPeerReachable(index) {
			return p.tick%mismatchCheckpointTicks == 0
		}
	}
	return false
}
