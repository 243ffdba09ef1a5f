package packlognode_test

import (
	"testing"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/statestore"
)

// rangeWritingMachine writes its sum through GetRange.
type rangeWritingMachine struct{ *sumMachine }

func (m rangeWritingMachine) ApplyBatch(batch packlog.Batch, results []byte) {
	m.sum.GetRange(0, 1)[0] += uint64(batch.Events[0])
	results[sumOffset] = uint8(m.sum.Get(0))
}

func TestWriteThroughGetRangeSurvivesARestart(t *testing.T) {
	t.Parallel()
	f := newFixture(t, wrapMachine(func(base *sumMachine, _ *statestore.Store) packlog.StateMachine {
		return rangeWritingMachine{base}
	}))
	client := f.bootstrapAndConnect()
	f.submitAmount(client, 5)
	f.restartAtCheckpoint(f.application)
	requireEqual(t, "the sum", f.submitAmount(client, 1)[sumOffset], 6)
}
