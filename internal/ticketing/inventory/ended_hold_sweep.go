package inventory

// A sweep visits the pages of Machine.endedHolds in descending order, and frees the records that have expired or
// may be forgotten (ended_hold_dates.go). Its budget has the steps of deletion.go.

const (
	// fullSweepIntervalSeconds is the time between sweeps while the table must forget records.
	fullSweepIntervalSeconds = 4
	stepsPerSweptPage        = bucketsPerPage * recordsPerBucket
	// sweepStepsPerNewHold keeps the sweep ahead of any sustained rate of holds.
	sweepStepsPerNewHold = 2 * stepsPerRemoval
)

// getEndedHoldSweepTime returns the Unix second from which sweepEndedHolds has work, or 0.
func (m *Machine) getEndedHoldSweepTime() uint32 {
	switch header := m.endedHolds.header.get(0); {
	case header.LastSweepPage != 0:
		return 1
	case header.NextSweepTime == 0:
		return 0
	case m.countExcessRecords() > 0 && m.isReserveInUse():
		return header.SweepStartTime + 1
	case m.countExcessRecords() > 0:
		return header.SweepStartTime + fullSweepIntervalSeconds
	default:
		return max(header.NextSweepTime, header.SweepStartTime+m.endedHolds.retentionSeconds/60+1)
	}
}

// sweepEndedHolds precedes sweepExpired, which resets NewHoldCount.
func (m *Machine) sweepEndedHolds() {
	if !isAtOrBefore(m.getEndedHoldSweepTime(), m.now) {
		return
	}
	t := &m.endedHolds
	header := t.header.mutate(0)
	if header.LastSweepPage == 0 {
		header.SweepStartTime, header.LastSweepPage, header.NextSweepTime = m.now, header.PageEnd, 0
		m.advanceForgottenDate()
	}
	budget := m.limits.SweepBudget*stepsPerSweepUnit + int(m.header.get(0).NewHoldCount)*sweepStepsPerNewHold
	for ; budget > 0 && header.LastSweepPage != 0; header.LastSweepPage-- {
		budget--
		description := t.pages.get(header.LastSweepPage)
		if description.EarliestExpiry == 0 {
			continue
		}
		if forgets := m.isPartitionForgotten(description.Partition); forgets || description.EarliestExpiry <= m.now {
			budget -= m.sweepEndedHoldPage(header.LastSweepPage, forgets)
		}
		if description.EarliestExpiry != 0 {
			t.scheduleSweep(description.EarliestExpiry)
		}
	}
}

// sweepEndedHoldPage frees the expired records, and if forgets is set the forgettable ones of absent reservations.
func (m *Machine) sweepEndedHoldPage(page uint32, forgets bool) (stepCount int) {
	t := &m.endedHolds
	partition, earliestExpiry := t.pages.get(page).Partition, m.now+t.retentionSeconds
	if forgets {
		m.prefetchPageReservations(page)
	}
	for index := page * recordsPerPage; index < (page+1)*recordsPerPage; index++ {
		if !t.isRecordUsed(index) {
			continue
		}
		record := t.records.get(index)
		if record.Expiry == expiryOfMarker {
			record = t.records.get(t.findExact(partition, record.ReservationHash, spillMarkerKey))
		}
		isNeeded := record.Expiry > m.now
		if isNeeded && forgets && record.Key&keyIsForgettable != 0 {
			stepCount += stepsPerRemoval / 2
			isNeeded = m.reservations.findFirst(record.ReservationHash) != 0
		}
		if isNeeded {
			earliestExpiry = min(earliestExpiry, record.Expiry)
		} else {
			t.countRecord(partition, t.records.get(index).Key, -1)
			t.setTag(index, 0)
		}
	}
	t.pages.mutate(page).EarliestExpiry = earliestExpiry
	if t.mergeSibling(page) {
		stepCount += m.sweepEndedHoldPage(page, forgets)
	} else {
		t.releaseIfEmptyRoot(page)
	}
	return stepCount + stepsPerSweptPage
}

// prefetchPageReservations overlaps the cache misses of the lookups that decide which records of page are forgotten.
func (m *Machine) prefetchPageReservations(page uint32) {
	t, reservations := &m.endedHolds, &m.reservations
	indexes := m.sweptIndexes[:0]
	for index := page * recordsPerPage; index < (page+1)*recordsPerPage; index++ {
		if t.isRecordUsed(index) {
			indexes = append(indexes, reservations.getBucket(t.records.get(index).ReservationHash))
		}
	}
	reservations.buckets.prefetchAll(indexes)
	for offset, bucket := range indexes {
		indexes[offset] = *reservations.buckets.get(bucket)
	}
	reservations.nodes.prefetchAll(indexes)
}
