package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/palomar-seats/packlog/internal/archive"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
)

// checkEventsAreIntact is checkHasEvents for the content of the files instead of their names. It reads one intact copy
// of each op, and of each checkpoint at which the change feed must start.
func (e logExtent) checkEventsAreIntact(ctx context.Context, histories []*archive.History) error {
	parts, restoreOps, prunedOp := e.findParts(histories)
	intact := slices.Clone(restoreOps)
	var failures []error
	for _, part := range parts {
		ranges, errs := part.readIntactRanges(ctx)
		intact, failures = append(intact, ranges...), append(failures, errs...)
	}
	var withoutBase []catalog.OpRange
	intact = catalog.MergeOpRanges(intact)
	for _, run := range intact {
		ranges, errs := findOpsWithoutBase(parts, run, prunedOp)
		withoutBase, failures = append(withoutBase, ranges...), append(failures, errs...)
	}
	explained := appendRange(append(catalog.SubtractOpRanges(intact, withoutBase), restoreOps...), 1, prunedOp)
	missing := e.catalog.FindMissingRanges(explained, e.lineage[0].LastOp)
	if err := ctx.Err(); err != nil || len(missing) == 0 {
		return err
	}
	if index := slices.IndexFunc(failures, isReadFailure); index >= 0 {
		return failures[index]
	}
	return errors.Join(errors.Join(failures...), fmt.Errorf("the events of ops %d to %d are %w: those ops, or "+
		"the checkpoint before them, have no intact copy", missing[0].FirstOp, missing[0].LastOp,
		storage.ErrNotRetained))
}

// readIntactRanges also returns the errors of the files that it could not read completely.
func (p logPart) readIntactRanges(ctx context.Context) (ranges []catalog.OpRange, failures []error) {
	var intactOp uint64
	// A restore copies any one of the corrupt files that have the same name, so the shortest intact prefix counts.
	prefixLengths := map[storage.ArchiveFile]int{}
	for _, file := range p.history.Files {
		lastOp := min(file.LastOp, p.lastOp)
		if lastOp <= intactOp || file.FirstOp > lastOp || ctx.Err() != nil {
			continue
		}
		prepares, err := file.ReadPrepares()
		if failures = append(failures, err); err == nil {
			ranges, intactOp = appendRange(ranges, file.FirstOp, lastOp), lastOp
		} else if length, exists := prefixLengths[file.ArchiveFile]; !exists || len(prepares) < length {
			prefixLengths[file.ArchiveFile] = len(prepares)
		}
	}
	for file, length := range prefixLengths {
		ranges = appendRange(ranges, file.FirstOp, min(file.FirstOp+uint64(length)-1, p.lastOp))
	}
	return ranges, failures
}

// findOpsWithoutBase returns the ops of run between its first base and its first intact one, and the errors of the
// others. A prune has left a base at prunedOp. Without a prune, a run may begin before its first base.
func findOpsWithoutBase(
	parts []logPart, run catalog.OpRange, prunedOp uint64,
) (_ []catalog.OpRange, failures []error) {
	var firstOp uint64
	if run.Contains(prunedOp + 1) {
		firstOp = prunedOp + 1
	}
	type candidate struct {
		archive.Base
		history *archive.History
	}
	var candidates []candidate
	for _, part := range parts {
		for _, base := range part.history.FindBases(run.FirstOp, min(run.LastOp, part.lastOp)+1) {
			candidates = append(candidates, candidate{base, part.history})
		}
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.Op, b.Op) })
	for _, base := range candidates {
		firstOp = cmp.Or(firstOp, base.Op+1)
		err := base.history.VerifyBase(base.Base)
		if err == nil {
			return appendRange(nil, firstOp, base.Op), failures
		}
		failures = append(failures, err)
	}
	return appendRange(nil, cmp.Or(firstOp, run.FirstOp), run.LastOp), failures
}
