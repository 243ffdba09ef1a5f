package archive

import (
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
)

// storeErasure is the progress of the erasure of the pruned objects' versions in one store.
type storeErasure struct {
	*objectstore.Erasure
	// err is the failure of the last step, which is repeated once failedListing is replaced.
	err           error
	failedListing *replicaListing
}

// advanceErasure follows each prune of a store, and the start of the process.
func (p *pruner) advanceErasure(storeIndex int) error {
	listing, erasure := p.manager.getListing(), &p.erasures[storeIndex]
	marker := storage.StartMarker{HistoryID: listing.historyID, Op: p.manager.getOwnStore(storeIndex).startOp}
	if marker.Op == 0 || marker.Op > listing.committed.GetMaxPrunedOp() || p.prunes[storeIndex].obsolete != nil {
		return nil
	}
	if erasure.Erasure == nil || erasure.EndName != marker.GetName() {
		*erasure = storeErasure{Erasure: NewErasure(marker)}
	}
	if !erasure.IsDone && erasure.failedListing != listing {
		erasure.err = objectstore.EraseVersions(p.options.Archives[storeIndex], erasure.Erasure)
		if erasure.err != nil {
			erasure.failedListing = listing
		}
	}
	return erasure.err
}
