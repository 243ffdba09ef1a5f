package replica

import (
	"errors"
	"slices"

	"github.com/palomar-seats/packlog/internal/consensus/vsr"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
)

// leaseTimeoutFactor times Limits.TransferTicks is how long a lease outlasts its last use. That
// covers the receiver's start on the log after the checkpoint.
const leaseTimeoutFactor = 3

// stateTransferSource serves this replica's checkpoint to its peers.
type stateTransferSource struct {
	*coreContext
	protocol    *vsr.Replica
	checkpoints *checkpointManager
	reader      *diskReader

	// leases holds, for each peer, the checkpoint that it is fetching.
	leases [wire.MaxReplicaCount]checkpointLease
}

// checkpointLease pins a checkpoint, and the log after it, for a peer that is fetching it.
type checkpointLease struct {
	manifest *storage.Manifest
	useTick  int
}

func (s *stateTransferSource) handleRequestManifest(request *wire.PeerMessage) {
	manifest := s.checkpoints.files.PinLatest()
	if manifest == nil {
		return
	}
	s.endLease(int(request.Sender))
	s.leases[request.Sender] = checkpointLease{manifest: manifest, useTick: s.tick}
	s.readForPeer(request, wire.PeerManifest, manifest.Encode, func() {})
}

// handleRequestChunks answers with the requested chunks up to the first that is unavailable.
func (s *stateTransferSource) handleRequestChunks(request *wire.PeerMessage) {
	lease := &s.leases[request.Sender]
	manifest, indexes := lease.manifest, wire.ParseIndexes(request.Body)
	if manifest == nil || manifest.Head.Op != request.First || len(indexes) > maxTransferChunkCount ||
		slices.ContainsFunc(indexes, func(index int) bool { return index >= len(manifest.Chunks) }) {
		return
	}
	lease.useTick = s.tick
	var damagedChunk *storage.Chunk
	s.readForPeer(request, wire.PeerChunks, func() (body []byte) {
		for _, index := range indexes {
			stored, err := s.checkpoints.files.ReadStoredChunk(manifest, index)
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
		if damagedChunk != nil {
			s.checkpoints.recordDamagedChunk(manifest.Head.Op, damagedChunk.ID)
		}
	})
}

// readForPeer answers request with the result of read, which runs on WorkerRead, and then calls done.
func (s *stateTransferSource) readForPeer(
	request *wire.PeerMessage, responseType wire.PeerMessageType, read func() []byte, done func(),
) {
	var body []byte
	s.reader.submitPeerRead(func() {
		done()
		response := s.protocol.NewMessage(responseType)
		response.Nonce, response.Body = request.Nonce, body
		s.environment.SendToPeer(int(request.Sender), response)
	}, func() { body = read() })
}

func (s *stateTransferSource) expireLeases() {
	for index, lease := range s.leases {
		if lease.manifest != nil && s.tick-lease.useTick > leaseTimeoutFactor*s.limits.TransferTicks {
			s.endLease(index)
		}
	}
}

func (s *stateTransferSource) endLease(index int) {
	if manifest := s.leases[index].manifest; manifest != nil {
		s.checkpoints.files.Unpin(manifest)
	}
	s.leases[index] = checkpointLease{}
}

// getReclaimableOp returns the last op that neither a restart nor a lease needs.
func (s *stateTransferSource) getReclaimableOp() uint64 {
	op := min(s.checkpoints.latest.Op, s.protocol.GetDurableOp())
	for _, lease := range s.leases {
		if lease.manifest != nil {
			op = min(op, lease.manifest.Head.Op)
		}
	}
	return op
}
