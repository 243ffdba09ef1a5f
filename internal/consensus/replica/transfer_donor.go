package replica

import (
	"errors"
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
)

// leaseTimeoutFactor times Limits.TransferTicks is how long a lease outlasts its last use. That
// covers the receiver's start on the log after the checkpoint.
const leaseTimeoutFactor = 3

// checkpointLease pins a checkpoint, and the log after it, for a peer that is fetching it.
type checkpointLease struct {
	manifest *storage.Manifest
	useTick  int
}

func (r *Replica) handleRequestManifest(request *wire.PeerMessage) {
	manifest := r.Storage.Checkpoints.PinLatest()
	if manifest == nil {
		return
	}
	r.endLease(int(request.Sender))
	r.leases[request.Sender] = checkpointLease{manifest: manifest, useTick: r.tick}
	r.releaseLog()
	r.readForPeer(request, wire.PeerManifest, manifest.Encode, func() {})
}

// handleRequestChunks answers with the requested chunks up to the first that is unavailable.
func (r *Replica) handleRequestChunks(request *wire.PeerMessage) {
	lease := &r.leases[request.Sender]
	manifest, indexes := lease.manifest, wire.ParseIndexes(request.Body)
	if manifest == nil || manifest.Head.Op != request.First || len(indexes) > maxTransferChunkCount ||
		slices.ContainsFunc(indexes, func(index int) bool { return index >= len(manifest.Chunks) }) {
		return
	}
	lease.useTick = r.tick
	var damagedChunk *storage.Chunk
	r.readForPeer(request, wire.PeerChunks, func() (body []byte) {
		for _, index := range indexes {
			stored, err := r.Storage.Checkpoints.ReadStoredChunk(manifest, index)
			if errors.Is(err, storage.ErrCorrupt) {
				damagedChunk = &manifest.Chunks[index]
			}
			if err != nil {
				break
			}
			body = wire.AppendChunk(body, stored)
		}
		return body
	}, func() {
		if damagedChunk != nil && !slices.Contains(r.checkpoints.damagedChunkIDs, damagedChunk.ID) {
			r.Logger.Error("a checkpoint chunk is unreadable; writing it again from memory", "op", manifest.Head.Op,
				"chunk", damagedChunk.ID)
			r.checkpoints.damagedChunkIDs = append(r.checkpoints.damagedChunkIDs, damagedChunk.ID)
		}
	})
}

// readForPeer answers request with the result of read, which runs on WorkerRead, and then calls done.
func (r *Replica) readForPeer(
	request *wire.PeerMessage, responseType wire.PeerMessageType, read func() []byte, done func(),
) {
	var body []byte
	r.submitPeerRead(func() {
		done()
		response := r.protocol.NewMessage(responseType)
		response.Nonce, response.Body = request.Nonce, body
		r.environment.SendToPeer(int(request.Sender), response)
	}, func() { body = read() })
}

func (r *Replica) expireLeases() {
	for index, lease := range r.leases {
		if lease.manifest != nil && r.tick-lease.useTick > leaseTimeoutFactor*r.Limits.TransferTicks {
			r.endLease(index)
		}
	}
}

func (r *Replica) endLease(index int) {
	if manifest := r.leases[index].manifest; manifest != nil {
		r.Storage.Checkpoints.Unpin(manifest)
	}
	r.leases[index] = checkpointLease{}
}
