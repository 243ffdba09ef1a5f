package replica

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/palomar-seats/packlog/internal/consensus/vsr"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

// State transfer installs a peer's checkpoint on a replica that the retained log cannot bring up to
// date. Only the chunks that differ from the local checkpoint are fetched.

const (
	// maxTransferRequestCount bounds the chunk requests that are in flight or wait for the disk.
	maxTransferRequestCount = 8
	// maxTransferChunkCount bounds Limits.TransferChunkCount.
	maxTransferChunkCount = 128
	// transferRetryCount is how often a request is sent within Limits.TransferTicks.
	transferRetryCount = 4
)

// stateTransfer fetches and installs checkpoints, one at a time.
type stateTransfer struct {
	*coreContext
	protocol    *vsr.Replica
	checkpoints *checkpointManager
	random      *rand.Rand
	// requestReload is called once a checkpoint is installed.
	requestReload func()

	// attempt is nil unless a checkpoint is being fetched.
	attempt *transferAttempt
	// retryTick is the first tick at which another attempt may start.
	retryTick int
	// installedCount is Status.StateTransferCount.
	installedCount uint64
}

// transferAttempt holds the reservation of the checkpointManager from start to end.
type transferAttempt struct {
	source int
	// installer is nil until the manifest has arrived. It belongs to WorkerCheckpoint.
	installer *storage.Installer
	head      wire.PrepareHeader
	// unrequested holds the indexes of the chunks that are not in a request yet.
	unrequested []int
	requests    []*transferRequest
	// jobCount counts the jobs on WorkerCheckpoint.
	jobCount     int
	progressTick int
	// isEnding is set once the transfer is being committed or aborted.
	isEnding bool
}

type transferRequest struct {
	messageType wire.PeerMessageType
	nonce       uint64
	indexes     []int
	sendTick    int
}

func (t *stateTransfer) startAttempt(source int) {
	if t.attempt != nil || t.tick < t.retryTick {
		return
	}
	isReserved := t.checkpoints.tryReserve()
	if !isReserved {
		return
	}
	t.attempt = &transferAttempt{source: source, progressTick: t.tick}
	t.addRequest(wire.PeerRequestManifest, nil)
}

func (t *stateTransfer) addRequest(messageType wire.PeerMessageType, indexes []int) {
	request := &transferRequest{messageType: messageType, nonce: t.random.Uint64(), indexes: indexes}
	t.attempt.requests = append(t.attempt.requests, request)
	t.sendRequest(request)
}

func (t *stateTransfer) sendRequest(request *transferRequest) {
	request.sendTick = t.tick
	message := t.protocol.NewMessage(request.messageType)
	message.Nonce, message.First = request.nonce, t.attempt.head.Op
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
		return nil
	}
	request := attempt.requests[index]
	attempt.requests, attempt.progressTick = slices.Delete(attempt.requests, index, index+1), t.tick
	return request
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
	var head wire.PrepareHeader
	var missing []int
	t.runJob(func() (err error) {
		attempt.installer, err = t.checkpoints.files.BeginInstall(response.Body)
		if err == nil {
			head, missing = attempt.installer.GetManifest().Head, attempt.installer.GetMissing()
		}
		return err
	}, func() {
		attempt.head, attempt.unrequested = head, missing
		t.logger.Info("fetching a checkpoint", "source", attempt.source, "op", head.Op, "chunk_count", len(missing))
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
	if attempt.head.Op <= t.protocol.GetCommit() {
		t.abortAttempt(errTransferObsolete)
		return
	}
	for len(attempt.unrequested) > 0 && len(attempt.requests)+attempt.jobCount < maxTransferRequestCount {
		count := min(len(attempt.unrequested), t.limits.TransferChunkCount)
		t.addRequest(wire.PeerRequestChunks, attempt.unrequested[:count])
		attempt.unrequested = attempt.unrequested[count:]
	}
	if len(attempt.requests)+attempt.jobCount == 0 {
		t.commitAttempt()
	}
}

// expireRequests resends what may have been lost, and aborts the attempt if its source stays silent.
func (t *stateTransfer) expireRequests() {
	attempt := t.attempt
	if attempt == nil || attempt.isEnding {
		return
	}
	silentTicks := t.tick - attempt.progressTick
	// A live source gets all of TransferTicks, because the requests may be delayed by more than FailureTicks.
	_, isSourceLive := t.protocol.GetPeerState(attempt.source)
	hasSourceFailed := !isSourceLive && silentTicks > t.limits.Protocol.FailureTicks
	if attempt.jobCount == 0 && (hasSourceFailed || silentTicks > t.limits.TransferTicks) {
		t.abortAttempt(fmt.Errorf("%w: replica %d does not answer", errTransferObsolete, attempt.source))
		return
	}
	for _, request := range attempt.requests {
		if t.tick-max(request.sendTick, attempt.progressTick) > t.limits.TransferTicks/transferRetryCount {
			t.sendRequest(request)
		}
	}
}

func isTransferRetryable(err error) bool {
	return errors.Is(err, errTransferObsolete) || errors.Is(err, storage.ErrCorrupt) ||
		errors.Is(err, vfs.ErrNoSpace)
}

func (t *stateTransfer) abortAttempt(cause error) {
	if !isTransferRetryable(cause) {
		t.fail(fmt.Errorf("install a peer's checkpoint: %w", cause))
		return
	}
	t.logger.Warn("abandoning a state transfer", "source", t.attempt.source, "error", cause)
	attempt := t.attempt
	attempt.isEnding = true
	t.submit(t.endAttempt, JobStage{WorkerCheckpoint, func() {
		if attempt.installer != nil {
			attempt.installer.Abort()
		}
	}})
}

func (t *stateTransfer) endAttempt() {
	t.checkpoints.release()
	t.attempt = nil
	t.retryTick = t.tick + t.limits.Protocol.RetryTicks
}

// commitAttempt makes the checkpoint durable, lets repair continue after it, and then loads it.
func (t *stateTransfer) commitAttempt() {
	attempt := t.attempt
	attempt.isEnding = true
	var manifest *storage.Manifest
	var err error
	t.submit(func() {
		if err != nil {
			t.abortAttempt(err)
			return
		}
		t.protocol.InstallCheckpoint(manifest.Head)
		t.checkpoints.damagedChunkIDs = nil
		t.checkpoints.setLatest(manifest)
		t.installedCount++
		t.requestReload()
		t.endAttempt()
	}, JobStage{WorkerCheckpoint, func() { manifest, err = attempt.installer.Commit() }})
}
