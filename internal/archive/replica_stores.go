package archive

import (
	"cmp"
	"errors"
	"io/fs"
	"slices"

	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
)

// listedStore is a store from which a replica reads archived ops.
type listedStore struct {
	objectstore.Store
	// recorded has no URL if the catalog does not have the store yet.
	recorded catalog.Store
	// isOwn says that this replica has written it, so that it must be available on this machine.
	isOwn bool
}

// storeFailure says why a store of this replica, which has no op after lastOp, is unavailable.
type storeFailure struct {
	lastOp uint64
	err    error
}

// addStore also adds the objects of a store that is not the recorded one, since checksums validate them.
func (l *replicaListing) addStore(store listedStore) (hasLogs bool, err error) {
	hasLogs, err = l.objects.AddStore(store.Store)
	if store.isOwn && store.recorded.URL != "" && !IsReadFailure(err) {
		err = cmp.Or(storage.CheckStore(store.Store, store.recorded), err)
	}
	return hasLogs, err
}

// listOwnStores adds Options.Archives, and fails if none of them is readable.
func (m *Manager) listOwnStores(
	listing *replicaListing, pending Coverage, mustExist bool,
) (failures []storeFailure, _ error) {
	listing.own, listing.hasLogsOfEachReplica = make([]ownStore, len(m.options.Archives)), true
	for index, store := range m.options.Archives {
		recorded, _ := listing.committed.FindStore(m.options.Source.Storage.Log.GetLocation(store.String()))
		hasLogs, err := listing.addStore(listedStore{store, recorded, true})
		listing.hasLogsOfEachReplica = listing.hasLogsOfEachReplica && hasLogs
		if IsReadFailure(err) || err != nil && mustExist {
			failures, listing.hasUnreadableStore = append(failures, storeFailure{catalog.MaxOp, err}), true
			continue
		}
		part := listing.objects.GetHistory(listing.historyID).SelectStore(store.String())
		listing.own[index] = ownStore{Coverage: pending.Join(newCoverage(part)), startOp: part.StartOp}
	}
	if len(failures) == len(m.options.Archives) {
		return nil, failures[0].err
	}
	return failures, nil
}

// listOtherStores adds the current stores of the peers, and the earlier stores of all replicas. A peer's directory that
// is missing or forbidden on this machine counts as empty, since that peer serves it.
func (m *Manager) listOtherStores(
	listing *replicaListing, peerArchives []objectstore.Store,
) (failures []storeFailure) {
	for _, store := range m.findOtherStores(listing, peerArchives) {
		hasLogs, err := listing.addStore(store)
		if !store.recorded.IsCurrent() {
			if IsReadFailure(err) && store.isOwn {
				failures = append(failures, storeFailure{store.recorded.LastOp, err})
			}
			continue
		}
		listing.hasLogsOfEachReplica = listing.hasLogsOfEachReplica && hasLogs
		if IsReadFailure(err) {
			listing.err = errors.Join(listing.err, err)
			if !errors.Is(err, fs.ErrPermission) {
				listing.readErr = err
			}
		}
	}
	return failures
}

func (m *Manager) findOtherStores(
	listing *replicaListing, peerArchives []objectstore.Store,
) (stores []listedStore) {
	for _, store := range slices.Concat(m.options.Archives, peerArchives) {
		stores = append(stores, listedStore{Store: store})
	}
	for _, recorded := range slices.Backward(slices.Concat(listing.legacyStores, listing.committed.Stores)) {
		if slices.ContainsFunc(stores, func(store listedStore) bool { return store.String() == recorded.URL }) {
			continue
		}
		location := m.options.Source.Storage.Log.GetLocation(recorded.URL)
		if own, isShared := listing.committed.FindStore(location); isShared {
			recorded = own
		}
		isOwn := recorded.Location == location
		if isOwn && recorded.IsCurrent() { // The catalog has yet to record the move.
			recorded.LastOp = catalog.MaxOp
		}
		stores = append(stores, listedStore{m.openStore(recorded.URL), recorded, isOwn})
	}
	return stores[len(m.options.Archives):]
}

// openStore reuses its results, so that a stalled store delays only one listing.
func (m *Manager) openStore(url string) objectstore.Store {
	if m.openStores[url] == nil {
		m.openStores[url] = m.options.OpenStore(url)
	}
	return m.openStores[url]
}
