package inventory

import (
	"encoding/binary"
	"slices"

	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/statestore"
)

const (
	sectionRankingArrayID = 270
	formerGroupArrayID    = 272
	groupUpgradeArrayID   = 273
	comparedGroupArrayID  = 274
)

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

// formerGroupList has the last distinct groups that a section has left. It is part of the checkpoint format, and has
// the index of its section.
type formerGroupList struct {
	Hashes       [3]uint64 // The latest first, and then zeros.
	IsIncomplete bool
	Padding      [7]byte
}

func newFormerGroupTable(store *statestore.Store, undo *undoLog, ceilings *tableLimits) table[formerGroupList] {
	factory := &tableFactory{store: store, undo: undo, lastID: formerGroupArrayID - 1}
	return newTable[formerGroupList](factory, int(ceilings[reservation.TableSections])+1)
}

func (l *formerGroupList) addGroup(groupHash uint64) {
	index := slices.Index(l.Hashes[:], groupHash)
	if index < 0 {
		index = len(l.Hashes) - 1
		l.IsIncomplete = l.Hashes[index] != 0
	}
	copy(l.Hashes[1:], l.Hashes[:index])
	l.Hashes[0] = groupHash
}

// newGroupUpgradeTable returns one element: the Unix second, rounded up, in which ruleComparedGroups has started in a
// state with earlier events, or 0.
func newGroupUpgradeTable(store *statestore.Store, undo *undoLog) table[uint32] {
	return newTable[uint32](&tableFactory{store: store, undo: undo, lastID: groupUpgradeArrayID - 1}, 1)
}

// newComparedGroupTable has the index of a sold ticket, which lacks the start of its hold. While isGroupUpgradeRecent,
// an element says that the hold followed the upgrade.
func newComparedGroupTable(store *statestore.Store, undo *undoLog, s *state) table[bool] {
	factory := &tableFactory{store: store, undo: undo, lastID: comparedGroupArrayID - 1}
	return newTable[bool](factory, len(s.tickets.elements))
}

// isGroupUpgradeRecent reports whether the retry of a hold from before ruleComparedGroups may still be recognized.
func (m *Machine) isGroupUpgradeRecent() bool {
	upgradeTime := *m.groupUpgradeTime.get(0)
	return upgradeTime != 0 && m.now <= upgradeTime+reservation.MaxTimeoutSeconds+m.GetRetentionSeconds()
}

// saveGroupComparison precedes the sale of a held ticket.
func (m *Machine) saveGroupComparison(ticketIndex uint32) {
	if m.tickets.get(ticketIndex).getLine() != 0 && m.isGroupUpgradeRecent() {
		*m.hasComparedGroup.mutate(ticketIndex) = !m.mayPrecedeGroupFilters(ticketIndex)
	}
}

// mayPrecedeGroupFilters reports whether a hold may be so old that its section has left a group without a record.
func (m *Machine) mayPrecedeGroupFilters(ticketIndex uint32) bool {
	if t := m.tickets.get(ticketIndex); t.State == reservation.SeatHeld {
		return t.getHoldStart() <= *m.groupUpgradeTime.get(0)
	}
	return m.isGroupUpgradeRecent() && !*m.hasComparedGroup.get(ticketIndex)
}

// hasBeenInGroup reports whether the section of a ticket is in a group, or has left it with a record.
func (m *Machine) hasBeenInGroup(ticketIndex uint32, groupHash uint64) bool {
	t := m.tickets.get(ticketIndex)
	return !m.hasRule(ruleComparedGroups) || m.sectionRankings.get(t.Section).GroupHash == groupHash ||
		slices.Contains(m.formerGroups.get(t.Section).Hashes[:], groupHash)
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
	current := m.sectionRankings.mutate(m.lastSection)
	if current.GroupHash != 0 && current.GroupHash != updated.GroupHash && m.hasRule(ruleComparedGroups) {
		m.formerGroups.mutate(m.lastSection).addGroup(current.GroupHash)
	}
	*current = updated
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
