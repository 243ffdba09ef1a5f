package replica

import (
	"errors"
	"fmt"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
)

// A replay gains only what the load leaves of the executor's rate, which may be nothing. So a backup whose execution is
// far behind its log fetches a peer's checkpoint, and skips the ops before it. It keeps its log, and it votes and
// executes during the transfer. See journal/3020-catching-up-in-execution.md.

const (
	// loadTimePerByte estimates the time to load a checkpoint, most of which is page faults.
	loadTimePerByte = time.Nanosecond
	// transferCostFactor estimates the duration of a transfer and its load, as a multiple of that of the load.
	transferCostFactor = 3
)

var errReplayFaster = errors.New("executing the log is faster than loading the checkpoint")

// estimateLoadDuration returns 0 for a nil manifest.
func estimateLoadDuration(manifest *storage.Manifest) time.Duration {
	if manifest == nil {
		return 0
	}
	stateBytes, _ := manifest.SumChunkSizes()
	return time.Duration(stateBytes) * loadTimePerByte
}

// canSkipReplay is false for an event log, because its readers need the changes of every op.
func (t *stateTransfer) canSkipReplay() bool {
	return t.protocol.GetStatus() == wire.StatusNormal && hasConfirmedCheckpoints(&t.execution.applied) &&
		!t.limits.Protocol.KeepsDataInLog
}

// skipLongReplay starts a transfer if that reaches a peer's checkpoint sooner than execution. It tries each checkpoint
// once.
func (t *stateTransfer) skipLongReplay() {
	if !t.canSkipReplay() {
		return
	}
	_, lastOp := t.reader.getCommittedRange()
	source, latest := -1, wire.CheckpointSummary{Op: max(t.lastSkipOp, t.checkpoints.latest.Op)}
	for index := range t.membership.Members.IterateSlots {
		state, isLive := t.protocol.GetPeerState(index)
		// The primary's disk and link are the busiest, so a backup wins a tie.
		if op := state.Checkpoint.Op; isLive && op <= lastOp &&
			(op > latest.Op || op == latest.Op && source == t.protocol.GetPrimaryIndex()) {
			source, latest = index, state.Checkpoint
		}
	}
	if source >= 0 && t.isReplaySlowerThan(latest.Offset, t.limits.ReplayTime) &&
		t.tryStartAttempt(transferAttempt{source: source, keepsLog: true}) {
		t.lastSkipOp = latest.Op
	}
}

// isReplaySlowerThan reports whether execution needs more than duration to reach offset. It is false on a primary,
// which must compute the results of its prepares.
func (t *stateTransfer) isReplaySlowerThan(offset uint64, duration time.Duration) bool {
	remainingBytes := offset - min(offset, t.execution.submitted.Offset)
	return !t.protocol.IsPrimary() && !t.execution.isSuspended &&
		t.execution.rate.estimateDuration(remainingBytes) > duration
}

// beginReplaySkip installs manifest if that is worth its size, and if the durable log has its head.
func (t *stateTransfer) beginReplaySkip(manifest *storage.Manifest, encodedManifest []byte) {
	attempt, head := t.attempt, manifest.Head
	attempt.loadDuration = estimateLoadDuration(manifest)
	switch _, lastOp := t.reader.getCommittedRange(); {
	case head.Op > lastOp:
		t.abortAttempt(fmt.Errorf("%w: the log ends before its op %d", errTransferObsolete, head.Op))
	case !t.isReplaySlowerThan(head.Offset, transferCostFactor*attempt.loadDuration):
		t.abortAttempt(errReplayFaster)
	default:
		t.runJob(func() error {
			prepares, err := t.reader.log.Read(head.Op, head.Op, 0)
			if err != nil {
				return fmt.Errorf("%w: %w", errTransferObsolete, err)
			}
			if prepares[0].Checksum != head.Checksum {
				return fmt.Errorf("%w: the log has another prepare at op %d", errTransferObsolete, head.Op)
			}
			return nil
		}, func() { t.beginInstall(encodedManifest) })
	}
}
