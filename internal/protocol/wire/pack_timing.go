package wire

import (
	"fmt"
	"time"
)

// PackTiming is the time that a pack has spent at the primary. Its frame precedes the pack's result.
type PackTiming struct {
	// The fields are those of the metrics.Stage with the same name.
	PrepareWait, Sync, Execution, CPUWait time.Duration
}

// GetTotal returns the time from the arrival of the pack to its result.
func (t PackTiming) GetTotal() time.Duration { return t.PrepareWait + t.Sync + t.Execution }

const packTimingSize = 32

// AppendPackTiming appends timing as a whole frame.
func AppendPackTiming(buffer []byte, timing PackTiming) []byte {
	return appendUint64s(AppendLinkFrameHeader(buffer, LinkFrameTiming, packTimingSize),
		uint64(timing.PrepareWait), uint64(timing.Sync), uint64(timing.Execution), uint64(timing.CPUWait))
}

// ParsePackTiming parses the payload of a LinkFrameTiming.
func ParsePackTiming(payload []byte) (PackTiming, error) {
	if len(payload) != packTimingSize {
		return PackTiming{}, fmt.Errorf("pack timing has %d bytes, expected %d", len(payload), packTimingSize)
	}
	input := cursor(payload)
	readDuration := func() time.Duration { return time.Duration(min(input.readUint64(), uint64(time.Hour))) }
	return PackTiming{
		PrepareWait: readDuration(), Sync: readDuration(), Execution: readDuration(), CPUWait: readDuration(),
	}, nil
}
