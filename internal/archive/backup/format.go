// Package backup writes, verifies and restores backups. A backup is one file: a
// checkpoint and the committed log after it, in checksummed frames.
package backup

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/palomar-seats/packlog/internal/execution/executor"
	"github.com/palomar-seats/packlog/internal/execution/replay"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
)

// A file is the magic line and then frames: the header, the manifest (empty at
// op 0), one frame per prepare, and one per chunk. The log precedes the chunks
// because a running replica recycles it, whereas the checkpoint is pinned.
const (
	magic = "packlog backup\n"
	// Release 0.1 wrote minFormatVersion, and refuses formatVersion, whose log has later rules.
	formatVersion    = 2
	minFormatVersion = 1
	// A frame is its payload's size and checksum, and the payload.
	frameHeaderSize = 4 + len(wire.Checksum{})
	maxFrameSize    = 256 << 20
	readBufferSize  = 64 << 10
)

// Header describes a backup.
type Header struct {
	FormatVersion int            `json:"format_version"`
	ClusterID     wire.ClusterID `json:"cluster_id"`
	// HistoryID is ClusterID in a backup that does not store it.
	HistoryID   wire.HistoryID       `json:"history_id"`
	Application wire.ApplicationName `json:"application,omitempty"`
	// Limits determine the layout of the state and the results of the log.
	Limits config.Limits `json:"limits"`
	// LastOp is the last op that the backup includes.
	LastOp uint64 `json:"last_op"`
	// HasArchive reports that the cluster archived its log, so that later ops may exist.
	HasArchive bool `json:"has_archive,omitempty"`
	// IsContested was set by version 0.4 if a peer had another state hash, and no majority had that of the checkpoint.
	IsContested bool `json:"is_contested,omitempty"`
	// Results is what the replica had published. It is zero for ticketing, and in a backup that does not store it.
	Results executor.ResultsRecord `json:"results,omitzero"`
}

// Summary is the result of reading a whole backup.
type Summary struct {
	Header
	// Checkpoint is the head of the checkpoint, and Head that of the log after it.
	Checkpoint, Head wire.PrepareHeader
	Size             int64
}

// GetLoggedTime returns the calendar time of a prepare.
func GetLoggedTime(header wire.PrepareHeader) time.Time {
	return time.Unix(0, header.GetCalendarTime()).UTC()
}

func writeFrame(output io.Writer, payload []byte) error {
	checksum := wire.ComputeChecksum(payload)
	_, err := output.Write(append(binary.LittleEndian.AppendUint32(nil, uint32(len(payload))), checksum[:]...))
	if err != nil {
		return err
	}
	_, err = output.Write(payload)
	return err
}

// visitor receives the parts of a backup in file order. Any field may be nil.
// The slices are valid during the call.
type visitor struct {
	visitPrepare func(*wire.Prepare) error
	visitChunk   func(id uint64, data []byte) error
	// visitStored receives the encoded manifest, and then the stored form of each chunk.
	visitStored func(data []byte)
}

type frameReader struct {
	input   *bufio.Reader
	offset  int64
	payload []byte
}

func (r *frameReader) readFull(buffer []byte) error {
	byteCount, err := io.ReadFull(r.input, buffer)
	r.offset += int64(byteCount)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("%w: the backup is truncated at byte %d", storage.ErrCorrupt, r.offset)
	}
	return err
}

// readFrame returns a verified payload, which is valid until the next call.
func (r *frameReader) readFrame() ([]byte, error) {
	start := r.offset
	var header [frameHeaderSize]byte
	if err := r.readFull(header[:]); err != nil {
		return nil, err
	}
	size := int(binary.LittleEndian.Uint32(header[:]))
	if size > maxFrameSize {
		return nil, fmt.Errorf("%w: the frame at byte %d of the backup has size %d, above the limit of %d",
			storage.ErrCorrupt, start, size, maxFrameSize)
	}
	// The buffer grows with the input, so a corrupt size allocates little.
	for r.payload = r.payload[:0]; len(r.payload) < size; {
		length, stepSize := len(r.payload), min(size-len(r.payload), readBufferSize)
		r.payload = slices.Grow(r.payload, stepSize)[:length+stepSize]
		if err := r.readFull(r.payload[length:]); err != nil {
			return nil, err
		}
	}
	if wire.ComputeChecksum(r.payload) != wire.Checksum(header[4:]) {
		return nil, fmt.Errorf("%w: the frame at byte %d of the backup has a wrong checksum", storage.ErrCorrupt, start)
	}
	return r.payload, nil
}

// Verify reads a whole backup and checks every checksum and the chain of the log.
func Verify(input io.Reader) (*Summary, error) { return readBackup(input, visitor{}) }

// ReadHeader reads only the start of a backup.
func ReadHeader(input io.Reader) (header Header, err error) {
	_, err = (&frameReader{input: bufio.NewReaderSize(input, readBufferSize)}).readPreamble(&header)
	return header, err
}

func readBackup(input io.Reader, visit visitor) (*Summary, error) {
	reader := &frameReader{input: bufio.NewReaderSize(input, readBufferSize)}
	summary := &Summary{}
	manifest, err := reader.readPreamble(&summary.Header)
	if err != nil {
		return nil, err
	}
	logRulesVersion := manifest.Head.RulesVersion.GetLogPart()
	if err := wire.GetSupportedRulesVersions().CheckExecutable(manifest.Head.Op, logRulesVersion); err != nil {
		return nil, err
	}
	summary.Checkpoint, summary.Head = manifest.Head, manifest.Head
	if visit.visitStored != nil {
		visit.visitStored(manifest.Encode())
	}
	for summary.Head.Op < summary.LastOp {
		prepare, err := reader.readPrepare(summary.Head)
		if err == nil && visit.visitPrepare != nil {
			err = visit.visitPrepare(prepare)
		}
		if err != nil {
			return nil, err
		}
		summary.Head = prepare.PrepareHeader
	}
	var buffer []byte
	for _, chunk := range manifest.Chunks {
		buffer = slices.Grow(buffer[:0], int(chunk.Size))[:chunk.Size]
		data, err := reader.readFrame()
		if err == nil && visit.visitStored != nil {
			visit.visitStored(data)
		}
		if err == nil {
			data, err = chunk.DecodeStored(data, buffer)
		}
		if err == nil && visit.visitChunk != nil {
			err = visit.visitChunk(chunk.ID, data)
		}
		if err != nil {
			return nil, err
		}
	}
	if _, err := reader.input.ReadByte(); err == nil {
		return nil, fmt.Errorf("%w: the backup continues after its end at byte %d", storage.ErrCorrupt, reader.offset)
	} else if !errors.Is(err, io.EOF) {
		return nil, err
	}
	summary.Size = reader.offset
	return summary, nil
}

// readPreamble reads everything before the log. The manifest is empty at op 0.
func (r *frameReader) readPreamble(header *Header) (*storage.Manifest, error) {
	start := make([]byte, len(magic))
	if err := r.readFull(start); err != nil && !errors.Is(err, storage.ErrCorrupt) {
		return nil, err
	} else if string(start) != magic {
		return nil, errors.New("this is not a packlog backup")
	}
	payload, err := r.readFrame()
	if err != nil {
		return nil, err
	}
	err = json.Unmarshal(payload, header)
	if header.FormatVersion < minFormatVersion || header.FormatVersion > formatVersion {
		return nil, fmt.Errorf("%w: the backup has format version %d, and this program reads versions %d to %d",
			storage.ErrIncompatible, header.FormatVersion, minFormatVersion, formatVersion)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: backup header: %w", storage.ErrCorrupt, err)
	}
	header.HistoryID = cmp.Or(header.HistoryID, wire.HistoryID(header.ClusterID))
	if payload, err = r.readFrame(); err != nil || len(payload) == 0 {
		return &storage.Manifest{}, err
	}
	return storage.ParseManifest(payload)
}

func (r *frameReader) readPrepare(parent wire.PrepareHeader) (*wire.Prepare, error) {
	payload, err := r.readFrame()
	if err != nil {
		return nil, err
	}
	prepare, err := wire.ParsePrepare(payload)
	if err == nil {
		err = replay.CheckSuccessor(parent, prepare.PrepareHeader)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", storage.ErrCorrupt, err)
	}
	return prepare, nil
}
