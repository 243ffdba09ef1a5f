package replica

import "testing"

func TestCheckpointIsContestedUntilAMajorityHasItsHash(t *testing.T) {
	c := newStateComparison(0, 3)
	for _, step := range []struct {
		op          uint64
		hashes      string
		confirmedOp uint64
		isContested bool
	}{
		{5, "a??", 0, false},
		{5, "aa?", 5, false},
		{7, "ab?", 5, true},
		{9, "a??", 5, true},
		{9, "a?a", 9, false},
	} {
		c.reportHashes(step.op, step.hashes)
		if c.confirmedOp.Load() != step.confirmedOp || c.isContested.Load() != step.isContested {
			t.Fatalf("%+v: confirmedOp is %d, isContested is %t", step, c.confirmedOp.Load(), c.isContested.Load())
		}
	}
}
