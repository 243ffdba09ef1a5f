package simulator

import (
	"cmp"
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/internal/archive"
	"github.com/palomar-seats/packlog/internal/execution/replay"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

func listHistory(volume vfs.FileSystem, id wire.HistoryID) *archive.History {
	listing := archive.NewListing(nil)
	_, err := listing.AddStore(objectstore.NewDirectory(volume))
	requireNoError(err, "list the store")
	return listing.GetHistory(id)
}

// replayHistory executes history from the first of bases up to lastOp.
func (s *simulation) replayHistory(history *archive.History, bases []archive.Base, lastOp uint64) *replay.State {
	if len(bases) == 0 {
		failf("the store has %v and the checkpoints %v, but no base", archive.GetRanges(history.Files),
			history.Checkpoints)
	}
	state, err := history.LoadFirstIntactBase(bases[:1], func() (*replay.State, error) { return s.newState(), nil })
	requireNoError(err, "load a base")
	requireNoError(archive.ReadLog(storage.TruncateFiles(history.Files, lastOp), state.Head, state.Apply),
		"replay the store")
	return state
}

// checkPrunedStore requires that volume alone has each op from the first op on, that no younger op than the retention
// was pruned, and that restores from it give the cluster's state. Only lost data on a disk excuses a gap.
// It returns the state at the last op, or nil after a gap.
func (o *storeOperator) checkPrunedStore(volume *vfs.MemoryFileSystem) *replay.State {
	restorer := &archiveOperator{simulation: o.simulation, actionCounts: o.actionCounts}
	history := listHistory(volume, o.replicas[0].storage.GetHistoryID()).AddPredecessorFiles()
	log, firstOp := o.oracle.log, restorer.getCatalog().GetFirstOp()
	head := log[len(log)-1].prepare.PrepareHeader
	if firstOp > max(o.restoredFirstOp, 1) &&
		head.Timestamp-log[firstOp-2].prepare.Timestamp < int64(o.parameters.archiveRetention) {
		failf("op %d is pruned, but is younger than %v", firstOp-1, o.parameters.archiveRetention)
	}
	firstOp = max(firstOp, o.restoreOp+1) // checkRepeatedRestores reads the earlier events.
	stored := archive.FindRange(history.Files, head.Op)
	if stored.FirstOp > firstOp && o.hasDamagedDisk() {
		o.actionCounts["gap after a disk fault"]++
		return nil
	}
	bases := history.FindBases(stored.FirstOp, firstOp)
	state := o.replayHistory(history, bases, head.Op)
	if state.Head != head {
		failf("the store restores op %d, expected op %d", state.Head.Op, head.Op)
	}
	if op := o.replicas[0].disk.checkpointOp; op > bases[0].Op {
		if actual := computeStateHash(o.replayHistory(history, bases, op)); actual != o.oracle.stateHashes[op] {
			failf("the store restores state hash %s at op %d, expected %s", actual, op, o.oracle.stateHashes[op])
		}
	}
	if history.StartOp > 0 {
		o.actionCounts["pruned store"]++
	}
	restorer.checkRepeatedRestores(state, volume)
	return o.replayHistory(history, bases, head.Op)
}

func (s *simulation) hasDamagedDisk() bool {
	return slices.ContainsFunc(s.replicas, func(node *replicaNode) bool { return node.disk.damageCount > 0 })
}

// TestArchiveRetentionSeeds runs other seeds with -seed and -seed-count.
func TestArchiveRetentionSeeds(t *testing.T) {
	t.Parallel()
	actionCounts := map[string]int{}
	for index := range cmp.Or(*seedCount, 12) {
		if err := runSharedStores(*firstSeed+index, storeRun{hasRetention: true}, actionCounts); err != nil {
			t.Errorf("seed %d: %v", *firstSeed+index, err)
		}
	}
	t.Log(actionCounts)
	if actionCounts["pruned store"] == 0 && *seedCount == 0 {
		t.Error("no seed has pruned a store")
	}
}
