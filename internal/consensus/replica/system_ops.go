package replica

import (
	"errors"
	"fmt"
	"slices"

	"github.com/palomar-seats/packlog/internal/consensus/vsr"
	"github.com/palomar-seats/packlog/internal/execution/system"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// maxSystemOpProposalCount bounds the proposals that wait for their outcome.
const maxSystemOpProposalCount = 64

var (
	// ErrNotPrimary is the result of a call that only the primary accepts.
	ErrNotPrimary = errors.New("this replica is not the primary")
	// ErrSystemOpOutcomeUnknown means that the view of a proposal has ended. The op may be committed all the same.
	ErrSystemOpOutcomeUnknown = errors.New("the view has changed before the system op was executed")
)

type systemOpProposal struct {
	body []byte
	view uint64
	// checksum is that of the proposal's prepare, or zero while it has none.
	checksum wire.Checksum
	done     func(error)
}

// systemOpQueue holds the system ops that this replica has accepted as the primary, until they are executed.
type systemOpQueue struct {
	protocol *vsr.Replica
	// observeState is Config.ObserveSystemState.
	observeState func(*system.State)

	// state follows the last prepare that is both executed and committed.
	state *system.State
	// proposals are in log order. The first preparedCount have a prepare.
	proposals     []systemOpProposal
	preparedCount int
}

// GetSystemState returns the immutable system state after the last prepare that is both executed and committed.
func (r *Replica) GetSystemState() *system.State { return r.systemOps.state }

// ProposeSystemOp logs op. done may be nil. It is called at most once, possibly before ProposeSystemOp returns, and
// gets nil once op is committed and GetSystemState includes it. A replica that fails or stops does not call it.
func (r *Replica) ProposeSystemOp(op system.Op, done func(error)) { r.systemOps.propose(op, done) }

func (q *systemOpQueue) propose(op system.Op, done func(error)) {
	if done == nil {
		done = func(error) {}
	}
	q.failProposalsOfOldView()
	switch body, err := op.Encode(); {
	case err != nil:
		done(err)
	case op.ChangeMembership != nil:
		done(fmt.Errorf("%w: only packlog member changes the members", system.ErrRejected))
	case !q.protocol.IsServing():
		done(ErrNotPrimary)
	case q.protocol.GetHead().RulesVersion.GetLogPart() < wire.RulesVersion4:
		done(system.ErrFormatNotStarted)
	case len(q.proposals) >= maxSystemOpProposalCount:
		done(fmt.Errorf("%d system ops already wait for their commit, which is the limit", len(q.proposals)))
	default:
		q.proposals = append(q.proposals, systemOpProposal{body: body, view: q.protocol.GetView(), done: done})
	}
}

// enqueue is propose for a valid op of the primary that must not be refused.
func (q *systemOpQueue) enqueue(op system.Op) {
	q.failProposalsOfOldView()
	body, _ := op.Encode()
	q.proposals = append(q.proposals, systemOpProposal{body: body, view: q.protocol.GetView(), done: func(error) {}})
}

func (q *systemOpQueue) failProposalsOfOldView() {
	if len(q.proposals) == 0 || q.proposals[0].view == q.protocol.GetView() && q.protocol.IsPrimary() {
		return
	}
	proposals := q.proposals
	q.proposals, q.preparedCount = nil, 0
	for _, proposal := range proposals {
		proposal.done(ErrSystemOpOutcomeUnknown)
	}
}

// getNextBody returns the first proposal without a prepare, or nil.
func (q *systemOpQueue) getNextBody() []byte {
	if q.preparedCount == len(q.proposals) {
		return nil
	}
	return q.proposals[q.preparedCount].body
}

// markPrepared records that the head of the log holds the result of getNextBody.
func (q *systemOpQueue) markPrepared() {
	q.proposals[q.preparedCount].checksum = q.protocol.GetHead().Checksum
	q.preparedCount++
}

func (q *systemOpQueue) setState(state *system.State) {
	if state == q.state {
		return
	}
	q.state = state
	if q.observeState != nil {
		q.observeState(state)
	}
}

// completeProposal takes each executed and committed prepare, and why its system op was rejected, or nil.
func (q *systemOpQueue) completeProposal(header *wire.PrepareHeader, rejection error) {
	if q.preparedCount == 0 || q.proposals[0].checksum != header.Checksum {
		return
	}
	done := q.proposals[0].done
	q.proposals, q.preparedCount = slices.Delete(q.proposals, 0, 1), q.preparedCount-1
	done(rejection)
}
