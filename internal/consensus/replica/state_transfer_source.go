package replica

import (
	"errors"
	"fmt"
	"math"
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
	leases [wire.MaxMemberCount]checkpointLease
}

// checkpointLease pins a checkpoint, and the log after it, for a peer that is fetching it.
type checkpointLease struct {
	manifest *storage.Manifest
	useTick  int
}

func (s *stateTransferSource) handleRequestManifest(request *wire.PeerMessage) {
	manifest := s.pinCheckpoint(request)
	if manifest == nil {
		return
	}
	s.endLease(int(request.Sender))
	s.leases[request.Sender] = checkpointLease{manifest: manifest, useTick: s.tick}
	s.readForPeer(request, wire.PeerManifest, manifest.Encode, func(*wire.PeerMessage) {})
}

// pinCheckpoint returns the checkpoint that vsr.StateTransfer.MinOp selects, or nil if there is none. An earlier one
// also replaces a damaged latest one, which cannot be rewritten while executed ops wait for the sender's vote.
func (s *stateTransferSource) pinCheckpoint(request *wire.PeerMessage) *storage.Manifest {
	files, minOp := s.checkpoints.files, request.Last
	if len(s.checkpoints.damagedChunkIDs) > 0 {
		minOp = max(minOp, request.Commit+1)
	}
	if minOp == 0 {
		return files.PinLatest()
	}
	minOp = max(minOp, s.reader.getOldestRepairableOp()-1)
	manifest := files.FindOldest(minOp)
	if isPinned := files.Pin(manifest); !isPinned {
		manifest = files.PinLatest()
	}
	if err := files.CheckReplacesNoLostBase(manifest); err != nil {
		s.reader.recordError(err)
		files.Unpin(manifest)
		return nil
	}
	return manifest
}

// handleRequestChunks answers with the requested chunks up to the first that is unavailable. A request without
// indexes only renews the lease, unless the log that it pins is filling the disk.
func (s *stateTransferSource) handleRequestChunks(request *wire.PeerMessage) {
	lease := &s.leases[request.Sender]
	manifest, indexes := lease.manifest, wire.ParseIndexes(request.Body)
	if manifest == nil || manifest.Head.Op != request.First || len(indexes) > maxTransferChunkCount ||
		slices.ContainsFunc(indexes, func(index int) bool { return index >= len(manifest.Chunks) }) {
		return
	}
	if len(indexes) > 0 || !s.reader.log.GetSpace().IsOverDiskLimit {
		lease.useTick = s.tick
	}
	if len(indexes) == 0 {
		return
	}
	var damagedChunkID uint64
	var readErr error
	s.readForPeer(request, wire.PeerChunks, func() []byte {
		chunks, err := s.checkpoints.files.ReadStoredChunks(manifest, indexes)
		if errors.Is(err, storage.ErrCorrupt) {
			err = errors.Join(err, s.checkpoints.files.Release(manifest))
		}
		if err != nil {
			damagedChunkID, readErr = manifest.Chunks[indexes[len(chunks)]].ID, err
		}
		return wire.EncodeChunks(chunks)
	}, func(*wire.PeerMessage) {
		if readErr != nil && !errors.Is(readErr, storage.ErrNotRetained) {
			s.reader.recordError(fmt.Errorf("read the checkpoint at op %d: %w", manifest.Head.Op, readErr))
			s.checkpoints.recordDamagedChunk(manifest.Head.Op, damagedChunkID)
		}
	})
}

// readForPeer answers request with the result of read, which runs on WorkerRead, and calls done before it sends.
func (s *stateTransferSource) readForPeer(
	request *wire.PeerMessage, responseType wire.PeerMessageType, read func() []byte, done func(*wire.PeerMessage),
) {
	var body []byte
	s.reader.submitPeerRead(func() {
		response := s.protocol.NewMessage(responseType)
		response.Nonce, response.Body = request.Nonce, body
		done(response)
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

// findMinLeasedOp returns the op of the oldest leased checkpoint, or math.MaxUint64.
func (s *stateTransferSource) findMinLeasedOp() uint64 {
	op := uint64(math.MaxUint64)
	for _, lease := range s.leases {
		if lease.manifest != nil {
			op = min(op, lease.manifest.Head.Op)
		}
	}
	return op
}
