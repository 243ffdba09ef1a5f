package eventloop

import (
	"testing"
	"time"
)

func TestInputDelayOfASaturatedLoopIsThatOfItsBacklog(t *testing.T) {
	const pollInterval, pollsPerBacklog = 5 * time.Millisecond, 4
	loop := createLoop(t)
	defer loop.Close()
	meter := &loop.delays
	for index := 1; index <= 100; index++ {
		now := time.Duration(index) * pollInterval
		meter.observePoll(now, 0, false, now-pollInterval)
		if index%pollsPerBacklog == 0 {
			meter.observeMarker()
		}
		meter.sendMarker(now, loop.wakeFD)
	}
	if expected := 2 * pollsPerBacklog * pollInterval; meter.input != expected {
		t.Fatalf("input delay is %s after 100 saturated polls, expected %s", meter.input, expected)
	}
}
