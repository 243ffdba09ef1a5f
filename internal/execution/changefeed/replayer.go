package changefeed

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/palomar-seats/packlog/internal/archive"
	"github.com/palomar-seats/packlog/internal/execution/replay"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/arraystore"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
)

const (
	// maxReplayCount applies to each credential. It is small because each replay holds a copy of the state.
	maxReplayCount      = 2
	maxTotalReplayCount = maxReplayCount + 1
	// archiveSlotName is not a valid name of a credential.
	archiveSlotName = "(archive)"
	// logReadSize bounds the time for which one read can delay a write of the log.
	logReadSize = 512 << 10
	// reservedMemoryBytes is the memory that replays leave to the replica.
	reservedMemoryBytes = 256 << 20
	// reservedAddressSpaceBytes is the address space that they leave to the growth of its heap.
	reservedAddressSpaceBytes = 8 << 30
	// memoryCheckBytes is the input of a replay between two measurements of the available memory.
	memoryCheckBytes = 1 << 20
)

// ErrAwaitingRepair accompanies storage.ErrNotRetained if a peer may still supply the missing op.
var ErrAwaitingRepair = errors.New("a corrupt log record awaits its repair")

// replayer executes committed prepares on a second copy of the state.
type replayer struct {
	feed           *Feed
	credentialName string
	state          *replay.State
	// isForCheckpoint makes the state complete, with its cached replies, and all its chunks dirty.
	isForCheckpoint bool
	// oldestLogOp is the first op of the log at the selection of the base.
	oldestLogOp uint64
	// unapplied holds prepares that follow state.Head.
	unapplied []*wire.Prepare
	// inputBytes counts the loaded chunks and the executed prepares.
	inputBytes int64
	loadMutex  sync.Mutex
}

// startReplay loads the latest usable state before op. The caller must close the result.
func (f *Feed) startReplay(op uint64, credentialName string) (*replayer, error) {
	r := &replayer{feed: f, credentialName: credentialName}
	if err := r.start(op); err != nil {
		return nil, err
	}
	return r, nil
}

// replayState is archive.Execution.ReplayState.
func (f *Feed) replayState(op uint64, visit func(*replay.State) error) error {
	r := &replayer{feed: f, credentialName: archiveSlotName, isForCheckpoint: true}
	if err := r.start(op); err != nil {
		return err
	}
	defer r.close()
	for r.state.Head.Op < op {
		isApplied, err := r.applyNext(false)
		if err = cmp.Or(err, f.ctx.Err()); err != nil {
			return err
		} else if !isApplied {
			return fmt.Errorf("op %d is not committed on this replica's disk yet", r.state.Head.Op+1)
		}
	}
	return visit(r.state)
}

func (r *replayer) start(op uint64) error {
	f := r.feed
	if err := f.replaySlots.TryAcquire(r.credentialName); err != nil {
		return fmt.Errorf("%w of replays: %w", ErrBusy, err)
	}
	r.oldestLogOp = f.options.Source.Storage.Log.GetOldestOp()
	err := r.loadLatestBase(f.Archive.GetLocalCoverage(), op)
	if err != nil && !errors.Is(err, ErrBusy) && f.options.HasArchive() {
		if archiveErr := r.loadLatestArchivedBase(op); archiveErr == nil || !archive.IsReadFailure(err) {
			err = archiveErr
		}
	}
	if err != nil {
		f.replaySlots.Release(r.credentialName)
	}
	return err
}

func (r *replayer) close() {
	r.state.Close()
	r.feed.replaySlots.Release(r.credentialName)
}

// isNextOpRecycled reports whether the log has dropped the op after state.Head since the start of the replay.
func (r *replayer) isNextOpRecycled() bool {
	nextOp := r.state.Head.Op + 1
	return r.oldestLogOp <= nextOp && nextOp < r.feed.options.Source.Storage.Log.GetOldestOp()
}

func (r *replayer) loadLatestArchivedBase(op uint64) error {
	stored, readErr, err := r.feed.Archive.ListCoverage()
	if err != nil {
		return err
	}
	err = r.loadLatestBase(stored, op)
	if bases := stored.FindBases(op); errors.Is(err, storage.ErrCorrupt) && len(bases) > 0 {
		r.feed.Archive.RecordCorruptBases(catalog.OpRange{FirstOp: bases[0].Op, LastOp: bases[len(bases)-1].Op})
	}
	if errors.Is(err, storage.ErrNotRetained) && readErr != nil {
		return readErr
	}
	return err
}

// loadLatestBase skips the bases that are damaged, unreadable or have been released meanwhile.
func (r *replayer) loadLatestBase(stored archive.Coverage, op uint64) error {
	var readErr error
	failure := fmt.Errorf("op %d is %w: the changes start at op %d", op, storage.ErrNotRetained, r.feed.findOldestOp())
	for _, base := range slices.Backward(stored.FindBases(op)) {
		state, err := r.feed.options.NewState()
		if err != nil {
			return fmt.Errorf("%w: a replay needs a second copy of the state: %w", ErrBusy, err)
		}
		if !r.isForCheckpoint {
			state.Executor.OmitCachedReplies()
		}
		r.state = state
		err = r.loadBase(base)
		if err == nil {
			return nil
		}
		r.state.Close()
		if errors.Is(err, ErrBusy) || errors.Is(err, objectstore.ErrStalled) {
			return err
		}
		if archive.IsReadFailure(err) {
			readErr = err
		}
		if errors.Is(err, storage.ErrCorrupt) && base.Manifest != nil {
			err = errors.Join(err, r.feed.options.Source.Storage.Checkpoints.Release(base.Manifest))
		}
		failure = errors.Join(failure, fmt.Errorf("load the state after op %d: %w", base.Op, err))
	}
	return cmp.Or(readErr, failure)
}

func (r *replayer) loadBase(base archive.ReplayBase) (err error) {
	if err := arraystore.CheckAddressSpace(reservedAddressSpaceBytes); err != nil {
		return fmt.Errorf("%w of address space: %w", ErrBusy, err)
	}
	checkpoints, manifest := r.feed.options.Source.Storage.Checkpoints, base.Manifest
	if base.Archived != nil {
		if manifest, err = base.Archived.ReadManifest(base.Archived.Store); err != nil {
			return err
		}
	}
	if manifest != nil {
		if err := r.state.CheckRules(manifest.Head); err != nil {
			return err
		}
	}
	// The state grows towards the present one as the replay proceeds.
	if err := r.checkMemory(max(getStateBytes(manifest), getStateBytes(checkpoints.GetLatest()))); err != nil {
		return err
	}
	switch {
	case manifest == nil:
		return nil
	case base.Archived != nil:
		err = base.Archived.Load(base.Archived.Store, manifest, r.loadChunk)
	default:
		err = checkpoints.Load(manifest, r.loadChunk)
	}
	if err != nil {
		return err
	}
	return r.state.FinishLoading(manifest.Head)
}

func getStateBytes(manifest *storage.Manifest) (size int64) {
	if manifest != nil {
		size, _ = manifest.SumChunkSizes()
	}
	return size
}

// loadChunk is called from several goroutines at once. loadMutex keeps their page faults to one CPU.
func (r *replayer) loadChunk(id uint64, data []byte) error {
	r.loadMutex.Lock()
	defer r.loadMutex.Unlock()
	if err := r.countInput(len(data)); err != nil {
		return err
	}
	err := r.state.Store.LoadChunk(id, data)
	if err == nil && r.isForCheckpoint {
		r.state.Store.MarkChunkDirty(id)
	}
	return err
}

// countInput checks the memory after every memoryCheckBytes. The size of a state is only an estimate before
// it is loaded, and the replica's own state and the other replay grow meanwhile.
func (r *replayer) countInput(byteCount int) error {
	previousBytes := r.inputBytes
	r.inputBytes += int64(byteCount)
	if r.inputBytes/memoryCheckBytes == previousBytes/memoryCheckBytes {
		return nil
	}
	return r.checkMemory(0)
}

func (r *replayer) checkMemory(stateBytes int64) error {
	availableBytes := r.feed.options.MeasureAvailableBytes()
	if availableBytes >= stateBytes+reservedMemoryBytes {
		return nil
	}
	return fmt.Errorf("%w of memory: a replay needs %d MiB more for its copy of the state and leaves %d MiB to the "+
		"replica, but the machine or the cgroup has %d MiB available",
		ErrBusy, stateBytes>>20, reservedMemoryBytes>>20, availableBytes>>20)
}

// applyNext executes the prepare after state.Head. It returns false if that is not committed on disk yet.
func (r *replayer) applyNext(isRecording bool) (isApplied bool, err error) {
	if len(r.unapplied) == 0 {
		if lineage := r.feed.options.Executor.GetLineage(); lineage.IsRestoreOp(r.state.Head.Op + 1) {
			r.state.ApplyRestore(lineage.FindHistoryID(r.state.Head.Op, wire.HistoryID{}))
			return true, nil
		}
		if r.feed.Archive.GetLineage().IsRestoreOp(r.state.Head.Op + 1) { // This restore has changed no state.
			r.state.Head = replay.NewRestoreHeader(r.state.Head, false)
			return true, nil
		}
		if r.unapplied, err = r.feed.readPrepares(r.state.Head.Op + 1); len(r.unapplied) == 0 {
			return false, err
		}
	}
	prepare := r.unapplied[0]
	if err := r.countInput(len(prepare.Bytes)); err != nil {
		return false, err
	}
	r.unapplied = r.unapplied[1:]
	r.state.Executor.SetChangeRecording(isRecording)
	return true, r.state.Apply(prepare)
}

// readPrepares returns committed prepares from firstOp on, or none if the log has yet to store firstOp.
func (f *Feed) readPrepares(firstOp uint64) ([]*wire.Prepare, error) {
	source := f.options.Source
	oldestOp, committedOp, err := source.GetCommittedRange()
	if err != nil || firstOp > committedOp && firstOp >= oldestOp {
		return nil, err
	}
	err = fmt.Errorf("op %d is %w in the log, which starts at op %d", firstOp, storage.ErrNotRetained, oldestOp)
	if firstOp >= oldestOp {
		var prepares []*wire.Prepare
		if prepares, err = source.Storage.Log.Read(firstOp, committedOp, logReadSize); err == nil {
			return prepares, nil
		}
	}
	prepares, archiveErr := f.Archive.ReadPrepares(firstOp)
	switch {
	case archiveErr == nil:
		return prepares, nil
	case archive.IsReadFailure(err):
		return nil, err
	case errors.Is(err, storage.ErrCorrupt):
		archiveErr = fmt.Errorf("%w: %w", ErrAwaitingRepair, archiveErr)
	}
	return nil, fmt.Errorf("%w; %s", archiveErr, err.Error())
}
