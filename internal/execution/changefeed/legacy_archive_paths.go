package changefeed

import (
	"slices"

	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
)

// Version 0.4 listed the earlier archives of a replica in its data directory and in its current archive.

// readLegacyStores returns the directories in the object name of source, other than the current stores.
func (a *feedArchive) readLegacyStores(source objectstore.Store, name string) (stores []catalog.Store, err error) {
	paths, _, err := storage.ReadPathsFile(source, name) // The catalog shows what a corrupt line hides.
	for _, path := range paths {
		if !slices.Contains(a.options.getArchiveURLs(), path) {
			location := a.options.Source.Storage.Log.GetLocation(path)
			stores = append(stores, catalog.Store{Location: location, LastOp: catalog.MaxOp})
		}
	}
	return stores, err
}

// findLegacyStores returns the earlier archives that the catalog has yet to get. Their import precedes the addition of
// the current archive.
func (a *feedArchive) findLegacyStores(committed *catalog.Catalog) ([]catalog.Store, error) {
	log := a.options.Source.Storage.Log
	for _, store := range log.GetArchiveStores() {
		if _, isRecorded := committed.FindStore(store.Location); isRecorded {
			return nil, nil
		}
	}
	if committed.UncataloguedOp < committed.GetFirstOp() || !a.options.hasArchive() && !log.KeepsUnarchivedOps() {
		return nil, nil
	}
	stores, err := a.readLegacyStores(objectstore.NewDirectory(a.options.FileSystem),
		storage.LegacyArchivePathsFileName)
	if a.options.hasArchive() && err == nil {
		var exported []catalog.Store
		exported, err = a.readLegacyStores(a.options.Archives[0], storage.EarlierPathsFileName)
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
