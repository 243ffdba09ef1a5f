package inventory

import "github.com/palomar-seats/packlog/reservation"

// A deleted show is gone at once for every rule: findShow no longer returns it, and a reservation
// drops its tickets when it is next read (findRefreshedReservation). Its records are freed by passes
// that BeginPrepare advances within a budget. A pass frees the tickets and the tombstones first,
// because they refer to the indexes of sections and shows, which are reused afterwards.

// The budget of a pass counts steps. A step reads about one cache line in sequence.
const (
	stepsPerRemoval = 8 // The removal of a record from a hash table misses the CPU cache.
	stepsPerGroup   = 12
	// stepsPerSweepUnit converts Limits.SweepBudget into the steps of each prepare.
	stepsPerSweepUnit = 4
	// Further steps for each new record keep the passes ahead of continuous imports and sales.
	stepsPerNewSection = 8 * stepsPerRemoval // Also per new show.
	stepsPerNewLabel   = 2 * stepsPerRemoval
	stepsPerNewHold    = stepsPerRemoval
)

func (m *Machine) deleteShow(event *reservation.Event) reservation.Status {
	if event.Value > 1 {
		return reservation.StatusInvalidValue
	}
	index := m.findShow(event.Show)
	if index == 0 {
		return reservation.StatusShowNotFound
	}
	isClosed := m.shows.entries.get(index).SaleState >= uint32(reservation.SaleClosed)
	if !isClosed && m.hasRule(ruleSafeDeletion) {
		return reservation.StatusSaleNotClosed
	}
	if isForced := event.Value == 1; !isForced {
		if status := m.checkShowUnused(index); status != reservation.StatusOK {
			return status
		}
	}
	if m.hasRule(ruleSafeDeletion) {
		m.retireShowID(event.Show)
	}
	m.shows.entries.mutate(index).SaleState = 0
	// Hashing the entry by index keeps deleted shows out of the bucket that findShow searches for event.Show.
	m.shows.changeHash(index, m.hashKey(makeKey(1, index)))
	m.lastSection = 0

	capacity, extension := m.capacity.mutate(0), m.showExtensions.mutate(index)
	capacity.DeletionCount++
	capacity.SeatCount -= extension.SeatCount
	extension.NextDeleted, capacity.Reclamation.WaitingShow = capacity.Reclamation.WaitingShow, index
	return reservation.StatusOK
}

// retireShowID prevents another show with this ID. It is never rejected, because the show's own entry of
// reservation.TableShows is about to be freed.
func (m *Machine) retireShowID(id uint32) {
	m.removeID(showIDs, id)
	if m.getIDBits(deletedShowIDs, 0, id) == 0 {
		m.idHeader.mutate(0).DeletedNodeCount++
	}
	m.insertID(deletedShowIDs, id)
}

func (m *Machine) isShowDeleted(showIndex uint32) bool {
	return m.shows.entries.get(showIndex).SaleState == 0
}

// hasDeletedShows reports whether a ticket or a tombstone of a deleted show may exist.
func (m *Machine) hasDeletedShows() bool {
	pass := &m.capacity.get(0).Reclamation
	return pass.WaitingShow|pass.CurrentShow != 0
}

func (m *Machine) isReclamationDue() bool {
	return m.hasDeletedShows() || m.capacity.get(0).RetiredRangeCount != 0 || m.isDeferredShowDue()
}

// isTicketDeleted reports whether the ticket belongs to a deleted show and is neither free nor detached.
func (m *Machine) isTicketDeleted(t *ticket) bool {
	return t.Section != 0 && m.isShowDeleted(m.sections.get(t.Section).Show)
}

// reclaimTicket frees or detaches a ticket of a deleted show. It records no change: that of the show covers it.
func (m *Machine) reclaimTicket(index uint32) {
	t := m.tickets.mutate(index)
	var owner ticketOwner
	m.openOwner(&owner, t.Section, t.Reservation)
	m.preserveVersion1Sale(&owner, t)
	if t.State != reservation.SeatExpired {
		m.returnInventory(owner.section, index, t)
	}
	// A show ID outside deletedShowIDs can be reused, so a detached ticket could name a seat of another show.
	if t.State != reservation.SeatSold && m.containsID(deletedShowIDs, uint32(owner.section.Key>>32)) {
		m.detachTicket(&owner, index, t)
		return
	}
	m.deleteTicket(&owner, index, t)
}

// dropDeletedTickets reclaims the tickets that a reservation has in deleted shows.
func (m *Machine) dropDeletedTickets(id *reservation.ID) {
	for index := m.getFirstTicket(m.findReservation(id)); index != 0; {
		next := m.getNextTicket(index)
		if m.isTicketDeleted(m.tickets.get(index)) {
			m.reclaimTicket(index)
		}
		index = next
	}
}

func (m *Machine) addReclamationShare(stepCount uint32) {
	if m.isReclamationDue() {
		m.capacity.mutate(0).ReclamationShare += stepCount
	}
}

// reclaimDeleted frees a bounded number of records. It precedes sweepExpired, which resets NewHoldCount.
func (m *Machine) reclaimDeleted() {
	share := m.capacity.get(0).ReclamationShare
	if share != 0 {
		m.capacity.mutate(0).ReclamationShare = 0
	}
	budget := m.limits.SweepBudget*stepsPerSweepUnit + int(share) + int(m.header.get(0).NewHoldCount)*stepsPerNewHold
	for budget > 0 && m.isReclamationDue() {
		budget -= m.advanceReclamation(m.capacity.mutate(0))
	}
}

// advanceReclamation does the next unit of work and returns its steps.
func (m *Machine) advanceReclamation(capacity *capacityHeader) (stepCount int) {
	switch pass := &capacity.Reclamation; {
	case capacity.RetiredRangeCount != 0:
		return m.reclaimRetiredGroup(capacity)
	case pass.CurrentShow == 0 && m.isDeferredShowDue():
		m.resumeDeferredShows(pass)
		return 1
	case pass.CurrentShow == 0:
		*pass = reclamation{
			CurrentShow:   pass.WaitingShow,
			LastTicket:    m.header.get(0).TicketEnd,
			LastTombstone: m.tombstones.header.get(0).EntryEnd,
		}
		return 1
	case pass.LastTicket != 0:
		return m.reclaimLastTickets(pass)
	case pass.LastTombstone != 0:
		return m.reclaimLastTombstone(pass)
	case m.hasPinnedLabels(pass.CurrentShow) && !m.hasDeletedLabelRoom(groupSize):
		m.deferCurrentShow(pass)
		return stepsPerRemoval
	default:
		return m.reclaimFromShow(pass)
	}
}

func (m *Machine) reclaimRetiredGroup(capacity *capacityHeader) (stepCount int) {
	groups := m.retiredRanges.mutate(capacity.RetiredRangeCount - 1)
	m.releaseLastGroup(*groups)
	groups.Count--
	if groups.Count == 0 {
		*groups = groupRange{}
		capacity.RetiredRangeCount--
	}
	return stepsPerGroup
}

// reclaimLastTickets visits tickets up to the next one of a deleted show, and at most groupSize.
func (m *Machine) reclaimLastTickets(pass *reclamation) (stepCount int) {
	for ; pass.LastTicket != 0 && stepCount < groupSize; stepCount++ {
		index := pass.LastTicket
		pass.LastTicket--
		if m.isTicketDeleted(m.tickets.get(index)) {
			m.reclaimTicket(index)
			return stepCount + stepsPerRemoval
		}
	}
	return stepCount
}

func (m *Machine) reclaimLastTombstone(pass *reclamation) (stepCount int) {
	index := pass.LastTombstone
	pass.LastTombstone--
	switch entry := m.tombstones.entries.get(index); {
	case entry.Show == 0 || !m.isShowDeleted(entry.Show):
		return 1
	case m.outlastsItsShow(index):
		m.detachTombstone(index)
	default:
		m.deleteTombstone(index)
	}
	return stepsPerRemoval
}

// reclaimFromShow frees a part of the first show of the pass: its sparse sections, then the others
// from the highest ID, then the show.
func (m *Machine) reclaimFromShow(pass *reclamation) (stepCount int) {
	showIndex := pass.CurrentShow
	deleted, extension := m.shows.entries.mutate(showIndex), m.showExtensions.mutate(showIndex)
	switch {
	case extension.FirstSparseSection != 0:
		entry := *m.sparseSections.entries.get(extension.FirstSparseSection)
		if m.sections.get(entry.Section).SlotCount != 0 {
			return m.reclaimLastSeats(entry.Section)
		}
		m.reclaimSection(entry.Section)
		m.sparseSections.remove(extension.FirstSparseSection)
		extension.FirstSparseSection = entry.Next
		return 2 * stepsPerRemoval
	case min(deleted.SectionIDEnd, deleted.SectionIndexCount) != 0:
		return m.reclaimLastSectionIndex(deleted)
	default:
		pass.CurrentShow = extension.NextDeleted
		*extension = showExtension{}
		clearElement(&m.keyExpiries, showIndex)
		m.releaseSectionIndexes(deleted)
		nameStepCount := m.reclaimSaleSettings(showIndex)
		m.shows.remove(showIndex)
		return stepsPerRemoval + nameStepCount
	}
}

func (m *Machine) reclaimLastSectionIndex(deleted *show) (stepCount int) {
	id := min(deleted.SectionIDEnd, deleted.SectionIndexCount) - 1
	last := deleted.FirstSectionIndex + id
	if sectionIndex := *m.sectionIndexes.get(last); sectionIndex != 0 {
		if m.sections.get(sectionIndex).SlotCount != 0 {
			return m.reclaimLastSeats(sectionIndex)
		}
		m.reclaimSection(sectionIndex)
		*m.sectionIndexes.mutate(last) = 0
		stepCount += stepsPerRemoval
	}
	deleted.SectionIDEnd = id
	return stepCount + 1
}

// reclaimLastSeats frees the last slot group of a section, with its labels.
func (m *Machine) reclaimLastSeats(sectionIndex uint32) (stepCount int) {
	s := m.sections.mutate(sectionIndex)
	for _, labelIndex := range m.slotLabels.getRange(s.FirstSlot+s.SlotCount-groupSize, groupSize) {
		if labelIndex != 0 && labelIndex != stagedLabelIndex {
			m.reclaimLabel(s, labelIndex)
			stepCount += stepsPerRemoval
		}
	}
	m.releaseLastGroup(groupRange{First: s.FirstSlot / groupSize, Count: s.SlotCount / groupSize})
	m.countLargeSection(s, -1)
	s.SlotCount -= groupSize
	m.countLargeSection(s, 1)
	return stepCount + stepsPerGroup
}

// reclaimSection frees a section that has no slots.
func (m *Machine) reclaimSection(sectionIndex uint32) {
	s := m.sections.get(sectionIndex)
	if s.Label != 0 {
		m.reclaimLabel(s, s.Label)
	}
	m.removeID(getSectionIDs(s.Show), uint32(s.Key))
	for allocation := range iterateAllocations(m.sections.get(sectionIndex).AllocationMask) {
		m.poolAllocations.remove(m.findPoolAllocation(sectionIndex, allocation))
	}
	m.releaseSection(sectionIndex)
}
