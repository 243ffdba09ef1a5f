package archive

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
)

// Fork is the first op for which the files of a history may hold two branches. Err is nil if they agree.
type Fork struct {
	Op  uint64
	Err error
}

// FindFork compares all intact copies of the ops from firstOp on, and of each branch's last op, since the shorter
// branch may be the cluster's. A branch whose files begin after its fork may contradict any earlier op, so the result
// then has op 0.
func (h *History) FindFork(ctx context.Context, firstOp uint64) (fork Fork) {
	branchEnds := storage.FindBranchEnds(h.Files)
	checksums := map[uint64][]wire.Checksum{}
	addChecksum := func(file File, op uint64, checksum wire.Checksum, forkOp uint64) {
		known := checksums[op]
		if slices.Contains(known, checksum) {
			return
		}
		checksums[op] = append(known, checksum)
		if len(known) > 0 && (fork.Err == nil || forkOp < fork.Op) {
			fork = Fork{forkOp, fmt.Errorf("op %d in %s contradicts another archive file; move the files of "+
				"the abandoned branch away", op, file.GetName())}
		}
	}
	for _, file := range h.Files {
		if err := ctx.Err(); err != nil {
			return Fork{Err: err}
		}
		hasChecksum := func(end File) bool {
			return file.FirstOp <= end.LastKeptOp+1 && end.LastKeptOp <= file.LastKeptOp
		}
		if file.LastKeptOp < firstOp && !slices.ContainsFunc(branchEnds, hasChecksum) {
			continue
		}
		maps.DeleteFunc(checksums, func(op uint64, _ []wire.Checksum) bool { return op+1 < file.FirstOp })
		prepares, err := file.ReadPrepares() // ReadLog reports an op without an intact copy.
		if file.IsLegacy() {
			h.Listing.RecordReadError(err) // Only the releases with such files have begun branches.
		}
		if len(prepares) > 0 {
			addChecksum(file, file.FirstOp-1, prepares[0].Parent, 0)
		}
		for _, prepare := range prepares {
			addChecksum(file, prepare.Op, prepare.Checksum, prepare.Op)
		}
	}
	return fork
}
