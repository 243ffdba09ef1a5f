package executor

import (
	"errors"
	"fmt"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// ErrResultsChanged means that a second execution of committed ops gave other results than the first.
var ErrResultsChanged = errors.New("the log replays to other results than it gave before")

// ResultsRecord identifies all results up to a committed op. The zero value matches every execution.
type ResultsRecord struct {
	Op uint64 `json:"op"`
	// Checksum is that of the prepare, so the record does not apply to another history.
	Checksum wire.Checksum `json:"checksum"`
	Digest   uint64        `json:"digest"`
}

// CheckReplay returns ErrResultsChanged if head is the prepare of r, and digest, which follows head, differs.
func (r ResultsRecord) CheckReplay(head *wire.PrepareHeader, digest uint64) error {
	if head.Op != r.Op || head.Checksum != r.Checksum || digest == r.Digest {
		return nil
	}
	return NewResultsChangedError(r.Op)
}

// NewResultsChangedError returns ErrResultsChanged for a digest that differs after op.
func NewResultsChangedError(op uint64) error {
	return fmt.Errorf("%w, at or before op %d: the state machine has a changed rule or capacity under the same "+
		"RulesVersion, keeps state that checkpoints lack, or is not deterministic", ErrResultsChanged, op)
}

// GetResultsDigest returns the hash of all results so far, or 0 without a digest. It belongs to FinishReplies.
func (e *Executor) GetResultsDigest() uint64 {
	if e.finishing.digest == nil {
		return 0
	}
	return *e.finishing.digest.Get(0)
}

// fixedResultsMachine is a state machine of this module whose results follow from the positions of the events alone.
type fixedResultsMachine interface{ DeclareFixedResults() }

// CanResultsDiffer reports whether the state has a digest, and a wrong build or damaged memory can make a replay give
// other results. It may be called from any goroutine.
func (e *Executor) CanResultsDiffer() bool {
	_, hasFixedResults := e.machine.StateMachine.(fixedResultsMachine)
	return e.finishing.digest != nil && !hasFixedResults
}

// NeedsReplayCheck is CanResultsDiffer for an application of another module, whose rules can change with any build.
func (e *Executor) NeedsReplayCheck() bool { return e.HasResultsDigest() && e.CanResultsDiffer() }
