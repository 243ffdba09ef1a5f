package inventory

import "github.com/palomar-seats/packlog/reservation"

// A reservation ID that is a UUIDv7 has a date. A record is forgettable if it expires at most maxDateAgeSeconds after
// that date. A full table frees the forgettable records of the oldest dates, except those of existing reservations. It
// then creates no reservation with such a date until the date is maxDateAgeSeconds old. So an existing reservation has
// all of its records, and no event needs a forgotten one.

const (
	// minForgottenAgeSeconds is the age of a date below which no record is forgotten, unless the table is full
	// and would refuse every hold. Then minForcedAgeSeconds applies.
	minForgottenAgeSeconds = 5 * 60
	minForcedAgeSeconds    = 30
	maxDateAgeSeconds      = 2 * 60 * 60
	// maxDateLeadSeconds is the lead of a client's clock up to which its records are forgettable.
	maxDateLeadSeconds = 10 * 60
)

// This declaration compiles only if no two dates of forgettable records share a partition.
const _ uint = 1<<dateRingBitCount - 2<<maxPeriodBitCount - maxDateAgeSeconds - maxDateLeadSeconds

// endedHoldDates is part of the checkpoint format. Dates are in Unix seconds of calendar time.
type endedHoldDates struct {
	// Offset converts logged time to dates. It follows the calendar offset only while no forgettable record is valid.
	Offset int64
	// ForgottenBefore is the date before which records may be forgotten, or 0.
	ForgottenBefore int64
	// RefusalEnd is the logged second until which a forgotten record would have been valid.
	RefusalEnd int64
}

func (m *Machine) getCurrentDate() int64 { return int64(m.now) + m.currentDates.Offset }

// followCalendarOffset runs before the events of each prepare.
func (m *Machine) followCalendarOffset() {
	if dates := m.endedHoldDates.get(0); dates.Offset != int64(m.calendarOffset) && dates.RefusalEnd <= int64(m.now) &&
		m.endedHolds.header.get(0).Counts.ForgettableCount == 0 {
		*m.endedHoldDates.mutate(0) = endedHoldDates{Offset: int64(m.calendarOffset)}
	}
}

// getDate returns the date of a UUIDv7 before the year 2106.
func getDate(id *reservation.ID) (date int64, isDated bool) {
	milliseconds, isDated := id.GetUnixMilliseconds()
	return milliseconds / 1000, isDated && milliseconds < 1000<<32
}

// findRecordOwner returns the location of the records of reservation id. It depends only on id and on the seeds.
func (m *Machine) findRecordOwner(id *reservation.ID) (owner recordOwner) {
	m.locateRecords(&owner, id)
	return owner
}

// locateRecords is findRecordOwner without a copy of the zero owner.
func (m *Machine) locateRecords(owner *recordOwner, id *reservation.ID) {
	owner.hash, owner.partition, owner.keySeed = m.hashReservation(id), m.findPartition(id), m.hashRecordOwner(id)
	date, isDated := getDate(id)
	if age := m.getCurrentDate() - date; isDated && age >= -maxDateLeadSeconds && age < maxDateAgeSeconds {
		owner.forgettableExpiry = m.now + uint32(maxDateAgeSeconds-age)
		owner.hasCurrentDate = age >= -minForcedAgeSeconds && age < minForgottenAgeSeconds
	}
}

func (m *Machine) findPartition(id *reservation.ID) uint16 {
	t := &m.endedHolds
	if date, isDated := getDate(id); isDated {
		return uint16(t.getDatedPartition(date >> (t.periodBitCount % 64)))
	}
	return uint16(t.datedCount + uint32(m.hashRecordOwner(id)>>32)&(t.datedCount/datedPerUndatedPartition-1))
}

// mayBeForgotten reports whether the table may lack a record of reservation id, which does not exist.
func (m *Machine) mayBeForgotten(id *reservation.ID) bool {
	date, isDated := getDate(id)
	return isDated && date < m.currentDates.ForgottenBefore && m.getCurrentDate()-date < maxDateAgeSeconds
}

func (t *endedHoldTable) getDatedPartition(period int64) uint32 {
	return uint32(period) & (t.datedCount - 1)
}

// getLatestPeriod returns the period of the latest date of a forgettable record.
func (m *Machine) getLatestPeriod() int64 {
	return (m.getCurrentDate() + maxDateLeadSeconds) >> m.endedHolds.periodBitCount
}

// isPartitionForgotten reports whether the partition has forgettable records, and the valid ones are dated before
// ForgottenBefore.
func (m *Machine) isPartitionForgotten(partition uint16) bool {
	period := m.getLatestPeriod()
	period -= int64(m.endedHolds.getDatedPartition(period - int64(partition)))
	forgottenBefore := m.endedHoldDates.get(0).ForgottenBefore
	return forgottenBefore != 0 && period<<m.endedHolds.periodBitCount < forgottenBefore &&
		m.endedHolds.partitions.get(uint32(partition)).Counts.ForgettableCount != 0
}

// countExcessRecords returns a positive number if the table must forget that many records. Forgettable records may
// use half of the limit, and less if the other records need the room.
func (m *Machine) countExcessRecords() int64 {
	counts, limit := m.endedHolds.header.get(0).Counts, int64(m.tableLimits[reservation.TableEndedHolds])
	excessCount := max(int64(counts.ForgettableCount)-limit/2, int64(counts.RecordCount)-limit*3/4)
	return min(excessCount, int64(counts.ForgettableCount))
}

// advanceForgottenDate starts a sweep. It selects the oldest partitions that have countExcessRecords.
func (m *Machine) advanceForgottenDate() {
	if m.reservationSeed.get(0).LastUnmovedReservation != 0 {
		return // sweepEndedHoldPage would not find every existing reservation.
	}
	excessCount, date := m.countExcessRecords(), min(m.getCurrentDate(), int64(m.now)+int64(m.calendarOffset))
	forcedCount := int64(m.countRecords()) - int64(m.tableLimits[reservation.TableEndedHolds])
	for period := m.getLatestPeriod() - int64(m.endedHolds.datedCount) + 1; excessCount > 0; period++ {
		periodEnd := (period + 1) << m.endedHolds.periodBitCount
		if periodEnd > date-minForgottenAgeSeconds && forcedCount <= 0 || periodEnd > date-minForcedAgeSeconds {
			return
		}
		count := m.endedHolds.partitions.get(m.endedHolds.getDatedPartition(period)).Counts.ForgettableCount
		forcedCount -= int64(count)
		if excessCount -= int64(count); count != 0 && periodEnd > m.endedHoldDates.get(0).ForgottenBefore {
			dates := m.endedHoldDates.mutate(0)
			dates.ForgottenBefore, dates.RefusalEnd = periodEnd, periodEnd+maxDateAgeSeconds-dates.Offset
			m.copyEndedHoldConstants()
		}
	}
}
