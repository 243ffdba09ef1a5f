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

// resultPublisher withholds the results and the changes of committed prepares until resultAgreement covers them.
// See journal/793-diverged-replicas-answer.md.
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

	agreement resultAgreement
	withheld  fifo.Queue[prepareResults]
	// reportedOps holds the last op whose digest was sent to each peer.
	reportedOps [wire.MaxMemberCount]uint64
	// limitOp is that of the last call of LimitChanges.
	limitOp uint64
	// progressTick is when getAgreedOp last changed or was the head of the log.
	progressTick int
}

// getAgreedOp returns the last op whose results and state may leave this replica.
func (p *resultPublisher) getAgreedOp() uint64 { return p.agreement.agreed.header.Op }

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
	p.limitChanges()
}

// addOutcome takes the next executed and committed prepare.
func (p *resultPublisher) addOutcome(outcome *executionOutcome) {
	header := &outcome.prepare.PrepareHeader
	p.agreement.addOp(header, outcome.statistics.ResultsDigest)
	if latest := p.agreement.getLatest(); latest.record == p.recorded && header.Op == p.recorded.Op {
		p.agreement.acceptUpTo(*latest) // A majority had computed these results before the replay.
	}
	// The gateways resend the packs of earlier views, so a long replay need not accumulate their results.
	if len(outcome.results) > 0 && (header.Op <= p.getAgreedOp() || header.View == p.protocol.GetView()) {
		p.withheld.Push(
			prepareResults{header.Op, header.Offset, outcome.results, outcome.resultBuffer, p.getMonotonicTime()})
	} else {
		p.buffers.Release(outcome.resultBuffer)
	}
	p.publishAgreed()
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
	record := p.agreement.agreed.record
	if p.minRecordOp != 0 { // record.Op is that of the last result, which may precede an op with a logged digest.
		record = newOpDigest(&p.agreement.agreed.header, record.Digest).record
	}
	if record.Op > p.recorded.Op && record.Digest != p.recorded.Digest &&
		record.Op >= min(p.minRecordOp, p.protocol.GetHead().Op) {
		p.recorded, p.minRecordOp = record, 0
		if p.recordResults != nil {
			p.recordResults(record)
		}
	}
	if p.limitOp != p.getAgreedOp() {
		p.limitChanges()
	} else if p.limitOp >= p.protocol.GetHead().Op {
		p.progressTick = p.tick
	}
	for p.withheld.GetLength() > 0 && p.withheld.GetItems()[0].op <= p.getAgreedOp() {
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
	p.limitOp, p.progressTick = p.getAgreedOp(), p.tick
	if p.changeRecorder != nil {
		p.changeRecorder.LimitChanges(&p.agreement.agreed.header, p.agreement.agreed.record.Digest)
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
