package storage

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

const archiveNameFormat = "%32s-%020d-%020d-replica-%d.archive"

// ArchiveFile is one file of an archive: committed prepares with consecutive
// ops. Several replicas and histories may share an archive directory.
type ArchiveFile struct {
	HistoryID       wire.HistoryID
	FirstOp, LastOp uint64
	ReplicaIndex    int
}

// GetName returns the file name.
func (a ArchiveFile) GetName() string {
	return fmt.Sprintf(archiveNameFormat, a.HistoryID, a.FirstOp, a.LastOp, a.ReplicaIndex)
}

// GetOps returns the range of the file.
func (a ArchiveFile) GetOps() catalog.OpRange {
	return catalog.OpRange{FirstOp: a.FirstOp, LastOp: a.LastOp}
}

// ParseArchiveName is the inverse of GetName.
func ParseArchiveName(name string) (file ArchiveFile, isValid bool) {
	isParsed := parseHistoryName(name, archiveNameFormat, &file.HistoryID, &file.FirstOp, &file.LastOp,
		&file.ReplicaIndex)
	return file, isParsed && file.GetName() == name && file.FirstOp > 0 && file.FirstOp <= file.LastOp
}

// parseHistoryName scans a file name whose format has a history ID and then fields.
func parseHistoryName(name, format string, historyID *wire.HistoryID, fields ...any) (isParsed bool) {
	if path.Ext(name) != path.Ext(format) {
		return false
	}
	var text []byte
	_, err := fmt.Sscanf(name, format, append([]any{&text}, fields...)...)
	return err == nil && historyID.UnmarshalText(text) == nil
}

// ArchiveOrigin describes the cluster that wrote an archive file. It is the payload of the file's envelope, and is
// zero in the files of release 0.3 and earlier, which have no EndMarker.
type ArchiveOrigin struct {
	// ConfigurationHash is that of Identity.
	ConfigurationHash uint64
	ReplicaCount      uint64
}

// ReadOrigin reads only the start of the file.
func (a ArchiveFile) ReadOrigin(archive vfs.FileSystem) (origin ArchiveOrigin, err error) {
	data, err := vfs.ReadRange(archive, a.GetName(), 0, envelopeHeaderSize+binary.Size(origin))
	if errors.Is(err, fs.ErrNotExist) {
		data, err = a.readContent(archive)
	}
	if err != nil {
		return origin, err
	}
	header, err := parseEnvelope(kindArchive, data)
	if err == nil && len(header.payload) > 0 {
		_, err = parseStruct(header.payload, &origin)
	}
	return origin, err
}

// ListArchive returns the files of an archive directory ordered by first op.
func ListArchive(archive vfs.FileSystem) ([]ArchiveFile, error) {
	names, err := archive.List()
	if err != nil {
		return nil, err
	}
	var files []ArchiveFile
	for _, name := range names {
		if file, isValid := ParseArchiveName(name); isValid {
			files = append(files, file)
		}
	}
	slices.SortStableFunc(files, func(a, b ArchiveFile) int { return cmp.Compare(a.FirstOp, b.FirstOp) })
	return files, nil
}

// Read returns the verified prepares of the file. With ErrCorrupt it returns
// those before the corruption.
func (a ArchiveFile) Read(archive vfs.FileSystem) ([]*wire.Prepare, error) {
	data, err := a.readContent(archive)
	if err != nil {
		return nil, err
	}
	prepares, err := a.parse(data)
	if err != nil {
		err = fmt.Errorf("archive file %s: %w", a.GetName(), err)
	}
	return prepares, err
}

// readContent returns the bytes of the file, or of a longer file that has replaced it since it was listed.
func (a ArchiveFile) readContent(archive vfs.FileSystem) ([]byte, error) {
	data, err := vfs.ReadFile(archive, a.GetName(), nil)
	if !errors.Is(err, fs.ErrNotExist) {
		return data, err
	}
	files, listErr := ListArchive(archive)
	for _, file := range files {
		if file.LastOp > a.LastOp && file.HistoryID == a.HistoryID && file.FirstOp == a.FirstOp {
			return file.readContent(archive)
		}
	}
	return nil, errors.Join(err, listErr)
}

func (a ArchiveFile) parse(data []byte) ([]*wire.Prepare, error) {
	header, err := parseEnvelope(kindArchive, data)
	if err != nil {
		return nil, err
	}
	if err := checkClusterID(header.clusterID, wire.ClusterID(a.HistoryID)); err != nil {
		return nil, err
	}
	data = data[envelopeHeaderSize+len(header.payload):]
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
