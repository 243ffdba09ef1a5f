package inventory

import (
	"cmp"

	"github.com/palomar-seats/packlog/reservation"
)

const (
	maxExpiredTicketCount = 1 << 21
	defaultEndedHoldCount = 1 << 26
	// wideEndedHoldCount replaces that default with ruleWideUpdateHash, which gives a cancellation a third record.
	wideEndedHoldCount    = defaultEndedHoldCount * 3 / 2
	endedHoldCountCeiling = 1 << 28
)

// Limits bounds the state until a logged event raises a limit. It affects results, so all replicas of a cluster need
// the same values. A zero field selects its default. Limits reserve address space, not memory.
type Limits struct {
	// MaxSeatCount bounds the capacity of all seated sections. The default is 2^25, and the largest
	// value is 2^30.
	MaxSeatCount int
	// SeatCountCeiling is the highest value to which MaxSeatCount can be raised, and determines the
	// ceilings of the other tables. By default no limit can be raised. See [GetSeatCountCeiling].
	SeatCountCeiling int
	// MaxSectionCount bounds the sections, and separately the shows. The default is
	// MaxSeatCount/16, between 64 and 2^20.
	MaxSectionCount int
	// MaxTicketCount bounds the held and sold seats, in pools too. The default is MaxSeatCount.
	MaxTicketCount int
	// MaxExpiredTicketCount is the number of expired holds that do not count as tickets. The default is
	// MaxTicketCount, at most 2^21. Before wire.RulesVersion3, further holds are forgotten when they expire. From it
	// on, a SeatCountCeiling raises the number to 2^21.
	MaxExpiredTicketCount int
	// MaxEndedHoldCount bounds the records of ended holds. The default is 2^26 with a SeatCountCeiling, and otherwise
	// twice MaxTicketCount, between 2^13 and 2^26. See wideEndedHoldCount.
	MaxEndedHoldCount int
	// ExpiredRetentionSeconds is how long an ended hold is remembered. The default and largest value is 3600.
	ExpiredRetentionSeconds int
	// SweepBudget scales the background work of each prepare; see computeSweepBudget. The default is 2048.
	SweepBudget int
}

// ApplyDefaults returns the limits with every zero field replaced by its default.
func (limits Limits) ApplyDefaults() Limits {
	limits.MaxSeatCount = cmp.Or(limits.MaxSeatCount, 1<<25)
	limits.MaxSectionCount = cmp.Or(limits.MaxSectionCount, getDefaultSectionCount(limits.MaxSeatCount))
	limits.MaxTicketCount = cmp.Or(limits.MaxTicketCount, limits.MaxSeatCount)
	limits.MaxExpiredTicketCount = cmp.Or(limits.MaxExpiredTicketCount,
		min(limits.MaxTicketCount, maxExpiredTicketCount))
	if limits.SeatCountCeiling == 0 {
		limits.MaxEndedHoldCount = cmp.Or(limits.MaxEndedHoldCount,
			min(max(2*limits.MaxTicketCount, 1<<13), defaultEndedHoldCount))
	}
	limits.MaxEndedHoldCount = cmp.Or(limits.MaxEndedHoldCount, defaultEndedHoldCount)
	limits.ExpiredRetentionSeconds = cmp.Or(limits.ExpiredRetentionSeconds, 3600)
	limits.SweepBudget = cmp.Or(limits.SweepBudget, 2048)
	return limits
}

func getDefaultSectionCount(seatCount int) int { return min(max(seatCount/16, 64), 1<<20) }

// GetSeatCountCeiling returns the Limits.SeatCountCeiling of a cluster. Each seat of it reserves about
// 500 bytes of address space. It determines the layout of checkpoints, so it never changes.
func GetSeatCountCeiling(maxSeatCount int) int { return min(max(4*maxSeatCount, 1<<28), 1<<30) }

// getSectionIndexCount returns the length of state.sectionIndexes.
func (limits *Limits) getSectionIndexCount() int {
	return limits.MaxSectionCount*sectionIndexesPerSection + 2*reservation.MaxSectionID
}
