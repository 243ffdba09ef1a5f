package archive

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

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
	Coverage
	// startOp is that of the highest storage.StartMarker of the present history.
	startOp uint64
	// stored is the store's part of replicaListing.log.
	stored Coverage
}

// replicaListing is the content of the readable archives at one time. It is immutable.
type replicaListing struct {
	Coverage
	// written describes the files. archived adds the ops that this replica has yet to archive from the log.
	written, archived Coverage
	// committed is the catalog before the listing, and legacyStores the result of findLegacyStores for it.
	committed    *catalog.Catalog
	legacyStores []catalog.Store
	// prunedOp is the result of findLegacyPrunedOp.
	prunedOp uint64
	// own has an element for each of Options.Archives.
	own []ownStore
	// objects is the content of all stores, and log the part that belongs to this replica's log.
	objects *Listing
	log     History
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

// getListing returns the latest listing, which is empty before the first. It does not block.
func (m *Manager) getListing() *replicaListing {
	if listing := m.listing.Load(); listing != nil {
		return listing
	}
	return &replicaListing{}
}

// addTimeouts must run before any concurrent use of m.
func (m *Manager) addTimeouts(ctx context.Context) {
	options := m.options
	for _, stores := range []*[]objectstore.Store{&options.Archives, &options.PeerArchives} {
		*stores = slices.Clone(*stores)
		for index, store := range *stores {
			(*stores)[index] = objectstore.WithTimeouts(ctx, store)
		}
	}
	openStore := options.OpenStore
	options.OpenStore = func(url string) objectstore.Store { return objectstore.WithTimeouts(ctx, openStore(url)) }
}

// TryListOnce reports whether the content of the archives is known. It does not wait for a listing in progress.
func (m *Manager) TryListOnce() (isListed bool) {
	if !m.options.HasArchive() || m.listing.Load() != nil && m.isLineageListed() {
		return m.getListing().readErr == nil
	}
	if len(m.listSlot) > 0 {
		return false
	}
	listing, err := m.list()
	return err == nil && listing.readErr == nil
}

// isLineageListed is false after a replica with an empty disk has installed the checkpoint of a restored log.
func (m *Manager) isLineageListed() bool {
	return slices.Equal(m.getListing().recordedLineage, m.options.Executor.GetLineage())
}

// list replaces the listing, unless all of this replica's stores are unreadable.
func (m *Manager) list() (_ *replicaListing, err error) {
	if !m.options.HasArchive() {
		return m.getListing(), nil
	}
	m.listSlot <- struct{}{}
	defer func() {
		m.hasListingFailed.Store(err != nil)
		<-m.listSlot
	}()
	committed, _ := m.options.Source.Storage.Log.GetCatalog()
	listing, err := m.buildListing(committed, m.options.PeerArchives)
	if err == nil {
		m.listing.Store(listing)
	}
	return listing, err
}

// buildListing requires listSlot.
func (m *Manager) buildListing(
	committed *catalog.Catalog, peerArchives []objectstore.Store,
) (*replicaListing, error) {
	store := m.options.Source.Storage
	listing := &replicaListing{
		time: m.options.GetTime(), historyID: store.GetHistoryID(), latest: store.Checkpoints.GetLatest(),
		openCount: store.Log.GetArchiveOpenCount(), recordedLineage: m.options.Executor.GetLineage(),
	}
	if listing.latest != nil && store.Log.GetHead().Op < listing.latest.Head.Op {
		listing.latest = nil // The log may be about to skip to a peer's checkpoint, so maintain lists again.
	}
	// The log recycles only archived ops, so every op from GetOldestOp on stays in the log or in the archive.
	log := store.Log.GetStatus()
	listing.logFirstOp = log.OldestOp
	unarchived := newOpenRange(max(log.OldestOp, log.ArchivedOp+1))
	pending := Coverage{Bases: []ReplayBase{{}}, Ranges: []catalog.OpRange{unarchived}}
	listing.committed, listing.objects = committed, NewListing(m.getListing().objects)
	failures, err := m.listOwnStores(listing, pending, log.ArchivedOp > 0 || log.ArchiveError != "")
	if err == nil {
		listing.legacyStores, err = m.findLegacyStores(listing.committed)
	}
	if err != nil {
		return nil, err
	}
	failures = append(failures, m.listOtherStores(listing, peerArchives)...)
	m.selectLog(listing)
	listing.describeOwnStores(m.options.getArchiveURLs(), &m.damaged)
	if len(committed.FindRestoredGaps()) > 0 {
		listing.intactRanges = listing.findIntactRanges(&listing.log, &m.damaged)
	}
	listing.written = newCoverage(&listing.log).Join(Coverage{Bases: pending.Bases, Ranges: listing.getRestoreRanges()})
	listing.archived = listing.written.Join(Coverage{Ranges: pending.Ranges})
	listing.Coverage = listing.archived.Join(Coverage{Ranges: []catalog.OpRange{newOpenRange(log.OldestOp)}})
	listing.prunedOp = listing.findLegacyPrunedOp(store.Log.GetReplicaIndex(),
		m.options.Executor.RecordsLineage())
	listing.readErr = cmp.Or(listing.findRelevantFailure(failures), listing.readErr)
	listing.firstHead = listing.readFirstHead(m.getListing())
	return listing, nil
}

// findRelevantFailure returns the error of a store that may have a required op which l lacks.
func (l *replicaListing) findRelevantFailure(failures []storeFailure) error {
	stored := append(slices.Clip(l.Ranges), catalog.OpRange{FirstOp: 1, LastOp: l.prunedOp})
	for _, failure := range failures {
		if len(l.committed.FindMissingRanges(stored, failure.lastOp)) > 0 {
			return failure.err
		}
	}
	return nil
}

// isOfCatalog reports whether committed has the stores and the required ops with which l was made.
func (l *replicaListing) isOfCatalog(committed *catalog.Catalog) bool {
	return l.committed != nil && slices.Equal(l.committed.Stores, committed.Stores) &&
		l.committed.FirstOp == committed.FirstOp && slices.Equal(l.committed.Gaps, committed.Gaps)
}

// selectLog sets listing.log and listing.lineage.
func (m *Manager) selectLog(listing *replicaListing) {
	store, objects := m.options.Source.Storage, listing.objects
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
	if m.options.Executor.RecordsLineage() {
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
func omitUnconnectedObjects(log *History, branch *storage.Branch, uncomparedOp uint64) *History {
	if uncomparedOp == 0 {
		return log
	}
	kept := *log
	kept.Files = slices.DeleteFunc(slices.Clone(log.Files), func(file File) bool {
		return file.FirstOp <= uncomparedOp && !branch.HasOp(file.LastKeptOp)
	})
	kept.Checkpoints = slices.DeleteFunc(slices.Clone(log.Checkpoints), func(base Base) bool {
		return base.Op <= uncomparedOp && !branch.HasOp(base.Op)
	})
	return &kept
}

// extendLineage takes the files of the present history.
func (l *replicaListing) extendLineage(oldest *History) changestream.Lineage {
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

func newCoverage(history *History) Coverage {
	listed := Coverage{Ranges: GetRanges(history.Files)}
	for _, base := range history.Checkpoints {
		listed.Bases = append(listed.Bases, ReplayBase{Op: base.Op, Archived: &base})
	}
	return listed
}

// readFirstHead reads no file if previous has the same oldest checkpoint, or if the archived log starts at op 1.
func (l *replicaListing) readFirstHead(previous *replicaListing) wire.PrepareHeader {
	bases := l.FindBases(l.Ranges[0].LastOp)
	switch {
	case len(bases) == 0 || bases[0].Archived == nil:
		return wire.PrepareHeader{}
	case bases[0].Op == previous.firstHead.Op && l.historyID == previous.historyID:
		return previous.firstHead
	}
	manifest, err := bases[0].Archived.ReadManifest(bases[0].Archived.Store)
	if err != nil {
		return wire.PrepareHeader{} // A replay from this checkpoint reports err.
	}
	return manifest.Head
}

// ReadPrepares returns at least one archived prepare from firstOp on, or storage.ErrNotRetained.
func (m *Manager) ReadPrepares(firstOp uint64) ([]*wire.Prepare, error) {
	if listing := m.getListing(); firstOp < listing.logFirstOp {
		if prepares, _ := listing.readPrepares(firstOp); len(prepares) > 0 {
			return prepares, nil
		}
	}
	listing, err := m.list()
	if err != nil {
		return nil, err
	}
	prepares, err := listing.readPrepares(firstOp)
	if corrupt, exists := listing.findCorruptRange(firstOp, err); exists {
		m.corruptOps.addRange(corrupt)
	}
	return prepares, err
}

func (l *replicaListing) readPrepares(firstOp uint64) ([]*wire.Prepare, error) {
	prepares, err := l.log.ReadPrepares(firstOp)
	if errors.Is(err, storage.ErrNotRetained) {
		err = cmp.Or(l.readErr, errors.Join(err, l.err))
	}
	return prepares, err
}

// maintainBases lists the archives when that is due, and archives the checkpoints that are needed.
func (m *Manager) maintainBases(ctx context.Context, isListingUsed bool) error {
	if !m.options.HasArchive() {
		return nil
	}
	store, listing := m.options.Source.Storage, m.getListing()
	latest := store.Checkpoints.PinLatest()
	defer store.Checkpoints.Unpin(latest)
	committed, _ := store.Log.GetCatalog()
	age := m.options.GetTime().Sub(listing.time)
	isOutdated := listing.time.IsZero() || listing.historyID != store.GetHistoryID() ||
		listing.openCount != store.Log.GetArchiveOpenCount() || !m.isLineageListed() ||
		!listing.isOfCatalog(committed) || m.hasListingFailed.Load()
	isIncomplete := listing.err != nil || listing.readErr != nil || listing.hasUnreadableStore
	isDue := listing.latest != latest || age >= idleListingInterval || age >= archiveListingInterval && isListingUsed
	if age < time.Duration(len(listing.log.Files)/listedFilesPerSecond)*time.Second {
		isDue = isDue && !store.Log.IsArchiveContiguous()
	}
	if isOutdated || isDue || age >= archiveListingInterval && isIncomplete {
		var err error
		listing, err = m.list()
		if err != nil {
			return m.lastError.Set(err)
		}
		m.corruptOps.recheckRanges(listing.hasCorruptOps)
		m.corruptBases.recheckRanges(listing.hasOnlyCorruptBases)
	}
	if latest == nil || listing.historyID.IsZero() {
		return m.lastError.Set(listing.readErr)
	}
	return m.lastError.Set(cmp.Or(m.archiveBases(ctx, latest), listing.readErr))
}

// FindTimestamp returns the calendar time of an op that the log has recycled. A stalled store blocks it.
func (m *Manager) FindTimestamp(op uint64) (timestamp int64, exists bool) {
	if op >= m.options.Source.Storage.Log.GetOldestOp() {
		return 0, false
	}
	prepares, _ := m.getListing().readPrepares(op) // The consumer's stream reports the error.
	if len(prepares) == 0 {
		return 0, false
	}
	return prepares[0].GetCalendarTime(), true
}
