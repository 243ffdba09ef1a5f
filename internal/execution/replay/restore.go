package replay

import (
	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/execution/executor"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// NewRestoreHeader returns the op with which a history that is restored to head begins. recordsLineage raises its
// rules to wire.RulesVersion3, because a build with earlier rules restores head to a state without a lineage.
func NewRestoreHeader(head wire.PrepareHeader, recordsLineage bool) wire.PrepareHeader {
	if recordsLineage {
		head.RulesVersion = head.RulesVersion.SelectHigherParts(wire.RulesVersion3)
	}
	return wire.NewPrepare(wire.PrepareHeader{
		Parent: head.Checksum, Op: head.Op + 1, Commit: head.Op,
		Timestamp: head.Timestamp + 1, Offset: head.Offset + wire.PrepareHeaderSize,
		RulesVersion: head.RulesVersion,
		PrepareClock: wire.PrepareClock{CalendarOffset: head.CalendarOffset, WallClockLead: head.WallClockLead},
	}, nil).PrepareHeader
}

// ApplyRestore executes the op with which a restore ends the history earlierID at Head. A packlog.Restorer and an
// executor.LineageRecorder may change the state in it.
func (s *State) ApplyRestore(earlierID wire.HistoryID) (report packlog.RestoreReport) {
	recorder, recordsLineage := s.Machine.(executor.LineageRecorder)
	if recordsLineage {
		recorder.RecordEarlierHistory(earlierID, s.Head.Op)
	}
	s.releasedRestoreHead = new(NewRestoreHeader(s.Head, false))
	s.Head = NewRestoreHeader(s.Head, recordsLineage)
	restorer, exists := s.Machine.(packlog.Restorer)
	if !exists {
		return report
	}
	// Ticketing stores its time, and BeginPrepare would change the state hash that released builds restore.
	if s.Executor.HasResultsDigest() {
		s.Machine.BeginPrepare(executor.DescribePrepare(&s.Head))
	}
	return restorer.FinishRestore()
}
