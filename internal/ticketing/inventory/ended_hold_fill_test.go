package inventory

import (
	"math/rand/v2"
	"testing"
)

func TestEndedHoldPagesAreEquallyFullAtEachSize(t *testing.T) {
	const minRecordCount, maxRecordCount, minFill = 20_000, 90_000, 0.6
	h := newHarness(t, Limits{MaxSeatCount: 1024, MaxEndedHoldCount: 1 << 18})
	m, random := h.machine, rand.New(rand.NewPCG(1, 1))
	for recordCount := 1; recordCount <= maxRecordCount; recordCount++ {
		value := recordValue{Value: 1, Expiry: m.now + m.endedHolds.retentionSeconds}
		m.endedHolds.updateRecord(&recordOwner{hash: random.Uint32()}, minRecordKey, 0, value, m.now)
		fill := float64(recordCount) / float64(m.endedHolds.header.get(0).PageEnd*recordsPerPage)
		if recordCount >= minRecordCount && fill < minFill {
			t.Fatalf("%d records fill %.2f of their pages, expected at least %v", recordCount, fill, minFill)
		}
	}
}
