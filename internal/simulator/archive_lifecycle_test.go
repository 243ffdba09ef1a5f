package simulator

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

// mountPoint is a path whose volume can change.
type mountPoint struct {
	vfs.FileSystem
	path         string
	replicaIndex int
	// volume is the one that belongs there.
	volume *vfs.MemoryFileSystem
}

func (m *mountPoint) String() string { return m.path }

// archiveOperator moves, unmounts, prunes and damages the archives of a simulation, beside its other faults.
type archiveOperator struct {
	*simulation
	// mounts is ordered by creation, and currentMounts by replica index.
	mounts, currentMounts []*mountPoint
	// otherVolumes were mounted in place of a recorded store.
	otherVolumes []vfs.FileSystem
	// isShared lets each replica read the archives of the others.
	isShared        bool
	hasDeletedFiles bool
	// actionCounts counts the completed actions and checks by name.
	actionCounts map[string]int
}

func runArchiveLifecycle(seed uint64, actionCounts map[string]int) error {
	random := rand.New(rand.NewPCG(seed, 1))
	p := drawParameters(random, drawOneOf(random, drawTicketingWorkload, drawEventLogWorkload))
	o := &archiveOperator{isShared: random.IntN(2) == 0, actionCounts: actionCounts}
	p.archive, p.storage.KeepsUnarchivedOps = nil, p.application.KeepsDataInLog
	p.storage.RetentionBytes = min(p.storage.RetentionBytes, 8<<10)
	p.getArchives = func(node *replicaNode) []vfs.FileSystem { return []vfs.FileSystem{o.currentMounts[node.index]} }
	p.openStore = o.openStore
	o.simulation = newSimulation(p, random, nil)
	defer o.releaseResources()
	for index := range o.replicas {
		o.currentMounts = append(o.currentMounts, o.addMount(index))
	}
	return o.catchFailure(o.runLifecyclePhases)
}

func (o *archiveOperator) runLifecyclePhases() {
	o.startServers()
	o.runArchivers()
	o.waitUntilArchivesAreCurrent()
	o.startFaults()
	o.scheduleNextAction()
	for _, client := range o.clients {
		client.start()
		client.runWorkload()
	}
	o.runFor(o.parameters.injectionDuration)
	o.stopFaults()
	o.startServers()
	o.completeForks()
	o.waitForProgress()
	o.waitForConvergence()
	for _, mount := range o.mounts {
		mount.FileSystem = mount.volume
	}
	if o.drawChance(0.4) {
		o.deleteFilesOfOp(o.getCatalog().GetFirstOp())
	}
	o.stopReplicas(stopClose) // No listing may precede the last deletion.
	o.startServers()
	o.waitForProgress()
	o.waitForConvergence()
	o.waitUntilArchivesAreCurrent()
	o.checkExtent()
	for _, volume := range o.otherVolumes {
		if names, err := volume.List(); err != nil || len(names) > 0 {
			failf("another volume has the files %q and error %v, expected neither", names, err)
		}
	}
}

func (o *archiveOperator) addMount(replicaIndex int) *mountPoint {
	volume := vfs.NewMemoryFileSystem(32, 0)
	path := fmt.Sprintf("/archive-%d/replica-%d", len(o.mounts), replicaIndex)
	o.mounts = append(o.mounts, &mountPoint{volume, path, replicaIndex, volume})
	return o.mounts[len(o.mounts)-1]
}

func (o *archiveOperator) openStore(node *replicaNode, url string) vfs.FileSystem {
	for _, mount := range o.mounts {
		if mount.path == url && (o.isShared || mount.replicaIndex == node.index) {
			return mount
		}
	}
	return &mountPoint{FileSystem: vfs.NewMemoryFileSystem(32, 0), path: url}
}

func (o *archiveOperator) getCatalog() *catalog.Catalog {
	return o.oracle.reference.Executor.GetSystemState().GetCatalog()
}

func (o *archiveOperator) runArchivers() {
	o.schedule(o.drawDelay(meanArchiveInterval/4), o.runArchivers)
	if node := drawOneOf(o.random, o.replicas...); node.core != nil && !node.isPaused {
		node.storage.Log.FlushArchive()
	}
}

func (o *archiveOperator) waitUntilArchivesAreCurrent() {
	lastOp := uint64(len(o.oracle.log))
	o.waitUntil("each archive is recorded and current", func() bool {
		return !slices.ContainsFunc(o.replicas, func(node *replicaNode) bool {
			if node.core == nil {
				return true
			}
			status := node.storage.Log.GetStatus()
			return !node.hasRecordedArchive() || max(status.ArchivedOp, status.OldestOp-1) < lastOp
		})
	})
}

func (n *replicaNode) hasRecordedArchive() bool {
	committed, _ := n.storage.Log.GetCatalog()
	return committed.HasCurrentStore(n.storage.Log.GetArchiveStores()[0].Location)
}

func (o *archiveOperator) scheduleNextAction() {
	o.scheduleWhileInjecting(o.drawDelay(o.parameters.injectionDuration/30), func() {
		if node := drawOneOf(o.random, o.replicas...); node.core != nil && !node.isPaused {
			drawOneOf(o.random, o.moveArchive, o.mountOtherVolume, o.pruneArchives, o.deleteFiles, o.takeBackup,
				o.checkOldestOp, o.checkOldestOp, o.checkOldestOp)(node)
		}
		o.scheduleNextAction()
	})
}

// moveArchive waits for a healthy status of the previous move, as the runbook does.
func (o *archiveOperator) moveArchive(node *replicaNode) {
	if !node.hasRecordedArchive() {
		return
	}
	mount := drawOneOf(o.random, o.mounts...)
	if mount.replicaIndex != node.index {
		mount = o.addMount(node.index)
	}
	o.currentMounts[node.index] = mount
	o.restartReplica(node, drawOneOf(o.random, stopClose, stopKill))
	o.actionCounts["move"]++
}

func (o *archiveOperator) mountOtherVolume(node *replicaNode) {
	if mount := o.currentMounts[node.index]; node.hasRecordedArchive() {
		mount.FileSystem = vfs.NewMemoryFileSystem(32, 0)
		o.otherVolumes = append(o.otherVolumes, mount.FileSystem)
		o.scheduleUndo(func() { mount.FileSystem = mount.volume })
		o.actionCounts["other volume"]++
	}
}

// pruneArchives has the steps of prune-archive: it stores a base, commits the first op, and only then deletes.
func (o *archiveOperator) pruneArchives(node *replicaNode) {
	base := node.storage.Checkpoints.GetLatest()
	if base == nil || o.drawChance(0.5) {
		return
	}
	for _, mount := range o.mounts {
		file := storage.ArchivedCheckpoint{
			HistoryID: node.storage.GetHistoryID(), Op: base.Head.Op, ReplicaIndex: mount.replicaIndex,
		}
		err := objectstore.NewDirectory(mount.volume).CreateObject(file.GetName(), func(writer io.Writer) error {
			_, err := writer.Write(base.Encode())
			for index := range base.Chunks {
				stored, readErr := node.storage.Checkpoints.ReadStoredChunk(base, index)
				_, writeErr := writer.Write(stored)
				err = cmp.Or(err, readErr, writeErr)
			}
			return err
		})
		if hasCrashed := node.stopIfCrashed(); hasCrashed || err != nil && !errors.Is(err, fs.ErrExist) {
			return
		}
	}
	o.proposeEdit(&catalog.Edit{PruneLog: &catalog.PruneLog{FirstOp: base.Head.Op + 1}}, func(err error) {
		if err == nil {
			o.removeFiles(func(file storage.ArchiveFile) bool { return file.LastOp < base.Head.Op })
			o.actionCounts["prune"]++
		}
	})
}

func (o *archiveOperator) deleteFiles(*replicaNode) {
	if op := 1 + o.random.Uint64N(uint64(len(o.oracle.log))); o.drawChance(0.1) {
		o.deleteFilesOfOp(op)
	}
}

func (o *archiveOperator) deleteFilesOfOp(op uint64) {
	o.hasDeletedFiles = true
	o.removeFiles(func(file storage.ArchiveFile) bool { return file.GetOps().Contains(op) })
}

func (o *archiveOperator) listFiles() (files []storage.LocatedFile) {
	for _, mount := range o.mounts {
		listed, err := storage.ListArchive(objectstore.NewDirectory(mount.volume))
		requireNoError(err, "list an archive")
		for _, file := range listed {
			files = append(files, storage.LocatedFile{
				ArchiveFile: file, Store: objectstore.NewDirectory(mount.volume), LastKeptOp: file.LastOp,
			})
		}
	}
	slices.SortStableFunc(files, func(a, b storage.LocatedFile) int { return cmp.Compare(a.FirstOp, b.FirstOp) })
	return files
}

func (o *archiveOperator) removeFiles(isRemoved func(storage.ArchiveFile) bool) {
	for _, file := range o.listFiles() {
		if isRemoved(file.ArchiveFile) {
			requireNoError(file.Store.DeleteObject(file.GetName()), "remove an archive file")
		}
	}
}

// checkOldestOp requires that a consumer which reaches only node omits no required op.
func (o *archiveOperator) checkOldestOp(node *replicaNode) {
	var status changestream.Status
	node.feed.DescribeOldest(&status)
	firstOp := status.OldestOp
	if len(status.EarlierRanges) > 0 {
		firstOp = status.EarlierRanges[0][0]
	}
	if hasCrashed := node.stopIfCrashed(); !hasCrashed && firstOp > o.getCatalog().GetRequiredRanges()[0].FirstOp {
		failf("%s offers the changes from op %d, but the catalog is %+v", node.name, firstOp, o.getCatalog())
	}
}

// checkServedOps reads each required op from a replica that does not report it as missing, and returns the others.
func (o *archiveOperator) checkServedOps() []catalog.OpRange {
	lastOp := uint64(len(o.oracle.log))
	o.waitUntil("each replica has applied the last op", func() bool {
		return !slices.ContainsFunc(o.replicas, func(node *replicaNode) bool {
			return node.core == nil || node.core.GetStatus().AppliedOp < lastOp
		})
	})
	o.runFor(10 * meanFeedMaintenanceInterval)
	required := o.getCatalog().FindMissingRanges(nil, lastOp)
	missing := required
	for _, node := range o.replicas {
		o.checkOldestOp(node)
		node.feed.MaintainArchive()
		present := catalog.SubtractOpRanges(missing, node.feed.GetStatus().MissingRanges)
		for _, ops := range present {
			o.checkChanges(node, ops)
		}
		missing = catalog.SubtractOpRanges(missing, present)
	}
	return missing
}

// checkExtent requires that the ops which every replica reports as missing are exactly those that none can serve from
// its archive, and that only a loss causes them.
func (o *archiveOperator) checkExtent() {
	missing, hasLostData := o.checkServedOps(), o.hasDeletedFiles || o.hasDamagedDisk()
	switch {
	case len(missing) == 0:
		o.checkRestoresAfterPrunes(hasLostData)
	case hasLostData:
		o.actionCounts["reported loss"]++
	default:
		failf("%v are missing without any loss; the catalog is %+v", missing, o.getCatalog())
	}
}

// checkChanges reads ops from node. Only a damaged disk excuses a failure, since its log may hold the last of them.
func (o *archiveOperator) checkChanges(node *replicaNode, ops catalog.OpRange) {
	historyCount := max(len(node.feed.Archive.GetLineage()), 1)
	cursor, err := node.feed.OpenCursor(fmt.Sprintf(changestream.FromLineageFormat, historyCount, ops.FirstOp), "")
	requireNoError(err, "open a cursor")
	defer cursor.Close()
	checker := feedChecker{oracle: o.oracle, name: node.name, nextOp: ops.FirstOp}
	for checker.nextOp <= ops.LastOp {
		blocks, mustWait, err := cursor.Read()
		if errors.Is(err, storage.ErrNotRetained) && o.hasCorruptedDisk && node.disk.damageCount > 0 {
			return
		}
		if err != nil || mustWait && len(blocks) == 0 {
			failf("%s reports none of %s as missing, but stops at op %d: %v", node.name, ops, checker.nextOp, err)
		}
		for len(blocks) > 0 {
			blocks = checker.checkBlock(blocks, false)
		}
	}
}

// checkRestoresAfterPrunes restores each backup that no prune has passed from the files of all archives.
func (o *archiveOperator) checkRestoresAfterPrunes(hasLostData bool) {
	o.takeBackup(o.replicas[0])
	o.backups = slices.DeleteFunc(o.backups, func(content []byte) bool {
		_, summary, err := o.restoreState(content, nil, 0)
		requireNoError(err, "read a backup")
		return summary.Checkpoint.Op+1 < o.getCatalog().GetFirstOp()
	})
	o.waitUntilArchived(o.mounts[0].volume)
	o.checkRestores(o.listFiles(), hasLostData)
	if len(o.backups) > 0 && o.parameters.application.KeepsDataInLog {
		o.checkRestoredFeed()
	}
	o.actionCounts["restore"] += int(o.counters[CounterRestore])
}

// TestArchiveLifecycleSeeds runs other seeds with -seed and -seed-count.
func TestArchiveLifecycleSeeds(t *testing.T) {
	t.Parallel()
	actionCounts := map[string]int{}
	for index := range cmp.Or(*seedCount, 60) {
		if err := runArchiveLifecycle(*firstSeed+index, actionCounts); err != nil {
			t.Errorf("seed %d: %v", *firstSeed+index, err)
		}
	}
	t.Log(actionCounts)
	for _, name := range []string{"move", "other volume", "prune", "reported loss", "restore", "restored feed"} {
		if actionCounts[name] == 0 && *seedCount == 0 {
			t.Errorf("no seed reached a %s", name)
		}
	}
}
