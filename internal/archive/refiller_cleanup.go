package archive

import (
	"errors"
	"fmt"
	"syscall"

	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
)

// removeReplacedObjects deletes each corrupt object in an own store whose content the intact objects of that store
// supply. An object that cannot be read may be intact, so it stays.
func (f *refiller) removeReplacedObjects(storeIndex int) (err error) {
	store, listing, damaged := f.options.Archives[storeIndex], f.manager.getListing(), &f.manager.damaged
	objects := damaged.findObjects(listing, store.String())
	if len(objects) == 0 {
		return nil
	}
	if gaps, isKnown := f.manager.findStoreGaps(storeIndex); !isKnown || len(gaps.missing) > 0 {
		return nil
	}
	extent, _ := f.manager.GetExtent()
	intact, hasDeleted := damaged.omitObjects(listing.log.SelectStore(store.String())), false
	recorded, _ := extent.FindStore(f.options.Source.Storage.Log.GetLocation(store.String()))
	for _, object := range objects {
		replacements, isReplaced := findFileReplacements(object.file, intact, extent.FirstOp)
		if object.file.Store == nil {
			replacements, isReplaced = findBaseReplacements(object.base, intact, extent.FirstOp)
			// An earlier history may still run, and prune whatever precedes its checkpoint.
			isReplaced = isReplaced && (object.base.HistoryID == listing.historyID || len(replacements) == 1 &&
				replacements[0].base.HistoryID == object.base.HistoryID && replacements[0].base.Op == object.base.Op)
		}
		if !isReplaced {
			continue
		}
		readErr := verifyObjects([]storedObject{object}, &listing.log)
		if !errors.Is(readErr, storage.ErrCorrupt) || errors.Is(readErr, syscall.EIO) {
			continue
		}
		deletionErr := verifyObjects(replacements, &listing.log)
		if deletionErr == nil {
			deletionErr = storage.CheckStore(store, recorded)
		}
		if deletionErr == nil {
			deletionErr = store.DeleteObject(object.getKey().Name)
		}
		if deletionErr != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w", object.getKey().Name, deletionErr))
			continue
		}
		f.options.Logger.Warn("deleted a damaged object that others replace", "store", store.String(), "name",
			object.getKey().Name)
		hasDeleted = true
	}
	if hasDeleted {
		_, listErr := f.manager.list()
		err = errors.Join(err, listErr)
	}
	return err
}

// findFileReplacements returns the files of intact with the ops of file from firstOp on. It keeps a file with an
// abandoned suffix, of which there may be no other copy.
func findFileReplacements(
	file File, intact *History, firstOp uint64,
) (replacements []storedObject, isReplaced bool) {
	ops := catalog.OpRange{FirstOp: max(file.FirstOp, firstOp), LastOp: file.LastOp}
	if ops.LastOp < ops.FirstOp || file.LastKeptOp < file.LastOp {
		return nil, false
	}
	lacking := []catalog.OpRange{ops}
	for _, other := range intact.Files {
		if other.HistoryID == file.HistoryID && other.FirstOp <= ops.LastOp && ops.FirstOp <= other.LastKeptOp {
			replacements = append(replacements, storedObject{file: other})
			lacking = catalog.SubtractOpRanges(lacking, []catalog.OpRange{other.GetOps()})
		}
	}
	// A replay of firstOp may also need the earlier ops of file.
	return replacements, len(lacking) == 0 && len(findIntactBases(intact, ops.FirstOp)) > 0
}

// findBaseReplacements returns another checkpoint with the op of base, or an earlier one and the files whose replay
// gives its state. An op without a file, such as that of a restore, ends a replay.
func findBaseReplacements(
	base Base, intact *History, firstOp uint64,
) (replacements []storedObject, isReplaced bool) {
	bases := findIntactBases(intact, base.Op+1)
	if len(bases) == 0 {
		return nil, false
	}
	latest := bases[len(bases)-1]
	if latest.Archived != nil {
		replacements = append(replacements, storedObject{base: *latest.Archived})
	}
	for _, file := range intact.Files {
		if file.LastKeptOp > latest.Op && file.FirstOp <= base.Op && latest.Op < base.Op {
			replacements = append(replacements, storedObject{file: file})
		}
	}
	return replacements, latest.Op == base.Op || latest.Op+1 >= firstOp // A prune deletes an earlier one.
}

// findIntactBases is coverage.FindBases for the objects of intact and the state at op 0.
func findIntactBases(intact *History, op uint64) []ReplayBase {
	return newCoverage(intact).Join(Coverage{Bases: []ReplayBase{{}}}).FindBases(op)
}

// verifyObjects reads all of objects, which belong to history.
func verifyObjects(objects []storedObject, history *History) (err error) {
	for _, object := range objects {
		if object.file.Store != nil {
			_, err = object.file.Read(object.file.Store)
		} else {
			err = history.VerifyBase(object.base)
		}
		if err != nil {
			return fmt.Errorf("read its replacement %s: %w", object.getKey().Name, err)
		}
	}
	return nil
}
