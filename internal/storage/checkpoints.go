package storage

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

const (
	manifestFileName = "checkpoint-manifest"
	chunkFileName    = "checkpoint-chunks"
	// loadReadSize bounds one read of adjacent chunks.
	loadReadSize = 1 << 20
)

// ErrBusy means that another CheckpointWriter or Installer is in progress.
var ErrBusy = errors.New("another checkpoint is being written")

// Checkpoints stores the latest checkpoint and any pinned earlier ones. They
// share unchanged chunks in one file, and a new checkpoint overwrites only
// blocks that none of them uses. Its methods are safe for concurrent use.
type Checkpoints struct {
	fileSystem   vfs.FileSystem
	clusterID    wire.ClusterID
	options      Options
	file         vfs.File
	manifestFile *mirroredFile
	// log is set by openLog.
	log   *Log
	space checkpointSpace

	mutex  sync.Mutex
	latest *Manifest
	// pinned has one element per Pin call.
	pinned   []*Manifest
	retained retainedCheckpoints
	// unconfirmed holds the manifests of failed commits, which a restart might find.
	unconfirmed []*Manifest
	// abortedInstall has the chunks that the last aborted Installer had stored. Their blocks count as free.
	abortedInstall *Manifest
	isWriting      bool
	// failure is final: after a failed sync the file's content is unknown.
	failure error
}

func openCheckpoints(
	fileSystem vfs.FileSystem, clusterID wire.ClusterID, options Options, manifestFile *mirroredFile, latest *Manifest,
) (*Checkpoints, error) {
	if manifestFile.isLost || manifestFile.hasValue && !manifestFile.areCopiesEqual {
		if err := manifestFile.write(encodeStoredManifest(latest)); err != nil {
			return nil, err
		}
	}
	manifestFile.value = nil
	file, err := fileSystem.Open(chunkFileName, true)
	if err != nil {
		return nil, err
	}
	if err := fileSystem.SyncDirectory(); err != nil {
		vfs.CloseFile(file)
		return nil, err
	}
	c := &Checkpoints{
		fileSystem: fileSystem, clusterID: clusterID, options: options,
		file: file, manifestFile: manifestFile, latest: latest,
	}
	if err := c.loadRetained(); err != nil {
		c.close()
		return nil, err
	}
	c.updateGrowthBytes(latest)
	return c, nil
}

func (c *Checkpoints) close() { vfs.CloseFile(c.file) }

// GetLatest returns the latest durable checkpoint, or nil.
func (c *Checkpoints) GetLatest() *Manifest {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.latest
}

// PinLatest returns the latest checkpoint, pinned, or nil.
func (c *Checkpoints) PinLatest() *Manifest {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.latest != nil {
		c.pinned = append(c.pinned, c.latest)
	}
	return c.latest
}

// Pin keeps a checkpoint readable until the matching Unpin. It returns false
// if manifest is neither the latest checkpoint nor pinned. It does not block.
func (c *Checkpoints) Pin(manifest *Manifest) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isRetained := c.isRetained(manifest)
	if isRetained {
		c.pinned = append(c.pinned, manifest)
	}
	return isRetained
}

// Unpin undoes one Pin. It does not block.
func (c *Checkpoints) Unpin(manifest *Manifest) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if index := slices.Index(c.pinned, manifest); index >= 0 {
		c.pinned = slices.Delete(c.pinned, index, index+1)
	}
}

// isRetained requires mutex.
func (c *Checkpoints) isRetained(manifest *Manifest) bool {
	return manifest != nil && (manifest == c.latest || slices.Contains(c.pinned, manifest))
}

// ReadStoredChunk returns the verified stored form of manifest.Chunks[index],
// for Installer.WriteStoredChunk on another replica. It returns ErrCorrupt, or
// ErrNotRetained if the checkpoint is neither the latest nor pinned.
func (c *Checkpoints) ReadStoredChunk(manifest *Manifest, index int) ([]byte, error) {
	if !c.Pin(manifest) {
		return nil, fmt.Errorf("the checkpoint is %w", ErrNotRetained)
	}
	defer c.Unpin(manifest)
	if index < 0 || index >= len(manifest.Chunks) {
		return nil, fmt.Errorf("chunk index %d is outside the %d chunks of the checkpoint", index, len(manifest.Chunks))
	}
	chunk := manifest.Chunks[index]
	buffer := vfs.AllocateBuffer(int(chunk.StoredSize), c.fileSystem.GetBlockSize())
	byteCount, err := c.file.Read(buffer, manifest.offsets[index])
	if err != nil {
		return nil, err
	}
	stored := buffer[:min(byteCount, int(chunk.StoredSize))]
	if err := chunk.VerifyStored(stored); err != nil {
		return nil, err
	}
	return stored, nil
}

// ReadStoredChunks is ReadStoredChunk for valid indexes, with one read for adjacent chunks. With an error it returns
// the chunks before the failed one.
func (c *Checkpoints) ReadStoredChunks(manifest *Manifest, indexes []int) ([][]byte, error) {
	if !c.Pin(manifest) {
		return nil, fmt.Errorf("the checkpoint is %w", ErrNotRetained)
	}
	defer c.Unpin(manifest)
	selected, chunks := &Manifest{}, make([][]byte, len(indexes))
	for _, index := range indexes {
		selected.Chunks = append(selected.Chunks, manifest.Chunks[index])
		selected.offsets = append(selected.offsets, manifest.offsets[index])
	}
	// The single reads below find the chunk to which an error belongs.
	_ = c.readChunks(selected, func() func(int, []byte) error {
		return func(position int, stored []byte) error {
			err := selected.Chunks[position].VerifyStored(stored)
			if err == nil {
				chunks[position] = slices.Clone(stored)
			}
			return err
		}
	})
	for position, index := range indexes {
		if chunks[position] == nil {
			var err error
			if chunks[position], err = c.ReadStoredChunk(manifest, index); err != nil {
				return chunks[:position], err
			}
		}
	}
	return chunks, nil
}

// Load calls loadChunk with the verified data of each chunk, in no particular
// order, and with Options.UseGoroutines from several goroutines at once. data
// is valid during the call. Load stops at the first error, such as ErrCorrupt.
// A nil manifest has no chunks.
func (c *Checkpoints) Load(manifest *Manifest, loadChunk func(id uint64, data []byte) error) error {
	if manifest == nil {
		return nil
	}
	if !c.Pin(manifest) {
		return fmt.Errorf("the checkpoint at op %d is %w", manifest.Head.Op, ErrNotRetained)
	}
	defer c.Unpin(manifest)
	return c.readChunks(manifest, func() func(int, []byte) error {
		var buffer []byte
		return func(index int, stored []byte) error {
			chunk := manifest.Chunks[index]
			buffer = slices.Grow(buffer[:0], int(chunk.Size))
			data, err := chunk.DecodeStored(stored, buffer[:chunk.Size])
			if err != nil {
				return err
			}
			return loadChunk(chunk.ID, data)
		}
	})
}

// DecodeStored verifies the stored form of the chunk and returns its data, in
// stored itself or in buffer, whose length must be Size.
func (c Chunk) DecodeStored(stored, buffer []byte) ([]byte, error) {
	if err := c.VerifyStored(stored); err != nil {
		return nil, err
	}
	return restoreZeroRuns(stored, buffer)
}

// readChunks passes the unverified stored bytes of every chunk to a visitor,
// of which each goroutine has its own. It reads adjacent chunks together.
func (c *Checkpoints) readChunks(manifest *Manifest, newVisitor func() func(index int, stored []byte) error) error {
	getEnd := func(index int) int64 { return manifest.offsets[index] + int64(manifest.Chunks[index].StoredSize) }
	order := make([]int, len(manifest.Chunks))
	for index := range order {
		order[index] = index
	}
	slices.SortFunc(order, func(a, b int) int { return int(manifest.offsets[a] - manifest.offsets[b]) })
	var groups [][]int
	for len(order) > 0 {
		count := 1
		for count < len(order) && getEnd(order[count])-manifest.offsets[order[0]] <= loadReadSize {
			count++
		}
		groups, order = append(groups, order[:count]), order[count:]
	}
	return runTasks(len(groups), c.options.UseGoroutines, func() func(int) error {
		visit := newVisitor()
		var buffer []byte
		return func(groupIndex int) error {
			group := groups[groupIndex]
			start := manifest.offsets[group[0]]
			buffer = vfs.GrowBuffer(buffer, int(getEnd(group[len(group)-1])-start), c.fileSystem.GetBlockSize())
			byteCount, err := c.file.Read(buffer, start)
			for _, index := range group {
				if err == nil {
					err = visit(index, buffer[min(int(manifest.offsets[index]-start),
						byteCount):min(int(getEnd(index)-start), byteCount)])
				}
			}
			return err
		}
	})
}
