package storage

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/testsupport/storetest"
)

// modelState is the logical content of a data directory.
type modelState struct {
	metadata       Metadata
	checkpointHead wire.PrepareHeader
	chunks         map[uint64][]byte
	// log holds every prepare from op 1 on, whether retained or not.
	log []*wire.Prepare
}

func (s modelState) getHead() wire.PrepareHeader {
	if len(s.log) == 0 {
		return wire.PrepareHeader{}
	}
	return s.log[len(s.log)-1].PrepareHeader
}

// crashDriver runs random operations and tracks the states that a crash may leave.
type crashDriver struct {
	t          *testing.T
	random     *rand.Rand
	fileSystem *vfs.MemoryFileSystem
	archive    *vfs.MemoryFileSystem
	options    Options
	storage    *Storage
	state      modelState
	// alternatives are the other states that the operation in progress may leave.
	alternatives []modelState
	committedOp  uint64
	view         uint64
	hasInstalled bool
	// mayHaveCorruptOldOps excuses unreadable ops in the archive and before the checkpoint.
	mayHaveCorruptOldOps bool
	// reopen is openAndCheck unless another driver replaces it.
	reopen func() error
	// appendToLog is Log.Append unless a test replaces it.
	appendToLog func(*Log, []*wire.Prepare) error
}

func newCrashDriver(t *testing.T, operationSeed, faultSeed uint64) *crashDriver {
	random := newRandom(operationSeed)
	blockSize := 32 << random.IntN(5)
	d := &crashDriver{t: t, random: random, view: 1, fileSystem: vfs.NewMemoryFileSystem(blockSize, faultSeed)}
	d.reopen, d.appendToLog = d.openAndCheck, (*Log).Append
	d.options = Options{SegmentSize: 512 << random.IntN(4), RetentionBytes: int64(random.IntN(8192))}
	if random.IntN(2) == 0 {
		d.archive = vfs.NewMemoryFileSystem(blockSize, faultSeed)
		d.options.Archives = storetest.NewStores(d.archive)
	}
	return d
}

func (d *crashDriver) buildChain(parent wire.PrepareHeader, count int) []*wire.Prepare {
	var prepares []*wire.Prepare
	for range count {
		header := wire.PrepareHeader{Parent: parent.Checksum, View: d.view, Op: parent.Op + 1,
			Commit: min(d.committedOp, parent.Op)}
		// Few distinct sizes make stale records start where new ones end.
		prepare := wire.NewPrepare(header, [][]byte{drawBytes(d.random, 8+256*d.random.IntN(3))})
		prepares, parent = append(prepares, prepare), prepare.PrepareHeader
	}
	return prepares
}

// drawKeptPrefix returns the state with a random part of the uncommitted suffix removed.
func (d *crashDriver) drawKeptPrefix() modelState {
	d.view++
	kept := d.state
	kept.log = slices.Clip(kept.log[:int(d.committedOp)+d.random.IntN(len(kept.log)-int(d.committedOp)+1)])
	return kept
}

func (d *crashDriver) runOperation() error {
	next, err := d.state, error(nil)
	switch choice := d.random.IntN(20); {
	case choice < 10:
		next, err = d.appendPrepares(next)
	case choice < 12:
		next, err = d.appendPrepares(d.drawKeptPrefix())
	case choice < 14:
		next.metadata.View, next.metadata.WasVerified = next.metadata.View+1, true
		next.metadata.HistoryID = testHistoryID
		d.alternatives = []modelState{next}
		err = d.storage.WriteMetadata(next.metadata)
	case choice < 17 && len(next.log) > 0:
		d.committedOp = max(d.committedOp, 1+d.random.Uint64N(uint64(len(next.log))))
		next, err = d.writeCheckpoint(next, next.log[d.committedOp-1].PrepareHeader)
	case choice == 17:
		next = d.drawKeptPrefix()
		next.log = append(next.log, d.buildChain(next.getHead(), 1+d.random.IntN(4))...)
		d.hasInstalled = true
		if next, err = d.writeCheckpoint(next, next.getHead()); err == nil {
			err = d.storage.Log.Reset(next.checkpointHead)
		}
	default:
		require.NoError(d.t, d.storage.Close())
		return d.reopen()
	}
	if err == nil {
		d.state, d.alternatives = next, nil
		d.committedOp = max(d.committedOp, next.checkpointHead.Op)
		d.storage.Log.SetReclaimableOp(next.checkpointHead.Op)
		d.archiveCommitted()
	}
	return err
}

// archiveCommitted sometimes runs a pass of the archiver, and sometimes interrupts it by a crash of the archive.
func (d *crashDriver) archiveCommitted() {
	if d.archive == nil || d.committedOp == 0 || d.random.IntN(2) == 0 {
		return
	}
	if d.random.IntN(4) == 0 {
		d.archive.CrashAtCall(1 + d.random.IntN(8))
	}
	d.storage.Log.MarkCommitted(d.state.log[d.committedOp-1].GetPosition())
	d.storage.Log.FlushArchive()
	if d.archive.HasCrashed() {
		d.archive.LosePower()
	}
	d.archive.CancelFaults()
}

func (d *crashDriver) appendPrepares(next modelState) (modelState, error) {
	prepares := d.buildChain(next.getHead(), 1+d.random.IntN(4))
	d.alternatives = []modelState{next}
	for _, prepare := range prepares {
		next.log = append(slices.Clip(next.log), prepare)
		d.alternatives = append(d.alternatives, next)
	}
	return next, d.appendToLog(d.storage.Log, prepares)
}

func (d *crashDriver) writeCheckpoint(next modelState, head wire.PrepareHeader) (modelState, error) {
	if head == next.checkpointHead {
		return next, nil
	}
	changes := drawChunks(d.random, 4)
	next.checkpointHead, next.chunks = head, maps.Collect(maps.All(next.chunks))
	maps.Copy(next.chunks, changes)
	d.alternatives = []modelState{next}
	_, err := writeCheckpoint(d.storage, head, changes)
	return next, err
}

// openAndCheck opens the directory and checks that it holds one of the allowed states.
func (d *crashDriver) openAndCheck() (err error) {
	if d.storage, err = Open(d.fileSystem, testIdentity, d.options); err != nil {
		return err
	}
	return d.checkRecovered()
}

func (d *crashDriver) checkRecovered() error {
	recovered := d.storage.Recovered
	var checkpointHead wire.PrepareHeader
	if recovered.Checkpoint != nil {
		checkpointHead = recovered.Checkpoint.Head
	}
	allowed := append(d.alternatives, d.state)
	index := slices.IndexFunc(allowed, func(state modelState) bool {
		return state.metadata == recovered.Metadata && state.checkpointHead == checkpointHead &&
			slices.Equal(recovered.Headers, getHeaders(state.log[checkpointHead.Op:]))
	})
	if index < 0 || recovered.Damage != nil {
		d.t.Fatalf("recovered checkpoint op %d, %d headers, %+v and damage %+v; the last completed state has "+
			"checkpoint op %d, head %d and %+v",
			checkpointHead.Op, len(recovered.Headers), recovered.Metadata, recovered.Damage, d.state.checkpointHead.Op,
			len(d.state.log), d.state.metadata)
	}
	d.state, d.alternatives = allowed[index], nil
	d.committedOp = max(d.committedOp, checkpointHead.Op)
	if _, err := d.fileSystem.List(); err != nil {
		return err // The crash hit the maintenance at the end of Open.
	}
	oldestOp := d.storage.Log.GetOldestOp()
	if oldestOp > checkpointHead.Op+1 {
		d.t.Fatalf("the oldest op is %d, but the checkpoint is at op %d", oldestOp, checkpointHead.Op)
	}
	if d.mayHaveCorruptOldOps {
		requireReadable(d.t, d.storage.Log, d.state.log[checkpointHead.Op:])
	} else {
		requireReadable(d.t, d.storage.Log, d.state.log[oldestOp-1:])
	}
	requireChunks(d.t, d.storage, recovered.Checkpoint, d.state.chunks)
	d.checkArchive(oldestOp)
	return nil
}

// checkArchive checks that the archive holds only committed ops, and every recycled one.
func (d *crashDriver) checkArchive(oldestOp uint64) {
	if d.archive == nil {
		return
	}
	files, err := ListArchive(objectstore.NewDirectory(d.archive))
	require.NoError(d.t, err)
	nextOp := uint64(1)
	for _, file := range files {
		prepares, err := file.Read(objectstore.NewDirectory(d.archive))
		if !d.mayHaveCorruptOldOps || !errors.Is(err, ErrCorrupt) {
			require.NoError(d.t, err)
		}
		lastOp := file.LastOp
		if err != nil {
			lastOp = file.FirstOp + uint64(len(prepares)) - 1 // The prepares before the corruption.
		}
		if file.LastOp > d.committedOp ||
			!slices.Equal(getHeaders(prepares), getHeaders(d.state.log[file.FirstOp-1:lastOp])) {
			d.t.Fatalf("archive file %s does not hold the committed ops", file.GetName())
		}
		if file.FirstOp <= nextOp {
			nextOp = max(nextOp, file.LastOp+1)
		}
	}
	if nextOp < oldestOp && !d.hasInstalled {
		d.t.Fatalf("op %d was recycled before it was archived", nextOp)
	}
}

// runOperations opens the directory and runs operations until one fails.
func (d *crashDriver) runOperations(count int) {
	err := d.reopen()
	for ; err == nil && count > 0; count-- {
		err = d.runOperation()
	}
	if err != nil && !errors.Is(err, vfs.ErrCrashed) && !errors.Is(err, vfs.ErrNoSpace) &&
		!errors.Is(err, vfs.ErrSyncFailed) {
		d.t.Fatal(err)
	}
}

func (d *crashDriver) crash(losesPower bool) {
	d.fileSystem.SetCapacity(0)
	d.fileSystem.CancelWriteFaults()
	if !losesPower {
		d.fileSystem.RestartProcess()
		return
	}
	d.fileSystem.LosePower()
	if d.archive != nil {
		d.archive.LosePower()
	}
}

func TestCrashAtEveryCall(t *testing.T) {
	const operationCount = 30
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			reference := newCrashDriver(t, seed, 0)
			reference.runOperations(operationCount)
			for callIndex := 1; callIndex <= reference.fileSystem.GetCallCount(); callIndex++ {
				for variant := range 3 {
					d := newCrashDriver(t, seed, uint64(3*callIndex+variant))
					d.fileSystem.CrashAtCall(callIndex)
					d.runOperations(operationCount)
					d.crash(variant > 0)
					// What this start reports must survive a power loss.
					d.runOperations(variant)
					d.crash(true)
					require.NoError(t, d.openAndCheck())
				}
			}
		})
	}
}

func TestRepeatedCrashesFullDisksAndFailedSyncs(t *testing.T) {
	for seed := range uint64(150) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			d := newCrashDriver(t, seed, seed)
			for range 25 {
				switch d.random.IntN(8) {
				case 0:
					d.fileSystem.SetCapacity(d.fileSystem.GetUsedBytes() + 1 + d.random.IntN(4096))
				case 1:
					d.fileSystem.FailNextSync()
				default:
					d.fileSystem.CrashAtCall(1 + d.random.IntN(80))
				}
				d.runOperations(20)
				d.crash(d.random.IntN(2) == 0)
			}
			require.NoError(t, d.openAndCheck())
		})
	}
}
