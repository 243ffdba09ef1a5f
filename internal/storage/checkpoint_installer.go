package storage

import (
	"fmt"
	"slices"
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
	shared := &Manifest{}
	var sharedIndexes []int
	for index, chunk := range manifest.Chunks {
		if baseIndex, ok := writer.findInBase(chunk.ID); ok && writer.base.Chunks[baseIndex] == chunk {
			shared.Chunks = append(shared.Chunks, chunk)
			shared.offsets = append(shared.offsets, writer.base.offsets[baseIndex])
			sharedIndexes = append(sharedIndexes, index)
		}
	}
	err = c.readChunks(shared, func() func(int, []byte) error {
		return func(index int, stored []byte) error {
			if shared.Chunks[index].VerifyStored(stored) == nil {
				manifest.offsets[sharedIndexes[index]] = shared.offsets[index]
			}
			return nil
		}
	})
	if err != nil {
		writer.abort()
		return nil, err
	}
	return &Installer{writer: writer, manifest: manifest}, nil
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
	return i.writer.commit(i.manifest)
}

// Abort abandons the installation. It does nothing after Commit.
func (i *Installer) Abort() { i.writer.abort() }
