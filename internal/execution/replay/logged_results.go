package replay

import (
	"math"

	"github.com/palomar-seats/packlog/internal/execution/executor"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// opDigest is the digest of all results up to op.
type opDigest struct{ op, digest uint64 }

// recentDigests holds the digests of the ops that a wire.LoggedResults can refer to, by op modulo its length.
type recentDigests [math.MaxUint8 + 1]opDigest

// CheckLoggedResults returns executor.ErrResultsChanged if later, a prepare after Head, has another digest for an op
// that this state has reached.
func (s *State) CheckLoggedResults(later *wire.PrepareHeader) error {
	if s.AllowsChangedResults || !s.Executor.CanResultsDiffer() {
		return nil
	}
	latest := &s.recentDigests[uint8(s.Head.Op)]
	latest.op, latest.digest = s.Head.Op, s.Executor.GetResultsDigest()
	op := later.Op - uint64(later.Results.Distance)
	own := s.recentDigests[uint8(op)]
	if own.op != op {
		return nil
	}
	if uint32(own.digest) != later.Results.Digest {
		return executor.NewResultsChangedError(op)
	}
	if op > s.checked.op {
		s.checked = own
	}
	return nil
}

// markHeadChecked follows a comparison of the digest at Head, or the load of a checkpoint, which stores it.
func (s *State) markHeadChecked() { s.checked = opDigest{s.Head.Op, s.Executor.GetResultsDigest()} }

// GetCheckedOp returns GetReproducedOp, or Head.Op if the results need no check.
func (s *State) GetCheckedOp() uint64 {
	if s.AllowsChangedResults || !s.Executor.NeedsReplayCheck() {
		return s.Head.Op
	}
	return s.GetReproducedOp()
}

// GetReproducedOp returns the last op whose results are known to equal those of the first execution.
func (s *State) GetReproducedOp() uint64 {
	if s.Executor.GetResultsDigest() == s.checked.digest {
		return s.Head.Op
	}
	return s.checked.op
}
