package storage

import (
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
)

// storeScan is one listing of a history in a store, compared with the log.
type storeScan struct {
	files []LocatedFile
	// startOp is that of the highest StartMarker.
	startOp uint64
	// listedBaseOps are those of the checkpoints.
	listedBaseOps []uint64
	selector      BranchSelector
	// listedRanges are the ops of files that do not contradict the log.
	listedRanges []catalog.OpRange
	// comparedOp is the last committed op when files was compared with the log, and listedOp the last op of files.
	comparedOp, listedOp uint64
	// hasTwoBranches says that some of files contradict the log.
	hasTwoBranches bool
}

func (s *storeScan) scanStore(store objectstore.Store, historyID wire.HistoryID, log *Log) error {
	names, err := store.ListObjects()
	if err != nil {
		return err
	}
	s.files, s.startOp, s.listedBaseOps = nil, 0, nil
	for _, name := range names {
		if file, isValid := ParseArchiveName(name); isValid && file.HistoryID == historyID {
			s.files = append(s.files, LocatedFile{file, store, file.LastOp})
		} else if marker, isValid := ParseStartMarkerName(name); isValid && marker.HistoryID == historyID {
			s.startOp = max(s.startOp, marker.Op)
		} else if base, isValid := ParseArchivedCheckpointName(name); isValid && base.HistoryID == historyID {
			s.listedBaseOps = append(s.listedBaseOps, base.Op)
		} else if objectstore.IsAbandonedUpload(name) {
			_ = store.DeleteObject(name) // A failure only wastes space.
		}
	}
	if slices.Contains(names, StoreIDFileName) { // It also syncs the objects of a crashed uploader.
		if err := objectstore.SyncObject(store, StoreIDFileName); err != nil {
			return err
		}
	}
	return s.compareWithLog(log)
}

func (s *storeScan) compareWithLog(log *Log) error {
	branch := log.GetCommittedBranch()
	s.selector = s.selector.StartListing()
	selection := s.selector.SelectFiles(branch, s.files, branch.committedOp)
	if err := branch.GetReadError(); err != nil {
		return err
	}
	s.comparedOp, s.listedOp, s.hasTwoBranches = branch.committedOp, 0, selection.ConflictOp > 0
	ranges := make([]catalog.OpRange, len(selection.Files))
	for index, file := range selection.Files {
		ranges[index], s.listedOp = file.GetOps(), max(s.listedOp, file.LastKeptOp)
	}
	s.listedRanges = catalog.MergeOpRanges(ranges)
	return nil
}
