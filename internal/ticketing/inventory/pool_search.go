package inventory

import (
	"cmp"
	"slices"

	"github.com/palomar-seats/packlog/reservation"
)

// With ruleSearchedPools, a hold in a show that finds no block in a seated section continues in the show's pools. Its
// tickets there belong to its order line like seats. See journal/10042-pools-in-a-show-search.md.

// indexedPools is the part of an indexedShow for its pools. It has no counts, which each pool keeps itself.
type indexedPools struct {
	members []indexedPool // In ascending order of section ID.
	// levels is the union of the members' levels, by indexedPool.accessibleBit.
	levels [2]uint64
}

type indexedPool struct {
	levels           uint64 // The bits of showSearch.levels that select the pool.
	id, sectionIndex uint32
	accessibleBit    uint32
}

func getAccessibleBit(code reservation.ClassCode) uint32 {
	return toBit(code&reservation.ClassAccessible != 0)
}

func (m *Machine) buildIndexedPools(showIndex uint32) (pools indexedPools) {
	for sectionIndex := range m.iterateSections(showIndex) {
		if s := m.sections.get(sectionIndex); s.IsPool {
			pool := indexedPool{
				levels: 1 | 1<<s.PoolClass.GetPriceLevelNumber(), id: uint32(s.Key), sectionIndex: sectionIndex,
				accessibleBit: getAccessibleBit(s.PoolClass),
			}
			pools.members = append(pools.members, pool)
			pools.levels[pool.accessibleBit] |= pool.levels
		}
	}
	slices.SortFunc(pools.members, func(first, second indexedPool) int { return cmp.Compare(first.id, second.id) })
	return pools
}

// hasClass reports whether a pool has the accessibility of code and one of the levels of a showSearch.
func (pools *indexedPools) hasClass(code reservation.ClassCode, levels uint64) bool {
	return pools.levels[getAccessibleBit(code)]&levels != 0
}

// selectPools returns the pools of a selection. No pool is in a group.
func (m *Machine) selectPools(indexed *indexedShow, selection *sectionSelection) []indexedPool {
	members := indexed.pools.members
	switch {
	case !m.hasRule(ruleSearchedPools) || selection.ordering == orderingByGroup:
		return nil
	case selection.ordering == orderingByRank:
		return members
	}
	compareID := func(pool indexedPool, id uint64) int { return cmp.Compare(uint64(pool.id), id) }
	first, _ := slices.BinarySearchFunc(members, selection.firstKey, compareID)
	end, _ := slices.BinarySearchFunc(members, selection.lastKey+1, compareID)
	return members[first:end]
}

// holdInPools follows a search that has found no block. It enters the section of its result.
func (m *Machine) holdInPools(
	hold *reservation.Event, result *reservation.Result, indexed *indexedShow, search *showSearch,
) reservation.Status {
	rejection := search.rejected.getRejection(search.quantity)
	if !indexed.pools.hasClass(search.class, search.levels) {
		return rejection
	}
	allocation := search.class.GetAllocationNumber()
	for _, pool := range m.selectPools(indexed, &search.selection) {
		m.work.scanWork += workPerSection
		if pool.levels&search.levels == 0 || pool.accessibleBit != getAccessibleBit(search.class) {
			continue
		}
		s := m.enterSection(hold, pool.sectionIndex)
		m.refreshSection(pool.sectionIndex)
		counts := m.countPoolAllocation(s, allocation)
		if counts.Free < uint32(hold.Quantity) {
			if counts.Free+counts.Held >= uint32(hold.Quantity) {
				rejection = reservation.StatusTemporarilyHeld
			}
			continue
		}
		firstSeat, isFound := m.findUnusedTickets(&hold.ReservationID, s, 0, hold.Quantity)
		if !isFound {
			return reservation.StatusReservationFull
		}
		order := holdOrder{origin: uint16(hold.Seat + 1), allocation: allocation}
		return m.createHolds(hold, result, s, firstSeat, &order)
	}
	return rejection
}
