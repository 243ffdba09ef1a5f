package replay

import (
	"math"

	"github.com/palomar-seats/packlog/internal/execution/executor"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// recentDigests holds the digests of the ops that a wire.LoggedResults can refer to, by op modulo its length.
type recentDigests [math.MaxUint8 + 1]struct{ op, digest uint64 }

// CheckLoggedResults returns executor.ErrResultsChanged if later, a prepare after Head, has another digest for an op
// that this state has reached.
func (s *State) CheckLoggedResults(later *wire.PrepareHeader) error {
	if s.AllowsChangedResults || !s.Executor.NeedsReplayCheck() {
		return nil
	}
	latest := &s.recentDigests[uint8(s.Head.Op)]
	latest.op, latest.digest = s.Head.Op, s.Executor.GetResultsDigest()
	op := later.Op - uint64(later.Results.Distance)
	if own := s.recentDigests[uint8(op)]; own.op == op && uint32(own.digest) != later.Results.Digest {
		return executor.NewResultsChangedError(op)
	}
	return nil
}
