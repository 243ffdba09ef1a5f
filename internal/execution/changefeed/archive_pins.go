package changefeed

import (
	"errors"
	"fmt"
	"slices"

	"github.com/palomar-seats/packlog/internal/archive"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
)

// maintainPins follows feedArchive.maintain. It keeps an archive.Pin for each earlier history whose files have
// required ops, in each store of this replica.
func (f *Feed) maintainPins() (err error) {
	store, listing := f.options.Source.Storage, f.archive.getListing()
	committed, isCurrent := store.Log.GetCatalog()
	if listing == f.archive.retention.pinnedListing || !isCurrent || listing.historyID != store.GetHistoryID() ||
		!listing.isOfCatalog(committed) {
		return nil
	}
	for index, target := range store.Log.GetArchiveStores() {
		recorded, _ := committed.FindStore(target.Location)
		if recorded.ID.IsZero() || f.archive.getOwnStore(index).ranges == nil {
			continue
		}
		if pinErr := f.updatePins(listing, f.options.Archives[index], recorded); pinErr != nil {
			err = errors.Join(err, fmt.Errorf("pin the earlier histories in %s: %w", target.URL, pinErr))
		}
	}
	if err == nil {
		f.archive.retention.pinnedListing = listing
	}
	return err
}

func (f *Feed) updatePins(listing *archiveListing, store objectstore.Store, recorded catalog.Store) error {
	isInherited := map[wire.HistoryID]bool{}
	for _, file := range listing.log.Files {
		if file.HistoryID != listing.historyID && file.LastKeptOp >= listing.committed.GetFirstOp() &&
			file.Store.String() == store.String() {
			isInherited[file.HistoryID] = true
		}
	}
	for _, history := range listing.objects.GetHistories() {
		pin := archive.Pin{HistoryID: history.ID, ClusterID: f.options.Source.ClusterID}
		isPinned := slices.ContainsFunc(history.Pins, func(listed archive.ListedPin) bool {
			return listed.Pin == pin && listed.Store.String() == store.String()
		})
		ended, hasEnded := listing.committed.FindHistory(history.ID)
		isPruned := hasEnded && ended.LastOp+1 < listing.committed.GetFirstOp()
		if isPinned && isPruned {
			_ = store.DeleteObject(pin.GetName()) // A failure only delays the prunes of another cluster.
		} else if !isPinned && !isPruned && isInherited[history.ID] {
			if err := storage.CheckStore(store, recorded); err != nil {
				return err
			}
			if err := pin.CreateFile(store); err != nil {
				return err
			}
		}
	}
	return nil
}
