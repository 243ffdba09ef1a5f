package archive

import (
	"slices"

	"github.com/palomar-seats/packlog/internal/storage/catalog"
)

// A restore with missing events records all earlier ops as one gap, since its state must not depend on the files of one
// machine. The feed serves those that exist, so each store needs every one of them that any store has.

// peerSurvey is what the stores of the peers have of catalog.Catalog.FindRestoredGaps.
type peerSurvey struct {
	ranges []catalog.OpRange
	// isComplete says that each peer has answered since the stores were opened with openCount.
	isComplete bool
	openCount  uint64
}

// findExistingGapOps returns the ops of the restored gaps of extent that some store can replay. It does not block.
func (m *Manager) findExistingGapOps(extent *catalog.Catalog, listing *replicaListing) []catalog.OpRange {
	gaps := extent.FindRestoredGaps()
	if len(gaps) == 0 {
		return nil
	}
	existing := slices.Clone(listing.intactRanges)
	if survey := m.peerSurvey.Load(); survey != nil {
		existing = append(existing, survey.ranges...)
	}
	return catalog.IntersectOpRanges(gaps, existing)
}

// needsPeerSurvey reports whether a peer may have ops of a restored gap that gaps lacks. It does not block.
func (m *Manager) needsPeerSurvey(gaps storeGaps) bool {
	extent, _ := m.GetExtent()
	survey, log := m.peerSurvey.Load(), m.options.Source.Storage.Log
	isSurveyed := survey != nil && survey.isComplete && survey.openCount == log.GetArchiveOpenCount()
	return !isSurveyed &&
		len(catalog.SubtractOpRanges(extent.FindRestoredGaps(), gaps.present.findReplayableRanges())) > 0
}

// recordPeerSurvey takes the objects of the peers that have answered, and those of listing.
func (m *Manager) recordPeerSurvey(source *History, listing *replicaListing, isComplete bool) {
	m.peerSurvey.Store(&peerSurvey{
		ranges: listing.findIntactRanges(source, &m.damaged), isComplete: isComplete,
		openCount: listing.openCount,
	})
}

// findIntactRanges returns the ops that the undamaged objects of history can replay.
func (l *replicaListing) findIntactRanges(history *History, damaged *damagedObjectSet) []catalog.OpRange {
	start := Coverage{Bases: []ReplayBase{{}}, Ranges: l.getRestoreRanges()}
	return newCoverage(damaged.omitObjects(history)).Join(start).findReplayableRanges()
}
