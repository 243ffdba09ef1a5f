package replay

import (
	"fmt"
	"slices"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/execution/executor"
	"github.com/palomar-seats/packlog/internal/execution/system"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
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

// newGapRestoreHeader is NewRestoreHeader for a restore that accepts the absence of the earlier ops. Its checksum
// differs, so that replicas which were restored with and without that gap refuse each other, and a replay finds it.
func newGapRestoreHeader(head wire.PrepareHeader) wire.PrepareHeader {
	header := NewRestoreHeader(head, false)
	header.RulesVersion = header.RulesVersion.SelectHigherParts(wire.RulesVersion4)
	header.Flags |= wire.PrepareSystemOp
	return wire.NewPrepare(header, nil).PrepareHeader
}

// raiseToCatalogLineage returns head with the rules from which a restore keeps the earlier ops of an executor that
// UsesCatalogLineage. Under earlier rules it has pruned them. The result only serves to derive the op of the restore.
func raiseToCatalogLineage(head wire.PrepareHeader) wire.PrepareHeader {
	head.RulesVersion = head.RulesVersion.SelectHigherParts(wire.RulesVersion5)
	return head
}

// ComputeRestoreChecksums returns those of all ops with which a history that is restored to head can begin.
func ComputeRestoreChecksums(head wire.PrepareHeader) []wire.Checksum {
	checksums := computeChecksumsWithRulesOf(head)
	if raised := raiseToCatalogLineage(head); raised != head {
		return append(checksums, computeChecksumsWithRulesOf(raised)...)
	}
	return checksums
}

func computeChecksumsWithRulesOf(head wire.PrepareHeader) []wire.Checksum {
	return []wire.Checksum{
		NewRestoreHeader(head, false).Checksum, NewRestoreHeader(head, true).Checksum,
		newGapRestoreHeader(head).Checksum,
	}
}

// pendingRestore is a restore that the catalog lacks so far.
type pendingRestore struct {
	earlierID   wire.HistoryID
	earlierHead wire.PrepareHeader
	// parent is earlierHead, with the rules from which those of the restore's op are derived.
	parent          wire.PrepareHeader
	keepsEarlierOps bool
	forks           []catalog.History
}

// ApplyRestore executes the op with which a restore ends the history earlierID at Head. A packlog.Restorer and an
// executor.LineageRecorder may change the state in it. RecordRestore or ResumeRestore completes it.
// forks holds the ancestors of earlierID whose end was logged after Head, the oldest first. They change no result.
func (s *State) ApplyRestore(earlierID wire.HistoryID, forks ...catalog.History) (report packlog.RestoreReport) {
	recorder, recordsLineage := s.Machine.(executor.LineageRecorder)
	if recordsLineage {
		recorder.RecordEarlierHistory(earlierID, s.Head.Op)
	}
	parent := s.Head
	if s.Executor.UsesCatalogLineage() {
		parent = raiseToCatalogLineage(parent)
	}
	s.pendingRestore = &pendingRestore{earlierID, s.Head, parent, s.Executor.RecordsLineage(), forks}
	s.Head = NewRestoreHeader(parent, recordsLineage)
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

// RecordRestore follows ApplyRestore, and ends the earlier history in the catalog. acceptsGap makes its ops a gap,
// which starts wire.RulesVersion4 if necessary. Otherwise a log with earlier rules stays as version 0.4 restores it.
func (s *State) RecordRestore(acceptsGap bool) error {
	restore := s.pendingRestore
	s.pendingRestore = nil
	head := restore.earlierHead
	var edits []catalog.Edit
	for _, fork := range restore.forks {
		if fork.LastOp > head.Op {
			fork.LastOp, fork.LastChecksum = head.Op, head.Checksum
		}
		edits = append(edits, catalog.Edit{BeginHistory: &catalog.BeginHistory{Earlier: fork}})
	}
	edits = append(edits, catalog.Edit{BeginHistory: &catalog.BeginHistory{
		Earlier: catalog.History{
			ID: restore.earlierID, LastOp: head.Op, LastChecksum: head.Checksum, IsRestored: true,
		},
		PrunesEarlierOps: !restore.keepsEarlierOps,
	}})
	if acceptsGap && head.Op > 0 {
		s.Head = newGapRestoreHeader(restore.parent)
		gap := catalog.RecordGap{OpRange: catalog.OpRange{FirstOp: 1, LastOp: head.Op}}
		edits = append(edits, catalog.Edit{RecordGap: &gap})
	}
	if s.Head.RulesVersion.GetLogPart() < wire.RulesVersion4 {
		return nil
	}
	for _, edit := range edits {
		if err := s.Executor.ApplySystemOp(system.Op{EditCatalog: &edit}, &s.Head); err != nil {
			return fmt.Errorf("record the restore at op %d in the catalog: %w", s.Head.Op, err)
		}
	}
	return nil
}

// ResumeRestore completes a pending ApplyRestore as the restore did whose op has checksum. Apply calls it.
func (s *State) ResumeRestore(checksum wire.Checksum) error {
	restore := s.pendingRestore
	if restore == nil {
		return nil
	}
	head := restore.earlierHead
	if s.Head.Op != head.Op+1 || !slices.Contains(ComputeRestoreChecksums(head), checksum) {
		return nil
	}
	if s.Executor.UsesCatalogLineage() && !slices.Contains(computeChecksumsWithRulesOf(restore.parent), checksum) {
		restore.parent, restore.keepsEarlierOps = head, false
	}
	// Version 0.3 keeps the rules of an event log, which changes no later result.
	if legacyHeader := NewRestoreHeader(restore.parent, false); legacyHeader.Checksum == checksum {
		s.Head = legacyHeader
	}
	return s.RecordRestore(newGapRestoreHeader(restore.parent).Checksum == checksum)
}
