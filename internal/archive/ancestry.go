package archive

import (
	"context"
	"slices"

	"github.com/palomar-seats/packlog/internal/execution/system"
	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
)

// Ancestry says which history has committed which op of an archived log. The names of the files do not: a fork archives
// inherited ops under its own ID, and the files of its parent can end before the fork or after it.
type Ancestry struct {
	ID wire.HistoryID
	// Forks holds the histories that forced quorums have ended since the last restore, the latest first.
	Forks []catalog.History
	// LoggedOp is an op at which the catalog has all of Forks.
	LoggedOp uint64
}

// GetLineage returns Forks.
func (a Ancestry) GetLineage() (lineage changestream.Lineage) {
	for _, fork := range a.Forks {
		lineage = append(lineage, changestream.EarlierHistory{ID: fork.ID, LastOp: fork.LastOp})
	}
	return lineage
}

// FindHistoryID returns the history with whose ID the change feed serves op.
func (a Ancestry) FindHistoryID(op uint64) wire.HistoryID {
	return a.GetLineage().FindHistoryID(op, a.ID)
}

// FindFork returns the element of Forks for id.
func (a Ancestry) FindFork(id wire.HistoryID) (fork catalog.History, exists bool) {
	return (&catalog.Catalog{Histories: a.Forks}).FindHistory(id)
}

// ReadAncestry takes it from the catalog at the end of the log of h: that of the newest intact checkpoint, with the
// edits that are logged after it. A failure sets Listing.GetReadError. It is not safe for concurrent use.
func (h *History) ReadAncestry(ctx context.Context) Ancestry {
	ancestry := Ancestry{ID: h.ID}
	if h.ID.GetForkNumber() == 0 || h.Listing == nil {
		return ancestry
	} else if cached, isCached := h.Listing.ancestries[h.ID]; isCached {
		return cached
	}
	log := h.Listing.GetHistory(h.ID).AddPredecessorFiles()
	logged, baseOp := log.readNewestCatalog()
	ancestry.LoggedOp = baseOp
	log.visitIntactOps(ctx, baseOp+1, func(prepare *wire.Prepare) {
		if !prepare.HasSystemOp() {
			return
		}
		op, err := system.ParseOp(prepare.GetSystemOp())
		if edit := op.EditCatalog; err == nil && edit != nil && edit.BeginHistory != nil {
			_, isRepeated := logged.FindHistory(edit.BeginHistory.Earlier.ID)
			if !isRepeated && logged.Apply(*edit, prepare.Op) == nil {
				ancestry.LoggedOp = prepare.Op
			}
		}
	})
	for _, history := range slices.Backward(logged.Histories) {
		if history.IsRestored {
			break
		} else if h.ID.IsSuccessorOf(history.ID) { // Version 0.5 may have stored the first ops of a successor as h.
			ancestry.Forks = append(ancestry.Forks, history)
		}
	}
	ancestry = h.completeAncestry(ctx, ancestry)
	h.Listing.ancestries[h.ID] = ancestry
	return ancestry
}

// completeAncestry takes the forks from a successor if the files of h end before the op that has logged its own, as
// they can in a refilled store.
func (h *History) completeAncestry(ctx context.Context, own Ancestry) Ancestry {
	for _, other := range h.Listing.GetHistories() {
		if !other.ID.IsSuccessorOf(h.ID) {
			continue
		}
		later := other.ReadAncestry(ctx)
		index := slices.IndexFunc(later.Forks, func(fork catalog.History) bool { return fork.ID == h.ID })
		if index < 0 || index+1 == len(later.Forks) {
			continue
		}
		if _, hasParent := own.FindFork(later.Forks[index+1].ID); !hasParent {
			return Ancestry{ID: h.ID, Forks: later.Forks[index+1:], LoggedOp: later.LoggedOp}
		}
	}
	return own
}

// readNewestCatalog returns an empty catalog at op 0 if no checkpoint is readable.
func (h *History) readNewestCatalog() (_ catalog.Catalog, op uint64) {
	var failure error
	for _, base := range slices.Backward(h.Checkpoints) {
		logged, err := system.DecodeCatalog(func(arrayID uint32) ([]byte, error) {
			return base.ReadArray(base.Store, arrayID)
		})
		if err == nil {
			return logged.Clone(), base.Op
		} else if IsReadFailure(err) {
			failure = err
		}
	}
	h.Listing.RecordReadError(failure)
	return catalog.Catalog{}, 0
}

// visitIntactOps visits each op from nextOp on of which a file has an intact copy.
func (h *History) visitIntactOps(ctx context.Context, nextOp uint64, visit func(*wire.Prepare)) {
	var failure error
	var failedOp uint64
	for _, file := range h.Files {
		if file.LastKeptOp < nextOp || ctx.Err() != nil {
			continue
		} else if file.FirstOp > nextOp && failedOp >= nextOp {
			break
		}
		prepares, err := file.ReadPrepares()
		if IsReadFailure(err) {
			failure, failedOp = err, max(failedOp, file.LastKeptOp)
		}
		for _, prepare := range prepares {
			if prepare.Op >= nextOp {
				visit(prepare)
				nextOp = prepare.Op + 1
			}
		}
	}
	if failedOp >= nextOp {
		h.Listing.RecordReadError(failure)
	}
	h.Listing.RecordReadError(ctx.Err())
}

// FindRelatedRanges returns the ops of h that the files of other histories have.
func (h *History) FindRelatedRanges(ctx context.Context) []catalog.OpRange {
	return GetRanges(slices.DeleteFunc(slices.Clone(h.AddRelatedFiles(ctx).Files), func(file File) bool {
		return file.HistoryID == h.ID
	}))
}

// ReadEndedHistories returns the histories that h continues by restores or forced quorums, as far as its newest
// checkpoint and ReadAncestry record them.
func (h *History) ReadEndedHistories(ctx context.Context) []catalog.History {
	logged, _ := h.Listing.GetHistory(h.ID).AddPredecessorFiles().readNewestCatalog()
	return slices.Concat(h.ReadAncestry(ctx).Forks, logged.Histories)
}

// AddRelatedFiles returns h with its ops from the files of the histories that it continues by forced quorums, and of
// those that continue it.
func (h *History) AddRelatedFiles(ctx context.Context) *History {
	branch := &storage.Branch{}
	branch.AddFiles(h.Files)
	joined := h.AddPredecessors(branch, catalog.MaxOp, h.ReadAncestry(ctx).Forks)
	for _, other := range h.Listing.GetHistories() {
		if !other.ID.IsSuccessorOf(h.ID) {
			continue
		}
		if fork, isAncestor := other.ReadAncestry(ctx).FindFork(h.ID); isAncestor {
			missing, existing := *other, GetRanges(joined.Files)
			missing.Files = slices.DeleteFunc(storage.TruncateFiles(other.Files, fork.LastOp), func(file File) bool {
				return len(catalog.SubtractOpRanges([]catalog.OpRange{file.GetOps()}, existing)) == 0
			})
			joined = joined.AddEarlierOps(&missing, fork.LastOp)
		}
	}
	return joined
}
