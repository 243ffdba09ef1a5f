package archive

import (
	"cmp"
	"sync/atomic"

	"github.com/palomar-seats/packlog/internal/storage/catalog"
)

// The first store of a log that recycles its ops starts at the first op that any replica with an archive can give it.
// The catalog gives the earlier ops up, but only once every replica has answered.

// deferredStart is the start of a first store that was recorded while a peer was silent. After a restart the earlier
// ops stay required until the operator accepts their loss.
type deferredStart struct {
	// maxOp is the start according to the replicas that had answered, or 0 if no decision is pending.
	maxOp atomic.Uint64
	// decidedOp is 0 until every replica has answered.
	decidedOp atomic.Uint64
}

// startSurvey combines the changestream.ArchiveIndex of the replicas that have answered.
type startSurvey struct {
	firstOp                    uint64
	hasRecycled, hasSilentPeer bool
	// hasPeerWithoutStore says that a peer counts as silent only until it has its store.
	hasPeerWithoutStore bool
}

// findArchiveStart returns catalog.AddStore.FirstOp for the first store. That is 0 if a silent peer may have earlier
// ops than the others. If a retention has dropped those from another log, decideDeferredStart asks again.
func (e *catalogEditor) findArchiveStart(committed *catalog.Catalog, listing *replicaListing) uint64 {
	e.deferredStart.maxOp.Store(0)
	e.deferredStart.decidedOp.Store(0)
	firstOp := e.manager.findFirstArchivableOp(listing)
	if firstOp <= 1 || e.options.ConnectPeers == nil || len(committed.FindMissingRanges(nil, firstOp-1)) == 0 {
		return firstOp
	}
	survey := e.surveyStart(listing, firstOp)
	if !survey.hasSilentPeer {
		return survey.firstOp
	}
	if survey.hasRecycled || survey.hasPeerWithoutStore {
		e.deferredStart.maxOp.Store(survey.firstOp)
	}
	return 0
}

// surveyStart takes the first op of this replica.
func (e *catalogEditor) surveyStart(listing *replicaListing, firstOp uint64) startSurvey {
	peers, disconnect := e.options.ConnectPeers()
	defer disconnect()
	survey := startSurvey{firstOp: firstOp, hasRecycled: e.options.Source.Storage.Log.GetSpace().HasRecycled}
	for _, peer := range peers {
		index, err := peer.ListArchivedLog(e.manager.ctx)
		// A peer without a store may get one next. Unless it has recycled, it may then archive every op.
		isUndecided := index.FirstOp == 0 && (index.Stores != nil || !index.HasRecycled)
		if err != nil || index.HistoryID != listing.historyID || isUndecided {
			survey.hasSilentPeer = true
			survey.hasPeerWithoutStore = survey.hasPeerWithoutStore || err == nil && index.Stores == nil
			continue
		}
		survey.firstOp = min(survey.firstOp, cmp.Or(index.FirstOp, survey.firstOp))
		survey.hasRecycled = survey.hasRecycled || index.HasRecycled
	}
	return survey
}

// decideDeferredStart belongs to RefillStores, since a silent peer would delay the other edits of FindDueEdit.
func (e *catalogEditor) decideDeferredStart() {
	maxOp := e.deferredStart.maxOp.Load()
	committed, _ := e.options.Source.Storage.Log.GetCatalog()
	if len(committed.Stores) == 0 || e.findStartGapEdit(committed, maxOp) == nil {
		return
	}
	listing, err := e.manager.list()
	if err != nil {
		return
	}
	ownOp := e.manager.findFirstArchivableOp(listing)
	if ownOp == 0 {
		return
	}
	survey := e.surveyStart(listing, min(ownOp, maxOp))
	if !survey.hasSilentPeer && e.deferredStart.maxOp.CompareAndSwap(maxOp, 0) {
		e.deferredStart.decidedOp.Store(survey.firstOp)
	}
}
