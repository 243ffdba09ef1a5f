package storage

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
)

const archiveNameFormat = "%32s-%020d-%020d-%016x-%016x-%d.archive"

// maxArchiveRawSize bounds ArchiveFile.RawSize, and so the memory of a read.
const maxArchiveRawSize = 64 << 20

// ArchiveFile is an immutable object of a store, with committed prepares of consecutive ops. Its name is a function of
// those prepares, so two replicas that upload the same ops create one object. Several histories may share a store.
type ArchiveFile struct {
	HistoryID       wire.HistoryID
	FirstOp, LastOp uint64
	// ParentTag and LastTag are the first 8 bytes of the checksums of op FirstOp-1 and of LastOp.
	ParentTag, LastTag uint64
	// RawSize is the size of the prepares before their compression.
	RawSize int
	// ReplicaIndex is set instead of the previous three fields if IsLegacy.
	ReplicaIndex int
}

func getChecksumTag(checksum wire.Checksum) uint64 { return binary.BigEndian.Uint64(checksum[:]) }

// NewArchiveFile describes the object of prepares, which is not empty.
func NewArchiveFile(historyID wire.HistoryID, prepares []*wire.Prepare) ArchiveFile {
	first, last := prepares[0], prepares[len(prepares)-1]
	file := ArchiveFile{
		HistoryID: historyID, FirstOp: first.Op, LastOp: last.Op,
		ParentTag: getChecksumTag(first.Parent), LastTag: getChecksumTag(last.Checksum),
	}
	for _, prepare := range prepares {
		file.RawSize += len(prepare.Bytes)
	}
	return file
}

// GetName returns the name of the object.
func (a ArchiveFile) GetName() string {
	if a.IsLegacy() {
		return fmt.Sprintf(legacyArchiveNameFormat, a.HistoryID, a.FirstOp, a.LastOp, a.ReplicaIndex)
	}
	return fmt.Sprintf(archiveNameFormat, a.HistoryID, a.FirstOp, a.LastOp, a.ParentTag, a.LastTag, a.RawSize)
}

// GetOps returns the range of the file.
func (a ArchiveFile) GetOps() catalog.OpRange {
	return catalog.OpRange{FirstOp: a.FirstOp, LastOp: a.LastOp}
}

// coversOps reports whether a has more ops than other, and each op number of it.
func (a ArchiveFile) coversOps(other ArchiveFile) bool {
	return a.HistoryID == other.HistoryID && a.FirstOp <= other.FirstOp && other.LastOp <= a.LastOp &&
		a.GetOps() != other.GetOps()
}

// ParseArchiveName is the inverse of GetName.
func ParseArchiveName(name string) (file ArchiveFile, isValid bool) {
	if strings.Contains(name, "-replica-") {
		isValid = parseHistoryName(name, legacyArchiveNameFormat, &file.HistoryID, &file.FirstOp, &file.LastOp,
			&file.ReplicaIndex) && file.GetName() == name
	} else {
		isValid = file.parseName(name)
	}
	return file, isValid && file.FirstOp > 0 && file.FirstOp <= file.LastOp
}

// parseName accepts only archiveNameFormat. A listing may have 100,000 names, for which fmt.Sscanf is too slow.
func (a *ArchiveFile) parseName(name string) (isValid bool) {
	rest, isValid := strings.CutSuffix(name, ".archive")
	parseField := func(width, base int) uint64 {
		var field string
		field, rest, _ = strings.Cut(rest, "-")
		value, err := strconv.ParseUint(field, base, 64)
		isValid = isValid && err == nil && len(field) == width
		return value
	}
	historyText, rest, _ := strings.Cut(rest, "-")
	a.FirstOp, a.LastOp = parseField(20, 10), parseField(20, 10)
	a.ParentTag, a.LastTag = parseField(16, 16), parseField(16, 16)
	rawSize, err := strconv.ParseUint(rest, 10, 31)
	a.RawSize = int(rawSize)
	return isValid && err == nil && rest[0] != '0' && rawSize <= maxArchiveRawSize && strings.ToLower(name) == name &&
		a.HistoryID.UnmarshalText([]byte(historyText)) == nil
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

// ListArchive returns the files of a store ordered by first op.
func ListArchive(store objectstore.Store) ([]ArchiveFile, error) {
	names, err := store.ListObjects()
	var files []ArchiveFile
	for _, name := range names {
		if file, isValid := ParseArchiveName(name); isValid {
			files = append(files, file)
		}
	}
	slices.SortStableFunc(files, func(a, b ArchiveFile) int { return cmp.Compare(a.FirstOp, b.FirstOp) })
	return files, err
}
