package changefeed

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

// continuationWriter keeps a storage.ContinuationMarker beyond the last op of one earlier archive, so that a restore
// from that archive alone fails. One goroutine uses it at a time.
type continuationWriter struct {
	// directories are those of all replicas, this one's first. A peer may archive there after this replica has left.
	directories []vfs.FileSystem
	// historyID, lastOp and isMarked are the result of the listing at listingTime.
	historyID   wire.HistoryID
	lastOp      uint64
	isMarked    bool
	listingTime time.Time
	// isThrottled is set after a failure, and while the archive grows. It may be the present one under another path.
	isThrottled bool
}

// newContinuationWriters also covers the last directory of a replica that no longer has an archive.
func (f *Feed) newContinuationWriters() (writers []*continuationWriter) {
	paths, _, err := storage.ReadPathsFile(f.options.FileSystem, archivePathsFileName)
	f.logFailure("reading the earlier archive directories", err)
	if f.options.Archive != nil {
		paths = excludePaths(paths, f.options.Archive.String())
	}
	for _, path := range paths {
		allPaths := []string{path}
		for index := range wire.MaxReplicaCount {
			peerPath := filepath.Join(filepath.Dir(path), fmt.Sprintf("replica-%d", index))
			allPaths = append(allPaths, excludePaths([]string{peerPath}, path)...)
		}
		writer := &continuationWriter{}
		for _, path := range allPaths {
			directory := &timeoutFileSystem{FileSystem: vfs.NewArchiveFileSystem(path), ctx: f.ctx}
			writer.directories = append(writer.directories, directory)
		}
		writers = append(writers, writer)
	}
	return writers
}

// runContinuationWriter has one goroutine per earlier archive, since any of them may be stalled.
func (f *Feed) runContinuationWriter(writer *continuationWriter) {
	for isClosed := false; ; {
		f.logFailure("marking an earlier archive as continued", f.markContinuation(writer, isClosed))
		if isClosed {
			return
		}
		select {
		case <-f.ctx.Done():
			isClosed = true
		case <-time.After(maintenanceInterval):
		}
	}
}

// markContinuation does nothing unless a listing is due.
func (f *Feed) markContinuation(w *continuationWriter, isClosed bool) error {
	store, now := f.options.Source.Storage, f.options.GetTime()
	historyID, op := store.GetHistoryID(), f.getCompletedOp()
	// While the present archive works, the marker does not precede it, so that a check of both finds no missing op.
	if log := store.Log.GetStatus(); log.HasArchive && log.ArchiveError == "" &&
		log.ArchiveLag < archiveListingInterval && !isClosed {
		op = log.ArchivedOp
	}
	isDue := isClosed || now.Sub(w.listingTime) >= archiveListingInterval || !w.isMarked && !w.isThrottled
	if !isDue || historyID == w.historyID && op <= w.lastOp {
		return nil
	}
	previousLastOp := w.lastOp
	w.historyID, w.listingTime = historyID, now
	err := w.writeMarker(storage.ContinuationMarker{HistoryID: historyID, Op: op})
	w.isThrottled = err != nil || previousLastOp > 0 && w.lastOp > previousLastOp
	return err
}

// writeMarker creates marker if it is beyond the last op of the archive, and no other marker is.
func (w *continuationWriter) writeMarker(marker storage.ContinuationMarker) error {
	var markedOp uint64
	var obsoleteNames []string
	w.lastOp, w.isMarked = 0, false
	for index, directory := range w.directories {
		names, err := directory.List()
		// A directory without archive files may be a mount point without its volume.
		if index == 0 && !slices.ContainsFunc(names, isArchiveFileName) {
			if isReadFailure(err) {
				return err
			}
			return nil
		}
		if errors.Is(err, errArchiveStalled) {
			break
		}
		for _, name := range names {
			if file, isValid := storage.ParseArchiveName(name); isValid && file.HistoryID == marker.HistoryID {
				w.lastOp = max(w.lastOp, file.LastOp)
			}
			if listed, isValid := storage.ParseContinuationMarkerName(name); isValid && index == 0 &&
				listed.HistoryID == marker.HistoryID {
				markedOp, obsoleteNames = max(markedOp, listed.Op), append(obsoleteNames, name)
			}
		}
	}
	if w.isMarked = markedOp > w.lastOp; w.isMarked || marker.Op <= w.lastOp {
		return nil
	}
	if err := storage.CreateEmptyFile(w.directories[0], marker.GetName()); err != nil {
		return err
	}
	w.isMarked = true
	for _, name := range obsoleteNames {
		_ = w.directories[0].Remove(name) // A lower marker has no effect.
	}
	return nil
}

func isArchiveFileName(name string) bool {
	_, isValid := storage.ParseArchiveName(name)
	return isValid
}
