package changefeed

import (
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/palomar-seats/packlog/internal/archive"
	"github.com/palomar-seats/packlog/internal/storage"
)

// The retained checkpoints divide the log into minBaseCount to maxBaseCount parts, as many as their share of
// the disk allows. The log before the oldest one, at most one part, cannot be replayed.
const (
	minBaseCount = 2
	maxBaseCount = 16
)

// baseRetention keeps earlier checkpoints, from which the retained log can be replayed.
type baseRetention struct {
	storage    *storage.Storage
	budget     *diskBudget
	archive    *archive.Manager
	HasArchive bool
	// reservedBytes is the disk space that they take or have taken from the log.
	reservedBytes atomic.Int64

	mutex sync.Mutex
	// measuredLatest is the checkpoint with which their size was last measured.
	measuredLatest *storage.Manifest
}

// getMinLogBytes returns the size of the log when the recording and the checkpoints use their whole shares.
func (b *baseRetention) getMinLogBytes() int64 {
	return max(b.budget.totalBytes.Load()-2*b.budget.getShareBytes()-b.storage.Log.GetSpareBytes(), 1)
}

// isRequired reports whether manifest is the only base of ops that the log must keep readable: the first after the
// start of the log, after a corrupt record or after ops that were given up.
func (b *baseRetention) isRequired(manifest *storage.Manifest) bool {
	log := b.storage.Log
	if !log.KeepsUnarchivedOps() {
		return false
	}
	oldestOp := log.GetOldestRefillableOp()
	unreadableOps := append(log.GetCorruptOps(), oldestOp-1, log.GetOldestOp()-1)
	committed, _ := log.GetCatalog()
	for _, required := range committed.GetRequiredRanges() {
		unreadableOps = append(unreadableOps, required.FirstOp-1)
	}
	return slices.ContainsFunc(unreadableOps, func(op uint64) bool {
		return op > 0 && op+1 >= oldestOp && manifest == b.storage.Checkpoints.FindOldest(op)
	})
}

// retainLatestIfDue precedes the replacement of the latest checkpoint.
func (b *baseRetention) retainLatestIfDue() error {
	if err := b.releaseExcess(); err != nil {
		return err
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	log, latest := b.storage.Log, b.storage.Checkpoints.GetLatest()
	if latest == nil {
		return nil
	}
	retained := b.storage.Checkpoints.GetRetained()
	var previousOp uint64 // The state of op 0 needs no checkpoint.
	if len(retained) > 0 {
		previousOp = retained[len(retained)-1].Head.Op
	}
	_, storedSize := latest.SumChunkSizes()
	baseCount := min(max(b.budget.getShareBytes()/max(storedSize, 1), minBaseCount), maxBaseCount)
	distanceBytes := log.GetBytesFrom(previousOp + 1)
	// Such a log may be recycled up to latest before the next checkpoint is committed, and the archive may then fail.
	mayBecomeRequired := log.KeepsUnarchivedOps() && b.HasArchive || b.isRequired(latest)
	if !mayBecomeRequired && previousOp+1 >= log.GetOldestOp() && distanceBytes < b.getMinLogBytes()/baseCount {
		return nil
	}
	if len(retained) >= 2*maxBaseCount && previousOp != latest.Head.Op {
		redundant := selectRedundantBase(retained, latest)
		if slices.Contains(b.archive.FindUnarchivedBases(), redundant) {
			return nil
		}
		if err := b.storage.Checkpoints.Release(redundant); err != nil {
			return err
		}
	}
	return b.storage.Checkpoints.RetainLatest()
}

// releaseExcess releases the checkpoints that the log has left behind, and then others while they
// exceed their share. It keeps those that the archive still needs, and each that isRequired.
func (b *baseRetention) releaseExcess() (err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	checkpoints, oldestOp := b.storage.Checkpoints, b.storage.Log.GetOldestRefillableOp()
	unarchived := b.archive.FindUnarchivedBases()
	for _, manifest := range checkpoints.GetRetained() {
		if manifest.Head.Op+1 < oldestOp && !slices.Contains(unarchived, manifest) {
			err = errors.Join(err, checkpoints.Release(manifest))
		}
	}
	latest := checkpoints.GetLatest()
	if latest == b.measuredLatest {
		return err
	}
	b.measuredLatest = latest
	for latest != nil && checkpoints.MeasureRetainedBytes() > b.budget.getShareBytes() {
		redundant := selectRedundantBase(checkpoints.GetRetained(), latest)
		if slices.Contains(unarchived, redundant) || b.isRequired(redundant) {
			b.measuredLatest = nil // The next call tries again.
			break
		}
		err = errors.Join(err, checkpoints.Release(redundant))
	}
	excessBytes, sizeErr := checkpoints.MeasureExcessBytes()
	// excessBytes can exceed the budget after the state has shrunk. The cap keeps that space for the log.
	b.reservedBytes.Store(min(excessBytes, b.budget.getShareBytes()*3/2))
	return errors.Join(err, sizeErr)
}

// selectRedundantBase returns the retained checkpoint whose neighbors are closest to each other. The oldest
// serves the most ops, so it is the last choice.
func selectRedundantBase(retained []*storage.Manifest, latest *storage.Manifest) (selected *storage.Manifest) {
	if len(retained) == 0 {
		return nil
	}
	selected, bases := retained[0], retained
	if retained[len(retained)-1] != latest {
		bases = append(bases, latest)
	}
	minDistance := uint64(math.MaxUint64)
	for index := 1; index < len(bases)-1; index++ {
		if distance := bases[index+1].Head.Offset - bases[index-1].Head.Offset; distance < minDistance {
			selected, minDistance = bases[index], distance
		}
	}
	return selected
}
