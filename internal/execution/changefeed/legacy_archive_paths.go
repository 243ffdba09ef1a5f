package changefeed

import (
	"slices"

	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

// Version 0.4 listed the earlier archives of a replica in its data directory and in its current archive.

// readLegacyStores returns the directories in the file name of fileSystem, other than the current archive.
func readLegacyStores(log *storage.Log, fileSystem vfs.FileSystem, name string) (stores []catalog.Store, err error) {
	own := log.GetArchiveLocation()
	paths, _, err := storage.ReadPathsFile(fileSystem, name) // The catalog shows what a corrupt line hides.
	for _, path := range paths {
		if path != own.URL {
			location := catalog.Location{ReplicaIndex: own.ReplicaIndex, URL: path}
			stores = append(stores, catalog.Store{Location: location, LastOp: catalog.MaxOp})
		}
	}
	return stores, err
}

// findLegacyStores returns the earlier archives that the catalog has yet to get. Their import precedes the addition of
// the current archive.
func (a *archive) findLegacyStores(committed *catalog.Catalog) ([]catalog.Store, error) {
	log := a.options.Source.Storage.Log
	if _, isRecorded := committed.FindStore(log.GetArchiveLocation()); isRecorded {
		return nil, nil
	}
	if committed.UncataloguedOp < committed.GetFirstOp() || a.options.Archive == nil && !log.KeepsUnarchivedOps() {
		return nil, nil
	}
	stores, err := readLegacyStores(log, a.options.FileSystem, storage.LegacyArchivePathsFileName)
	if a.options.Archive != nil && err == nil {
		var exported []catalog.Store
		exported, err = readLegacyStores(log, a.options.Archive, storage.EarlierPathsFileName)
		stores = append(exported, stores...)
	}
	return slices.DeleteFunc(stores, func(store catalog.Store) bool {
		_, isRecorded := committed.FindStore(store.Location)
		return isRecorded
	}), err
}

// removeLegacyMarkers follows the last edit that findLegacyStores asks for.
func (f *Feed) removeLegacyMarkers() {
	if !f.hasRemovedLegacyMarkers {
		f.hasRemovedLegacyMarkers = true // After an error, the next start tries again.
		f.logFailure("removing the marker files of version 0.4", storage.RemoveLegacyMarkers(f.options.FileSystem))
	}
}
