package storage

// Up to version 0.4 each replica wrote uncompressed files of its own. They are read and repaired, but never merged.

const legacyArchiveNameFormat = "%32s-%020d-%020d-replica-%d.archive"

// IsLegacy reports whether the file has the format of version 0.4.
func (a ArchiveFile) IsLegacy() bool { return a.RawSize == 0 }
