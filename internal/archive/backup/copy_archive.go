package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/palomar-seats/packlog/internal/archive"
	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
	"github.com/palomar-seats/packlog/internal/storage/storeurl"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

const (
	startSuffix = ".start"
	// maxListingCount bounds the listings of a directory whose files vanish during the copy.
	maxListingCount = 5
)

var copiedSuffixes = []string{startSuffix, archive.OriginSuffix, ".checkpoint", ".archive"}

// archiveCopier adds files to the archive directory of one restored replica.
type archiveCopier struct {
	targetDirectory string
	// isPresent holds the file names in targetDirectory, and those from skipRedundantPeerFiles.
	isPresent map[string]bool
	// peerPaths holds, by name, the files in the archive directories of the other replicas.
	peerPaths map[string]string
	// readErrors holds, by name, the files of the current history that were unreadable.
	readErrors map[string]error
}

// restoreEvents checks the archived events of lineage before it copies any of them. It returns
// RestoreResult.PrunedOp.
func (o *RestoreOptions) restoreEvents(
	ctx context.Context, lineage changestream.Lineage, histories []*archive.History,
) (prunedOp uint64, _ error) {
	if !o.Cluster.HasArchive() || len(lineage) == 0 {
		return 0, nil
	}
	histories, err := o.findEventHistories(lineage, histories)
	if err != nil {
		return 0, err
	}
	extent, omitsEvents := logExtent{lineage, &o.earlierCatalog}, o.AllowsMissingEvents || o.SkipsArchive
	if !omitsEvents {
		if err := extent.checkEventsAreIntact(ctx, histories); errors.Is(err, storage.ErrNotRetained) {
			return 0, cmp.Or(extent.checkHasNoLaterPrune(histories), addMissingEventsHint(err))
		} else if err != nil {
			return 0, err
		}
	}
	if err := o.copyEarlierHistories(ctx, lineage, histories); err != nil {
		return 0, err
	}
	pinned, err := o.pinEarlierHistories(lineage, histories)
	if err == nil && !omitsEvents {
		prunedOp = max(extent.findUnloggedPrune(histories), extent.findUnloggedPrune(pinned))
	}
	return prunedOp, cmp.Or(err, getReadError(histories), getReadError(pinned))
}

// checkHasNoLaterPrune fails if a new listing of histories has a later start, so that their absent events are no loss.
func (e logExtent) checkHasNoLaterPrune(histories []*archive.History) error {
	if len(histories) == 0 {
		return nil
	}
	current, err := archive.ListHistories(slices.Sorted(maps.Keys(histories[0].Listing.HasFiles)))
	_, _, listedOp := e.findParts(histories)
	if _, _, prunedOp := e.findParts(current); err == nil && prunedOp > listedOp {
		err = fmt.Errorf("a running cluster has pruned the ops up to %d during the restore; stop it, or repeat the "+
			"restore", prunedOp)
	}
	return err
}

// getReadError is archive.Listing.GetReadError for the listing of histories.
func getReadError(histories []*archive.History) error {
	if len(histories) == 0 {
		return nil
	}
	return histories[0].Listing.GetReadError()
}

// copyEarlierHistories makes the archive files of lineage, and of the predecessors of its histories, readable for each
// restored replica in its own directory, so that the loss of one directory loses no event.
func (o *RestoreOptions) copyEarlierHistories(
	ctx context.Context, lineage changestream.Lineage, histories []*archive.History,
) error {
	lineage = extendLineage(lineage, histories)
	for _, target := range o.getTargetStores() {
		copier, err := o.newArchiveCopier(target)
		if err != nil {
			return err
		}
		for _, earlier := range lineage {
			for _, history := range archive.FindHistoryWithPredecessors(histories, earlier.ID) {
				copier.skipRedundantPeerFiles(history)
				if err := copier.copyHistory(ctx, history); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func (o *RestoreOptions) newArchiveCopier(target string) (archiveCopier, error) {
	copier := archiveCopier{
		targetDirectory: target,
		isPresent:       map[string]bool{}, peerPaths: map[string]string{},
	}
	directories := []string{target}
	for index := range o.Cluster.Replicas {
		directories = append(directories, o.Cluster.GetArchiveStores(index)...)
	}
	for _, directory := range slices.Compact(slices.Sorted(slices.Values(directories))) {
		names, err := objectstore.Open(directory).ListObjects() // An unreadable peer only saves no copy.
		if directory == target && err != nil && !errors.Is(err, fs.ErrNotExist) {
			return copier, fmt.Errorf("%w; repeat the restore once that store is readable, or select the other "+
				"replicas with --index", err)
		}
		for _, name := range names {
			if directory == target {
				copier.isPresent[name] = true
			} else {
				copier.peerPaths[name] = storeurl.Join(directory, name)
			}
		}
	}
	return copier, nil
}

// skipRedundantPeerFiles adds to isPresent the files of history in peerPaths that targetDirectory does not need.
func (c archiveCopier) skipRedundantPeerFiles(history *archive.History) {
	var ranges []catalog.OpRange
	for name := range c.isPresent {
		if file, isValid := storage.ParseArchiveName(name); isValid && file.HistoryID == history.ID {
			ranges = append(ranges, catalog.OpRange{FirstOp: file.FirstOp, LastOp: file.LastOp})
		}
	}
	ranges = catalog.MergeOpRanges(ranges)
	hasOps := func(firstOp, lastOp uint64) bool {
		return slices.ContainsFunc(ranges, func(found catalog.OpRange) bool {
			return found.FirstOp <= firstOp && lastOp <= found.LastOp
		})
	}
	// A directory with the first op has its own markers and checkpoints.
	hasFirstOp := len(history.Files) > 0 && hasOps(history.Files[0].FirstOp, history.Files[0].FirstOp)
	for name := range c.peerPaths {
		file, isLog := storage.ParseArchiveName(name)
		if strings.HasPrefix(name, history.ID.String()) &&
			(isLog && hasOps(file.FirstOp, file.LastOp) || !isLog && hasFirstOp) {
			c.isPresent[name] = true
		}
	}
}

func (c archiveCopier) copyHistory(ctx context.Context, history *archive.History) (err error) {
	c.readErrors = map[string]error{}
	for _, suffix := range copiedSuffixes {
		for _, directory := range history.Stores {
			// A running replica merges its small files.
			for range maxListingCount {
				if err = c.copyFiles(ctx, directory, history, suffix); !errors.Is(err, fs.ErrNotExist) {
					break
				}
			}
			if err != nil {
				return err
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(c.readErrors)) {
		if !c.isRedundant(name, history.ID) {
			return fmt.Errorf("no other file replaces %s; repair it, or move it away to omit its events: %w", name,
				c.readErrors[name])
		}
	}
	return nil
}

// isRedundant reports whether the present files make the file name of historyID unnecessary for the change feed.
func (c archiveCopier) isRedundant(name string, historyID wire.HistoryID) bool {
	var files []archive.File
	baseOps := []uint64{0}
	for presentName := range c.isPresent {
		if file, isValid := storage.ParseArchiveName(presentName); isValid && file.HistoryID == historyID {
			files = append(files, archive.File{ArchiveFile: file, LastKeptOp: file.LastOp})
		} else if base, isValid := storage.ParseArchivedCheckpointName(presentName); isValid &&
			base.HistoryID == historyID {
			baseOps = append(baseOps, base.Op)
		}
	}
	hasOps := func(firstOp, lastOp uint64) bool {
		found := archive.FindRange(files, lastOp)
		return firstOp > lastOp || found.LastOp >= lastOp && found.FirstOp <= firstOp
	}
	if file, isValid := storage.ParseArchiveName(name); isValid {
		return hasOps(file.FirstOp, file.LastOp)
	}
	if base, isValid := storage.ParseArchivedCheckpointName(name); isValid {
		return slices.ContainsFunc(baseOps, func(op uint64) bool { return op <= base.Op && hasOps(op+1, base.Op) })
	}
	return c.isPresent[name]
}

func (c archiveCopier) copyFiles(
	ctx context.Context, source objectstore.Store, history *archive.History, suffix string,
) error {
	names, err := source.ListObjects()
	isTarget := isSameFile(source.String(), c.targetDirectory)
	for _, name := range names {
		if !strings.HasPrefix(name, history.ID.String()) || !strings.HasSuffix(name, suffix) {
			continue
		}
		if isTarget && isIntactOnlyElsewhere(history, source, name) {
			return fmt.Errorf("%s is corrupt, and another archive has an intact copy; move it away",
				storeurl.Join(c.targetDirectory, name))
		}
		if c.isPresent[name] || isMarkerOfPrunedCopy(history, name) || isIntactOnlyElsewhere(history, source, name) {
			continue
		}
		switch err := cmp.Or(ctx.Err(), c.copyObject(source, name)); {
		case errors.Is(err, errUnreadableSource):
			c.readErrors[name] = err
		case err != nil:
			return err
		default:
			c.isPresent[name] = true
		}
	}
	return err
}

// isMarkerOfPrunedCopy reports whether name is a start marker whose earlier ops another directory of h still has.
func isMarkerOfPrunedCopy(h *archive.History, name string) bool {
	marker, isValid := storage.ParseStartMarkerName(name)
	return isValid && len(h.Files) > 0 && marker.Op >= h.Files[0].FirstOp && marker.Op > h.FindPrunedOp()
}

// isIntactOnlyElsewhere reports whether the log file or checkpoint name is corrupt in source, and intact in another
// directory of h. It reads no file whose name is unique.
func isIntactOnlyElsewhere(h *archive.History, source objectstore.Store, name string) bool {
	var isIntact func(directory objectstore.Store) bool
	if file, isValid := storage.ParseArchiveName(name); isValid {
		isIntact = func(directory objectstore.Store) bool {
			_, err := file.Read(directory)
			return err == nil
		}
	} else if base, isValid := storage.ParseArchivedCheckpointName(name); isValid {
		isIntact = func(directory objectstore.Store) bool {
			return h.VerifyBase(archive.Base{ArchivedCheckpoint: base, Store: directory}) == nil
		}
	} else {
		return false
	}
	others := slices.DeleteFunc(slices.Clone(h.Stores), func(directory objectstore.Store) bool {
		_, err := directory.ReadObject(name, 0, 1)
		return err != nil ||
			isSameFile(storeurl.Join(directory.String(), name), storeurl.Join(source.String(), name))
	})
	return len(others) > 0 && !isIntact(source) && slices.ContainsFunc(others, isIntact)
}

func (c archiveCopier) copyObject(source objectstore.Store, name string) error {
	target := objectstore.Open(c.targetDirectory)
	if extension := filepath.Ext(name); extension == startSuffix || extension == archive.OriginSuffix {
		return objectstore.CreateIfMissing(target, name, nil)
	}
	if !storeurl.IsRemote(source.String()) && !storeurl.IsRemote(c.targetDirectory) && c.tryLinkFile(source, name) {
		return vfs.NewArchiveFileSystem(c.targetDirectory).SyncDirectory()
	}
	err := objectstore.CopyObject(sourceStore{source}, name, target, name)
	if errors.Is(err, fs.ErrExist) { // The restore of another replica has copied it.
		return nil
	}
	return err
}

// tryLinkFile can use a hard link, because no file of an archive is changed in place.
func (c archiveCopier) tryLinkFile(source objectstore.Store, name string) (isLinked bool) {
	_ = vfs.NewArchiveFileSystem(c.targetDirectory).SyncDirectory() // It creates the directory, or the link fails.
	sourcePath, targetPath := filepath.Join(source.String(), name), filepath.Join(c.targetDirectory, name)
	tryLink := func(path string) bool {
		return unix.Linkat(unix.AT_FDCWD, path, unix.AT_FDCWD, targetPath, unix.AT_SYMLINK_FOLLOW) == nil
	}
	return tryLink(sourcePath) || hasEqualContent(c.peerPaths[name], sourcePath) && tryLink(c.peerPaths[name])
}

// isSameFile takes paths or normalized URLs.
func isSameFile(path, otherPath string) bool {
	if storeurl.IsRemote(path) {
		return path == otherPath
	}
	info, err := os.Stat(path)
	otherInfo, otherErr := os.Stat(otherPath)
	return err == nil && otherErr == nil && os.SameFile(info, otherInfo)
}

// hasEqualContent is false if a file is unreadable.
func hasEqualContent(path, otherPath string) bool {
	hash, err := hashFile(path)
	if err != nil {
		return false
	}
	otherHash, err := hashFile(otherPath)
	return err == nil && hash == otherHash
}

func hashFile(path string) (xxh3.Uint128, error) {
	file, err := os.Open(path)
	if err != nil {
		return xxh3.Uint128{}, err
	}
	defer file.Close()
	hasher := xxh3.New()
	_, err = io.Copy(hasher, file)
	return hasher.Sum128(), err
}

var errUnreadableSource = errors.New("the file is unreadable")

// wrapSourceError leaves the error of a file that a running replica has replaced unchanged.
func wrapSourceError(err error) error {
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return fmt.Errorf("%w: %w", errUnreadableSource, err)
}

// sourceStore distinguishes the read errors of objectstore.CopyObject from its write errors.
type sourceStore struct{ objectstore.Store }

func (s sourceStore) ReadObject(name string, offset int64, size int) ([]byte, error) {
	data, err := s.Store.ReadObject(name, offset, size)
	return data, wrapSourceError(err)
}
