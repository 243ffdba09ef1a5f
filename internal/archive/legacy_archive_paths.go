package archive

import (
	"slices"

	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
)

// Version 0.4 listed the earlier archives of a replica in its data directory and in its current archive.

// readLegacyStores returns the directories in the object name of source, other than the current stores.
func (m *Manager) readLegacyStores(source objectstore.Store, name string) (stores []catalog.Store, err error) {
	paths, _, err := storage.ReadPathsFile(source, name) // The catalog shows what a corrupt line hides.
	for _, path := range paths {
		if !slices.Contains(m.options.getArchiveURLs(), path) {
			location := m.options.Source.Storage.Log.GetLocation(path)
			stores = append(stores, catalog.Store{Location: location, LastOp: catalog.MaxOp})
		}
	}
	return stores, err
}

// findLegacyStores returns the earlier archives that the catalog has yet to get. Their import precedes the addition of
// the current archive.
func (m *Manager) findLegacyStores(committed *catalog.Catalog) ([]catalog.Store, error) {
	log := m.options.Source.Storage.Log
	for _, store := range log.GetArchiveStores() {
		if _, isRecorded := committed.FindStore(store.Location); isRecorded {
			return nil, nil
		}
	}
	if committed.UncataloguedOp < committed.GetFirstOp() || !m.options.HasArchive() && !log.KeepsUnarchivedOps() {
		return nil, nil
	}
	stores, err := m.readLegacyStores(objectstore.NewDirectory(m.options.FileSystem),
		storage.LegacyArchivePathsFileName)
	if m.options.HasArchive() && err == nil {
		var exported []catalog.Store
		exported, err = m.readLegacyStores(m.options.Archives[0], storage.EarlierPathsFileName)
		stores = append(exported, stores...)
	}
	return slices.DeleteFunc(stores, func(store catalog.Store) bool {
		_, isRecorded := committed.FindStore(store.Location)
		return isRecorded
	}), err
}
