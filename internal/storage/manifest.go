package storage

import (
	"fmt"
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/arraystore"
)

// MaxChunkSize is the size of the largest checkpoint chunk.
const MaxChunkSize = 1 << 20

const chunkEntrySize = 32

// Chunk describes one part of the state that is not all zero.
type Chunk struct {
	ID uint64
	// Size is the size of the data, and StoredSize its size without zero runs.
	Size, StoredSize uint32
	// Checksum covers the stored bytes, which are a function of the data alone.
	Checksum wire.Checksum
}

// IsLayout reports whether the chunk describes the arrays of the build that wrote it, and so is not replicated state.
func (c Chunk) IsLayout() bool { return c.ID>>32 == arraystore.LayoutArrayID }

// Manifest describes a checkpoint. It is immutable. Its exported fields and its
// encoding are the same on every replica that has the same state and array layouts.
type Manifest struct {
	ClusterID wire.ClusterID
	// Head is the last prepare that the state includes.
	Head wire.PrepareHeader
	// StateHash covers Chunks, except those for which IsLayout is true.
	StateHash wire.Checksum
	// Chunks is ordered by ID.
	Chunks []Chunk

	// offsets holds each chunk's offset in this replica's chunk file.
	offsets []int64
	// segmentSequence names the local log segment in which Head was durable before the checkpoint was, or is 0.
	segmentSequence   uint64
	isUnconfirmedCopy bool
}

// IsUnconfirmedCopy reports whether the checkpoint precedes wire.RulesVersion4 and was installed, or was written with
// CheckpointWriter.IsUnconfirmedCopy.
func (m *Manifest) IsUnconfirmedCopy() bool { return m.isUnconfirmedCopy }

func newManifest(clusterID wire.ClusterID, head wire.PrepareHeader, chunks []Chunk, offsets []int64) *Manifest {
	hashed := slices.DeleteFunc(slices.Clone(chunks), Chunk.IsLayout)
	return &Manifest{ClusterID: clusterID, Head: head, StateHash: wire.ComputeChecksum(appendStruct(nil, hashed)),
		Chunks: chunks, offsets: offsets}
}

// Encode returns the bytes that ParseManifest and Checkpoints.BeginInstall accept.
func (m *Manifest) Encode() []byte {
	return encodeEnvelope(kindManifest, m.ClusterID, appendStruct(wire.AppendPrepareHeader(nil, &m.Head), m.Chunks))
}

// ParseManifest decodes the result of Manifest.Encode. The manifest refers to no local chunks.
func ParseManifest(data []byte) (*Manifest, error) {
	manifest, _, err := parseManifestPrefix(data)
	return manifest, err
}

func parseManifestPrefix(data []byte) (manifest *Manifest, rest []byte, err error) {
	parsed, err := parseEnvelope(kindManifest, data)
	if err != nil {
		return nil, nil, err
	}
	head, err := wire.ParsePrepareHeader(parsed.payload)
	if err != nil {
		return nil, nil, fmt.Errorf("%w: manifest head: %w", ErrCorrupt, err)
	}
	entries := parsed.payload[wire.PrepareHeaderSize:]
	chunks := make([]Chunk, len(entries)/chunkEntrySize)
	if rest, err := parseStruct(entries, chunks); err != nil || len(rest) > 0 {
		return nil, nil, fmt.Errorf("%w: manifest has %d bytes of chunk entries, expected a multiple of %d", ErrCorrupt,
			len(entries), chunkEntrySize)
	}
	for index, chunk := range chunks {
		if chunk.Size > MaxChunkSize || chunk.StoredSize == 0 || chunk.StoredSize > chunk.Size ||
			index > 0 && chunk.ID <= chunks[index-1].ID {
			return nil, nil, fmt.Errorf("%w: manifest entry %d is invalid: %+v", ErrCorrupt, index, chunk)
		}
	}
	return newManifest(parsed.clusterID, head, chunks, nil), data[envelopeHeaderSize+len(parsed.payload):], nil
}

// manifestTrailer ends with an unused byte, in which version 0.4 stored a flag.
type manifestTrailer struct {
	IsUnconfirmedCopy bool
	SegmentSequence   uint64
	_                 byte
}

// encodeStoredManifest adds the local chunk offsets, and a manifestTrailer, which released builds ignore.
// It returns no bytes if manifest is nil.
func encodeStoredManifest(manifest *Manifest) []byte {
	if manifest == nil {
		return nil
	}
	encoded := appendStruct(manifest.Encode(), manifest.offsets)
	return appendStruct(encoded, manifestTrailer{
		IsUnconfirmedCopy: manifest.isUnconfirmedCopy, SegmentSequence: manifest.segmentSequence,
	})
}

func parseStoredManifest(data []byte) (*Manifest, error) {
	if len(data) == 0 {
		return nil, nil
	}
	manifest, rest, err := parseManifestPrefix(data)
	if err != nil {
		return nil, err
	}
	manifest.offsets = make([]int64, len(manifest.Chunks))
	rest, err = parseStruct(rest, manifest.offsets)
	var trailer manifestTrailer
	_, _ = parseStruct(rest, &trailer) // Released builds write none.
	manifest.isUnconfirmedCopy, manifest.segmentSequence = trailer.IsUnconfirmedCopy, trailer.SegmentSequence
	return manifest, err
}

// HasChunk reports whether data is the content of the chunk id.
func (m *Manifest) HasChunk(id uint64, data []byte) bool {
	stored := removeZeroRuns(data, make([]byte, getEncodingBound(len(data))))
	index := slices.IndexFunc(m.Chunks, func(chunk Chunk) bool { return chunk.ID == id })
	if index < 0 {
		return len(stored) == 0
	}
	return m.Chunks[index].VerifyStored(stored) == nil
}

// VerifyStored returns ErrCorrupt unless stored is the stored form of the chunk.
func (c Chunk) VerifyStored(stored []byte) error {
	if len(stored) != int(c.StoredSize) || wire.ComputeChecksum(stored) != c.Checksum {
		return fmt.Errorf("%w: checkpoint chunk %#x: %d bytes do not match size %d and checksum %s", ErrCorrupt, c.ID,
			len(stored), c.StoredSize, c.Checksum)
	}
	return nil
}
