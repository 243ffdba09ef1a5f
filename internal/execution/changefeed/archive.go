package changefeed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

const (
	// archivedCheckpointSpacing is the decoded log between two archived checkpoints, as a multiple of their
	// size. It adds about 6% to the archive, and bounds a replay before its first change.
	archivedCheckpointSpacing = 32
	// archiveListingInterval is how soon the status notices deleted archive files.
	archiveListingInterval = 10 * time.Second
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
	// directoryCount counts the directories that have log files.
	directoryCount int
	// earlierCount counts the earlier directories of this replica.
	earlierCount int
	// peerPaths is the result of Options.GetPeerArchivePaths before the listing.
	peerPaths []string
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
	earlier   *earlierArchiveSet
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
	a.earlier.ctx = ctx
	a.earlier.setPaths(a.earlier.paths)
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

// list replaces the listing, unless this replica's archive is unreadable. A peer's directory that is missing or
// forbidden on this machine counts as empty, since that peer serves it.
func (a *archive) list() (*archiveListing, error) {
	if a.options.Archive == nil {
		return a.getListing(), nil
	}
	a.listSlot <- struct{}{}
	defer func() { <-a.listSlot }()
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
	pending := coverage{bases: []replayBase{{}}, ranges: []opRange{newOpenRange(max(log.OldestOp, log.ArchivedOp+1))}}
	allLogs, allBases := map[wire.HistoryID][]archivedLog{}, map[wire.HistoryID][]replayBase{}
	listing.readErr = a.earlier.importPaths()
	listing.peerPaths = a.options.GetPeerArchivePaths()
	a.earlier.importPeerPaths(listing)
	listing.earlierCount = len(a.earlier.directories)
	missingErrors := map[string]error{}
	directories := slices.Concat([]vfs.FileSystem{a.options.Archive}, a.options.PeerArchives, a.earlier.directories)
	ownStartOps := findStartOps(append([]vfs.FileSystem{a.options.Archive}, a.earlier.directories...)...)
	for index, directory := range directories {
		logs, logErr := storage.ListArchive(directory)
		checkpoints, checkpointErr := storage.ListArchivedCheckpoints(directory)
		if index > len(a.options.PeerArchives) { // A gap would follow the files that a later prune has made obsolete.
			logs, checkpoints = omitPrunedFiles(logs, checkpoints, ownStartOps)
		}
		err := cmp.Or(checkpointErr, logErr)
		if index == 0 && err == nil { // A prune creates its marker before it deletes a checkpoint.
			var startOps map[wire.HistoryID]uint64
			startOps, err = storage.FindStartOps(directory)
			listing.startOp = startOps[listing.historyID]
		}
		if index == 0 && !isReadFailure(err) { // The check has no timeout, so it follows a call that has one.
			err = cmp.Or(store.Log.CheckArchiveVolume(), err)
		}
		switch {
		case index == 0 && (isReadFailure(err) || err != nil && (log.ArchivedOp > 0 || log.ArchiveError != "")):
			return nil, err
		case isReadFailure(err) && !errors.Is(err, fs.ErrPermission):
			listing.readErr = err
		case err != nil && index > len(a.options.PeerArchives):
			missingErrors[directory.String()] = err
		case len(logs) > 0:
			listing.directoryCount++
		}
		if !errors.Is(err, fs.ErrNotExist) {
			listing.err = errors.Join(listing.err, err)
		}
		for _, file := range logs {
			located := archivedLog{ArchiveFile: file, Directory: directory, LastKeptOp: file.LastOp}
			allLogs[file.HistoryID] = append(allLogs[file.HistoryID], located)
		}
		for _, file := range checkpoints {
			base := replayBase{op: file.Op, archived: &archivedCheckpoint{file, directory}}
			allBases[file.HistoryID] = append(allBases[file.HistoryID], base)
		}
		if index == 0 {
			listing.own = pending.join(newCoverage(allLogs[listing.historyID], allBases[listing.historyID]))
		}
	}
	listing.startOps = findStartOps(directories...)
	listing.inheritStartOps(slices.Collect(maps.Keys(allLogs)))
	selector := a.newBranchSelector(listing, allLogs, allBases)
	selector.selectPresentFiles(store.Log.GetCommittedBranch())
	listing.logs = slices.Clip(allLogs[listing.historyID])
	listed := newCoverage(listing.logs, allBases[listing.historyID]).join(pending)
	a.deriveLineage(listing, allLogs)
	selector.selectRestoredFiles()
	earlier := listing.addEarlierFiles(allLogs, allBases)
	listing.coverage = listed.join(coverage{ranges: []opRange{newOpenRange(log.OldestOp)}}).join(earlier)
	listing.readErr = cmp.Or(a.earlier.checkMissingDirectories(listing, missingErrors), listing.readErr)
	listing.firstHead = listing.readFirstHead(a.getListing())
	a.listing.Store(listing)
	return listing, nil
}

func omitPrunedFiles(
	logs []storage.ArchiveFile, checkpoints []storage.ArchivedCheckpoint, startOps map[wire.HistoryID]uint64,
) ([]storage.ArchiveFile, []storage.ArchivedCheckpoint) {
	isPrunedLog := func(file storage.ArchiveFile) bool { return file.LastOp < startOps[file.HistoryID] }
	isPrunedCheckpoint := func(file storage.ArchivedCheckpoint) bool { return file.Op < startOps[file.HistoryID] }
	return slices.DeleteFunc(logs, isPrunedLog), slices.DeleteFunc(checkpoints, isPrunedCheckpoint)
}

func newCoverage(logs []archivedLog, bases []replayBase) coverage {
	listed := coverage{bases: bases}
	for _, file := range logs {
		listed.ranges = append(listed.ranges, opRange{file.FirstOp, file.LastKeptOp})
	}
	return listed
}

// addEarlierFiles adds the files of the histories in l.lineage, without the ops that a restore has omitted.
func (l *archiveListing) addEarlierFiles(
	logs map[wire.HistoryID][]archivedLog, bases map[wire.HistoryID][]replayBase,
) (earlier coverage) {
	for _, history := range l.lineage {
		earlier.ranges = append(earlier.ranges, opRange{history.GetRestoreOp(), history.GetRestoreOp()})
		for _, file := range logs[history.ID] {
			if file.FirstOp <= history.LastOp {
				file.LastKeptOp = min(file.LastKeptOp, history.LastOp)
				l.logs = append(l.logs, file)
				earlier.ranges = append(earlier.ranges, opRange{file.FirstOp, file.LastKeptOp})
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
	bases := l.findBases(l.ranges[0].lastOp)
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
	return listing.readPrepares(firstOp)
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
	isOld := a.options.GetTime().Sub(listing.time) >= archiveListingInterval
	isOutdated := listing.time.IsZero() || listing.latest != latest || listing.historyID != store.GetHistoryID() ||
		listing.openCount != store.Log.GetArchiveOpenCount() || !a.isLineageListed() ||
		!slices.Equal(listing.peerPaths, a.options.GetPeerArchivePaths())
	if isOutdated || isOld && (isListingUsed || listing.err != nil || listing.readErr != nil) {
		var err error
		listing, err = a.list()
		if err != nil {
			return a.lastError.set(err)
		}
		a.storeEarlierArchives()
	}
	if latest == nil || listing.historyID.IsZero() {
		return a.lastError.set(listing.readErr)
	}
	return a.lastError.set(cmp.Or(a.archiveBases(ctx, latest), listing.readErr))
}

// storeEarlierArchives leaves a failed write to the next listing.
func (a *archive) storeEarlierArchives() {
	a.listSlot <- struct{}{}
	defer func() { <-a.listSlot }()
	if err := a.earlier.storeFiles(); err != nil {
		a.options.Logger.Warn("recording the archive directories failed", "error", err)
	}
}
