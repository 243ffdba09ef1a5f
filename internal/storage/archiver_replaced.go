package storage

import (
	"errors"
	"io/fs"
)

// A write-back mount of object storage uploads a file only once that has been unchanged for some seconds, so it would
// never upload a short file that each pass replaces. Some versions therefore outlive their replacement.
const (
	// keptVersionPassCount is the number of passes between two versions that are kept.
	keptVersionPassCount = 15
	// keptVersionLifetimePassCount is the number of passes for which each is kept.
	keptVersionLifetimePassCount = 8 * keptVersionPassCount
)

// replacedFile is a file whose ops a longer one has had since passCount.
type replacedFile struct {
	file      ArchiveFile
	passCount uint64
}

// retireReplacedFile deletes file, or leaves that to removeExpiredReplacedFiles.
func (l *Log) retireReplacedFile(file ArchiveFile) {
	a := &l.archiver
	var lastKeptPassCount uint64
	if count := len(a.replacedFiles); count > 0 {
		lastKeptPassCount = a.replacedFiles[count-1].passCount
	}
	if a.passCount < lastKeptPassCount+keptVersionPassCount {
		l.removeReplacedFile(file)
		return
	}
	a.replacedFiles = append(a.replacedFiles, replacedFile{file, a.passCount})
}

func (l *Log) removeExpiredReplacedFiles() {
	a := &l.archiver
	for len(a.replacedFiles) > 0 && a.passCount >= a.replacedFiles[0].passCount+keptVersionLifetimePassCount {
		l.removeReplacedFile(a.replacedFiles[0].file)
		a.replacedFiles = a.replacedFiles[1:]
	}
}

// removeReplacedFile ignores a failure, since file is still valid.
func (l *Log) removeReplacedFile(file ArchiveFile) {
	err := l.options.Archive.Remove(file.GetName())
	l.archiver.refusesDeletion = err != nil && !errors.Is(err, fs.ErrNotExist)
}
