package simulator

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/execution/replay"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

// faultyVolume is a store as one replica reaches it.
type faultyVolume struct {
	*vfs.MemoryFileSystem
	path     string
	operator *storeOperator
	// isUnreachable fails each call during the faults.
	isUnreachable bool
}

func (v *faultyVolume) String() string { return v.path }

func (v *faultyVolume) drawFailure() error {
	if v.operator.isInjecting && (v.isUnreachable || v.operator.drawChance(0.01)) {
		return syscall.EIO
	}
	return nil
}

func (v *faultyVolume) List() ([]string, error) {
	if err := v.drawFailure(); err != nil {
		return nil, err
	}
	return v.MemoryFileSystem.List()
}

func (v *faultyVolume) Open(name string, create bool) (vfs.File, error) {
	if err := v.drawFailure(); err != nil {
		return nil, err
	}
	return v.MemoryFileSystem.Open(name, create)
}

// Rename may fail after it has taken effect.
func (v *faultyVolume) Rename(oldName, newName string) error {
	return cmp.Or(v.MemoryFileSystem.Rename(oldName, newName), v.drawFailure())
}

func (v *faultyVolume) Remove(name string) error {
	if _, isFile := storage.ParseArchiveName(name); isFile {
		v.operator.actionCounts["deletion after a merge"]++
	}
	return cmp.Or(v.MemoryFileSystem.Remove(name), v.drawFailure())
}

func (v *faultyVolume) SyncDirectory() error {
	if err := v.drawFailure(); err != nil {
		return err
	}
	return v.MemoryFileSystem.SyncDirectory()
}

// storeOperator adds the faults of one or two stores, which all replicas share, to the other faults of a simulation.
type storeOperator struct {
	*simulation
	volumes []*vfs.MemoryFileSystem
	// mounts is indexed by replica and then like volumes.
	mounts       [][]*faultyVolume
	actionCounts map[string]int
	lastUpload   catalog.Upload
	// restoreOp is the op of the last restore, or 0. restoredFirstOp and earlierFiles, which is indexed like volumes,
	// are the catalog's first op and the files at that time.
	restoreOp, restoredFirstOp uint64
	earlierFiles               [][]storage.ArchiveFile
}

// storeRun selects the variant of runSharedStores.
type storeRun struct {
	hasRetention bool
	// restoreCount is the number of further clusters. Each is restored from one store, and gets the faults too.
	restoreCount int
}

func runSharedStores(seed uint64, run storeRun, actionCounts map[string]int) error {
	random := rand.New(rand.NewPCG(seed, 2))
	p := drawParameters(random, drawOneOf(random, drawTicketingWorkload, drawEventLogWorkload))
	o := &storeOperator{actionCounts: actionCounts}
	p.archive, p.storage.KeepsUnarchivedOps = nil, p.application.KeepsDataInLog
	p.storage.RetentionBytes, p.storage.ArchiveListingPassCount = min(p.storage.RetentionBytes, 32<<10), 16
	p.getArchives = func(node *replicaNode) (volumes []vfs.FileSystem) {
		for _, mount := range o.mounts[node.index] {
			volumes = append(volumes, mount)
		}
		return volumes
	}
	if run.hasRetention {
		p.archiveRetention = p.injectionDuration / drawOneOf[time.Duration](random, 2, 4, 16)
	}
	o.simulation = newSimulation(p, random, nil)
	defer func() { o.releaseResources() }()
	o.mounts = make([][]*faultyVolume, len(o.replicas))
	for storeIndex := range 1 + random.IntN(2) {
		volume := vfs.NewMemoryFileSystem(32, seed)
		o.volumes = append(o.volumes, volume)
		for index := range o.mounts {
			mount := &faultyVolume{MemoryFileSystem: volume, path: fmt.Sprint("/store-", storeIndex), operator: o}
			o.mounts[index] = append(o.mounts[index], mount)
		}
	}
	err := o.catchFailure(func() {
		for restoreCount := 0; ; restoreCount++ {
			o.runStorePhases()
			states := o.checkStores(run)
			if restoreCount == run.restoreCount || slices.Contains(states, nil) {
				return
			}
			o.restoreCluster(drawOneOf(random, states...))
		}
	})
	for _, node := range o.replicas {
		if err != nil && node.core != nil {
			err = fmt.Errorf("%w\n%s: %+v", err, node.name, node.storage.Log.GetStatus())
		}
	}
	return err
}

func (o *storeOperator) runStorePhases() {
	o.startServers()
	o.runUploaders()
	o.startFaults()
	o.scheduleStoreFault()
	for _, client := range o.clients {
		client.start()
		client.runWorkload()
	}
	o.runFor(o.parameters.injectionDuration)
	o.stopFaults()
	for _, volume := range o.volumes {
		volume.SetCapacity(0)
	}
	o.startServers()
	o.completeForks()
	o.waitForProgress()
	o.waitForConvergence()
	if o.restoreOp > 0 {
		o.checkRestoredCluster()
	}
}

// checkStores returns the results of checkPrunedStore, unless the stores must have one whole log.
func (o *storeOperator) checkStores(run storeRun) (states []*replay.State) {
	o.takeBackup(o.replicas[0])
	for _, volume := range o.volumes {
		o.waitUntilArchived(volume)
		volume.LosePower()
		if run.hasRetention || run.restoreCount > 0 {
			states = append(states, o.checkPrunedStore(volume))
		} else {
			o.checkArchiveContent(volume)
		}
	}
	return states
}

func (o *storeOperator) runUploaders() {
	o.schedule(o.drawDelay(meanArchiveInterval/2), o.runUploaders)
	if node := drawOneOf(o.random, o.replicas...); node.core != nil && !node.isPaused {
		node.storage.Log.FlushArchive()
	}
	if uploads := o.oracle.reference.Executor.GetSystemState().GetCatalog().Uploads; len(uploads) > 0 {
		if o.lastUpload.LastOp > 0 && uploads[0].ReplicaIndex != o.lastUpload.ReplicaIndex {
			o.actionCounts["takeover"]++
		}
		o.lastUpload = uploads[0]
	}
}

func (o *storeOperator) scheduleStoreFault() {
	o.scheduleWhileInjecting(o.drawDelay(o.parameters.injectionDuration/20), func() {
		node := drawOneOf(o.random, o.replicas...)
		switch mount := drawOneOf(o.random, o.mounts[node.index]...); o.random.IntN(4) {
		case 0:
			mount.isUnreachable = true
			o.scheduleUndo(func() { mount.isUnreachable = false })
		case 1:
			mount.SetCapacity(mount.GetUsedBytes() + 1 + o.random.IntN(1024))
			o.scheduleUndo(func() { mount.SetCapacity(0) })
		case 2:
			mount.LosePower()
		default:
			if node.core != nil && !node.isPaused && len(o.backups) < maxBackupCount {
				o.takeBackup(node)
			}
		}
		o.scheduleStoreFault()
	})
}

// TestSharedStoreSeeds runs other seeds with -seed and -seed-count.
func TestSharedStoreSeeds(t *testing.T) {
	t.Parallel()
	actionCounts := map[string]int{}
	for index := range cmp.Or(*seedCount, 16) {
		if err := runSharedStores(*firstSeed+index, storeRun{}, actionCounts); err != nil {
			t.Errorf("seed %d: %v", *firstSeed+index, err)
		}
	}
	t.Log(actionCounts)
	for _, name := range []string{"takeover", "deletion after a merge"} {
		if actionCounts[name] == 0 && *seedCount == 0 {
			t.Errorf("no seed reached a %s", name)
		}
	}
}
