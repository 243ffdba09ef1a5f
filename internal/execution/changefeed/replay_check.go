package changefeed

import (
	"errors"

	"github.com/palomar-seats/packlog/internal/execution/executor"
	"github.com/palomar-seats/packlog/internal/execution/replay"
	"github.com/palomar-seats/packlog/internal/storage"
)

// A replay delivers no change until a trial replay has reproduced the digest of the results at that op or a later one.
// See journal/792-replay-with-other-results.md.

// knownResults identifies the results of the replica's own execution up to op.
type knownResults struct {
	op uint64
	// manifest is the checkpoint at op, whose state has the digest. If it is nil, digest is set.
	manifest *storage.Manifest
	digest   uint64
}

// isReproducedBy takes the state after op.
func (k *knownResults) isReproducedBy(state *replay.State) bool {
	if k.manifest == nil {
		return state.Executor.GetResultsDigest() == k.digest
	}
	const chunkID = executor.ResultsDigestArrayID << 32
	return k.manifest.HasChunk(chunkID, state.Store.GetChunk(chunkID))
}

// findKnownResults returns those of the first checkpoint from op on, or else of the last op that consumers may get.
func (f *Feed) findKnownResults(op uint64) *knownResults {
	latest := f.getLimitResults()
	for _, base := range f.getLocalCoverage().join(f.archive.getListing().coverage).bases {
		if base.op < op || base.op > latest.op {
			continue
		}
		manifest, err := base.manifest, error(nil)
		if base.archived != nil {
			manifest, err = base.archived.ReadManifest(base.archived.directory)
		}
		if manifest != nil && err == nil {
			return &knownResults{op: base.op, manifest: manifest}
		}
	}
	return latest
}

func (r *recorder) getLimitResults() *knownResults {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return &knownResults{op: r.limit.Op, digest: r.limitDigest}
}

// isChecked reports whether the replayed results up to op may be delivered.
func (c *Cursor) isChecked(op uint64) bool {
	return op <= c.checkedOp || !c.feed.options.Executor.NeedsReplayCheck()
}

// advanceTrial executes the next ops of the trial replay that covers op. At its end it raises checkedOp.
func (c *Cursor) advanceTrial(op uint64) (mustWait bool, err error) {
	if err := c.ensureReplay(); err != nil {
		return false, err
	}
	if c.trialEnd == nil {
		c.trialEnd = c.feed.findKnownResults(op)
	}
	state, end := c.replayer.state, c.trialEnd
	hasArrived, mustWait, err := c.advanceReplay(end.op)
	switch {
	case errors.Is(err, storage.ErrNotRetained) && state.Head.Op >= op:
		// Only the digests in the prepares check the ops between the last checkpoint and a gap.
	case !hasArrived:
		return mustWait, err
	case !end.isReproducedBy(state):
		return false, executor.NewResultsChangedError(end.op)
	}
	c.checkedOp, c.trialEnd = state.Head.Op, nil
	if state.Head.Op >= c.nextOp {
		c.stopReplay()
	}
	return false, nil
}
