package storage

import (
	"context"
	"fmt"
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

const (
	archivedCheckpointNameFormat = "%32s-%020d-%020d-replica-%d.checkpoint"
	// maxArchivedManifestSize admits a state of 128 GiB in chunks of 64 KiB.
	maxArchivedManifestSize = 64 << 20
)

// ArchivedCheckpoint is a file in an archive that holds the state after Op: an encoded manifest and then its
// stored chunks. The archived log after it can be replayed without the log before it.
type ArchivedCheckpoint struct {
	HistoryID wire.HistoryID
	// LogOffset is the wire.PrepareHeader.Offset of Op.
	Op, LogOffset uint64
	ReplicaIndex  int
}

// GetName returns the file name.
func (a ArchivedCheckpoint) GetName() string {
	return fmt.Sprintf(archivedCheckpointNameFormat, a.HistoryID, a.Op, a.LogOffset, a.ReplicaIndex)
}

// ParseArchivedCheckpointName is the inverse of GetName.
func ParseArchivedCheckpointName(name string) (file ArchivedCheckpoint, isValid bool) {
	isParsed := parseHistoryName(name, archivedCheckpointNameFormat, &file.HistoryID, &file.Op, &file.LogOffset,
		&file.ReplicaIndex)
	return file, isParsed && file.GetName() == name
}

// ListArchivedCheckpoints returns the checkpoints of an archive directory.
func ListArchivedCheckpoints(archive vfs.FileSystem) ([]ArchivedCheckpoint, error) {
	names, err := archive.List()
	var checkpoints []ArchivedCheckpoint
	for _, name := range names {
		if file, isValid := ParseArchivedCheckpointName(name); isValid {
			checkpoints = append(checkpoints, file)
		}
	}
	return checkpoints, err
}

// ArchiveCheckpoint copies the latest or a pinned checkpoint to archive at up to bytesPerSecond (0 is unlimited).
func (s *Storage) ArchiveCheckpoint(
	ctx context.Context, manifest *Manifest, archive vfs.FileSystem, bytesPerSecond int64,
) error {
	store := catalog.Store{Location: s.Log.GetArchiveLocation(), ID: s.Log.GetArchiveID()}
	if !store.ID.IsZero() {
		if err := CheckStore(archive, store); err != nil {
			return err
		}
	}
	historyID, replicaIndex := s.GetHistoryID(), s.identity.ReplicaIndex
	name := ArchivedCheckpoint{historyID, manifest.Head.Op, manifest.Head.Offset, replicaIndex}.GetName()
	temporaryName := s.Log.getPartialName(historyID, "checkpoint")
	// Only a restore writes an op without requests in view 0.
	if head := manifest.Head; head.View == 0 && head.Size == wire.PrepareHeaderSize {
		if err := (StartMarker{historyID, head.Op}).CreateFile(archive); err != nil {
			return err
		}
	}
	pacer := Pacer{BytesPerSecond: bytesPerSecond}
	return writeFileAtomically(archive, temporaryName, name, func(writer *sequentialWriter) error {
		writer.write(manifest.Encode())
		for index := 0; index < len(manifest.Chunks) && writer.err == nil && ctx.Err() == nil; index++ {
			stored, err := s.Checkpoints.ReadStoredChunk(manifest, index)
			if err != nil {
				return err
			}
			writer.write(stored)
			pacer.WaitForTurn(len(stored))
		}
		return ctx.Err()
	})
}

// CreateFile writes the checkpoint outside a replica. produce passes the content of the file to write.
func (a ArchivedCheckpoint) CreateFile(archive vfs.FileSystem, produce func(write func([]byte)) error) error {
	temporaryName := fmt.Sprintf("%s-%016x", getPartialPrefix(a.HistoryID, a.ReplicaIndex), drawSecret())
	return writeFileAtomically(archive, temporaryName, a.GetName(), func(writer *sequentialWriter) error {
		return produce(writer.write)
	})
}

// ReadManifest returns the manifest for Load.
func (a ArchivedCheckpoint) ReadManifest(archive vfs.FileSystem) (*Manifest, error) {
	data, err := vfs.ReadRange(archive, a.GetName(), 0, envelopeHeaderSize)
	if err != nil {
		return nil, err
	}
	var header envelopeHeader
	if _, err := parseStruct(data, &header); err != nil {
		return nil, err
	}
	size := envelopeHeaderSize + int(min(header.PayloadSize, maxArchivedManifestSize))
	if data, err = vfs.ReadRange(archive, a.GetName(), 0, size); err != nil {
		return nil, err
	}
	manifest, err := ParseManifest(data)
	if err != nil {
		return nil, err
	}
	if manifest.Head.Op != a.Op {
		return nil, fmt.Errorf("%w: %s holds the state after op %d", ErrCorrupt, a.GetName(), manifest.Head.Op)
	}
	return manifest, nil
}

// Load calls loadChunk with the verified data of each chunk, which is valid during the call.
func (a ArchivedCheckpoint) Load(
	archive vfs.FileSystem, manifest *Manifest, loadChunk func(id uint64, data []byte) error,
) (err error) {
	offset := int64(len(manifest.Encode()))
	var unread, buffer []byte
	for _, chunk := range manifest.Chunks {
		if len(unread) < int(chunk.StoredSize) {
			unread, err = vfs.ReadRange(archive, a.GetName(), offset, max(int(chunk.StoredSize), archiveIOSize))
			if err != nil {
				return err
			}
		}
		stored := unread[:min(len(unread), int(chunk.StoredSize))]
		unread, offset = unread[len(stored):], offset+int64(len(stored))
		buffer = slices.Grow(buffer[:0], int(chunk.Size))
		data, err := chunk.DecodeStored(stored, buffer[:chunk.Size])
		if err != nil {
			return err
		}
		if err := loadChunk(chunk.ID, data); err != nil {
			return err
		}
	}
	return nil
}
