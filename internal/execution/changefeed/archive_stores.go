package changefeed

import (
	"cmp"
	"errors"
	"io/fs"
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

// archiveDirectory is a directory from which the feed reads archived ops.
type archiveDirectory struct {
	vfs.FileSystem
	// store has no URL if the catalog does not have the directory yet.
	store catalog.Store
	// isOwn says that this replica has written it, so that it must exist on this machine.
	isOwn bool
}

// archivedFiles is the content of one or more directories, by history.
type archivedFiles struct {
	logs     map[wire.HistoryID][]archivedLog
	bases    map[wire.HistoryID][]replayBase
	startOps map[wire.HistoryID]uint64
}

func newArchivedFiles() archivedFiles {
	return archivedFiles{
		map[wire.HistoryID][]archivedLog{}, map[wire.HistoryID][]replayBase{}, map[wire.HistoryID]uint64{},
	}
}

// addDirectory also adds the files of a directory that is not the expected store, since checksums validate them.
func (a archivedFiles) addDirectory(directory archiveDirectory) (hasLogs bool, err error) {
	names, err := directory.List()
	for _, name := range names {
		if file, isLog := storage.ParseArchiveName(name); isLog {
			located := archivedLog{ArchiveFile: file, Directory: directory.FileSystem, LastKeptOp: file.LastOp}
			a.logs[file.HistoryID], hasLogs = append(a.logs[file.HistoryID], located), true
		} else if file, isCheckpoint := storage.ParseArchivedCheckpointName(name); isCheckpoint {
			base := replayBase{op: file.Op, archived: &archivedCheckpoint{file, directory.FileSystem}}
			a.bases[file.HistoryID] = append(a.bases[file.HistoryID], base)
		} else if marker, isMarker := storage.ParseStartMarkerName(name); isMarker {
			a.startOps[marker.HistoryID] = max(a.startOps[marker.HistoryID], marker.Op)
		}
	}
	if directory.isOwn && directory.store.URL != "" && !isReadFailure(err) {
		err = cmp.Or(storage.CheckStore(directory, directory.store), err)
	}
	return hasLogs, err
}

// getOwnDirectory returns Options.Archive.
func (a *archive) getOwnDirectory(committed *catalog.Catalog) archiveDirectory {
	store, _ := committed.FindStore(a.options.Source.Storage.Log.GetArchiveLocation())
	return archiveDirectory{FileSystem: a.options.Archive, store: store, isOwn: true}
}

// listOtherDirectories adds the current archives of the peers, and the other stores of all replicas. A peer's directory
// that is missing or forbidden on this machine counts as empty, since that peer serves it. It returns the failures of
// this replica's earlier stores.
func (a *archive) listOtherDirectories(listing *archiveListing, files archivedFiles) (failures []storeFailure) {
	for _, directory := range a.findOtherDirectories(listing) {
		hasLogs, err := files.addDirectory(directory)
		if !directory.store.IsCurrent() {
			if isReadFailure(err) && directory.isOwn {
				failures = append(failures, storeFailure{directory.store.LastOp, err})
			}
			continue
		}
		listing.hasLogsOfEachReplica = listing.hasLogsOfEachReplica && hasLogs
		if isReadFailure(err) {
			listing.err = errors.Join(listing.err, err)
			if !errors.Is(err, fs.ErrPermission) {
				listing.readErr = err
			}
		}
	}
	return failures
}

// storeFailure says why an earlier store, which has no op after lastOp, is unavailable.
type storeFailure struct {
	lastOp uint64
	err    error
}

func (a *archive) findOtherDirectories(listing *archiveListing) (directories []archiveDirectory) {
	for _, directory := range a.options.PeerArchives {
		directories = append(directories, archiveDirectory{FileSystem: directory})
	}
	own := a.options.Source.Storage.Log.GetArchiveLocation()
	for _, store := range slices.Backward(slices.Concat(listing.legacyStores, listing.committed.Stores)) {
		hasURL := func(directory archiveDirectory) bool { return directory.String() == store.URL }
		if store.URL != own.URL && !slices.ContainsFunc(directories, hasURL) {
			isOwn := store.ReplicaIndex == own.ReplicaIndex
			if isOwn && store.IsCurrent() { // The catalog has yet to record the move.
				store.LastOp = catalog.MaxOp
			}
			directories = append(directories, archiveDirectory{a.openStore(store.URL), store, isOwn})
		}
	}
	return directories
}

// openStore reuses its results, so that a stalled directory delays only one listing.
func (a *archive) openStore(url string) vfs.FileSystem {
	if a.openStores[url] == nil {
		a.openStores[url] = a.options.OpenStore(url)
	}
	return a.openStores[url]
}
