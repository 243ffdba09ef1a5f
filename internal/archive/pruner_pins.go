package archive

import (
	"errors"
	"fmt"
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
)

// maintainPins follows Manager.maintainBases. It keeps an Pin for each earlier history whose files have
// required ops, in each store of this replica.
func (p *pruner) maintainPins() (err error) {
	store, listing := p.options.Source.Storage, p.manager.getListing()
	committed, isCurrent := store.Log.GetCatalog()
	if listing == p.pinnedListing || !isCurrent || listing.historyID != store.GetHistoryID() ||
		!listing.isOfCatalog(committed) {
		return nil
	}
	for index, target := range store.Log.GetArchiveStores() {
		recorded, _ := committed.FindStore(target.Location)
		if recorded.ID.IsZero() || p.manager.getOwnStore(index).Ranges == nil {
			continue
		}
		if pinErr := p.updatePins(listing, p.options.Archives[index], recorded); pinErr != nil {
			err = errors.Join(err, fmt.Errorf("pin the earlier histories in %s: %w", target.URL, pinErr))
		}
	}
	if err == nil {
		p.pinnedListing = listing
	}
	return err
}

func (p *pruner) updatePins(listing *replicaListing, store objectstore.Store, recorded catalog.Store) error {
	isInherited := map[wire.HistoryID]bool{}
	for _, file := range listing.log.Files {
		if file.HistoryID != listing.historyID && file.LastKeptOp >= listing.committed.GetFirstOp() &&
			file.Store.String() == store.String() {
			isInherited[file.HistoryID] = true
		}
	}
	for _, history := range listing.objects.GetHistories() {
		pin := Pin{HistoryID: history.ID, ClusterID: p.options.Source.ClusterID}
		isPinned := slices.ContainsFunc(history.Pins, func(listed ListedPin) bool {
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
