package simulator

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/internal/archive/backup"
	"github.com/palomar-seats/packlog/internal/execution/replay"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
)

// restoreCluster replaces the simulation by one with new machines, gateways and clients, whose replicas are restored
// to state. The stores, the committed log and the workload's model continue.
func (o *storeOperator) restoreCluster(state *replay.State) {
	earlier, historyID := o.simulation, o.replicas[0].storage.GetHistoryID()
	earlier.stopReplicas(stopPowerLoss)
	o.earlierFiles = o.listFiles()
	earlier.oracle.commitRestore(historyID)
	state.ApplyRestore(historyID)
	requireNoError(state.RecordRestore(false), "record the restore")
	o.restoreOp, o.restoredFirstOp = state.Head.Op, state.Executor.GetSystemState().GetCatalog().GetFirstOp()
	o.simulation = earlier.newSuccessor()
	for _, node := range o.replicas {
		node.writeRestoredDisk(state)
		for _, mount := range o.mounts[node.index] {
			mount.isUnreachable = false
		}
	}
	o.actionCounts["restored cluster"]++
}

// startedWorkload keeps its state in a further simulation.
type startedWorkload struct {
	Workload
	setupEvents []byte
}

func (w startedWorkload) Start(*rand.Rand, *Counters) []byte { return w.setupEvents }

func (s *simulation) newSuccessor() *simulation {
	parameters := s.parameters
	parameters.workload = startedWorkload{s.workload, s.setupEvents}
	next := newSimulation(parameters, s.random, s.trace)
	next.workload, next.keyedBatches = s.workload, s.keyedBatches
	next.now, next.commonClockOffset = s.now, s.commonClockOffset
	next.mappedStates = append(next.mappedStates, s.mappedStates...)
	next.oracle.log, next.oracle.prepares, next.oracle.reference = s.oracle.log, s.oracle.prepares, s.oracle.reference
	next.oracle.history, next.oracle.time = s.oracle.history, s.oracle.time
	next.oracle.time.view = math.MaxUint64 // The new cluster reuses the view numbers.
	return next
}

// commitRestore appends the op with which a restore ends the history earlierID.
func (o *oracle) commitRestore(earlierID wire.HistoryID) {
	o.reference.Head = o.log[len(o.log)-1].prepare.PrepareHeader
	o.reference.ApplyRestore(earlierID)
	requireNoError(o.reference.RecordRestore(false), "record the restore")
	prepare := wire.NewPrepare(o.reference.Head, nil)
	o.log, o.prepares[prepare.Checksum] = append(o.log, logEntry{prepare: prepare}), prepare
	if workload, isTicketing := o.workload.(*ticketingWorkload); isTicketing {
		workload.model.PauseOpenSales()
		workload.auditor.PauseOpenSales()
		workload.changes = append(workload.changes, nil)
	}
}

// writeRestoredDisk has the steps of backup.Restore for one directory.
func (n *replicaNode) writeRestoredDisk(state *replay.State) {
	identity := storage.Identity{ClusterID: clusterID, ReplicaIndex: n.id, ReplicaCount: n.parameters.replicaCount}
	target, err := storage.Open(n.disk.MemoryFileSystem, identity,
		storage.Options{Secret: n.random.Uint64(), SegmentSize: n.parameters.storage.SegmentSize})
	requireNoError(err, "open the restored directory")
	_, err = backup.WriteCheckpoint(context.Background(), target, state, state.Head)
	requireNoError(errors.Join(err, target.Log.Reset(state.Head),
		target.WriteMetadata(storage.Metadata{WasVerified: true}), target.Close()), "write the restored directory")
	n.disk.wasVerified, n.disk.checkpointOp = true, state.Head.Op
}

// listFiles returns the log files of each volume.
func (o *storeOperator) listFiles() (files [][]storage.ArchiveFile) {
	for _, volume := range o.volumes {
		listed, err := storage.ListArchive(objectstore.NewDirectory(volume))
		requireNoError(err, "list a store")
		files = append(files, listed)
	}
	return files
}

// checkRestoredCluster requires that the files of the earlier clusters remain, and that the replicas serve each
// required op of every history.
func (o *storeOperator) checkRestoredCluster() {
	for index, files := range o.listFiles() {
		for _, file := range o.earlierFiles[index] {
			if !slices.Contains(files, file) {
				failf("the restored cluster has deleted %s from store %d", file.GetName(), index)
			}
		}
	}
	reader := &archiveOperator{simulation: o.simulation, actionCounts: o.actionCounts}
	if missing := reader.checkServedOps(); len(missing) > 0 && !o.hasDamagedDisk() {
		failf("the restored cluster lacks %v without any loss; the catalog is %+v", missing, reader.getCatalog())
	}
	if reader.getCatalog().GetFirstOp() > o.restoredFirstOp {
		o.actionCounts["prune after a restore"]++
	}
	o.actionCounts["replaced disk after a restore"] += int(o.counters[CounterEmptyDisk] + o.counters[CounterOldDisk])
	o.actionCounts["forced quorum after a restore"] += int(o.counters[CounterForcedQuorum])
	if o.oracle.highestView > 1 {
		o.actionCounts["failover after a restore"]++
	}
}

// TestRestoredClusterSeeds runs other seeds with -seed and -seed-count.
func TestRestoredClusterSeeds(t *testing.T) {
	t.Parallel()
	actionCounts := map[string]int{}
	for index := range cmp.Or(*seedCount, 4) {
		seed := *firstSeed + index
		run := storeRun{hasRetention: seed%4 != 0, restoreCount: 2}
		if err := runSharedStores(seed, run, actionCounts); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
	t.Log(actionCounts)
	for _, name := range []string{"prune", "replaced disk", "failover"} {
		if actionCounts[name+" after a restore"] == 0 && *seedCount == 0 {
			t.Errorf("no seed reached a %s after a restore", name)
		}
	}
}
