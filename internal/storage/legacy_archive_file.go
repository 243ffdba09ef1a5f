package storage

import "github.com/palomar-seats/packlog/internal/protocol/wire"

// Up to version 0.4 each replica wrote uncompressed files of its own. An upgraded replica writes that format until
// rules version 4 starts, so that the other replicas and their tools can read every op meanwhile.

const legacyArchiveNameFormat = "%32s-%020d-%020d-replica-%d.archive"

// IsLegacy reports whether the file has the format of version 0.4.
func (a ArchiveFile) IsLegacy() bool { return a.RawSize == 0 }

// describeFile is NewArchiveFile in the format that every replica can read. Legacy names cannot distinguish two
// branches, so they end at the first conflict.
func (u *uploader) describeFile(prepares []*wire.Prepare) ArchiveFile {
	file := NewArchiveFile(u.historyID, prepares)
	committed, _ := u.log.GetCatalog()
	if committed.HasStarted() || u.log.options.DecodeCatalog == nil || u.hasTwoBranches ||
		prepares[0].RulesVersion.GetLogPart() >= wire.RulesVersion4 {
		return file
	}
	legacy := ArchiveFile{
		HistoryID: u.historyID, FirstOp: file.FirstOp, LastOp: file.LastOp, ReplicaIndex: u.log.identity.ReplicaIndex,
	}
	if u.isSmall(file.RawSize) {
		u.legacySizes[legacy] = file.RawSize
	}
	return legacy
}

// getRawSize returns 0 for a legacy file, unless it is a small one that this process has written.
func (u *uploader) getRawSize(file ArchiveFile) int { return max(file.RawSize, u.legacySizes[file]) }
