package storage

import (
	"fmt"
	"slices"
	"strings"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

// Verification is the result of checking a whole data directory.
type Verification struct {
	Identity Identity
	Metadata Metadata
	// Checkpoint is nil if there is none.
	Checkpoint *Manifest
	// Head is the last op that a restart keeps.
	Head wire.Position
	// Problems has one line per corrupt or missing item. A torn last write is not one.
	Problems []string
}

// Verify reads every retained record and checkpoint chunk of a data directory
// that no process is using, and changes nothing.
func Verify(fileSystem vfs.FileSystem) (*Verification, error) {
	lock, err := fileSystem.Lock()
	if err != nil {
		return nil, err
	}
	defer vfs.CloseFile(lock)
	state, err := readDirectory(fileSystem, nil, Options{UseGoroutines: true}, false)
	if err != nil {
		return nil, fmt.Errorf("read data directory %s: %w", fileSystem, err)
	}
	v := &Verification{Identity: state.identity, Metadata: state.Metadata, Checkpoint: state.Checkpoint,
		Head: state.log.head}
	for _, name := range slices.Concat(state.metadataFile.corruptNames, state.manifestFile.corruptNames) {
		v.addProblem("%s is unreadable", name)
	}
	for _, file := range []*mirroredFile{state.metadataFile, state.manifestFile} {
		if len(file.missingNames) == 1 {
			v.addProblem("%s is missing", file.missingNames[0])
		}
	}
	if err := v.verifyExtent(fileSystem, state.log, state.hasExtent); err != nil {
		return nil, err
	}
	if state.Damage != nil {
		v.addProblem("%s (the directory held ops up to %d)", state.Damage.Reason, state.Damage.Op)
	} else if state.Metadata.LostOp == wire.UnprovenLogEndOp {
		v.addProblem("%s; the peers have yet to verify it", unprovenLogEndReason)
	} else if state.Metadata.LostOp >= unknownLostOpCount {
		v.addProblem("an earlier start found that the end of the log was lost, and an unknown number of ops " +
			"have not been recovered from peers")
	} else if state.Metadata.LostOp > 0 {
		v.addProblem("an earlier start found corruption, and ops up to %d have not been recovered from peers",
			state.Metadata.LostOp)
	}
	if state.Checkpoint == nil {
		if _, err := vfs.GetFileSize(fileSystem, chunkFileName); err != nil { // Every Open creates it.
			v.addProblem("%s is unreadable: %v", chunkFileName, err)
		}
		return v, nil
	}
	if err := v.verifyChunks(fileSystem); err != nil {
		return nil, err
	}
	return v, v.verifyOldSegments(fileSystem, state.log.segments)
}

// IsDataDirectory reports whether a directory has any file that Open creates.
func IsDataDirectory(fileSystem vfs.FileSystem) (bool, error) {
	names, err := fileSystem.List()
	return slices.ContainsFunc(names, func(name string) bool {
		_, isSegment := parseSegmentName(name)
		return isSegment || name == chunkFileName || strings.HasPrefix(name, metadataFileName+"-")
	}), err
}

func (v *Verification) addProblem(format string, arguments ...any) {
	v.Problems = append(v.Problems, fmt.Sprintf(format, arguments...))
}

func (v *Verification) verifyChunks(fileSystem vfs.FileSystem) error {
	file, err := fileSystem.Open(chunkFileName, false)
	if err != nil {
		v.addProblem("%s is unreadable: %v", chunkFileName, err)
		return nil
	}
	defer vfs.CloseFile(file)
	checkpoints := &Checkpoints{fileSystem: fileSystem, clusterID: v.Identity.ClusterID, file: file,
		options: Options{UseGoroutines: true}}
	retained, err := v.readRetained(checkpoints)
	if err != nil {
		return err
	}
	type storedChunk struct {
		chunk  Chunk
		offset int64
	}
	isRead := map[storedChunk]bool{} // Checkpoints share their unchanged chunks.
	for _, manifest := range append([]*Manifest{v.Checkpoint}, retained...) {
		unread := &Manifest{Head: manifest.Head}
		for index, chunk := range manifest.Chunks {
			if key := (storedChunk{chunk, manifest.offsets[index]}); !isRead[key] {
				isRead[key] = true
				unread.Chunks, unread.offsets = append(unread.Chunks, chunk), append(unread.offsets, key.offset)
			}
		}
		if err := v.verifyManifestChunks(checkpoints, unread); err != nil {
			return err
		}
	}
	return nil
}

// readRetained returns the retained checkpoints whose files are intact.
func (v *Verification) readRetained(checkpoints *Checkpoints) (manifests []*Manifest, err error) {
	names, err := checkpoints.fileSystem.List()
	for _, name := range names {
		if _, isRetained := parseRetainedFileName(name); !isRetained {
			continue
		}
		if manifest, err := checkpoints.readRetainedFile(name); err != nil {
			v.addProblem("%s is unreadable: %v", name, err)
		} else {
			manifests = append(manifests, manifest)
		}
	}
	return manifests, err
}

func (v *Verification) verifyManifestChunks(checkpoints *Checkpoints, manifest *Manifest) error {
	isCorrupt := make([]bool, len(manifest.Chunks))
	err := checkpoints.readChunks(manifest, func() func(int, []byte) error {
		return func(index int, stored []byte) error {
			isCorrupt[index] = manifest.Chunks[index].VerifyStored(stored) != nil
			return nil
		}
	})
	for index, chunk := range manifest.Chunks {
		if isCorrupt[index] {
			v.addProblem("chunk %#x of the checkpoint at op %d is corrupt", chunk.ID, manifest.Head.Op)
		}
	}
	return err
}

// verifyOldSegments checks the ops up to the checkpoint, which a restart does not read.
func (v *Verification) verifyOldSegments(fileSystem vfs.FileSystem, segments []*segment) error {
	var previous wire.PrepareHeader
	for group := range slices.Chunk(segments, 4*readWorkerCount) {
		contents, err := readSegments(fileSystem, group, true)
		if err != nil {
			return err
		}
		for index, segment := range group {
			lastOp := min(segment.lastOp, v.Checkpoint.Head.Op)
			if segment == segments[len(segments)-1] {
				// The checkpoint may be ahead of the log.
				lastOp = min(lastOp, segment.firstOp+uint64(len(contents[index].index))-1)
			}
			if segment.firstOp <= lastOp {
				previous = v.verifyOps(segment, lastOp, contents[index].headers, previous)
			}
		}
	}
	return nil
}

// verifyOps checks one segment up to lastOp and returns its last intact header.
func (v *Verification) verifyOps(
	segment *segment, lastOp uint64, headers []wire.PrepareHeader, previous wire.PrepareHeader,
) wire.PrepareHeader {
	name, nextOp := getSegmentName(segment.fileNumber), segment.firstOp
	reportMissing := func(endOp uint64) {
		if nextOp < endOp {
			v.addProblem("ops %d to %d in %s are unreadable", nextOp, endOp-1, name)
		}
	}
	for _, header := range headers {
		if header.Op < nextOp || header.Op > lastOp {
			continue
		}
		reportMissing(header.Op)
		if header.Op == previous.Op+1 && header.Parent != previous.Checksum {
			v.addProblem("op %d in %s does not follow op %d", header.Op, name, previous.Op)
		}
		nextOp, previous = header.Op+1, header
	}
	reportMissing(lastOp + 1)
	return previous
}
