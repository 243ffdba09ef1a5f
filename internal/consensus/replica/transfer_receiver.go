package replica

import (
	"errors"
	"fmt"
	"slices"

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

// stateTransfer holds checkpointState.isBusy from start to end.
type stateTransfer struct {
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

func (r *Replica) startStateTransfer(source int) {
	if r.transfer != nil || r.tick < r.transferRetryTick || !r.reserveCheckpoint() {
		return
	}
	r.transfer = &stateTransfer{source: source, progressTick: r.tick}
	r.addTransferRequest(wire.PeerRequestManifest, nil)
}

func (r *Replica) addTransferRequest(messageType wire.PeerMessageType, indexes []int) {
	request := &transferRequest{messageType: messageType, nonce: r.Random.Uint64(), indexes: indexes}
	r.transfer.requests = append(r.transfer.requests, request)
	r.sendTransferRequest(request)
}

func (r *Replica) sendTransferRequest(request *transferRequest) {
	request.sendTick = r.tick
	message := r.protocol.NewMessage(request.messageType)
	message.Nonce, message.First = request.nonce, r.transfer.head.Op
	for _, index := range request.indexes {
		message.Body = wire.AppendIndex(message.Body, index)
	}
	r.environment.SendToPeer(r.transfer.source, message)
}

// takeTransferRequest removes and returns the request that response answers, or nil.
func (r *Replica) takeTransferRequest(response *wire.PeerMessage, requestType wire.PeerMessageType) *transferRequest {
	transfer := r.transfer
	if transfer == nil || transfer.isEnding {
		return nil
	}
	index := slices.IndexFunc(transfer.requests, func(request *transferRequest) bool {
		return request.nonce == response.Nonce && request.messageType == requestType
	})
	if index < 0 {
		return nil
	}
	request := transfer.requests[index]
	transfer.requests, transfer.progressTick = slices.Delete(transfer.requests, index, index+1), r.tick
	return request
}

// runTransferJob runs work on WorkerCheckpoint, then done if work succeeded, and continues the transfer.
func (r *Replica) runTransferJob(work func() error, done func()) {
	transfer := r.transfer
	transfer.jobCount++
	var err error
	r.submit(func() {
		transfer.jobCount--
		transfer.progressTick = r.tick
		switch {
		case transfer.isEnding:
		case err != nil:
			r.abortStateTransfer(err)
		default:
			done()
			r.continueStateTransfer()
		}
	}, Stage{WorkerCheckpoint, func() { err = work() }})
}

func (r *Replica) handleManifest(response *wire.PeerMessage) {
	if r.takeTransferRequest(response, wire.PeerRequestManifest) == nil {
		return
	}
	transfer := r.transfer
	var head wire.PrepareHeader
	var missing []int
	r.runTransferJob(func() (err error) {
		if transfer.installer, err = r.Storage.Checkpoints.BeginInstall(response.Body); err == nil {
			head, missing = transfer.installer.GetManifest().Head, transfer.installer.GetMissing()
		}
		return err
	}, func() {
		transfer.head, transfer.unrequested = head, missing
		r.Logger.Info("fetching a checkpoint", "source", transfer.source, "op", head.Op, "chunk_count", len(missing))
	})
}

func (r *Replica) handleChunks(response *wire.PeerMessage) {
	request := r.takeTransferRequest(response, wire.PeerRequestChunks)
	if request == nil {
		return
	}
	transfer, chunks := r.transfer, wire.ParseChunks(response.Body)
	r.runTransferJob(func() error {
		if len(chunks) != len(request.indexes) {
			return fmt.Errorf("%w: the peer sent %d of %d chunks", errTransferObsolete, len(chunks),
				len(request.indexes))
		}
		for position, index := range request.indexes {
			if err := transfer.installer.WriteStoredChunk(index, chunks[position]); err != nil {
				return err
			}
		}
		return nil
	}, func() {})
}

var errTransferObsolete = errors.New("the checkpoint is unavailable or no longer needed")

func (r *Replica) continueStateTransfer() {
	transfer := r.transfer
	if transfer.head.Op <= r.protocol.GetCommit() {
		r.abortStateTransfer(errTransferObsolete)
		return
	}
	for len(transfer.unrequested) > 0 && len(transfer.requests)+transfer.jobCount < maxTransferRequestCount {
		count := min(len(transfer.unrequested), r.Limits.TransferChunkCount)
		r.addTransferRequest(wire.PeerRequestChunks, transfer.unrequested[:count])
		transfer.unrequested = transfer.unrequested[count:]
	}
	if len(transfer.requests)+transfer.jobCount == 0 {
		r.commitStateTransfer()
	}
}

// expireTransferRequests resends what may have been lost, and gives up a source that stays silent.
func (r *Replica) expireTransferRequests() {
	transfer := r.transfer
	if transfer == nil || transfer.isEnding {
		return
	}
	silentTicks := r.tick - transfer.progressTick
	hasSourceFailed := !r.protocol.IsPeerResponsive(transfer.source) && silentTicks > r.Limits.Protocol.FailureTicks
	if transfer.jobCount == 0 && (hasSourceFailed || silentTicks > r.Limits.TransferTicks) {
		r.abortStateTransfer(fmt.Errorf("%w: replica %d does not answer", errTransferObsolete, transfer.source))
		return
	}
	for _, request := range transfer.requests {
		if r.tick-max(request.sendTick, transfer.progressTick) > r.Limits.TransferTicks/transferRetryCount {
			r.sendTransferRequest(request)
		}
	}
}

func isTransferRetryable(err error) bool {
	return errors.Is(err, errTransferObsolete) || errors.Is(err, storage.ErrCorrupt) ||
		errors.Is(err, vfs.ErrNoSpace)
}

func (r *Replica) abortStateTransfer(cause error) {
	if !isTransferRetryable(cause) {
		r.fail(fmt.Errorf("install a peer's checkpoint: %w", cause))
		return
	}
	r.Logger.Warn("abandoning a state transfer", "source", r.transfer.source, "error", cause)
	transfer := r.transfer
	transfer.isEnding = true
	r.submit(r.endStateTransfer, Stage{WorkerCheckpoint, func() {
		if transfer.installer != nil {
			transfer.installer.Abort()
		}
	}})
}

func (r *Replica) endStateTransfer() {
	r.transfer, r.checkpoints.isBusy = nil, false
	r.transferRetryTick = r.tick + r.Limits.Protocol.RetryTicks
}

// commitStateTransfer makes the checkpoint durable, lets repair continue after it, and then loads it.
func (r *Replica) commitStateTransfer() {
	transfer := r.transfer
	transfer.isEnding = true
	var manifest *storage.Manifest
	var err error
	r.submit(func() {
		if err != nil {
			r.abortStateTransfer(err)
			return
		}
		r.protocol.InstallCheckpoint(manifest.Head)
		r.checkpoints.damagedChunkIDs = nil
		r.adoptCheckpoint(manifest)
		r.status.StateTransferCount++
		r.suspendExecution()
		r.endStateTransfer()
	}, Stage{WorkerCheckpoint, func() { manifest, err = transfer.installer.Commit() }})
}
