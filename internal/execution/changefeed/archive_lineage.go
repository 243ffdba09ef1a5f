package changefeed

import (
	"slices"

	"github.com/palomar-seats/packlog/internal/execution/replay"
	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// A restore by release 0.3 records no earlier history in the state. The checksums of the archived ops identify it.

type historyOp struct {
	historyID wire.HistoryID
	op        uint64
}

// lineageSearch reads the archived logs of all histories.
type lineageSearch struct {
	logs map[wire.HistoryID][]archivedLog
	// headers caches the results of readHeader across listings.
	headers map[historyOp]wire.PrepareHeader
	readErr error
}

// deriveLineage sets listing.lineage.
func (a *archive) deriveLineage(listing *archiveListing, logs map[wire.HistoryID][]archivedLog) {
	if !a.options.Executor.RecordsLineage() {
		return
	}
	if a.originHeaders == nil {
		a.originHeaders = map[historyOp]wire.PrepareHeader{}
	}
	search := lineageSearch{logs: logs, headers: a.originHeaders, readErr: listing.readErr}
	listing.lineage = search.extendLineage(listing)
	listing.readErr = search.readErr
}

// extendLineage returns listing.recordedLineage, followed by the older histories that the archives prove.
func (s *lineageSearch) extendLineage(listing *archiveListing) changestream.Lineage {
	lineage := slices.Clip(listing.recordedLineage)
	for {
		historyID := lineage.FindHistoryID(0, listing.historyID)
		var origin wire.PrepareHeader
		if files := s.logs[historyID]; len(files) > 0 {
			origin = s.readOrigin(files)
		} else if len(lineage) == 0 && listing.latest != nil {
			origin = listing.latest.Head
		}
		parentID, exists := s.findParent(origin)
		if !exists {
			return lineage
		}
		lineage = append(lineage, changestream.EarlierHistory{ID: parentID, LastOp: origin.Op - 1})
	}
}

// readOrigin returns the Op and the Checksum of the op before files, or zero if no history can precede it.
func (s *lineageSearch) readOrigin(files []archivedLog) wire.PrepareHeader {
	firstOp := files[0].FirstOp
	for _, file := range files {
		firstOp = min(firstOp, file.FirstOp)
	}
	if firstOp <= 2 || len(s.findHistories(firstOp-2)) == 0 {
		return wire.PrepareHeader{}
	}
	return wire.PrepareHeader{Op: firstOp - 1, Checksum: s.readHeader(files[0].HistoryID, firstOp).Parent}
}

// findParent returns the history whose restore has added origin.
func (s *lineageSearch) findParent(origin wire.PrepareHeader) (id wire.HistoryID, exists bool) {
	for _, id := range s.findHistories(origin.Op - 1) {
		if replay.NewRestoreHeader(s.readHeader(id, origin.Op-1), false).Checksum == origin.Checksum {
			return id, true
		}
	}
	return id, false
}

// findHistories returns the sorted IDs of the histories that have archived op.
func (s *lineageSearch) findHistories(op uint64) (ids []wire.HistoryID) {
	for id, files := range s.logs {
		if slices.ContainsFunc(files, func(file archivedLog) bool { return file.FirstOp <= op && op <= file.LastOp }) {
			ids = append(ids, id)
		}
	}
	slices.SortFunc(ids, func(a, b wire.HistoryID) int { return slices.Compare(a[:], b[:]) })
	return ids
}

// readHeader returns zero if no archive has an intact copy of op.
func (s *lineageSearch) readHeader(id wire.HistoryID, op uint64) wire.PrepareHeader {
	key := historyOp{id, op}
	if _, isCached := s.headers[key]; !isCached {
		prepares, err := (&archiveListing{logs: s.logs[id]}).readPrepares(op)
		if err == nil {
			s.headers[key] = prepares[0].PrepareHeader
		} else if isReadFailure(err) {
			s.readErr = err
		}
	}
	return s.headers[key]
}

// GetLineageRange returns GetLineage, and the first op whose history is certain. That is 0 unless an archive that is
// not listed yet may prove a further restore. It does not block.
func (f *Feed) GetLineageRange() (lineage changestream.Lineage, firstKnownOp uint64) {
	store, listing := f.options.Source.Storage, f.archive.getListing()
	lineage = f.options.Executor.GetLineage()
	isListed := !listing.time.IsZero() && listing.historyID == store.GetHistoryID() &&
		slices.Equal(listing.recordedLineage, lineage)
	if isListed {
		lineage = listing.lineage
	}
	if f.options.Archive == nil || isListed && listing.readErr == nil ||
		lineage.FindHistoryID(0, store.GetHistoryID()).HasOrigin(wire.Checksum{}) {
		return lineage, 0
	}
	return lineage, store.Log.GetStatus().OldestOp
}
