package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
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
func ListArchivedCheckpoints(archive objectstore.Store) ([]ArchivedCheckpoint, error) {
	names, err := archive.ListObjects()
	var checkpoints []ArchivedCheckpoint
	for _, name := range names {
		if file, isValid := ParseArchivedCheckpointName(name); isValid {
			checkpoints = append(checkpoints, file)
		}
	}
	return checkpoints, err
}

// IsRestoreHeader relies on the fact that only a restore writes an op without a body in view 0.
func IsRestoreHeader(header *wire.PrepareHeader) bool {
	return header.View == 0 && header.Size == wire.PrepareHeaderSize
}

// ArchiveCheckpoint copies the latest or a pinned checkpoint to archive at up to bytesPerSecond (0 is unlimited).
func (s *Storage) ArchiveCheckpoint(
	ctx context.Context, manifest *Manifest, archive objectstore.Store, bytesPerSecond int64,
) error {
	return s.ArchiveCheckpointAs(ctx, manifest, s.NameCheckpoint(manifest), archive, bytesPerSecond)
}

// NameCheckpoint returns the object that ArchiveCheckpoint creates.
func (s *Storage) NameCheckpoint(manifest *Manifest) ArchivedCheckpoint {
	return ArchivedCheckpoint{s.GetHistoryID(), manifest.Head.Op, manifest.Head.Offset, s.identity.ReplicaIndex}
}

// ArchiveCheckpointAs is ArchiveCheckpoint for an object that may differ from NameCheckpoint in its ReplicaIndex.
func (s *Storage) ArchiveCheckpointAs(
	ctx context.Context, manifest *Manifest, object ArchivedCheckpoint, archive objectstore.Store, bytesPerSecond int64,
) error {
	for _, store := range s.Log.GetArchiveStores() {
		if store.URL == archive.String() && !store.ID.IsZero() {
			if err := CheckStore(archive, catalog.Store{Location: store.Location, ID: store.ID}); err != nil {
				return err
			}
		}
	}
	if head := manifest.Head; IsRestoreHeader(&head) {
		if err := (StartMarker{object.HistoryID, head.Op}).CreateFile(archive); err != nil {
			return err
		}
	}
	err := archive.CreateObject(object.GetName(), func(writer io.Writer) error {
		return manifest.WriteArchived(ctx, writer, s.Checkpoints.ReadStoredChunk, bytesPerSecond)
	})
	if errors.Is(err, fs.ErrExist) {
		return nil
	}
	return err
}

// StoredChunkReader returns the stored form of manifest.Chunks[index], which is valid until its next call.
type StoredChunkReader func(manifest *Manifest, index int) ([]byte, error)

// WriteArchived writes the content of an ArchivedCheckpoint at up to bytesPerSecond (0 is unlimited).
func (m *Manifest) WriteArchived(
	ctx context.Context, writer io.Writer, readStored StoredChunkReader, bytesPerSecond int64,
) error {
	pacer := Pacer{BytesPerSecond: bytesPerSecond}
	_, err := writer.Write(m.Encode())
	for index := 0; index < len(m.Chunks) && err == nil && ctx.Err() == nil; index++ {
		var stored []byte
		if stored, err = readStored(m, index); err == nil {
			_, err = writer.Write(stored)
		}
		pacer.WaitForTurn(len(stored))
	}
	return cmp.Or(err, ctx.Err())
}

// EncodeState returns the manifest of a state in memory, and the reader of its chunks.
// chunkIDs has each chunk that may not be all zero. The state must not change while the reader is used.
func EncodeState(
	clusterID wire.ClusterID, head wire.PrepareHeader, chunkIDs []uint64, getChunk func(id uint64) []byte,
) (*Manifest, StoredChunkReader) {
	var encoder chunkEncoder
	var chunks []Chunk
	for _, id := range slices.Sorted(slices.Values(chunkIDs)) {
		if chunk, stored := encoder.encodeChunk(id, getChunk(id)); len(stored) > 0 {
			chunks = append(chunks, chunk)
		}
	}
	return newManifest(clusterID, head, chunks, nil), func(_ *Manifest, index int) ([]byte, error) {
		_, stored := encoder.encodeChunk(chunks[index].ID, getChunk(chunks[index].ID))
		return stored, nil
	}
}

// ReadManifest returns the manifest for Load.
func (a ArchivedCheckpoint) ReadManifest(archive objectstore.Store) (*Manifest, error) {
	data, err := archive.ReadObject(a.GetName(), 0, envelopeHeaderSize)
	if err != nil {
		return nil, err
	}
	var header envelopeHeader
	if _, err := parseStruct(data, &header); err != nil {
		return nil, err
	}
	size := envelopeHeaderSize + int(min(header.PayloadSize, maxArchivedManifestSize))
	if data, err = archive.ReadObject(a.GetName(), 0, size); err != nil {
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
	archive objectstore.Store, manifest *Manifest, loadChunk func(id uint64, data []byte) error,
) (err error) {
	offset := int64(len(manifest.Encode()))
	var unread, buffer []byte
	for _, chunk := range manifest.Chunks {
		if len(unread) < int(chunk.StoredSize) {
			unread, err = archive.ReadObject(a.GetName(), offset, max(int(chunk.StoredSize), archiveIOSize))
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
