package wire

import (
	"math"
	"time"
)

// PrepareClock relates the logged time of a prepare to other clocks. Logged time measures elapsed time, and
// decides every timeout. Calendar time is what users see. The prepares of release 0.1 have the zero value.
type PrepareClock struct {
	// CalendarOffset is calendar time minus logged time, in seconds.
	CalendarOffset CalendarOffset
	// WallClockLead is an upper bound of the wall clocks of a majority, minus calendar time.
	WallClockLead time.Duration
	// BootID identifies the monotonic clock of the primary, and Monotonic is its value.
	BootID    uint64
	Monotonic time.Duration
	// CalendarStep is zero before RulesVersion2.
	CalendarStep CalendarStep
}

// CalendarStep describes how a prepare's CalendarOffset differs from its parent's.
type CalendarStep struct {
	Seconds CalendarOffset
	// Cause is 0 in a prepare without a step. A step may have 0 Seconds.
	Cause StepCause
}

// StepCause says why calendar time was set to the wall clocks.
type StepCause uint8

const (
	// StepUncountedGap follows an outage that logged time omits. It lasted for Seconds if the wall clocks are right.
	// If Seconds is not positive, they are wrong, and its length is unknown.
	StepUncountedGap StepCause = iota + 1
	// StepCorrection is the operator's statement that the wall clocks are right.
	StepCorrection
)

// CalendarOffset converts logged time to calendar time. It counts seconds, as expiry times do.
type CalendarOffset int64

// ConvertTimestamp converts a time in Unix nanoseconds.
func (o CalendarOffset) ConvertTimestamp(timestamp int64) int64 {
	return timestamp + int64(o)*int64(time.Second)
}

// ConvertExpiry converts a time in Unix seconds. It keeps 0, which means no expiry.
func (o CalendarOffset) ConvertExpiry(expiry uint32) uint32 {
	if expiry == 0 {
		return 0
	}
	return uint32(min(max(int64(expiry)+int64(o), 1), math.MaxUint32))
}

// GetCalendarTime returns the time of the prepare that users see, in Unix nanoseconds.
func (h *PrepareHeader) GetCalendarTime() int64 {
	return h.CalendarOffset.ConvertTimestamp(h.Timestamp)
}

func appendPrepareClock(buffer []byte, clock *PrepareClock) []byte {
	buffer = appendUint64s(buffer,
		uint64(clock.CalendarOffset), uint64(clock.WallClockLead), clock.BootID, uint64(clock.Monotonic))
	return append(appendUint64s(buffer, uint64(clock.CalendarStep.Seconds)), uint8(clock.CalendarStep.Cause))
}

func (c *cursor) readPrepareClock() PrepareClock {
	return PrepareClock{
		CalendarOffset: CalendarOffset(c.readUint64()),
		WallClockLead:  time.Duration(c.readUint64()),
		BootID:         c.readUint64(),
		Monotonic:      time.Duration(c.readUint64()),
		CalendarStep:   CalendarStep{Seconds: CalendarOffset(c.readUint64()), Cause: StepCause(c.readUint8())},
	}
}
