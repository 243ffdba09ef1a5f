package changefeed

import (
	"errors"
	"fmt"
	"iter"
	"strconv"
	"strings"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/archive"
	"github.com/palomar-seats/packlog/internal/execution/executor"
	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/storage"
)

const (
	// maxStreamCount applies to each credential.
	maxStreamCount      = 32
	maxTotalStreamCount = 2 * maxStreamCount
	// maxReplayStepOpCount bounds the work of one Read, so that its caller notices a cancellation.
	maxReplayStepOpCount = 64
)

var (
	// ErrBusy means that the replica has no capacity for another stream or replay.
	ErrBusy = errors.New("the change feed is at its limit")
	// ErrInvalidStart means that the start of a stream is malformed.
	ErrInvalidStart = errors.New("invalid start")
)

// Cursor reads the blocks for one consumer, and never waits for a commit. One goroutine uses it.
type Cursor struct {
	feed           *Feed
	credentialName string
	nextOp         uint64
	// isSnapshotDue is set until the snapshot before nextOp is complete. With isSnapshotOpFixed the
	// consumer or a trial replay has chosen that op.
	isSnapshotDue, isSnapshotOpFixed bool
	// knownHistoryCount is the number of earlier histories for whose ops the consumer can compute offsets.
	knownHistoryCount int
	// readSnapshot and stopSnapshot are set while the snapshot is being read.
	readSnapshot func() ([]byte, bool)
	stopSnapshot func()
	// replayer is nil while the recording has the changes.
	replayer *replayer
	// checkedOp is the end of the last trial replay. trialEnd is set while replayer runs one.
	checkedOp uint64
	trialEnd  *knownResults
	// trial has the digests of the running trial, or of the last one up to checkedOp.
	trial trialDigests
	// needsTrial is set until the end of a trial for ops that no digest in the log covers.
	needsTrial bool
	// snapshotResults, if not nil, are those that the state of the snapshot must have.
	snapshotResults *knownResults
	// replayed starts at nextOp.
	replayed replayedOps
	// replayedRange follows the last replayed change.
	replayedRange emptyRange
	encoder       changestream.Encoder
	changes       executor.Changes
	buffer        []byte
}

// OpenCursor starts at from, a value of changestream.FromParameter. The caller must Close the result.
func (f *Feed) OpenCursor(from, credentialName string) (*Cursor, error) {
	c := &Cursor{feed: f, credentialName: credentialName}
	opText, isSnapshotOpFixed := strings.CutPrefix(from, changestream.FromSnapshotAtPrefix)
	// Any other start leaves both values unchanged.
	_, _ = fmt.Sscanf(from, changestream.FromLineageFormat, &c.knownHistoryCount, &opText)
	op, err := strconv.ParseUint(opText, 10, 63)
	switch {
	case (from == changestream.FromSnapshot || isSnapshotOpFixed) && !f.options.Executor.CanListState():
		return nil, fmt.Errorf("%w: the application has no snapshots; start from %q or from an offset",
			ErrInvalidStart, changestream.FromOldest)
	case from == changestream.FromOldest:
		c.nextOp = f.findOldestStart()
	case from == changestream.FromSnapshot:
		c.isSnapshotDue = true
	case err == nil && isSnapshotOpFixed:
		c.nextOp, c.isSnapshotDue, c.isSnapshotOpFixed = op+1, true, true
	case err == nil && op > 0:
		c.nextOp = op
	default:
		return nil, fmt.Errorf("%w: %q is not %s, %s, %sOP or a positive op", ErrInvalidStart, from,
			changestream.FromOldest, changestream.FromSnapshot, changestream.FromSnapshotAtPrefix)
	}
	if err := f.streamSlots.TryAcquire(credentialName); err != nil {
		return nil, fmt.Errorf("%w of streams: %w", ErrBusy, err)
	}
	return c, nil
}

// Close releases the cursor's replay and its stream slot.
func (c *Cursor) Close() {
	c.stopReplay()
	c.feed.streamSlots.Release(c.credentialName)
}

func (c *Cursor) stopReplay() {
	c.trialEnd, c.replayed = nil, replayedOps{}
	if c.stopSnapshot != nil {
		c.stopSnapshot()
		c.readSnapshot, c.stopSnapshot = nil, nil
	}
	if c.replayer != nil {
		c.replayer.close()
		c.replayer, c.changes = nil, executor.Changes{} // The records may be scratch memory of the closed store.
	}
}

// Read returns the next blocks, which are valid until the next call and may be empty. mustWait says that no
// more are available before the replica makes progress. An error is final; it is storage.ErrNotRetained if
// the next op is no longer available.
func (c *Cursor) Read() (blocks []byte, mustWait bool, err error) {
	blocks, mustWait, err = c.readBlocks()
	if errors.Is(err, storage.ErrNotRetained) && c.replayer != nil && c.replayer.isNextOpRecycled() {
		c.stopReplay() // A later base may lead to nextOp. Otherwise the next Read fails.
		return nil, false, nil
	}
	if errors.Is(err, storage.ErrNotRetained) {
		err = c.feed.Archive.ExplainAbsence(c.nextOp, err)
	}
	return blocks, mustWait, err
}

func (c *Cursor) readBlocks() (blocks []byte, mustWait bool, err error) {
	f := c.feed
	f.ProlongRecording()
	completedOp := f.getCompletedOp()
	if c.isSnapshotDue {
		return c.readSnapshotBlocks(completedOp)
	}
	if c.nextOp > completedOp {
		c.stopReplay()
		return nil, true, nil
	}
	f.encodePublished()
	found, recordingErr := f.readRecorded(c.nextOp, &c.buffer)
	if len(found.data) == 0 {
		blocks, mustWait, err = c.readReplayed(completedOp)
		if errors.Is(err, storage.ErrNotRetained) && archive.IsReadFailure(recordingErr) {
			err = recordingErr
		}
		return blocks, mustWait, err
	}
	c.stopReplay()
	if err := found.truncateAfter(f.getCompletedOp()); err != nil {
		return nil, false, err
	}
	c.nextOp = found.nextOp
	return found.data, c.nextOp > completedOp, nil
}

// readRecorded returns the recorded blocks from op to the end of its page, or an empty page. It may use and
// replace buffer.
func (f *Feed) readRecorded(op uint64, buffer *[]byte) (page, error) {
	if f.pages.contains(op) {
		found, _ := f.pages.copyFrom(op, *buffer)
		*buffer = found.data
		if found.firstOp == op {
			return found, nil
		}
	}
	return f.files.readFrom(op)
}

func (c *Cursor) ensureReplay() (err error) {
	if err := c.checkHistoryIsKnown(); err != nil || c.replayer != nil {
		return err
	}
	if c.replayer, err = c.feed.startReplay(c.nextOp, c.credentialName); err != nil {
		return err
	}
	return c.checkHistoryIsKnown() // startReplay may have listed further histories.
}

// checkHistoryIsKnown fails if the consumer would attribute nextOp to another history than its own.
func (c *Cursor) checkHistoryIsKnown() error {
	lineage := c.feed.Archive.GetLineage()
	switch restoreOp := lineage[min(max(c.knownHistoryCount, 0), len(lineage)):].GetLastRestoreOp(); {
	case c.nextOp > restoreOp:
		return nil
	case c.knownHistoryCount > 0:
		return fmt.Errorf("op %d precedes the %d earlier histories that the consumer knows; read the lineage again",
			c.nextOp, c.knownHistoryCount)
	default:
		return fmt.Errorf("op %d is %w in this history, which starts at op %d", c.nextOp,
			storage.ErrNotRetained, restoreOp+1)
	}
}

// advanceReplay moves the replay's state towards op, and reports whether it is there.
func (c *Cursor) advanceReplay(op uint64) (hasArrived, mustWait bool, err error) {
	if err := c.ensureReplay(); err != nil {
		return false, false, err
	}
	for range maxReplayStepOpCount {
		if c.replayer.state.Head.Op == op {
			return true, false, nil
		}
		var isApplied bool
		if c.trialEnd != nil {
			isApplied, err = c.applyTrialOp()
		} else {
			isApplied, err = c.replayer.applyNext(false)
		}
		if !isApplied || err != nil {
			return false, true, err
		}
	}
	return false, false, nil
}

// readReplayed executes about one page of changes again, up to completedOp.
func (c *Cursor) readReplayed(completedOp uint64) (blocks []byte, mustWait bool, err error) {
	if !c.isChecked(c.nextOp) {
		mustWait, err = c.advanceTrial(c.nextOp)
		return nil, mustWait, err
	}
	if c.replayed.ops.GetLength() == 0 {
		if hasArrived, mustWait, err := c.advanceReplay(c.nextOp - 1); !hasArrived {
			return nil, mustWait, err
		}
	}
	mustWait, err = c.replayPage(completedOp)
	isAtGap := errors.Is(err, storage.ErrNotRetained) && c.replayed.ops.GetLength() > 0
	if errors.Is(err, errTrialNeeded) {
		c.restartWithTrial()
		return nil, false, nil
	}
	if err != nil && !isAtGap {
		return nil, true, err
	}
	lastOp, err := c.findDeliverableOp()
	if err != nil {
		return nil, false, err
	}
	if lastOp < c.nextOp && (isAtGap || c.replayed.getSize() > maxUncheckedPageCount*c.feed.options.PageSize) {
		c.restartWithTrial()
		return nil, false, nil
	}
	return c.takeReplayedBlocks(lastOp), mustWait && !isAtGap, nil
}

// replayPage adds about one page to c.replayed. mustWait says that no op is available.
func (c *Cursor) replayPage(completedOp uint64) (mustWait bool, err error) {
	head := &c.replayer.state.Head
	c.replayed.reuseDeliveredBytes()
	maxSize, mustWait := c.replayed.getSize()+c.feed.options.PageSize, head.Op >= completedOp
	for c.replayed.getSize() < maxSize && head.Op < completedOp && c.isChecked(head.Op+1) {
		if isApplied, err := c.replayer.applyNext(true); !isApplied || err != nil {
			return true, err
		}
		if err := c.trial.checkState(c.replayer.state); err != nil {
			return true, err
		}
		if head.Op > c.checkedOp && c.feed.lacksChangeDigest(head) {
			return false, errTrialNeeded
		}
		c.queueReplayedOp()
		if err := c.checkReplayedChanges(); err != nil {
			return true, err
		}
		if len(c.replayer.unapplied) == 0 {
			break // The ops so far are delivered even if the next read fails.
		}
	}
	return mustWait, nil
}

// readSnapshotBlocks returns the next part of the list of the state before nextOp.
func (c *Cursor) readSnapshotBlocks(completedOp uint64) (blocks []byte, mustWait bool, err error) {
	if c.replayer == nil {
		limit := c.feed.getLimitResults()
		if completedOp = c.feed.getCompletedOp(); !c.isSnapshotOpFixed {
			c.nextOp = completedOp + 1
		}
		c.selectSnapshotCheck(limit)
	}
	if c.nextOp > completedOp+1 {
		return nil, true, nil
	}
	if !c.isChecked(c.nextOp - 1) {
		mustWait, err = c.advanceTrial(c.nextOp - 1)
		c.isSnapshotOpFixed = true // The end of the trial may stop the replay.
		return nil, mustWait, err
	}
	if c.readSnapshot == nil {
		if hasArrived, mustWait, err := c.advanceReplay(c.nextOp - 1); !hasArrived {
			return nil, mustWait, err
		}
		if known := c.snapshotResults; known != nil && !known.isReproducedBy(c.replayer.state) {
			return nil, false, executor.NewResultsChangedError(known.op)
		}
		if err := c.trial.checkState(c.replayer.state); err != nil {
			return nil, false, err
		}
		c.readSnapshot, c.stopSnapshot = iter.Pull(c.encodeSnapshot)
	}
	// countInput repeats the memory check, because the replica's state may grow while the replayer's copy exists.
	if err := c.replayer.countInput(c.feed.options.PageSize); err != nil {
		return nil, false, err
	}
	blocks, c.isSnapshotDue = c.readSnapshot()
	return blocks, false, nil
}

// encodeSnapshot yields the blocks of the replay's state, about one page at a time.
func (c *Cursor) encodeSnapshot(yield func([]byte) bool) {
	state, options := c.replayer.state, &c.feed.options
	c.encoder.Begin(changestream.Header{
		ClusterID: options.Source.ClusterID, Op: state.Head.Op, Timestamp: state.Head.GetCalendarTime(),
		IsSnapshot: true,
	})
	blocks, isReading := c.buffer[:0], true
	state.Machine.(packlog.StateLister).ListState(executor.DescribePrepare(&state.Head), func(listed []byte) {
		if !isReading {
			return
		}
		var record *changestream.Record
		blocks, record = c.encoder.AppendRecord(blocks)
		*record = changestream.Record(listed)
		if len(blocks) >= options.PageSize {
			isReading, blocks = yield(blocks), blocks[:0]
		}
	})
	if isReading {
		yield(c.encoder.Finish(blocks))
	}
}
