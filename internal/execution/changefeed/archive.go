package changefeed

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palomar-seats/packlog/internal/archive"
	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
)

const (
	// archivedCheckpointSpacing is the decoded log between two archived checkpoints, as a multiple of their
	// size. It adds about 6% to the archive, and bounds a replay before its first change.
	archivedCheckpointSpacing = 32
	// archiveListingInterval is how soon the status notices deleted archive files. idleListingInterval replaces it in a
	// log without consumers.
	archiveListingInterval = 10 * time.Second
	idleListingInterval    = time.Minute
	// listedFilesPerSecond bounds the average work of the routine listings of a large archive.
	listedFilesPerSecond = 5000
)

// ownStore describes one store of this replica alone, with the ops that it has yet to receive from the log. It is zero
// if the store is unreadable.
type ownStore struct {
	coverage
	// startOp is that of the highest storage.StartMarker of the present history.
	startOp uint64
	// stored is the store's part of archiveListing.log.
	stored coverage
}

// archiveListing is the content of the readable archives at one time. It is immutable.
type archiveListing struct {
	coverage
	// written describes the files. archived adds the ops that this replica has yet to archive from the log.
	written, archived coverage
	// committed is the catalog before the listing, and legacyStores the result of findLegacyStores for it.
	committed    *catalog.Catalog
	legacyStores []catalog.Store
	// prunedOp is the result of findLegacyPrunedOp.
	prunedOp uint64
	// own has an element for each of Options.Archives.
	own []ownStore
	// objects is the content of all stores, and log the part that belongs to this replica's log.
	objects *archive.Listing
	log     archive.History
	// intactRanges is findIntactRanges for log, if committed has a restored gap.
	intactRanges []catalog.OpRange
	// logFirstOp is the oldest op of the log. log may have an abandoned branch from there on.
	logFirstOp uint64
	time       time.Time
	// openCount, historyID, recordedLineage and latest, the replica's checkpoint, are those before the listing.
	openCount       uint64
	historyID       wire.HistoryID
	recordedLineage changestream.Lineage
	latest          *storage.Manifest
	// lineage is recordedLineage, followed by the older histories that the archives prove.
	lineage changestream.Lineage
	err     error
	// readErr is set if the archive of a peer fails or does not respond, so that an unlisted op may exist.
	readErr error
	// hasUnreadableStore says that an element of own is zero.
	hasUnreadableStore bool
	// hasLogsOfEachReplica says that the current directory of each replica has log files.
	hasLogsOfEachReplica bool
	// firstHead is the head of the oldest checkpoint. It is zero if that is unreadable or no log follows it.
	firstHead wire.PrepareHeader
}

// feedArchive reads the log from the archives of all replicas, and stores checkpoints in that of this one.
type feedArchive struct {
	options *Options
	listing atomic.Pointer[archiveListing]
	// getLimitOp is recorder.getLimitOp.
	getLimitOp func() uint64
	// listSlot is a semaphore of capacity 1.
	listSlot  chan struct{}
	lastError sharedError
	// hasListingFailed says that listing is outdated, because the last call of list has failed.
	hasListingFailed atomic.Bool
	corruptOps       corruptRangeSet
	// corruptBases has the ops of the archived checkpoints whose corruption has failed a replay.
	corruptBases corruptRangeSet
	// openStores holds the results of Options.OpenStore by URL. listSlot guards it.
	openStores map[string]objectstore.Store
	retention  archiveRetention
	// refillErrors maps an index of Options.Archives to the error of its last refill, or to nil.
	refillErrors sync.Map
	damaged      damagedObjectSet
	peerSurvey   atomic.Pointer[peerSurvey]
}

// getListing returns the latest listing, which is empty before the first. It does not block.
func (a *feedArchive) getListing() *archiveListing {
	if listing := a.listing.Load(); listing != nil {
		return listing
	}
	return &archiveListing{}
}

// addTimeouts must run before any concurrent use of a. ctx ends when the feed is closed.
func (a *feedArchive) addTimeouts(ctx context.Context) {
	options := a.options
	for _, stores := range []*[]objectstore.Store{&options.Archives, &options.PeerArchives} {
		*stores = slices.Clone(*stores)
		for index, store := range *stores {
			(*stores)[index] = objectstore.WithTimeouts(ctx, store)
		}
	}
	openStore := options.OpenStore
	options.OpenStore = func(url string) objectstore.Store { return objectstore.WithTimeouts(ctx, openStore(url)) }
}

// tryListOnce reports whether the content of the archives is known. It does not wait for a listing in progress.
func (a *feedArchive) tryListOnce() (isListed bool) {
	if !a.options.hasArchive() || a.listing.Load() != nil && a.isLineageListed() {
		return a.getListing().readErr == nil
	}
	if len(a.listSlot) > 0 {
		return false
	}
	listing, err := a.list()
	return err == nil && listing.readErr == nil
}

// isLineageListed is false after a replica with an empty disk has installed the checkpoint of a restored log.
func (a *feedArchive) isLineageListed() bool {
	return slices.Equal(a.getListing().recordedLineage, a.options.Executor.GetLineage())
}

// list replaces the listing, unless all of this replica's stores are unreadable.
func (a *feedArchive) list() (_ *archiveListing, err error) {
	if !a.options.hasArchive() {
		return a.getListing(), nil
	}
	a.listSlot <- struct{}{}
	defer func() {
		a.hasListingFailed.Store(err != nil)
		<-a.listSlot
	}()
	committed, _ := a.options.Source.Storage.Log.GetCatalog()
	listing, err := a.buildListing(committed, a.options.PeerArchives)
	if err == nil {
		a.listing.Store(listing)
	}
	return listing, err
}

// buildListing requires listSlot.
func (a *feedArchive) buildListing(
	committed *catalog.Catalog, peerArchives []objectstore.Store,
) (*archiveListing, error) {
	store := a.options.Source.Storage
	listing := &archiveListing{
		time: a.options.GetTime(), historyID: store.GetHistoryID(), latest: store.Checkpoints.GetLatest(),
		openCount: store.Log.GetArchiveOpenCount(), recordedLineage: a.options.Executor.GetLineage(),
	}
	if listing.latest != nil && store.Log.GetHead().Op < listing.latest.Head.Op {
		listing.latest = nil // The log may be about to skip to a peer's checkpoint, so maintain lists again.
	}
	// The log recycles only archived ops, so every op from GetOldestOp on stays in the log or in the archive.
	log := store.Log.GetStatus()
	listing.logFirstOp = log.OldestOp
	unarchived := newOpenRange(max(log.OldestOp, log.ArchivedOp+1))
	pending := coverage{bases: []replayBase{{}}, ranges: []catalog.OpRange{unarchived}}
	listing.committed, listing.objects = committed, archive.NewListing(a.getListing().objects)
	failures, err := a.listOwnStores(listing, pending, log.ArchivedOp > 0 || log.ArchiveError != "")
	if err == nil {
		listing.legacyStores, err = a.findLegacyStores(listing.committed)
	}
	if err != nil {
		return nil, err
	}
	failures = append(failures, a.listOtherStores(listing, peerArchives)...)
	a.selectLog(listing)
	listing.describeOwnStores(a.options.getArchiveURLs(), &a.damaged)
	if len(committed.FindRestoredGaps()) > 0 {
		listing.intactRanges = listing.findIntactRanges(&listing.log, &a.damaged)
	}
	listing.written = newCoverage(&listing.log).join(coverage{bases: pending.bases, ranges: listing.getRestoreRanges()})
	listing.archived = listing.written.join(coverage{ranges: pending.ranges})
	listing.coverage = listing.archived.join(coverage{ranges: []catalog.OpRange{newOpenRange(log.OldestOp)}})
	listing.prunedOp = listing.findLegacyPrunedOp(store.Log.GetReplicaIndex(),
		a.options.Executor.RecordsLineage())
	listing.readErr = cmp.Or(listing.findRelevantFailure(failures), listing.readErr)
	listing.firstHead = listing.readFirstHead(a.getListing())
	return listing, nil
}

// findRelevantFailure returns the error of a store that may have a required op which l lacks.
func (l *archiveListing) findRelevantFailure(failures []storeFailure) error {
	stored := append(slices.Clip(l.ranges), catalog.OpRange{FirstOp: 1, LastOp: l.prunedOp})
	for _, failure := range failures {
		if len(l.committed.FindMissingRanges(stored, failure.lastOp)) > 0 {
			return failure.err
		}
	}
	return nil
}

// isOfCatalog reports whether committed has the stores and the required ops with which l was made.
func (l *archiveListing) isOfCatalog(committed *catalog.Catalog) bool {
	return l.committed != nil && slices.Equal(l.committed.Stores, committed.Stores) &&
		l.committed.FirstOp == committed.FirstOp && slices.Equal(l.committed.Gaps, committed.Gaps)
}

// selectLog sets listing.log and listing.lineage.
func (a *feedArchive) selectLog(listing *archiveListing) {
	store, objects := a.options.Source.Storage, listing.objects
	branch, forks := store.Log.GetCommittedBranch(), store.GetForkedHistories()
	log, _ := objects.GetHistory(listing.historyID).SelectBranch(branch, listing.logFirstOp-1)
	// A prune deletes no file of a predecessor. A marker that the catalog lacks may be that of a pruned copy.
	var prunedOp uint64
	for _, own := range listing.own {
		if own.startOp <= listing.committed.GetMaxPrunedOp() {
			prunedOp = max(prunedOp, own.startOp)
		}
	}
	if prunedOp == 0 {
		log = log.AddPredecessors(branch, listing.logFirstOp-1, forks)
	} else if len(forks) > 0 && forks[0].LastOp > prunedOp { // Only a predecessor may have some of the kept ops.
		log = log.AddPredecessors(branch, listing.logFirstOp-1, forks).OmitInheritedObjectsBefore(prunedOp)
	}
	if a.options.Executor.RecordsLineage() {
		listing.lineage = listing.extendLineage(log)
	}
	log = omitUnconnectedObjects(log, branch, store.Log.GetUncomparedOp())
	for _, earlier := range listing.lineage {
		restored := objects.GetHistory(earlier.ID).SelectRestoredOps(earlier.LastOp, listing.committed, forks)
		log = log.AddEarlierOps(restored, earlier.LastOp)
	}
	listing.log, listing.readErr = *log, cmp.Or(listing.readErr, objects.GetReadError())
}

// omitUnconnectedObjects returns log without the objects up to uncomparedOp that no checksums connect with branch. This
// replica may have archived them from a diverged log. A refill of the later ops connects or contradicts them.
func omitUnconnectedObjects(log *archive.History, branch *storage.Branch, uncomparedOp uint64) *archive.History {
	if uncomparedOp == 0 {
		return log
	}
	kept := *log
	kept.Files = slices.DeleteFunc(slices.Clone(log.Files), func(file archive.File) bool {
		return file.FirstOp <= uncomparedOp && !branch.HasOp(file.LastKeptOp)
	})
	kept.Checkpoints = slices.DeleteFunc(slices.Clone(log.Checkpoints), func(base archive.Base) bool {
		return base.Op <= uncomparedOp && !branch.HasOp(base.Op)
	})
	return &kept
}

// extendLineage takes the files of the present history.
func (l *archiveListing) extendLineage(oldest *archive.History) changestream.Lineage {
	for lineage := slices.Clip(l.recordedLineage); ; {
		var head wire.PrepareHeader
		if len(lineage) > 0 {
			oldest = l.objects.GetHistory(lineage.FindHistoryID(0, l.historyID))
		} else if l.latest != nil {
			head = l.latest.Head
		}
		parent, exists := oldest.FindUnrecordedParent(head)
		if !exists {
			return lineage
		}
		lineage = append(lineage, parent)
	}
}

func newCoverage(history *archive.History) coverage {
	listed := coverage{ranges: archive.GetRanges(history.Files)}
	for _, base := range history.Checkpoints {
		listed.bases = append(listed.bases, replayBase{op: base.Op, archived: &base})
	}
	return listed
}

// readFirstHead reads no file if previous has the same oldest checkpoint, or if the archived log starts at op 1.
func (l *archiveListing) readFirstHead(previous *archiveListing) wire.PrepareHeader {
	bases := l.findBases(l.ranges[0].LastOp)
	switch {
	case len(bases) == 0 || bases[0].archived == nil:
		return wire.PrepareHeader{}
	case bases[0].op == previous.firstHead.Op && l.historyID == previous.historyID:
		return previous.firstHead
	}
	manifest, err := bases[0].archived.ReadManifest(bases[0].archived.Store)
	if err != nil {
		return wire.PrepareHeader{} // A replay from this checkpoint reports err.
	}
	return manifest.Head
}

// readPrepares returns at least one archived prepare from firstOp on, or storage.ErrNotRetained.
func (a *feedArchive) readPrepares(firstOp uint64) ([]*wire.Prepare, error) {
	if listing := a.getListing(); firstOp < listing.logFirstOp {
		if prepares, _ := listing.readPrepares(firstOp); len(prepares) > 0 {
			return prepares, nil
		}
	}
	listing, err := a.list()
	if err != nil {
		return nil, err
	}
	prepares, err := listing.readPrepares(firstOp)
	if corrupt, exists := listing.findCorruptRange(firstOp, err); exists {
		a.corruptOps.addRange(corrupt)
	}
	return prepares, err
}

func (l *archiveListing) readPrepares(firstOp uint64) ([]*wire.Prepare, error) {
	prepares, err := l.log.ReadPrepares(firstOp)
	if errors.Is(err, storage.ErrNotRetained) {
		err = cmp.Or(l.readErr, errors.Join(err, l.err))
	}
	return prepares, err
}

// maintain lists the archives when that is due, and archives the checkpoints that are needed.
func (a *feedArchive) maintain(ctx context.Context, isListingUsed bool) error {
	if !a.options.hasArchive() {
		return nil
	}
	store, listing := a.options.Source.Storage, a.getListing()
	latest := store.Checkpoints.PinLatest()
	defer store.Checkpoints.Unpin(latest)
	committed, _ := store.Log.GetCatalog()
	age := a.options.GetTime().Sub(listing.time)
	isOutdated := listing.time.IsZero() || listing.historyID != store.GetHistoryID() ||
		listing.openCount != store.Log.GetArchiveOpenCount() || !a.isLineageListed() ||
		!listing.isOfCatalog(committed) || a.hasListingFailed.Load()
	isIncomplete := listing.err != nil || listing.readErr != nil || listing.hasUnreadableStore
	isDue := listing.latest != latest || age >= idleListingInterval || age >= archiveListingInterval && isListingUsed
	if age < time.Duration(len(listing.log.Files)/listedFilesPerSecond)*time.Second {
		isDue = isDue && !store.Log.IsArchiveContiguous()
	}
	if isOutdated || isDue || age >= archiveListingInterval && isIncomplete {
		var err error
		listing, err = a.list()
		if err != nil {
			return a.lastError.set(err)
		}
		a.corruptOps.recheckRanges(listing.hasCorruptOps)
		a.corruptBases.recheckRanges(listing.hasOnlyCorruptBases)
	}
	if latest == nil || listing.historyID.IsZero() {
		return a.lastError.set(listing.readErr)
	}
	return a.lastError.set(cmp.Or(a.archiveBases(ctx, latest), listing.readErr))
}
