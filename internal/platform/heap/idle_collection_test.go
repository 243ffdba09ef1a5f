package heap

import (
	"runtime"
	"testing"
)

var garbage []byte

func TestIdleProcessCollectsTheGarbageOfABurst(t *testing.T) {
	const ballastSize = 128 << 20
	defer runtime.KeepAlive(make([]byte, ballastSize))
	runtime.GC()
	previous := takeSample(0)
	for _, step := range []struct {
		name          string
		run           func()
		eventCount    uint64
		isDueExpected bool
	}{
		{"no garbage", func() {}, 0, false},
		{"handshakes", func() { garbage = make([]byte, ballastSize/3) }, 0, false},
		{"sale", func() { garbage = make([]byte, 1<<20) }, maxIdleEventCount + 1, false},
		{"idle", func() { garbage = make([]byte, 1<<20) }, maxIdleEventCount, true},
		{"collection", runtime.GC, 0, false},
		{"after the collection", func() { garbage = make([]byte, len(garbage)) }, 0, false},
	} {
		step.run()
		current := takeSample(previous.eventCount + step.eventCount)
		if isDue := isCollectionDue(previous, current); isDue != step.isDueExpected {
			t.Errorf("%s: isCollectionDue(%+v, %+v) is %t", step.name, previous, current, isDue)
		}
		previous = current
	}
}
