package archive

import (
	"bytes"
	"encoding/json"
	"errors"
	"io/fs"
	"slices"
	"sync"

	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

const damagedObjectsFileName = "damaged-objects.json"

type objectKey struct {
	URL  string `json:"url"`
	Name string `json:"name"`
}

func (o storedObject) getKey() objectKey {
	if o.file.Store != nil {
		return objectKey{o.file.Store.String(), o.file.GetName()}
	}
	return objectKey{o.base.Store.String(), o.base.GetName()}
}

// damagedObjectSet holds the objects in this replica's stores that are corrupt or have a bad sector. They count as
// missing, also after a restart.
type damagedObjectSet struct {
	options *Options
	keys    sync.Map
	// fileMutex serializes the writes of the file.
	fileMutex sync.Mutex
}

// loadKeys leaves s empty if the file is unreadable; the next scrub finds the objects again.
func (s *damagedObjectSet) loadKeys(options *Options) {
	s.options = options
	var keys []objectKey
	content, err := vfs.ReadFile(options.FileSystem, damagedObjectsFileName, nil)
	if err == nil {
		err = json.Unmarshal(bytes.TrimRight(content, "\x00"), &keys)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		options.Logger.Warn("the list of damaged objects is unreadable", "file", damagedObjectsFileName, "error", err)
	}
	for _, key := range keys {
		s.keys.Store(key, nil)
	}
}

// setDamage adds or removes key, and writes the file if that is a change.
func (s *damagedObjectSet) setDamage(key objectKey, isDamaged bool) (hasChanged bool) {
	s.fileMutex.Lock()
	defer s.fileMutex.Unlock()
	if _, wasDamaged := s.keys.Load(key); wasDamaged == isDamaged {
		return false
	} else if isDamaged {
		s.keys.Store(key, nil)
	} else {
		s.keys.Delete(key)
	}
	content, err := json.Marshal(s.listKeys())
	if err == nil {
		err = storage.ReplaceFile(s.options.FileSystem, damagedObjectsFileName, content)
	}
	if err != nil {
		s.options.Logger.Warn("writing the damaged objects failed", "file", damagedObjectsFileName, "error", err)
	}
	return true
}

func (s *damagedObjectSet) hasObject(object storedObject) bool {
	_, exists := s.keys.Load(object.getKey())
	return exists
}

func (s *damagedObjectSet) listKeys() (keys []objectKey) {
	for value := range s.keys.Range {
		key, _ := value.(objectKey)
		keys = append(keys, key)
	}
	return keys
}

// findObjects returns the damaged objects that listing has in the store at url.
func (s *damagedObjectSet) findObjects(listing *replicaListing, url string) []storedObject {
	if len(s.listKeys()) == 0 {
		return nil
	}
	return slices.DeleteFunc(listing.findStoredObjects(url), func(object storedObject) bool {
		return !s.hasObject(object)
	})
}

// omitObjects returns the other files and checkpoints of history.
func (s *damagedObjectSet) omitObjects(history *History) *History {
	if len(s.listKeys()) == 0 {
		return history
	}
	return &History{
		Files: slices.DeleteFunc(slices.Clone(history.Files), func(file File) bool {
			return s.hasObject(storedObject{file: file})
		}),
		Checkpoints: slices.DeleteFunc(slices.Clone(history.Checkpoints), func(base Base) bool {
			return s.hasObject(storedObject{base: base})
		}),
	}
}

// forgetAbsentObjects removes the keys of the objects that an own store no longer has, and those of removed stores.
func (m *Manager) forgetAbsentObjects() {
	committed, isCurrent := m.options.Source.Storage.Log.GetCatalog()
	isListed, hasListing := map[objectKey]bool{}, map[string]bool{}
	keys, urls, listing := m.damaged.listKeys(), m.options.getArchiveURLs(), m.getListing()
	if len(keys) == 0 || !isCurrent {
		return
	}
	for index, url := range urls {
		_, isKnown := m.findStoreGaps(index)
		hasListing[url] = isKnown && listing == m.getListing() && listing.readErr == nil
		for _, object := range listing.findStoredObjects(url) {
			isListed[object.getKey()] = true
		}
	}
	for _, key := range keys {
		isRemoved := !slices.Contains(urls, key.URL) &&
			!slices.ContainsFunc(committed.Stores, func(store catalog.Store) bool { return store.URL == key.URL })
		if isRemoved || hasListing[key.URL] && !isListed[key] {
			m.damaged.setDamage(key, false)
		}
	}
}
