package changefeed

import (
	"errors"

	"github.com/zeebo/xxh3"

	"github.com/palomar-seats/packlog/internal/execution/executor"
	"github.com/palomar-seats/packlog/internal/execution/replay"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
)

// A replay delivers no change until it has reproduced a majority's digest of the results at that op or a later one.
// Ticketing withholds the changes until a later prepare has that digest. Where none has, and in other applications, a
// trial replay precedes the delivery, which must then repeat the trial's digest after each op.
// That also covers the last ops before a gap, and the changes before wire.RulesVersion4, which are in no digest.
// See journal/bugs/792-replay-with-other-results.md and journal/2115-checked-replays.md.

// maxUncheckedPageCount bounds the changes that a replay withholds. A prepare's digest is up to 32 MiB of log old.
const maxUncheckedPageCount = 256

// maxTrialDigestCount bounds the ops that one trial checks, to 8 MiB of digests.
const maxTrialDigestCount = 1 << 20

// errTrialNeeded ends a replay at an op whose changes only a trial can check.
var errTrialNeeded = errors.New("the replay needs a trial")

// trialDigests holds the digests of a trial after firstOp and the following ops.
type trialDigests struct {
	firstOp uint64
	digests []uint64
	// changeHashes has those of the first ops, as far as lacksChangeDigest.
	changeHashes []uint64
}

// addState follows each op of the trial.
func (t *trialDigests) addState(state *replay.State) {
	if state.Head.Op == t.firstOp+uint64(len(t.digests)) && len(t.digests) < maxTrialDigestCount {
		t.digests = append(t.digests, state.Executor.GetResultsDigest())
	}
}

// checkState fails if the trial had another digest at the head of state.
func (t *trialDigests) checkState(state *replay.State) error {
	index := state.Head.Op - t.firstOp
	if index < uint64(len(t.digests)) && t.digests[index] != state.Executor.GetResultsDigest() {
		return executor.NewResultsChangedError(state.Head.Op)
	}
	return nil
}

// lacksChangeDigest reports whether the digest of the results omits the changes of the prepare with header.
func (f *Feed) lacksChangeDigest(header *wire.PrepareHeader) bool {
	return header.RulesVersion.GetLogPart() < wire.RulesVersion4 && f.checksWithoutTrial()
}

// applyTrialOp is replayer.applyNext during a trial.
func (c *Cursor) applyTrialOp() (isApplied bool, err error) {
	state, trial := c.replayer.state, &c.trial
	isRecording := state.Head.Op+1 == trial.firstOp+uint64(len(trial.changeHashes)) &&
		len(trial.changeHashes) < maxTrialDigestCount && c.feed.lacksChangeDigest(&state.Head)
	if isApplied, err = c.replayer.applyNext(isRecording); !isApplied || err != nil {
		return isApplied, err
	}
	trial.addState(state)
	if isRecording {
		c.changes = state.Executor.SwapChanges(c.changes)
		trial.changeHashes = append(trial.changeHashes, xxh3.Hash(c.changes.Records))
	}
	return true, nil
}

// checkReplayedChanges fails if the trial had other changes than c.changes at the head of the replay.
func (c *Cursor) checkReplayedChanges() error {
	op := c.replayer.state.Head.Op
	index := op - c.trial.firstOp
	if index < uint64(len(c.trial.changeHashes)) && c.trial.changeHashes[index] != xxh3.Hash(c.changes.Records) {
		return executor.NewResultsChangedError(op)
	}
	return nil
}

// restartWithTrial discards the withheld changes.
func (c *Cursor) restartWithTrial() {
	c.stopReplay()
	c.needsTrial = true
}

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
	for _, base := range f.Archive.GetCoverage().Bases {
		if base.Op < op || base.Op > latest.op {
			continue
		}
		manifest, err := base.Manifest, error(nil)
		if base.Archived != nil {
			manifest, err = base.Archived.ReadManifest(base.Archived.Store)
		}
		if manifest != nil && err == nil {
			return &knownResults{op: base.Op, manifest: manifest}
		}
	}
	return latest
}

func (r *recorder) getLimitResults() *knownResults {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return &knownResults{op: r.limit.Op, digest: r.limitDigest}
}

// isChecked reports whether the ops up to op need no further trial.
func (c *Cursor) isChecked(op uint64) bool {
	return op <= c.checkedOp || !c.needsTrial && !c.feed.options.Executor.NeedsReplayCheck()
}

// checksWithoutTrial reports whether a replay compares its digests while it delivers.
func (f *Feed) checksWithoutTrial() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.hasLimit && f.options.Executor.CanResultsDiffer() && !f.options.Executor.NeedsReplayCheck()
}

// findDeliverableOp returns the last op whose replayed changes may be delivered.
func (c *Cursor) findDeliverableOp() (uint64, error) {
	state := c.replayer.state
	if !c.feed.checksWithoutTrial() {
		return state.Head.Op, nil
	}
	switch limit := c.feed.getLimitResults(); {
	case c.feed.lacksChangeDigest(&state.Head):
		return c.checkedOp, nil
	case limit.op != state.Head.Op:
		return max(state.GetReproducedOp(), c.checkedOp), nil
	case !limit.isReproducedBy(state):
		return 0, executor.NewResultsChangedError(limit.op)
	default:
		return limit.op, nil
	}
}

// selectSnapshotCheck precedes the replay for a snapshot. One at the op of limit needs no trial.
func (c *Cursor) selectSnapshotCheck(limit *knownResults) {
	if !c.feed.checksWithoutTrial() {
		return
	}
	if !c.isSnapshotOpFixed {
		c.nextOp = min(c.nextOp, limit.op+1)
	}
	c.snapshotResults, c.needsTrial = nil, limit.op != c.nextOp-1 && c.checkedOp < c.nextOp-1
	if limit.op == c.nextOp-1 {
		c.snapshotResults = limit
	}
}

// advanceTrial executes the next ops of the trial replay that covers op. At its end it raises checkedOp.
func (c *Cursor) advanceTrial(op uint64) (mustWait bool, err error) {
	if err := c.ensureReplay(); err != nil {
		return false, err
	}
	if c.trialEnd == nil {
		c.trialEnd, c.checkedOp = c.feed.findKnownResults(op), 0
		c.trial = trialDigests{firstOp: op, digests: c.trial.digests[:0]}
		c.trial.addState(c.replayer.state)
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
	c.checkedOp, c.trialEnd = min(state.Head.Op, c.trial.firstOp+maxTrialDigestCount-1), nil
	c.needsTrial = c.checkedOp < state.Head.Op || c.feed.lacksChangeDigest(&state.Head)
	if state.Head.Op >= c.nextOp {
		c.stopReplay()
	}
	return false, nil
}
