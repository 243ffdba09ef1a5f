package storage

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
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
func ReadStoreID(archive vfs.FileSystem) (id catalog.StoreID, err error) {
	data, err := vfs.ReadFile(archive, StoreIDFileName, nil)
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
func CheckStore(archive vfs.FileSystem, store catalog.Store) error {
	if store.ID.IsZero() {
		if names, err := archive.List(); len(names) > 0 || err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	} else if id, err := ReadStoreID(archive); err != nil || id == store.ID {
		return err
	}
	return fmt.Errorf("%s %w there; mount its volume or, if that is gone for good, run 'packlog archive remove %[1]s'",
		store.URL, ErrWrongStore)
}

// GetArchiveLocation returns the location of Options.Archive, without a URL if that is nil.
func (l *Log) GetArchiveLocation() catalog.Location {
	location := catalog.Location{ReplicaIndex: l.identity.ReplicaIndex}
	if l.options.Archive != nil {
		location.URL = l.options.Archive.String()
	}
	return location
}

// GetArchiveID returns the ID that the archiver last accepted in Options.Archive, or zero. It does not block.
func (l *Log) GetArchiveID() catalog.StoreID {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.archiver.storeID
}

// identifyArchive precedes each pass. It gives the directory an ID only if the catalog has none for its path.
func (l *Log) identifyArchive() (catalog.StoreID, error) {
	archive := l.options.Archive
	committed, isCurrent := l.GetCatalog()
	store, isRecorded := committed.FindStore(l.GetArchiveLocation())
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
	case err != nil:
		return id, err
	case !isCurrent: // The end marker shows that this replica has accepted the directory before.
		if _, err := l.getEndMarker().ReadEnd(archive); errors.Is(err, fs.ErrNotExist) {
			return catalog.StoreID{}, errAwaitingCatalog
		}
		return id, nil
	case !id.IsZero():
		return id, nil
	}
	if err := l.checkLegacyArchiveExists(committed); err != nil {
		return id, err
	}
	return l.createStoreID()
}

func (l *Log) createStoreID() (catalog.StoreID, error) {
	// Options.Secret makes a simulation deterministic.
	seed := [2]uint64{cmp.Or(l.options.Secret, drawSecret()), l.GetHead().Op}
	archive, id := l.options.Archive, catalog.StoreID(wire.ComputeChecksum(appendStruct(nil, seed)))
	err := archive.SyncDirectory() // It creates the directory.
	if err == nil {
		err = writeFileAtomically(archive, l.getPartialName(l.archiver.historyID, "id"), StoreIDFileName,
			func(writer *sequentialWriter) error {
				writer.write(encodeEnvelope(kindStoreID, l.identity.ClusterID, id[:]))
				return nil
			})
	}
	if err != nil {
		return catalog.StoreID{}, err
	}
	return id, nil
}
