package inventory

import (
	"encoding/binary"

	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/statestore"
)

const sectionRankingArrayID = 270

// sectionRanking is part of the checkpoint format. It has the index of its section.
type sectionRanking struct {
	GroupHash uint64 // 0 without a group.
	Group     reservation.ClassName
	Rank      uint32
	Padding   uint32
}

func newSectionRankingTable(store *statestore.Store, undo *undoLog, ceilings *tableLimits) table[sectionRanking] {
	factory := &tableFactory{store: store, undo: undo, lastID: sectionRankingArrayID - 1}
	return newTable[sectionRanking](factory, int(ceilings[reservation.TableSections])+1)
}

// hashComposedGroup is reservation.HashSectionGroup without its normalization, which may differ between builds.
func hashComposedGroup(group reservation.ClassName) uint64 {
	if group.IsZero() {
		return 0
	}
	digest := group.ComputeDigest()
	return binary.LittleEndian.Uint64(digest[:])
}

func (m *Machine) setSectionRanking(event *reservation.Event) reservation.Status {
	s, status := m.findSection(event)
	ranking := event.GetSectionRanking()
	eventview.ComposeName(ranking.Group[:])
	updated := sectionRanking{GroupHash: hashComposedGroup(ranking.Group), Group: ranking.Group, Rank: ranking.Rank}
	switch {
	case s == nil:
		return status
	case s.IsPool:
		return reservation.StatusWrongSectionKind
	case updated == *m.sectionRankings.get(m.lastSection):
		return reservation.StatusRepeated
	}
	*m.sectionRankings.mutate(m.lastSection) = updated
	m.discardIndexedShow(s.Show)
	return reservation.StatusOK
}

func (m *Machine) lookUpSectionRanking(event *reservation.Event, result *reservation.Result) reservation.Status {
	s, status := m.findSection(event)
	if s != nil {
		ranking := m.sectionRankings.get(m.lastSection)
		*result = reservation.SectionRanking{Rank: ranking.Rank, Group: ranking.Group}.EncodeResult()
	}
	return status
}
