package storage

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
	"github.com/palomar-seats/packlog/internal/storage/storeurl"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

const (
	// StoreIDFileName holds the catalog.StoreID of an archive directory.
	StoreIDFileName = "store-id"
	kindStoreID     = envelopeKind("PLOGSTOR")
)

var (
	// ErrWrongStore means that the directory at the path of a store is not that store.
	ErrWrongStore = errors.New("is not the archive that the cluster has recorded")
	// errAwaitingCatalog means that only a later catalog can tell whether the directory is the right one.
	errAwaitingCatalog = errors.New("the replica has yet to catch up before it uses a new archive")
)

// ReadStoreID returns the ID of an archive directory, or zero if that or the directory is missing or corrupt.
func ReadStoreID(archive objectstore.Store) (id catalog.StoreID, err error) {
	data, err := archive.ReadObject(StoreIDFileName, 0, objectstore.WholeObject)
	if err == nil {
		var parsed envelope
		if parsed, err = parseEnvelope(kindStoreID, data); err == nil {
			_, err = parseStruct(parsed.payload, &id)
		}
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrCorrupt) {
		return catalog.StoreID{}, nil
	}
	return id, err
}

// CheckStore returns ErrWrongStore unless archive has the ID of store or, if store has none, any file.
func CheckStore(archive objectstore.Store, store catalog.Store) error {
	if store.ID.IsZero() {
		if names, err := archive.ListObjects(); len(names) > 0 || err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	} else if id, err := ReadStoreID(archive); err != nil || id == store.ID {
		return err
	}
	argument := store.URL
	if storeurl.IsRemote(argument) { // A shell would interpret ? and &.
		argument = `"` + argument + `"`
	}
	return fmt.Errorf("%s %w there; %s or, if that is gone for good, run 'packlog archive remove %s'",
		store.URL, ErrWrongStore, storeurl.GetAccessHint(store.URL), argument)
}

// ArchiveStore describes one of Options.Archives.
type ArchiveStore struct {
	catalog.Location
	// ID is the one that the uploader has last accepted there, or zero.
	ID catalog.StoreID
	// IsUploader is false while another replica uploads to the store.
	IsUploader bool
	// ArchivedOp is the last op of the store. IsFull says that the last upload has lacked space.
	ArchivedOp uint64
	IsFull     bool
}

// GetArchiveStores returns an element for each of Options.Archives. It does not block.
func (l *Log) GetArchiveStores() (stores []ArchiveStore) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, u := range l.archiver.uploaders {
		stores = append(stores, ArchiveStore{
			l.GetLocation(u.store.String()), u.storeID, u.isActive, u.archivedOp,
			errors.Is(u.lastError, vfs.ErrNoSpace),
		})
	}
	return stores
}

// GetReplicaIndex returns that of the Identity.
func (l *Log) GetReplicaIndex() int { return l.identity.ReplicaIndex }

// GetLocation returns the key of this replica's store at url.
func (l *Log) GetLocation(url string) catalog.Location {
	return catalog.Location{ReplicaIndex: l.identity.ReplicaIndex, URL: url}
}

// identifyStore precedes each pass. It gives the store an ID only if the catalog has none for its URL. acceptedID is
// the previous result, or zero.
func (l *Log) identifyStore(archive objectstore.Store, acceptedID catalog.StoreID) (catalog.StoreID, error) {
	committed, isCurrent := l.GetCatalog()
	store, isRecorded := committed.FindStore(l.GetLocation(archive.String()))
	if isRecorded {
		if err := CheckStore(archive, store); err != nil {
			return catalog.StoreID{}, err
		}
	}
	if !store.ID.IsZero() {
		return store.ID, nil
	}
	id, err := ReadStoreID(archive)
	switch {
	case err != nil || id == acceptedID && !id.IsZero():
		return id, err
	case !isCurrent: // An object of the history shows that the cluster has accepted the store before.
		names, _ := archive.ListObjects()
		prefix := l.getHistoryID().String()
		if !slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, prefix) }) {
			return catalog.StoreID{}, errAwaitingCatalog
		}
		return id, nil
	case !id.IsZero():
		return id, nil
	}
	if err := l.checkLegacyArchiveExists(archive, committed); err != nil {
		return id, err
	}
	return l.createStoreID(archive)
}

// createStoreID returns the ID of the first replica that creates one. It replaces a corrupt ID.
func (l *Log) createStoreID(archive objectstore.Store) (catalog.StoreID, error) {
	// Options.Secret makes a simulation deterministic.
	seed := [3]uint64{cmp.Or(l.options.Secret, drawSecret()), l.GetHead().Op, uint64(l.identity.ReplicaIndex)}
	drawn := wire.ComputeChecksum(append(appendStruct(nil, seed), archive.String()...))
	content := encodeEnvelope(kindStoreID, l.identity.ClusterID, drawn[:])
	if err := objectstore.CreateIfMissing(archive, StoreIDFileName, content); err != nil {
		return catalog.StoreID{}, err
	}
	id, err := ReadStoreID(archive)
	if err == nil && id.IsZero() {
		err = cmp.Or(archive.DeleteObject(StoreIDFileName), fmt.Errorf("%w: %s", ErrCorrupt, StoreIDFileName))
	}
	return id, err
}
