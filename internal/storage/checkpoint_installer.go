package storage

import (
	"fmt"
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

const missingOffset = -1

// Installer writes another replica's checkpoint. One goroutine at a time uses
// it, and ends it with Commit or Abort.
type Installer struct {
	writer   *chunkWriter
	manifest *Manifest
}

// BeginInstall starts to install the checkpoint that encodedManifest describes.
// It reads the local chunks that the checkpoint shares, and reuses the intact
// ones. It returns ErrCorrupt or ErrIncompatible for a bad manifest, and
// ErrBusy while another CheckpointWriter or Installer is in progress.
func (c *Checkpoints) BeginInstall(encodedManifest []byte) (*Installer, error) {
	manifest, err := ParseManifest(encodedManifest)
	if err != nil {
		return nil, err
	}
	if err := checkClusterID(manifest.ClusterID, c.clusterID); err != nil {
		return nil, fmt.Errorf("manifest: %w", err)
	}
	writer, err := c.beginWriting(0)
	if err != nil {
		return nil, err
	}
	manifest.offsets = slices.Repeat([]int64{missingOffset}, len(manifest.Chunks))
	for _, local := range []*Manifest{writer.base, c.takeAbortedInstall()} {
		if err := c.reuseChunks(manifest, local); err != nil {
			writer.abort()
			return nil, err
		}
	}
	installer := &Installer{writer: writer, manifest: manifest}
	writer.retained = append(writer.retained, installer.getStoredPart())
	writer.allocator = newExtentAllocator(writer.retained, c.fileSystem.GetBlockSize())
	return installer, nil
}

func (c *Checkpoints) takeAbortedInstall() (stored *Manifest) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	stored, c.abortedInstall = c.abortedInstall, nil
	return stored
}

// reuseChunks gives each missing chunk of manifest the offset of an equal and intact one of local, which may be nil.
func (c *Checkpoints) reuseChunks(manifest, local *Manifest) error {
	if local == nil {
		return nil
	}
	shared := &Manifest{}
	var sharedIndexes []int
	for index, chunk := range manifest.Chunks {
		localIndex, isFound := local.findChunk(chunk.ID)
		if isFound && local.Chunks[localIndex] == chunk && manifest.offsets[index] == missingOffset {
			shared.Chunks = append(shared.Chunks, chunk)
			shared.offsets = append(shared.offsets, local.offsets[localIndex])
			sharedIndexes = append(sharedIndexes, index)
		}
	}
	return c.readChunks(shared, func() func(int, []byte) error {
		return func(index int, stored []byte) error {
			if shared.Chunks[index].VerifyStored(stored) == nil {
				manifest.offsets[sharedIndexes[index]] = shared.offsets[index]
			}
			return nil
		}
	})
}

// getStoredPart returns the chunks that are not missing.
func (i *Installer) getStoredPart() *Manifest {
	stored := &Manifest{}
	for index, offset := range i.manifest.offsets {
		if offset != missingOffset {
			stored.Chunks = append(stored.Chunks, i.manifest.Chunks[index])
			stored.offsets = append(stored.offsets, offset)
		}
	}
	return stored
}

// GetManifest returns the checkpoint that is being installed.
func (i *Installer) GetManifest() *Manifest { return i.manifest }

// GetMissing returns the ascending indexes of the chunks that are still needed.
func (i *Installer) GetMissing() []int {
	var indexes []int
	for index, offset := range i.manifest.offsets {
		if offset == missingOffset {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// SumMissingBytes returns the stored size of the chunks of GetMissing.
func (i *Installer) SumMissingBytes() (byteCount int64) {
	for _, index := range i.GetMissing() {
		byteCount += int64(i.manifest.Chunks[index].StoredSize)
	}
	return byteCount
}

// WriteStoredChunk stores the result of a peer's ReadStoredChunk. It ignores a
// duplicate. After ErrCorrupt for a wrong index or wrong bytes, it stays usable.
func (i *Installer) WriteStoredChunk(index int, stored []byte) error {
	if index < 0 || index >= len(i.manifest.Chunks) {
		return fmt.Errorf("%w: chunk index %d is outside the %d chunks of the checkpoint", ErrCorrupt, index,
			len(i.manifest.Chunks))
	}
	if err := i.manifest.Chunks[index].VerifyStored(stored); err != nil {
		return err
	}
	if i.writer.err == nil && i.manifest.offsets[index] == missingOffset {
		i.manifest.offsets[index] = i.writer.writeStored(stored)
	}
	return i.writer.err
}

// Commit makes the checkpoint durable and the latest, like
// CheckpointWriter.Commit. Unless the log already contains the checkpoint's
// head, the caller then calls Log.Reset.
func (i *Installer) Commit() (*Manifest, error) {
	if missingCount := len(i.GetMissing()); missingCount > 0 && i.writer.err == nil {
		return nil, fmt.Errorf("the checkpoint at op %d still lacks %d chunks", i.manifest.Head.Op, missingCount)
	}
	i.manifest.segmentSequence = i.writer.checkpoints.log.findSegmentSequence(i.manifest.Head.GetPosition())
	i.manifest.isUnconfirmedCopy = i.manifest.Head.RulesVersion.GetLogPart() < wire.RulesVersion4
	return i.writer.commit(i.manifest)
}

// Abort abandons the installation. The next BeginInstall reuses the chunks that nothing has overwritten since. It does
// nothing after Commit.
func (i *Installer) Abort() {
	if i.writer.err == nil {
		i.writer.flush()
		c := i.writer.checkpoints
		c.mutex.Lock()
		c.abortedInstall = i.getStoredPart()
		c.mutex.Unlock()
	}
	i.writer.abort()
}
