package replica

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/palomar-seats/packlog/internal/consensus/vsr"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

// State transfer installs a peer's checkpoint on a replica that the retained log cannot bring up to
// date, or only slowly (replay_skip.go). Only the chunks that differ from the local checkpoint are fetched.

const (
	// maxTransferRequestCount bounds the chunk requests that are in flight or wait for the disk.
	maxTransferRequestCount = 8
	// maxTransferChunkCount bounds Limits.TransferChunkCount.
	maxTransferChunkCount = 128
	// transferRetryCount is how often a request is sent within Limits.TransferTicks.
	transferRetryCount = 4
	// maxTransferBackoffExponent bounds stateTransfer.backoffExponent.
	maxTransferBackoffExponent = 5
)

// stateTransfer fetches and installs checkpoints, one at a time.
type stateTransfer struct {
	*coreContext
	protocol    *vsr.Replica
	checkpoints *checkpointManager
	random      *rand.Rand
	// execution and reader are only read.
	execution *executionPipeline
	reader    *diskReader
	// requestReload is called once a checkpoint is installed.
	requestReload func()

	// attempt is nil unless a checkpoint is being fetched.
	attempt *transferAttempt
	// retryTick is the first tick at which another attempt may start.
	retryTick int
	// backoffExponent counts the needless resends and the timeouts of a live source since the last success. Each
	// doubles the timeouts and halves the requests in flight.
	backoffExponent int
	// abandonedSource is that of the last attempt that has ended by its silence. If it is live again before
	// abandonedUntilTick, that was needless.
	abandonedSource, abandonedUntilTick int
	// isNeededForSpace is set from when a blocked log needs a transfer until the end of the next attempt.
	isNeededForSpace bool
	// shortage is zero unless the last attempt has found the disk full.
	shortage spaceShortage
	// lastSkipOp is the last checkpoint for which skipLongReplay has started an attempt.
	lastSkipOp uint64
	// installedCount is Status.StateTransferCount.
	installedCount uint64
	uncompared     uncomparedLogs
}

// transferAttempt holds the reservation of the checkpointManager from start to end.
type transferAttempt struct {
	source int
	// minOp is vsr.StateTransfer.MinOp.
	minOp uint64
	// keepsLog is set by skipLongReplay. loadDuration is then the estimated time to load the checkpoint.
	keepsLog     bool
	loadDuration time.Duration
	// installer is nil until the manifest has arrived. It belongs to WorkerCheckpoint.
	installer *storage.Installer
	head      wire.PrepareHeader
	// unrequested holds the indexes of the chunks that are not in a request yet.
	unrequested []int
	requests    []*transferRequest
	// jobCount counts the jobs on WorkerCheckpoint.
	jobCount     int
	progressTick int
	// promptCount is the number of responses that have arrived before any resend. Each allows a further request in
	// flight, so a slow link is not filled with resends before its first response.
	promptCount int
	// silentTicks counts the consecutive ticks in which source was not live.
	silentTicks int
	// hasResent is set from the resend of a request until a duplicate response shows that it was needless.
	hasResent bool
	// isKeepingFiles is set by keepUncomparedLog, whose failure ends the attempt.
	isKeepingFiles bool
	// isEnding is set once the transfer is being committed or aborted.
	isEnding bool
}

type transferRequest struct {
	messageType wire.PeerMessageType
	nonce       uint64
	indexes     []int
	sendTick    int
	// creationTick is the first sendTick.
	creationTick int
}

func (t *stateTransfer) tryStartAttempt(attempt transferAttempt) (isStarted bool) {
	if t.attempt != nil || t.tick < t.retryTick {
		return false
	}
	isReserved := t.checkpoints.tryReserve()
	if !isReserved {
		return false
	}
	attempt.progressTick = t.tick
	t.attempt = &attempt
	t.addRequest(wire.PeerRequestManifest, nil)
	return true
}

func (t *stateTransfer) addRequest(messageType wire.PeerMessageType, indexes []int) {
	request := &transferRequest{messageType: messageType, nonce: t.random.Uint64(), indexes: indexes}
	request.creationTick = t.tick
	t.attempt.requests = append(t.attempt.requests, request)
	t.sendRequest(request)
}

func (t *stateTransfer) sendRequest(request *transferRequest) {
	request.sendTick = t.tick
	message := t.protocol.NewMessage(request.messageType)
	message.Nonce, message.First, message.Last = request.nonce, t.attempt.head.Op, t.attempt.minOp
	for _, index := range request.indexes {
		message.Body = wire.AppendIndex(message.Body, index)
	}
	t.environment.SendToPeer(t.attempt.source, message)
}

// takeRequest removes and returns the request that response answers, or nil.
func (t *stateTransfer) takeRequest(response *wire.PeerMessage, requestType wire.PeerMessageType) *transferRequest {
	attempt := t.attempt
	if attempt == nil || attempt.isEnding {
		return nil
	}
	index := slices.IndexFunc(attempt.requests, func(request *transferRequest) bool {
		return request.nonce == response.Nonce && request.messageType == requestType
	})
	if index < 0 {
		t.handleDuplicate(response)
		return nil
	}
	request := attempt.requests[index]
	if len(request.indexes) > 0 && t.tick-request.creationTick <= t.limits.TransferTicks/transferRetryCount {
		attempt.promptCount++
	}
	attempt.requests, attempt.progressTick = slices.Delete(attempt.requests, index, index+1), t.tick
	return request
}

// handleDuplicate takes a response that no request awaits. The awaited ones may be queued behind it on a slow link.
func (t *stateTransfer) handleDuplicate(response *wire.PeerMessage) {
	attempt := t.attempt
	if int(response.Sender) != attempt.source || len(response.Body) == 0 {
		return
	}
	if attempt.hasResent {
		t.increaseBackoff()
	}
	attempt.progressTick, attempt.hasResent = t.tick, false
}

func (t *stateTransfer) increaseBackoff() {
	t.backoffExponent = min(t.backoffExponent+1, maxTransferBackoffExponent)
}

// runJob runs work on WorkerCheckpoint, then done if work succeeded, and continues the transfer.
func (t *stateTransfer) runJob(work func() error, done func()) {
	attempt := t.attempt
	attempt.jobCount++
	var err error
	t.submit(func() {
		attempt.jobCount--
		attempt.progressTick = t.tick
		switch {
		case attempt.isEnding:
		case err != nil:
			t.abortAttempt(err)
		default:
			done()
			t.continueAttempt()
		}
	}, JobStage{WorkerCheckpoint, func() { err = work() }})
}

func (t *stateTransfer) handleManifest(response *wire.PeerMessage) {
	request := t.takeRequest(response, wire.PeerRequestManifest)
	if request == nil {
		return
	}
	attempt := t.attempt
	var manifest *storage.Manifest
	t.runJob(func() (err error) {
		manifest, err = storage.ParseManifest(response.Body)
		return err
	}, func() {
		attempt.head = manifest.Head
		switch {
		case attempt.keepsLog:
			t.beginReplaySkip(manifest, response.Body)
		case t.protocol.IsCommitUnverifiable():
			t.keepUncomparedLog(func() { t.beginInstall(response.Body) })
		default:
			t.beginInstall(response.Body)
		}
	})
}

// beginInstall verifies the local chunks that the checkpoint shares, which can outlast a lease. So it follows the
// assignment of attempt.head, with which renewLease names the checkpoint.
func (t *stateTransfer) beginInstall(encodedManifest []byte) {
	attempt := t.attempt
	var missing []int
	t.runJob(func() (err error) {
		attempt.installer, err = t.checkpoints.files.BeginInstall(encodedManifest)
		if err == nil {
			missing = attempt.installer.GetMissing()
		}
		return err
	}, func() {
		attempt.unrequested = missing
		t.logger.Info("fetching a checkpoint", "source", t.membership.GetID(attempt.source), "op", attempt.head.Op,
			"chunk_count", len(missing), "keeps_log", attempt.keepsLog)
	})
}

func (t *stateTransfer) handleChunks(response *wire.PeerMessage) {
	request := t.takeRequest(response, wire.PeerRequestChunks)
	if request == nil {
		return
	}
	attempt, chunks := t.attempt, wire.ParseChunks(response.Body)
	t.runJob(func() error {
		if len(chunks) != len(request.indexes) {
			return fmt.Errorf("%w: the peer sent %d of %d chunks", errTransferObsolete, len(chunks),
				len(request.indexes))
		}
		for position, index := range request.indexes {
			if err := attempt.installer.WriteStoredChunk(index, chunks[position]); err != nil {
				return err
			}
		}
		return nil
	}, func() {})
}

var errTransferObsolete = errors.New("the checkpoint is unavailable or no longer needed")

func (t *stateTransfer) continueAttempt() {
	attempt := t.attempt
	switch {
	case attempt.isEnding:
		return
	case !attempt.keepsLog && attempt.head.Op <= t.protocol.GetCommit(),
		t.protocol.IsCommitUnverifiable() && !attempt.isKeepingFiles:
		t.abortAttempt(errTransferObsolete)
		return
	case attempt.keepsLog && !t.isReplaySlowerThan(attempt.head.Offset, attempt.loadDuration):
		t.abortAttempt(errReplayFaster)
		return
	}
	maxRequestCount := min(max(maxTransferRequestCount>>t.backoffExponent, 1), 1+attempt.promptCount)
	for len(attempt.unrequested) > 0 && len(attempt.requests)+attempt.jobCount < maxRequestCount {
		count := min(len(attempt.unrequested), t.limits.TransferChunkCount)
		t.addRequest(wire.PeerRequestChunks, attempt.unrequested[:count])
		attempt.unrequested = attempt.unrequested[count:]
	}
	if len(attempt.requests)+attempt.jobCount == 0 {
		t.commitAttempt()
	}
}

// renewLease keeps the source's checkpoint and log pinned while this replica's disk or link delays its requests.
func (t *stateTransfer) renewLease() {
	if t.attempt != nil && t.attempt.head.Op != 0 && t.tick%(t.limits.TransferTicks/2) == 0 {
		t.sendRequest(&transferRequest{messageType: wire.PeerRequestChunks})
	}
}

// expireRequests resends what may have been lost, and aborts the attempt if its source stays silent.
func (t *stateTransfer) expireRequests() {
	if _, isLive := t.protocol.GetPeerState(t.abandonedSource); isLive && t.tick < t.abandonedUntilTick {
		t.abandonedUntilTick = 0
		t.increaseBackoff()
	}
	attempt := t.attempt
	if attempt == nil || attempt.isEnding {
		return
	}
	silentTicks := t.tick - attempt.progressTick
	// A live source gets all of TransferTicks, because the requests may be delayed by more than FailureTicks.
	attempt.silentTicks++
	if _, isSourceLive := t.protocol.GetPeerState(attempt.source); isSourceLive {
		attempt.silentTicks = 0
	}
	// On a slow link the responses themselves delay the heartbeats of their source.
	failureTicks := t.limits.Protocol.FailureTicks
	hasSourceFailed := silentTicks > failureTicks && attempt.silentTicks > 2*failureTicks*(1<<t.backoffExponent-1)
	timeoutTicks := t.limits.TransferTicks << t.backoffExponent
	if attempt.jobCount == 0 && (hasSourceFailed || silentTicks > timeoutTicks) {
		if hasSourceFailed {
			t.abandonedSource, t.abandonedUntilTick = attempt.source, t.tick+t.limits.TransferTicks
		} else {
			t.increaseBackoff()
		}
		t.abortAttempt(fmt.Errorf("%w: replica %d does not answer", errTransferObsolete,
			t.membership.GetID(attempt.source)))
		return
	}
	for _, request := range attempt.requests {
		if t.tick-max(request.sendTick, attempt.progressTick) > timeoutTicks/transferRetryCount {
			attempt.hasResent = true
			t.sendRequest(request)
		}
	}
}

func isTransferRetryable(err error) bool {
	return errors.Is(err, errTransferObsolete) || errors.Is(err, storage.ErrCorrupt) || errors.Is(err, errLogNotKept) ||
		errors.Is(err, vfs.ErrNoSpace) || errors.Is(err, errReplayFaster) || errors.Is(err, errCheckpointCanceled)
}

func (t *stateTransfer) abortAttempt(cause error) {
	if !isTransferRetryable(cause) {
		t.fail(fmt.Errorf("install a peer's checkpoint: %w", cause))
		return
	}
	attempt := t.attempt
	attempt.isEnding = true
	if !errors.Is(cause, errReplayFaster) {
		t.logger.Warn("abandoning a state transfer", "source", t.membership.GetID(attempt.source), "error", cause)
		t.protocol.HandleStateTransferFailure(attempt.source)
	}
	isDiskFull := errors.Is(cause, vfs.ErrNoSpace)
	if errors.Is(cause, errLogNotKept) {
		t.uncompared.lastError, t.retryTick = cause, t.tick+checkpointRetryTicks
	}
	if isDiskFull {
		t.retryTick = t.tick + checkpointRetryTicks // The log first has to shrink.
	}
	var shortage spaceShortage
	t.submit(func() { t.endAttempt(shortage) }, JobStage{WorkerCheckpoint, func() {
		if attempt.installer == nil {
			return
		}
		if isDiskFull {
			shortage = spaceShortage{checkpointOp: attempt.head.Op, missingBytes: attempt.installer.SumMissingBytes()}
		}
		attempt.installer.Abort()
	}})
}

func (t *stateTransfer) endAttempt(shortage spaceShortage) {
	t.checkpoints.release()
	t.attempt, t.isNeededForSpace, t.shortage = nil, false, shortage
	t.retryTick = max(t.retryTick, t.tick+t.limits.Protocol.RetryTicks)
}

// commitAttempt makes the checkpoint durable, lets repair continue after it, and then loads it.
func (t *stateTransfer) commitAttempt() {
	attempt := t.attempt
	attempt.isEnding = true
	var manifest *storage.Manifest
	var err error
	commitOp, recorder := t.protocol.GetCommit(), t.execution.changeRecorder
	t.submit(func() {
		if err != nil {
			t.abortAttempt(err)
			return
		}
		t.protocol.InstallCheckpoint(manifest.Head)
		t.checkpoints.damagedChunkIDs = nil
		t.checkpoints.setLatest(manifest)
		t.installedCount++
		t.backoffExponent = 0
		t.requestReload()
		if t.protocol.IsPrimary() {
			t.protocol.StepDown() // The view has changed during the commit, and clients would wait for the load.
		}
		t.endAttempt(spaceShortage{})
	}, JobStage{WorkerCheckpoint, func() {
		if attempt.keepsLog {
			err = t.checkpoints.flushChanges()
		} else if attempt.isKeepingFiles && recorder != nil {
			err = recorder.DiscardUncomparedOps(commitOp)
		}
		if err == nil {
			manifest, err = attempt.installer.Commit()
		}
	}})
}
