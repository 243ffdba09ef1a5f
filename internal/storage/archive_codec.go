package storage

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sort"
	"sync"

	"github.com/klauspost/compress/s2"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
)

// An ArchiveFile is an envelope with its ArchiveOrigin, followed by its prepares as
// an S2 stream (journal/2320-one-uploader.md).

const (
	kindCompressedArchive = envelopeKind("PLOGARCZ")
	// archiveBlockSize keeps the compressor in the CPU's cache.
	archiveBlockSize = 64 << 10
	// legacyOriginSize is the size of an ArchiveOrigin without its ClusterID, which is all that release 0.4 reads.
	legacyOriginSize = 16
)

// With a concurrency of 1, an encoder starts no goroutine.
var archiveEncoders = sync.Pool{New: func() any {
	return s2.NewWriter(nil, s2.WriterConcurrency(1), s2.WriterBlockSize(archiveBlockSize))
}}

// ArchiveOrigin describes the cluster that wrote an archive file. It is zero in the files of release 0.3 and earlier.
type ArchiveOrigin struct {
	// ConfigurationHash is that of Identity.
	ConfigurationHash uint64
	ReplicaCount      uint64
	// ClusterID is zero if release 0.4 or earlier has archived the ops.
	ClusterID wire.ClusterID
}

// Upload stores prepares, which a describes. An existing object counts only if it has them, and is replaced if it is
// corrupt. beforePublishing, if not nil, can delay or prevent the appearance of the object.
func (a ArchiveFile) Upload(
	store objectstore.Store, origin ArchiveOrigin, prepares []*wire.Prepare, beforePublishing func() error,
) error {
	write := func(writer io.Writer) error {
		if err := a.encodePrepares(writer, origin, prepares); err != nil || beforePublishing == nil {
			return err
		}
		return beforePublishing()
	}
	if err := store.CreateObject(a.GetName(), write); !errors.Is(err, fs.ErrExist) {
		return err
	}
	switch existing, err := a.Read(store); {
	case err == nil && existing[len(existing)-1].Checksum != prepares[len(prepares)-1].Checksum:
		return fmt.Errorf("%s holds other ops than the log; move it away", a.GetName())
	case !errors.Is(err, ErrCorrupt):
		return err
	}
	if err := store.DeleteObject(a.GetName()); err != nil {
		return err
	}
	return store.CreateObject(a.GetName(), write)
}

func (a ArchiveFile) getEnvelopeKind() envelopeKind {
	if a.IsLegacy() {
		return kindArchive
	}
	return kindCompressedArchive
}

func (a ArchiveFile) encodePrepares(writer io.Writer, origin ArchiveOrigin, prepares []*wire.Prepare) (err error) {
	payload := appendStruct(nil, origin)
	if a.IsLegacy() {
		payload = payload[:legacyOriginSize]
	}
	header := encodeEnvelope(a.getEnvelopeKind(), wire.ClusterID(a.HistoryID), payload)
	if _, err := writer.Write(header); err != nil {
		return err
	}
	if !a.IsLegacy() {
		encoder, _ := archiveEncoders.Get().(*s2.Writer)
		encoder.Reset(writer)
		writer = encoder
		defer func() {
			err = cmp.Or(err, encoder.Close())
			archiveEncoders.Put(encoder)
		}()
	}
	for _, prepare := range prepares {
		if _, err := writer.Write(prepare.Bytes); err != nil {
			return err
		}
	}
	return nil
}

// ReadOrigin reads only the start of the file.
func (a ArchiveFile) ReadOrigin(store objectstore.Store) (origin ArchiveOrigin, err error) {
	source, data, err := a.readContent(store, envelopeHeaderSize+binary.Size(origin))
	if err != nil {
		return origin, err
	}
	header, err := parseEnvelope(source.getEnvelopeKind(), data)
	if err == nil { // The fields that an earlier release lacks are zero.
		_, err = parseStruct(slices.Concat(header.payload, make([]byte, binary.Size(origin))), &origin)
	}
	return origin, err
}

// Read returns the verified prepares of the file. With ErrCorrupt it returns some of those before the corruption.
func (a ArchiveFile) Read(store objectstore.Store) ([]*wire.Prepare, error) {
	source, data, err := a.readContent(store, objectstore.WholeObject)
	if err != nil {
		return nil, err
	}
	prepares, err := source.parse(data)
	prepares = a.selectPrepares(prepares)
	if !a.matchesTags(prepares) {
		prepares, err = nil, fmt.Errorf("%w: its checksums are not those in the name %s", ErrCorrupt, a.GetName())
	}
	if err != nil {
		err = fmt.Errorf("archive file %s: %w", source.GetName(), err)
	}
	return prepares, err
}

// selectPrepares returns those of the consecutive prepares that are in the range of a.
func (a ArchiveFile) selectPrepares(prepares []*wire.Prepare) []*wire.Prepare {
	countUpTo := func(op uint64) int {
		return sort.Search(len(prepares), func(index int) bool { return prepares[index].Op > op })
	}
	return prepares[countUpTo(a.FirstOp-1):countUpTo(a.LastOp)]
}

// matchesTags takes a prefix of the ops of a.
func (a ArchiveFile) matchesTags(prepares []*wire.Prepare) bool {
	if a.IsLegacy() || len(prepares) == 0 {
		return true
	}
	last := prepares[len(prepares)-1]
	return getChecksumTag(prepares[0].Parent) == a.ParentTag &&
		(last.Op < a.LastOp || getChecksumTag(last.Checksum) == a.LastTag)
}

// readContent reads the file, or the one into which it has been merged since it was listed.
func (a ArchiveFile) readContent(store objectstore.Store, size int) (source ArchiveFile, _ []byte, _ error) {
	data, err := store.ReadObject(a.GetName(), 0, size)
	if !errors.Is(err, fs.ErrNotExist) {
		return a, data, err
	}
	files, listErr := ListArchive(store)
	for _, file := range files {
		if file.coversOps(a) && file.IsLegacy() == a.IsLegacy() && file.ReplicaIndex == a.ReplicaIndex {
			return file.readContent(store, size)
		}
	}
	return a, nil, errors.Join(err, listErr)
}

func (a ArchiveFile) parse(data []byte) ([]*wire.Prepare, error) {
	header, err := parseEnvelope(a.getEnvelopeKind(), data)
	if err != nil {
		return nil, err
	}
	if err := checkClusterID(header.clusterID, wire.ClusterID(a.HistoryID)); err != nil {
		return nil, err
	}
	if data = data[envelopeHeaderSize+len(header.payload):]; !a.IsLegacy() {
		data = decompressPrefix(data, a.RawSize)
	}
	var prepares []*wire.Prepare
	for op := a.FirstOp; op <= a.LastOp; op++ {
		prepare, err := wire.ParsePrepare(data)
		if err != nil {
			return prepares, fmt.Errorf("%w: op %d: %w", ErrCorrupt, op, err)
		}
		if prepare.Op != op || len(prepares) > 0 && prepare.Parent != prepares[len(prepares)-1].Checksum {
			return prepares, fmt.Errorf("%w: prepare %d does not follow op %d", ErrCorrupt, prepare.Op, op-1)
		}
		prepares, data = append(prepares, prepare), data[prepare.Size:]
	}
	return prepares, nil
}

// decompressPrefix returns fewer than rawSize bytes if stream is corrupt.
func decompressPrefix(stream []byte, rawSize int) []byte {
	decoder := s2.NewReader(bytes.NewReader(stream), s2.ReaderAllocBlock(archiveBlockSize))
	data := make([]byte, rawSize)
	byteCount, _ := io.ReadFull(decoder, data)
	return data[:byteCount]
}
