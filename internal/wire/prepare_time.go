package wire

import (
	"math"
	"time"
)

// PrepareClock relates the logged time of a prepare to other clocks. Logged time measures elapsed time, and
// decides every timeout. Calendar time is what users see. The prepares of release 2d8a5a7 have the zero value.
type PrepareClock struct {
	// CalendarOffset is calendar time minus logged time, in seconds. A correction changes nothing else.
	CalendarOffset CalendarOffset
	// WallClockLead is an upper bound of the wall clocks of a majority, minus calendar time.
	WallClockLead time.Duration
	// BootID identifies the monotonic clock of the primary, and Monotonic is its value.
	BootID    uint64
	Monotonic time.Duration
}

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
	return appendUint64s(buffer,
		uint64(clock.CalendarOffset), uint64(clock.WallClockLead), clock.BootID, uint64(clock.Monotonic))
}

func (c *cursor) readPrepareClock() PrepareClock {
	return PrepareClock{
		CalendarOffset: CalendarOffset(c.readUint64()),
		WallClockLead:  time.Duration(c.readUint64()),
		BootID:         c.readUint64(),
		Monotonic:      time.Duration(c.readUint64()),
	}
}
