package archive

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"strings"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
)

// importedFileSize is the storage.ArchiveFile.RawSize at which Import ends an object.
const importedFileSize = 8 << 20

// ImportResult describes one history of an Import.
type ImportResult struct {
	HistoryID wire.HistoryID
	// Ops reaches from the first op of any file to the last. PrunedRanges are those that a prune has deleted from every
	// store, and Gaps the others without an intact copy.
	Ops                catalog.OpRange
	PrunedRanges, Gaps []catalog.OpRange
	// ForkErr is set if the files hold two branches. Then nothing of the history is copied.
	ForkErr error
	// CheckpointErrs has an element for each checkpoint without an intact copy.
	CheckpointErrs []error
	// ObjectCount counts the files and checkpoints that the target has lacked.
	ObjectCount int
}

// Import gives target one copy of each op, checkpoint and marker of h, in the present format. The listing of h must
// include target. It changes no other store, and may be interrupted and repeated.
func (h *History) Import(ctx context.Context, target objectstore.Store) (*ImportResult, error) {
	i := &importer{history: h, target: target}
	i.HistoryID, i.Ops = h.ID, catalog.OpRange{FirstOp: h.Files[0].FirstOp, LastOp: h.GetLastOp()}
	if keptOp := h.GetKeptFiles()[0].FirstOp; keptOp > i.Ops.FirstOp {
		pruned := []catalog.OpRange{{FirstOp: i.Ops.FirstOp, LastOp: keptOp - 1}}
		i.PrunedRanges = catalog.SubtractOpRanges(pruned, GetRanges(h.Files))
	}
	if i.ForkErr = h.FindFork(ctx, 1).Err; i.ForkErr != nil {
		return &i.ImportResult, ctx.Err()
	}
	for _, step := range []func(context.Context) error{i.copyCheckpoints, i.copyMarkers, i.copyOps} {
		if err := step(ctx); err != nil {
			return nil, err
		}
	}
	return &i.ImportResult, h.Listing.GetReadError()
}

type importer struct {
	ImportResult
	history *History
	target  objectstore.Store
	// pending holds the prepares of the next object, which are pendingSize bytes from a cluster with pendingOrigin.
	pending       []*wire.Prepare
	pendingSize   int
	pendingOrigin storage.ArchiveOrigin
}

func (i *importer) copyOps(ctx context.Context) error {
	missing := catalog.SubtractOpRanges([]catalog.OpRange{i.Ops}, i.PrunedRanges)
	existing := i.history.SelectStore(i.target.String()).Files
	for index, file := range slices.Concat(existing, i.history.Files) {
		if slices.Equal(catalog.SubtractOpRanges(missing, []catalog.OpRange{file.GetOps()}), missing) {
			continue
		}
		prepares, err := file.ReadPrepares()
		if IsReadFailure(err) || ctx.Err() != nil {
			return cmp.Or(ctx.Err(), err)
		}
		read := catalog.OpRange{FirstOp: file.FirstOp, LastOp: file.FirstOp + uint64(len(prepares)) - 1}
		if index >= len(existing) && len(prepares) > 0 {
			if err := i.addPrepares(file, prepares, missing); err != nil {
				return err
			}
		}
		missing = catalog.SubtractOpRanges(missing, []catalog.OpRange{read})
	}
	i.Gaps = catalog.SubtractOpRanges(missing, i.history.FindRelatedRanges(ctx))
	return i.flushPrepares()
}

// addPrepares takes the prepares of file, and copies those in missing.
func (i *importer) addPrepares(file File, prepares []*wire.Prepare, missing []catalog.OpRange) error {
	origin, err := file.ReadOrigin(file.Store)
	for _, prepare := range prepares {
		if err != nil || !slices.ContainsFunc(missing, func(r catalog.OpRange) bool { return r.Contains(prepare.Op) }) {
			continue
		}
		isSuccessor := len(i.pending) > 0 && i.pending[len(i.pending)-1].Checksum == prepare.Parent
		if !isSuccessor || origin != i.pendingOrigin || i.pendingSize >= importedFileSize {
			err = i.flushPrepares()
		}
		i.pending, i.pendingSize, i.pendingOrigin = append(i.pending, prepare), i.pendingSize+len(prepare.Bytes), origin
	}
	return err
}

func (i *importer) flushPrepares() error {
	prepares := i.pending
	if len(prepares) == 0 {
		return nil
	}
	i.pending, i.pendingSize, i.ObjectCount = nil, 0, i.ObjectCount+1
	return storage.NewArchiveFile(i.HistoryID, prepares).Upload(i.target, i.pendingOrigin, prepares, nil)
}

func (i *importer) copyCheckpoints(ctx context.Context) error {
	isCopied, failures := map[uint64]bool{}, map[uint64]error{}
	existing := i.history.SelectStore(i.target.String()).Checkpoints
	for index, base := range slices.Concat(existing, i.history.Checkpoints) {
		if isCopied[base.Op] || base.Op+1 < i.Ops.FirstOp {
			continue
		}
		err := i.history.VerifyBase(base)
		if errors.Is(err, storage.ErrCorrupt) {
			failures[base.Op] = err
			continue
		}
		if err == nil && index >= len(existing) {
			i.ObjectCount++
			err = i.copyCheckpoint(base)
		}
		if err := cmp.Or(ctx.Err(), err); err != nil {
			return err
		}
		isCopied[base.Op] = true
		delete(failures, base.Op)
	}
	for _, op := range slices.Sorted(maps.Keys(failures)) {
		i.CheckpointErrs = append(i.CheckpointErrs, failures[op])
	}
	return nil
}

// copyCheckpoint copies one that is missing or corrupt in the target.
func (i *importer) copyCheckpoint(source Base) error {
	copied := i.history.FindUnusedName(i.target, source.ArchivedCheckpoint)
	err := objectstore.CopyObject(source.Store, source.GetName(), i.target, copied.GetName())
	if err == nil || errors.Is(err, fs.ErrExist) { // A replica or another import has stored it since the listing.
		err = i.history.VerifyBase(copied)
	}
	if err != nil {
		return err
	}
	return i.history.DeleteOtherCopies(copied)
}

// copyMarkers omits the start marker of a copy if another store has the ops that its prune has deleted.
func (i *importer) copyMarkers(context.Context) (err error) {
	for name := range i.history.Listing.originMarkerNames {
		if strings.HasPrefix(name, i.HistoryID.String()) {
			err = errors.Join(err, objectstore.CreateIfMissing(i.target, name, nil))
		}
	}
	isPruned := func(file File) bool { return file.LastOp < i.history.StartOp }
	if i.history.StartOp == 0 || err != nil || slices.ContainsFunc(i.history.GetKeptFiles(), isPruned) {
		return err
	}
	return storage.StartMarker{HistoryID: i.HistoryID, Op: i.history.StartOp}.CreateFile(i.target)
}
