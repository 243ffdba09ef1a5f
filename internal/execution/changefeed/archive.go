package changefeed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

const (
	// archivedCheckpointSpacing is the decoded log between two archived checkpoints, as a multiple of their
	// size. It adds about 6% to the archive, and bounds a replay before its first change.
	archivedCheckpointSpacing = 32
	// archiveListingInterval is how soon the status notices deleted archive files. idleListingInterval replaces it in a
	// log without consumers.
	archiveListingInterval = 10 * time.Second
	idleListingInterval    = time.Minute
)

// archivedLog has a LastKeptOp below LastOp if a restore or a trust has omitted the ops after it.
type archivedLog = storage.LocatedFile

type archivedCheckpoint struct {
	storage.ArchivedCheckpoint
	directory vfs.FileSystem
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
	// own describes this replica's archive alone, with the ops that it has yet to receive from the log.
	own coverage
	// startOps holds the highest storage.StartMarker of each history or its predecessors in any directory, and startOp
	// that of historyID in this replica's archive.
	startOps map[wire.HistoryID]uint64
	startOp  uint64
	// logFirstOp is the oldest op of the log. logs may have an abandoned branch from there on.
	logFirstOp uint64
	logs       []archivedLog
	time       time.Time
	// openCount, historyID, recordedLineage and latest, the replica's checkpoint, are those before the listing.
	openCount       uint64
	historyID       wire.HistoryID
	recordedLineage changestream.Lineage
	latest          *storage.Manifest
	// lineage is the result of lineageSearch.extendLineage.
	lineage changestream.Lineage
	// comparisons is reused by the next listing.
	comparisons map[fileRunKey]runComparison
	err         error
	// readErr is set if the archive of a peer fails or does not respond, so that an unlisted op may exist.
	readErr error
	// hasLogsOfEachReplica says that the current directory of each replica has log files.
	hasLogsOfEachReplica bool
	// firstHead is the head of the oldest checkpoint. It is zero if that is unreadable or no log follows it.
	firstHead wire.PrepareHeader
}

// archive reads the log from the archives of all replicas, and stores checkpoints in that of this one.
type archive struct {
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
	openStores map[string]vfs.FileSystem
	// originHeaders is lineageSearch.headers. listSlot guards it.
	originHeaders map[historyOp]wire.PrepareHeader
}

// getListing returns the latest listing, which is empty before the first. It does not block.
func (a *archive) getListing() *archiveListing {
	if listing := a.listing.Load(); listing != nil {
		return listing
	}
	return &archiveListing{}
}

// addTimeouts must run before any concurrent use of a. ctx ends when the feed is closed.
func (a *archive) addTimeouts(ctx context.Context) {
	options := a.options
	if options.Archive == nil {
		return
	}
	options.Archive = &timeoutFileSystem{FileSystem: options.Archive, ctx: ctx}
	for index, directory := range options.PeerArchives {
		options.PeerArchives[index] = &timeoutFileSystem{FileSystem: directory, ctx: ctx}
	}
	openStore := options.OpenStore
	options.OpenStore = func(url string) vfs.FileSystem {
		return &timeoutFileSystem{FileSystem: openStore(url), ctx: ctx}
	}
}

// tryListOnce reports whether the content of the archives is known. It does not wait for a listing in progress.
func (a *archive) tryListOnce() (isListed bool) {
	if a.options.Archive == nil || a.listing.Load() != nil && a.isLineageListed() {
		return a.getListing().readErr == nil
	}
	if len(a.listSlot) > 0 {
		return false
	}
	listing, err := a.list()
	return err == nil && listing.readErr == nil
}

// isLineageListed is false after a replica with an empty disk has installed the checkpoint of a restored log.
func (a *archive) isLineageListed() bool {
	return slices.Equal(a.getListing().recordedLineage, a.options.Executor.GetLineage())
}

// list replaces the listing, unless this replica's archive is unreadable.
func (a *archive) list() (_ *archiveListing, err error) {
	if a.options.Archive == nil {
		return a.getListing(), nil
	}
	a.listSlot <- struct{}{}
	defer func() {
		a.hasListingFailed.Store(err != nil)
		<-a.listSlot
	}()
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
	listing.committed, _ = store.Log.GetCatalog()
	files := newArchivedFiles()
	hasLogs, err := files.addDirectory(a.getOwnDirectory(listing.committed))
	if isReadFailure(err) || err != nil && (log.ArchivedOp > 0 || log.ArchiveError != "") {
		return nil, err
	}
	listing.hasLogsOfEachReplica = hasLogs
	allLogs, allBases := files.logs, files.bases
	listing.own = pending.join(newCoverage(allLogs[listing.historyID], allBases[listing.historyID]))
	listing.startOp, listing.startOps = files.startOps[listing.historyID], files.startOps
	if listing.legacyStores, err = a.findLegacyStores(listing.committed); err != nil {
		return nil, err
	}
	failures := a.listOtherDirectories(listing, files)
	listing.inheritStartOps(slices.Collect(maps.Keys(allLogs)))
	selector := a.newBranchSelector(listing, allLogs, allBases)
	selector.selectPresentFiles(store.Log.GetCommittedBranch())
	listing.logs = slices.Clip(allLogs[listing.historyID])
	listed := newCoverage(listing.logs, allBases[listing.historyID])
	a.deriveLineage(listing, allLogs)
	selector.selectRestoredFiles()
	earlier := listing.addEarlierFiles(allLogs, allBases)
	listing.written = listed.join(earlier).join(coverage{bases: pending.bases})
	listing.archived = listing.written.join(coverage{ranges: pending.ranges})
	listing.coverage = listing.archived.join(coverage{ranges: []catalog.OpRange{newOpenRange(log.OldestOp)}})
	listing.prunedOp = listing.findLegacyPrunedOp(store.Log.GetArchiveLocation().ReplicaIndex,
		a.options.Executor.RecordsLineage())
	listing.readErr = cmp.Or(listing.findRelevantFailure(failures), listing.readErr)
	listing.firstHead = listing.readFirstHead(a.getListing())
	a.listing.Store(listing)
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

// inheritStartOps raises each entry of l.startOps to those of the history's predecessors among historyIDs.
func (l *archiveListing) inheritStartOps(historyIDs []wire.HistoryID) {
	for _, id := range append(slices.Clip(historyIDs), l.historyID) {
		for _, predecessorID := range storage.FindPredecessors(id, historyIDs) {
			l.startOps[id] = max(l.startOps[id], l.startOps[predecessorID])
		}
	}
}

func newCoverage(logs []archivedLog, bases []replayBase) coverage {
	listed := coverage{bases: bases}
	for _, file := range logs {
		listed.ranges = append(listed.ranges, catalog.OpRange{FirstOp: file.FirstOp, LastOp: file.LastKeptOp})
	}
	return listed
}

// addEarlierFiles adds the files of the histories in l.lineage, without the ops that a restore has omitted.
func (l *archiveListing) addEarlierFiles(
	logs map[wire.HistoryID][]archivedLog, bases map[wire.HistoryID][]replayBase,
) (earlier coverage) {
	for _, history := range l.lineage {
		restoreOp := history.GetRestoreOp()
		earlier.ranges = append(earlier.ranges, catalog.OpRange{FirstOp: restoreOp, LastOp: restoreOp})
		for _, file := range logs[history.ID] {
			if file.FirstOp <= history.LastOp {
				file.LastKeptOp = min(file.LastKeptOp, history.LastOp)
				l.logs = append(l.logs, file)
				earlier.ranges = append(earlier.ranges, catalog.OpRange{FirstOp: file.FirstOp, LastOp: file.LastKeptOp})
			}
		}
		for _, base := range bases[history.ID] {
			if base.op <= history.LastOp {
				earlier.bases = append(earlier.bases, base)
			}
		}
	}
	return earlier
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
	manifest, err := bases[0].archived.ReadManifest(bases[0].archived.directory)
	if err != nil {
		return wire.PrepareHeader{} // A replay from this checkpoint reports err.
	}
	return manifest.Head
}

// readPrepares returns at least one archived prepare from firstOp on, or storage.ErrNotRetained.
func (a *archive) readPrepares(firstOp uint64) ([]*wire.Prepare, error) {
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
	failure, readErr := l.err, l.readErr
	for _, file := range l.logs {
		if firstOp < file.FirstOp || file.LastKeptOp < firstOp {
			continue
		}
		prepares, err := file.Read(file.Directory)
		if isReadFailure(err) {
			readErr = err
		}
		if index := slices.IndexFunc(prepares, func(p *wire.Prepare) bool { return p.Op == firstOp }); index >= 0 {
			return prepares[index:min(len(prepares), int(file.LastKeptOp+1-file.FirstOp))], nil
		}
		failure = errors.Join(failure, err)
	}
	if readErr != nil {
		return nil, readErr
	}
	return nil, errors.Join(fmt.Errorf("op %d is %w in an archive", firstOp, storage.ErrNotRetained), failure)
}

// maintain lists the archives when that is due, and archives the checkpoints that are needed.
func (a *archive) maintain(ctx context.Context, isListingUsed bool) error {
	if a.options.Archive == nil {
		return nil
	}
	store, listing := a.options.Source.Storage, a.getListing()
	latest := store.Checkpoints.PinLatest()
	defer store.Checkpoints.Unpin(latest)
	committed, _ := store.Log.GetCatalog()
	age := a.options.GetTime().Sub(listing.time)
	isOutdated := listing.time.IsZero() || listing.latest != latest || listing.historyID != store.GetHistoryID() ||
		listing.openCount != store.Log.GetArchiveOpenCount() || !a.isLineageListed() ||
		!listing.isOfCatalog(committed) || age >= idleListingInterval || a.hasListingFailed.Load()
	if isOutdated || age >= archiveListingInterval && (isListingUsed || listing.err != nil || listing.readErr != nil) {
		var err error
		listing, err = a.list()
		if err != nil {
			return a.lastError.set(err)
		}
		a.corruptOps.recheckRanges(listing.hasCorruptOps)
		a.corruptBases.recheckRanges(listing.hasOnlyCorruptBases)
	}
	if latest == nil || listing.historyID.IsZero() || store.Log.GetArchiveID().IsZero() {
		return a.lastError.set(listing.readErr)
	}
	return a.lastError.set(cmp.Or(a.archiveBases(ctx, latest), listing.readErr))
}
