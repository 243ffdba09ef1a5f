package inventory

import (
	"github.com/zeebo/xxh3"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/statestore"
)

// ruleDeletedLabels keeps the most recently freed labels of deleted shows. No event reads them. A node needs them to
// rebuild the events of a keyed request, which the key table compares with those of the first attempt.
const ruleDeletedLabels = rule(wire.RulesVersion3)

const (
	firstDeletedLabelArrayID = 250
	maxDeletedLabelCount     = 1 << 18
	entriesPerDeletedLabel   = 2
)

// labelBinding is a label with the IDs of what it names. It is part of the checkpoint format.
type labelBinding struct {
	Label               reservation.Label
	Show, Section, Seat uint32
	IsSeat              uint32 // 0 or 1.
}

// selectKey returns the fields by which the binding is found: all but its target, or all but its label.
func (b labelBinding) selectKey(isByLabel bool) labelBinding {
	switch {
	case !isByLabel:
		b.Label = reservation.Label{}
	case b.IsSeat != 0:
		b.Seat = 0
	default:
		b.Section = 0
	}
	return b
}

type deletedLabelState struct {
	// deletedLabels has each binding under both of its keys.
	deletedLabels hashTable[labelBinding]
	// lastDeletedLabel has the index of the newest entry. Indexes are used in a cycle.
	lastDeletedLabel table[uint32]
}

func newDeletedLabelState(store *statestore.Store, undo *undoLog, ceilings *tableLimits) deletedLabelState {
	factory := &tableFactory{store: store, undo: undo, lastID: firstDeletedLabelArrayID - 1}
	labelCount := int(min(ceilings[reservation.TableLabels], maxDeletedLabelCount))
	return deletedLabelState{
		newHashTable[labelBinding](factory, entriesPerDeletedLabel*labelCount), newTable[uint32](factory, 1),
	}
}

func (m *Machine) hashBindingKey(key *labelBinding) uint32 {
	return hashWords(m.hashSeed, xxh3.HashSeed(key.Label[:], makeKey(key.IsSeat, key.Seat)),
		makeKey(key.Show, key.Section))
}

// reclaimLabel frees a label of section s or of one of its seats.
func (m *Machine) reclaimLabel(s *section, labelIndex uint32) {
	entry := m.labels.entries.get(labelIndex)
	binding := labelBinding{Label: entry.Label, Show: uint32(s.Key >> 32), Section: uint32(s.Key)}
	if entry.Scope < showScope {
		binding.Seat, binding.IsSeat = entry.Target, 1
	}
	m.labels.remove(labelIndex)
	if m.hasRule(ruleDeletedLabels) && m.containsID(deletedShowIDs, binding.Show) && m.hasDeletedLabelRoom(1) {
		m.updateLabelPins(s.Show)
		m.addDeletedLabel(binding.selectKey(true), &binding)
		m.addDeletedLabel(binding.selectKey(false), &binding)
	}
}

// addDeletedLabel replaces the oldest entry if the table is full.
func (m *Machine) addDeletedLabel(key labelBinding, binding *labelBinding) {
	lastIndex := m.lastDeletedLabel.mutate(0)
	if count := m.deletedLabels.getEntryCount(); count == len(m.deletedLabels.entries.elements)-1 {
		m.deletedLabels.remove(*lastIndex%uint32(count) + 1)
	}
	index, entry := m.deletedLabels.insert(m.hashBindingKey(&key))
	*lastIndex, *entry = index, *binding
}

// findDeletedLabel returns the zero value unless a kept binding has key, a result of selectKey(isByLabel).
func (m *Machine) findDeletedLabel(key labelBinding, isByLabel bool) labelBinding {
	index := m.deletedLabels.findFirst(m.hashBindingKey(&key))
	for index != 0 && m.deletedLabels.entries.get(index).selectKey(isByLabel) != key {
		index = m.deletedLabels.findNext(index)
	}
	return *m.deletedLabels.entries.get(index)
}
