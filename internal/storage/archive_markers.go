package storage

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

// Release 2c04144 refuses an archive with an unknown name that contains ".archive".
const (
	endMarkerNameFormat          = "%32s-replica-%d.end"
	startMarkerNameFormat        = "%32s-%020d.start"
	continuationMarkerNameFormat = "%32s-%020d.continued"
	kindEndMarker                = envelopeKind("PLOGAEND")
)

// EndMarker is a file in an archive that holds the last op that one replica has archived. It precedes the
// replica's first archive file, so a reader can tell that the newest files are missing.
type EndMarker struct {
	HistoryID    wire.HistoryID
	ReplicaIndex int
}

// GetName returns the file name.
func (m EndMarker) GetName() string {
	return fmt.Sprintf(endMarkerNameFormat, m.HistoryID, m.ReplicaIndex)
}

// ParseEndMarkerName is the inverse of GetName.
func ParseEndMarkerName(name string) (marker EndMarker, isValid bool) {
	isParsed := parseHistoryName(name, endMarkerNameFormat, &marker.HistoryID, &marker.ReplicaIndex)
	return marker, isParsed && marker.GetName() == name
}

// ArchiveEnd is the content of an EndMarker.
type ArchiveEnd struct {
	LastOp uint64
	_      [9]byte // Version 0.4 needs this size.
}

// ReadEnd returns the content of the marker.
func (m EndMarker) ReadEnd(archive vfs.FileSystem) (end ArchiveEnd, err error) {
	data, err := vfs.ReadFile(archive, m.GetName(), nil)
	if err != nil {
		return end, err
	}
	parsed, err := parseEnvelope(kindEndMarker, data)
	if err != nil {
		return end, fmt.Errorf("end marker %s: %w", m.GetName(), err)
	}
	_, err = parseStruct(parsed.payload, &end)
	return end, err
}

func (l *Log) getEndMarker() EndMarker {
	return EndMarker{l.archiver.historyID, l.identity.ReplicaIndex}
}

// loadEndMarker sets markedEnd, and creates the marker unless an intact one exists.
func (l *Log) loadEndMarker() (err error) {
	l.archiver.markedEnd, err = l.getEndMarker().ReadEnd(l.options.Archive)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrCorrupt) {
		return l.writeEndMarker(ArchiveEnd{LastOp: l.archiver.archivedOp})
	}
	return err
}

// advanceEndMarker raises the marker to archivedOp. It never lowers it.
func (l *Log) advanceEndMarker() error {
	a := &l.archiver
	end := ArchiveEnd{LastOp: max(a.archivedOp, a.markedEnd.LastOp)}
	if end == a.markedEnd {
		return nil
	}
	if err := l.writeEndMarker(end); !errors.Is(err, fs.ErrPermission) {
		return err
	}
	a.markedEnd = end // A write-once archive keeps its first marker.
	return nil
}

func (l *Log) writeEndMarker(end ArchiveEnd) error {
	a := &l.archiver
	content := encodeEnvelope(kindEndMarker, wire.ClusterID(a.historyID), appendStruct(nil, end))
	err := writeFileAtomically(l.options.Archive, l.getPartialName(a.historyID, "end"), l.getEndMarker().GetName(),
		func(writer *sequentialWriter) error {
			writer.write(content)
			return nil
		})
	if err != nil {
		return fmt.Errorf("write the end marker in %s: %w", l.options.Archive, err)
	}
	a.markedEnd = end
	return nil
}

// StartMarker is an empty file in an archive. Its name says that the ops up to Op were pruned, or precede the restore
// that began the history, and that the archive has a checkpoint at Op.
type StartMarker struct {
	HistoryID wire.HistoryID
	Op        uint64
}

// GetName returns the file name.
func (m StartMarker) GetName() string { return fmt.Sprintf(startMarkerNameFormat, m.HistoryID, m.Op) }

// ParseStartMarkerName is the inverse of GetName.
func ParseStartMarkerName(name string) (marker StartMarker, isValid bool) {
	isParsed := parseHistoryName(name, startMarkerNameFormat, &marker.HistoryID, &marker.Op)
	return marker, isParsed && marker.GetName() == name
}

// FindStartOps returns the Op of the highest StartMarker of each history.
func FindStartOps(archive vfs.FileSystem) (map[wire.HistoryID]uint64, error) {
	names, err := archive.List()
	ops := map[wire.HistoryID]uint64{}
	for _, name := range names {
		if marker, isValid := ParseStartMarkerName(name); isValid {
			ops[marker.HistoryID] = max(ops[marker.HistoryID], marker.Op)
		}
	}
	return ops, err
}

// CreateFile durably creates the marker.
func (m StartMarker) CreateFile(archive vfs.FileSystem) error {
	return CreateEmptyFile(archive, m.GetName())
}

// CreateEmptyFile durably creates a marker whose name is its content.
func CreateEmptyFile(archive vfs.FileSystem, name string) error {
	file, err := archive.Open(name, true)
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), archive.SyncDirectory())
}
