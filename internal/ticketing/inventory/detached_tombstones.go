package inventory

import (
	"time"

	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/statestore"
)

// A redelivered operation on a whole reservation can reach seats in any show. So a deleted show leaves each
// operation tombstone that is within reservation.OperationRetentionDays as a detached tombstone, whose show index
// is 0. One sweep per day frees the overdue ones, which exclude keyPermanentOperation.
// See journal/bugs/321-identities-outlast-their-show.md.

const (
	tombstoneSweepArrayID = 171
	secondsPerDay         = 24 * 60 * 60
)

// tombstoneSweep is part of the checkpoint format. It is zero until the first tombstone is detached.
type tombstoneSweep struct {
	StartDay      uint32 // Of the latest sweep, in days since the Unix epoch.
	LastTombstone uint32 // The highest index that the sweep has not visited, or 0.
}

func newTombstoneSweepTable(store *statestore.Store, undo *undoLog) table[tombstoneSweep] {
	return newTable[tombstoneSweep](&tableFactory{store: store, undo: undo, lastID: tombstoneSweepArrayID - 1}, 1)
}

func (m *Machine) getDay() uint32 { return m.now / secondsPerDay }

func (m *Machine) getDetachedTombstoneCount() uint32 { return *m.tombstoneCounts.get(0) }

// outlastsItsShow reports whether the tombstone is valid even if its show is deleted. One of wire.RulesVersion2
// does not say whether its event named a show, so rulePermanentIdentity keeps all of those.
func (m *Machine) outlastsItsShow(index uint32) bool {
	entry := m.tombstones.entries.get(index)
	return entry.isOperation() && (m.getDay() <= entry.Key-keyOperations+reservation.OperationRetentionDays ||
		m.hasRule(rulePermanentIdentity) && m.getChainContext(index) == 0)
}

func (m *Machine) detachTombstone(index uint32) {
	entry := m.tombstones.entries.mutate(index)
	*m.tombstoneCounts.mutate(entry.Show)--
	*m.tombstoneCounts.mutate(0)++
	entry.Show = 0
}

// getTombstoneSweepTime returns the time, in Unix nanoseconds, from which sweepDetachedTombstones has work, or 0.
func (m *Machine) getTombstoneSweepTime() int64 {
	switch sweep := m.tombstoneSweep.get(0); {
	case sweep.LastTombstone != 0:
		return 1
	case m.getDetachedTombstoneCount() == 0:
		return 0
	default:
		return int64(sweep.StartDay+1) * secondsPerDay * int64(time.Second)
	}
}

// sweepDetachedTombstones visits a bounded number of tombstones.
func (m *Machine) sweepDetachedTombstones() {
	if sweepTime := m.getTombstoneSweepTime(); sweepTime == 0 || sweepTime > int64(m.now)*int64(time.Second) {
		return
	}
	sweep := m.tombstoneSweep.mutate(0)
	if sweep.LastTombstone == 0 {
		*sweep = tombstoneSweep{StartDay: m.getDay(), LastTombstone: m.tombstones.header.get(0).EntryEnd}
	}
	for budget := m.limits.SweepBudget * stepsPerSweepUnit; budget > 0 && sweep.LastTombstone != 0; budget-- {
		entry := m.tombstones.entries.get(sweep.LastTombstone)
		if entry.Show == 0 && entry.isOperation() && !m.outlastsItsShow(sweep.LastTombstone) {
			m.deleteTombstone(sweep.LastTombstone)
			budget -= stepsPerRemoval
		}
		sweep.LastTombstone--
	}
}
