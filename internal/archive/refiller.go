package archive

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
)

// A refill copies a gap from its end to its start, so that the parent checksum of the next op proves each object. A
// file keeps the history in its name. Any number of replicas may refill one store at once.

const (
	// maxRefillDelay bounds the delay between attempts, which doubles while a store stays incomplete.
	maxRefillDelay = time.Minute
	// maxRefilledFileSize splits only the uncompressed files of version 0.4 and earlier.
	maxRefilledFileSize = 32 << 20
	// A refill leaves 1/uploadReserveDivisor of a volume, up to maxUploadReserveBytes, to the uploads of new ops.
	uploadReserveDivisor  = 4
	maxUploadReserveBytes = 4 << 30
)

var errRefillOutdated = errors.New("the store, the history or the required ops have changed during the copy")

// refiller completes the stores of one replica.
type refiller struct {
	manager *Manager
	options *Options
	// errors maps an index of Options.Archives to the error of its last refill, or to nil.
	errors sync.Map
}

// PeerConnector returns the other replicas, and a function that closes their connections.
type PeerConnector func() (peers []Peer, disconnect func())

func (f *refiller) runRefiller(connectPeers PeerConnector) {
	for delay := maintenanceInterval; f.options.HasArchive() && f.manager.sleepUnlessClosed(delay); {
		if delay = min(2*delay, maxRefillDelay); !f.refillStores(connectPeers) {
			delay = maintenanceInterval
		}
	}
}

func (f *refiller) refillStores(connectPeers PeerConnector) (hasFailed bool) {
	f.manager.checkFailedReads()
	f.manager.editor.decideDeferredStart()
	for index, store := range f.options.Archives {
		err := f.refillStore(index, nil, false)
		if f.needsRefill(index) {
			peers, disconnect := connectPeers()
			err = f.refillStore(index, peers, true)
			disconnect()
		}
		if gaps, _ := f.manager.findStoreGaps(index); len(gaps.missing) == 0 || errors.Is(err, errRefillOutdated) {
			err = nil
		} else if err == nil {
			err = fmt.Errorf("no store has %s and a checkpoint before them", gaps.missing[0])
		}
		if f.errors.Store(index, err); err != nil && f.manager.ctx.Err() == nil {
			f.manager.logFailure("refilling "+store.String(), err)
			hasFailed = true
		}
		if err := f.rebuildBase(index); err != nil && f.manager.ctx.Err() == nil {
			f.manager.logFailure("rebuilding the first checkpoint of "+store.String(), err)
			hasFailed = true
		}
		if err := f.removeReplacedObjects(index); err != nil && f.manager.ctx.Err() == nil {
			f.manager.logFailure("deleting a damaged object of "+store.String(), err)
			hasFailed = true
		}
		hasFailed = hasFailed || f.needsRefill(index)
	}
	f.manager.forgetAbsentObjects()
	return hasFailed
}

// needsRefill reports whether a store is known to lack an op or to have a damaged object, or needs a peerSurvey.
func (f *refiller) needsRefill(storeIndex int) bool {
	gaps, isKnown := f.manager.findStoreGaps(storeIndex)
	url := f.options.Archives[storeIndex].String()
	return isKnown && (len(gaps.missing) > 0 || f.manager.needsPeerSurvey(gaps) ||
		len(f.manager.damaged.findObjects(f.manager.getListing(), url)) > 0)
}

func (f *refiller) refillStore(storeIndex int, peers []Peer, isSurvey bool) (err error) {
	if !f.needsRefill(storeIndex) {
		return nil
	}
	f.manager.recheckDamage()
	r := &storeRefill{manager: f.manager, target: f.options.Archives[storeIndex]}
	r.extent, _ = f.manager.GetExtent()
	if r.listing, err = f.manager.list(); err != nil {
		return err
	}
	own := f.options.Source.Storage.Log.GetArchiveStores()[storeIndex]
	if r.identity = (catalog.Store{Location: own.Location, ID: own.ID}); own.ID.IsZero() {
		return errRefillOutdated
	}
	r.pacer.BytesPerSecond = f.options.ArchiveBytesPerSecond
	r.source = &History{
		ID: r.listing.historyID, Files: slices.Clone(r.listing.log.Files),
		Checkpoints: slices.Clone(r.listing.log.Checkpoints), StartMarkers: r.listing.findStartMarkers(),
	}
	var peerErr error
	for _, peer := range peers {
		peerErr = errors.Join(peerErr, addPeerObjects(f.manager.ctx, r.source, peer))
	}
	if isSurvey {
		f.manager.recordPeerSurvey(r.source, r.listing, peerErr == nil)
	}
	r.storeGaps, _ = f.manager.findStoreGaps(storeIndex)
	err = errors.Join(r.copyMissingRanges(), r.copyDamagedBases())
	if r.objectCount > 0 {
		f.options.Logger.Info("refilled the archive", "store", r.target.String(), "object_count", r.objectCount)
		_, listErr := f.manager.list()
		err = cmp.Or(err, listErr)
		f.manager.recheckDamage()
	}
	return cmp.Or(err, r.copyErr, peerErr)
}

// storeRefill is one attempt to complete target.
type storeRefill struct {
	manager  *Manager
	target   objectstore.Store
	identity catalog.Store
	storeGaps
	// extent and listing are those at the start of the attempt.
	extent  catalog.Catalog
	listing *replicaListing
	source  *History
	// copyErr is the last failure of an object that the attempt has skipped.
	copyErr     error
	pacer       storage.Pacer
	objectCount int
}

func (r *storeRefill) copyMissingRanges() error {
	available := newCoverage(r.source).Join(r.present)
	for _, missing := range slices.Backward(catalog.IntersectOpRanges(r.missing, available.findReplayableRanges())) {
		bases := available.FindBases(missing.FirstOp)
		replayed := catalog.OpRange{FirstOp: bases[len(bases)-1].Op + 1, LastOp: missing.LastOp}
		// The checkpoints come first, because a store whose ops are complete is not refilled again.
		if err := r.copyBases(replayed, r.findBaseHistoryID); err != nil {
			return err
		}
		for _, gap := range slices.Backward(catalog.SubtractOpRanges([]catalog.OpRange{replayed}, r.present.Ranges)) {
			if err := r.copyOps(gap); err != nil {
				return err
			}
		}
	}
	return nil
}

// createObject calls create unless the ops may have been pruned, or the volume is replaced or too full.
func (r *storeRefill) createObject(byteCount int, create func() error) error {
	extent, _ := r.manager.GetExtent()
	if extent.FirstOp != r.extent.FirstOp || r.manager.options.Source.Storage.GetHistoryID() != r.source.ID {
		return errRefillOutdated
	}
	err := cmp.Or(r.manager.ctx.Err(), storage.CheckStore(r.target, r.identity))
	if err == nil {
		err = r.checkUploadReserve(byteCount)
	}
	if err == nil {
		r.objectCount++
		err = create()
		r.pacer.WaitForTurn(byteCount)
	}
	return err
}

// checkUploadReserve fails if an object of byteCount would take space that is reserved for new ops.
func (r *storeRefill) checkUploadReserve(byteCount int) error {
	volume, err := objectstore.MeasureVolume(r.target)
	reserveBytes := min(volume.CapacityBytes/uploadReserveDivisor, maxUploadReserveBytes)
	if err == nil && volume.CapacityBytes > 0 && volume.AvailableBytes-int64(byteCount) < reserveBytes {
		return fmt.Errorf("its volume has %d MiB available, of which %d MiB are reserved for new ops; enlarge it, or "+
			"prune the archive", volume.AvailableBytes>>20, reserveBytes>>20)
	}
	return err
}

// findBaseHistoryID returns the history of the file in which target has, or will have, the op after base. Readers look
// for the checkpoint there, and a fork may have the only files with the inherited ops.
func (r *storeRefill) findBaseHistoryID(base Base) wire.HistoryID {
	nextOp := base.Op + 1
	own := r.manager.damaged.omitObjects(r.listing.log.SelectStore(r.target.String()))
	files := findFilesWithOp(own.Files, nextOp)
	hasNextOp := func(ops catalog.OpRange) bool { return ops.Contains(nextOp) }
	switch {
	case len(files) > 0:
	case r.listing.lineage.IsRestoreOp(nextOp):
		files = findFilesWithOp(r.source.Files, base.Op)
	case slices.ContainsFunc(r.present.Ranges, hasNextOp): // The uploader takes it from the log.
		return r.source.ID
	default:
		files = findFilesWithOp(r.source.Files, nextOp)
	}
	if len(files) == 0 {
		return base.HistoryID
	}
	return files[0].HistoryID
}

// findFilesWithOp puts a fork after its parent, so that a copy does not alternate between their files.
func findFilesWithOp(files []File, op uint64) (found []File) {
	for _, file := range files {
		if file.GetOps().Contains(op) {
			found = append(found, file)
		}
	}
	slices.SortStableFunc(found, func(a, b File) int {
		return cmp.Compare(a.HistoryID.GetForkNumber(), b.HistoryID.GetForkNumber())
	})
	return found
}

// copyBases copies one checkpoint for each op that precedes one of ops.
func (r *storeRefill) copyBases(ops catalog.OpRange, getHistoryID func(Base) wire.HistoryID) error {
	isPresent := map[uint64]bool{}
	for _, base := range r.present.Bases {
		isPresent[base.Op] = true
	}
	// Only offline readers need the checkpoint of a restore, so its absence would cause no further attempt.
	restoreErrors := map[uint64]error{}
	for _, base := range r.source.Checkpoints {
		if !ops.Contains(base.Op+1) || isPresent[base.Op] {
			continue
		}
		manifest, err := base.ReadManifest(base.Store)
		if err == nil {
			err = r.source.VerifyBase(base)
		}
		if err != nil {
			if r.copyErr = err; IsReadFailure(err) && r.listing.lineage.IsRestoreOp(base.Op) {
				restoreErrors[base.Op] = err
			}
			continue
		}
		_, storedSize := manifest.SumChunkSizes()
		err = r.createObject(int(storedSize), func() error { return r.copyBase(base, getHistoryID(base)) })
		if err != nil {
			return fmt.Errorf("copy %s from %s: %w", base.GetName(), base.Store, err)
		}
		isPresent[base.Op], restoreErrors[base.Op] = true, nil
		r.present = r.present.Join(Coverage{Bases: []ReplayBase{{Op: base.Op, Archived: &base}}})
	}
	return errors.Join(slices.Collect(maps.Values(restoreErrors))...)
}

// copyDamagedBases gives each damaged checkpoint of target an intact copy there, also if no required op needs it.
func (r *storeRefill) copyDamagedBases() (err error) {
	for _, object := range r.manager.damaged.findObjects(r.listing, r.target.String()) {
		if op := object.base.Op; object.file.Store == nil && op+1 >= r.extent.FirstOp {
			getHistoryID := func(Base) wire.HistoryID { return object.base.HistoryID }
			err = errors.Join(err, r.copyBases(catalog.OpRange{FirstOp: op + 1, LastOp: op + 1}, getHistoryID))
		}
	}
	return err
}

// copyBase also copies the start marker of a committed prune or of a restore. The source may have missed the prune, and
// markPrunedStart skips an earlier history. So a target that begins its copy of that history gets the marker in any
// case. In one that has files of it, a marker could hide their loss from the readers of that history's cluster.
func (r *storeRefill) copyBase(base Base, historyID wire.HistoryID) error {
	marker, copied := storage.StartMarker{HistoryID: historyID, Op: base.Op}, base.ArchivedCheckpoint
	copied.HistoryID = historyID
	isMarked := slices.ContainsFunc(r.source.StartMarkers, func(other StartMarker) bool {
		return other.Op == base.Op
	})
	isNewCopy := historyID != r.source.ID && base.Op < r.extent.FirstOp &&
		len(r.listing.objects.GetHistory(historyID).SelectStore(r.target.String()).Files) == 0
	if isNewCopy || isMarked && (base.Op < r.extent.FirstOp || r.listing.lineage.IsRestoreOp(base.Op)) {
		if err := marker.CreateFile(r.target); err != nil {
			return err
		}
	}
	// The damaged object of that name stays, since it may be the very file that a peer reads without an error.
	name := r.listing.log.FindUnusedName(r.target, copied).GetName()
	if err := objectstore.CopyObject(base.Store, base.GetName(), r.target, name); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

// copyOps skips the ops without an intact copy.
func (r *storeRefill) copyOps(gap catalog.OpRange) error {
	checksum, err := r.findChecksum(gap.LastOp)
	for lastOp := gap.LastOp; err == nil && lastOp >= gap.FirstOp; {
		file, prepares, readErr := r.readPreparesUpTo(lastOp, checksum)
		if IsReadFailure(readErr) {
			return readErr
		} else if readErr != nil {
			r.copyErr, lastOp, checksum = readErr, file.FirstOp-1, wire.Checksum{}
			continue
		}
		lastOp, checksum, err = prepares[0].Op-1, prepares[0].Parent, r.uploadPrepares(file, prepares)
	}
	return err
}

// findChecksum returns that of op according to this replica, or zero if it has no later op without a gap.
func (r *storeRefill) findChecksum(op uint64) (wire.Checksum, error) {
	for _, history := range r.extent.Histories {
		if history.LastOp == op {
			return history.LastChecksum, nil
		}
	}
	next, err := r.manager.options.Source.Storage.Log.Read(op+1, op+1, 0)
	if err != nil {
		next, err = r.listing.log.ReadPrepares(op + 1)
	}
	if err == nil {
		return next[0].Parent, nil
	} else if IsReadFailure(err) {
		return wire.Checksum{}, err
	}
	return wire.Checksum{}, nil
}

// readPreparesUpTo returns the start of a file whose op lastOp has checksum, unless that is zero. With an error it
// returns the shortest file that has failed.
func (r *storeRefill) readPreparesUpTo(
	lastOp uint64, checksum wire.Checksum,
) (file File, _ []*wire.Prepare, failure error) {
	file.FirstOp = lastOp
	for _, candidate := range findFilesWithOp(r.source.Files, lastOp) {
		prepares, err := candidate.ReadPrepares()
		if index := lastOp - candidate.FirstOp; index < uint64(len(prepares)) {
			if checksum == (wire.Checksum{}) || prepares[index].Checksum == checksum {
				return candidate, prepares[:index+1], nil
			}
			// This ends the copy like a read failure, because the earlier files may be of that branch too.
			err = fmt.Errorf("op %d has checksum %s, expected %s", lastOp, prepares[index].Checksum, checksum)
		}
		if file = candidate; !IsReadFailure(failure) {
			failure = fmt.Errorf("read %s from %s: %w", candidate.GetName(), candidate.Store, err)
		}
	}
	return file, nil, cmp.Or(failure, fmt.Errorf("op %d is %w", lastOp, storage.ErrNotRetained))
}

// uploadPrepares takes prepares of source.
func (r *storeRefill) uploadPrepares(source File, prepares []*wire.Prepare) error {
	origin, err := source.ReadOrigin(source.Store)
	for end := len(prepares); err == nil && end > 0; {
		start, byteCount := end, 0
		for ; start > 0 && byteCount < maxRefilledFileSize; start-- {
			byteCount += len(prepares[start-1].Bytes)
		}
		content := prepares[start:end]
		end, err = start, r.createObject(byteCount, func() error {
			return storage.NewArchiveFile(source.HistoryID, content).Upload(r.target, origin, content, nil)
		})
	}
	return err
}
