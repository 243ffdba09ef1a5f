package backup

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// archiveFork is the first op for which the files of a history may hold two branches. err is nil if they agree.
type archiveFork struct {
	op  uint64
	err error
}

// findBranchEnds returns the last op of each replica in each directory.
func (h *ArchivedHistory) findBranchEnds() []uint64 {
	type owner struct {
		directory    string
		replicaIndex int
	}
	lastOps := map[owner]uint64{}
	for _, file := range h.Files {
		key := owner{file.Directory.String(), file.ReplicaIndex}
		lastOps[key] = max(lastOps[key], file.LastOp)
	}
	return slices.Collect(maps.Values(lastOps))
}

// findFork compares all intact copies of the ops from firstOp on, and of findBranchEnds, since the shorter branch may
// be the cluster's. A branch whose files begin after its fork may contradict any earlier op, so the result then has
// op 0.
func (h *ArchivedHistory) findFork(ctx context.Context, firstOp uint64) (fork archiveFork) {
	branchEnds := h.findBranchEnds()
	checksums := map[uint64][]wire.Checksum{}
	addChecksum := func(file ArchiveFile, op uint64, checksum wire.Checksum, forkOp uint64) {
		known := checksums[op]
		if slices.Contains(known, checksum) {
			return
		}
		checksums[op] = append(known, checksum)
		if len(known) > 0 && (fork.err == nil || forkOp < fork.op) {
			fork = archiveFork{forkOp, fmt.Errorf("op %d in %s contradicts another archive file; move the files of "+
				"the abandoned branch away", op, file.GetName())}
		}
	}
	for _, file := range h.Files {
		if err := ctx.Err(); err != nil {
			return archiveFork{err: err}
		}
		hasChecksum := func(op uint64) bool { return file.FirstOp <= op+1 && op <= file.LastOp }
		if file.LastOp < firstOp && !slices.ContainsFunc(branchEnds, hasChecksum) {
			continue
		}
		maps.DeleteFunc(checksums, func(op uint64, _ []wire.Checksum) bool { return op+1 < file.FirstOp })
		prepares, _ := file.Read(file.Directory) // readArchivedLog reports an op without an intact copy.
		if len(prepares) > 0 {
			addChecksum(file, file.FirstOp-1, prepares[0].Parent, 0)
		}
		for _, prepare := range prepares {
			addChecksum(file, prepare.Op, prepare.Checksum, prepare.Op)
		}
	}
	return fork
}
