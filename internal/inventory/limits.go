package inventory

import "cmp"

// Limits bounds the state. It affects results, so all replicas of a cluster need the same
// values. A zero field selects its default. Limits reserve address space, not memory.
type Limits struct {
	// MaxSeatCount bounds the seats of all seated sections. A section that grows beyond its
	// allocation counts again. The default is 2^25, and the largest value is 2^30.
	MaxSeatCount int
	// MaxSectionCount bounds the sections, and separately the shows. The default is
	// MaxSeatCount/16, between 64 and 2^20.
	MaxSectionCount int
	// MaxTicketCount bounds the held and sold seats, in pools too. The default is MaxSeatCount.
	MaxTicketCount int
	// MaxExpiredTicketCount bounds the remembered expired holds. Beyond it a hold is forgotten
	// when it expires. The default is MaxTicketCount, at most 2^21.
	MaxExpiredTicketCount int
	// ExpiredRetentionSeconds is how long an expired hold is remembered. The default is 3600.
	ExpiredRetentionSeconds int
	// SweepBudget is the number of tickets that BeginPrepare examines for expiry, in addition to
	// a share that is proportional to the previous prepare. The default is 2048.
	SweepBudget int
}

// ApplyDefaults returns the limits with every zero field replaced by its default.
func (limits Limits) ApplyDefaults() Limits {
	limits.MaxSeatCount = cmp.Or(limits.MaxSeatCount, 1<<25)
	limits.MaxSectionCount = cmp.Or(limits.MaxSectionCount, min(max(limits.MaxSeatCount/16, 64), 1<<20))
	limits.MaxTicketCount = cmp.Or(limits.MaxTicketCount, limits.MaxSeatCount)
	limits.MaxExpiredTicketCount = cmp.Or(limits.MaxExpiredTicketCount, min(limits.MaxTicketCount, 1<<21))
	limits.ExpiredRetentionSeconds = cmp.Or(limits.ExpiredRetentionSeconds, 3600)
	limits.SweepBudget = cmp.Or(limits.SweepBudget, 2048)
	return limits
}
