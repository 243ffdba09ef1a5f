package packlogtest

import (
	"encoding/binary"
	"math/rand/v2"
	"time"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/statestore"
)

const sumsArrayID = 7

// adder adds event[1] to the sum with index event[0], and answers with the result of computeResult.
type adder struct {
	sums *statestore.Array[uint64]
	// computeResult is where a test injects its defect.
	computeResult func(machine *adder, key int) uint64 `statestore:",derived"`
	// field is outside the Store.
	field uint64         `statestore:",derived"`
	cache map[int]uint64 `statestore:",derived"`
}

func (m *adder) BeginPrepare(packlog.PrepareInfo)   {}
func (m *adder) GetNextDeadline() (time.Time, bool) { return time.Time{}, false }
func (m *adder) ReloadState()                       {}

func (m *adder) ApplyBatch(batch packlog.Batch, results []byte) {
	for index := range batch.GetEventCount() {
		event := batch.GetEvent(index)
		key := int(event[0]) % m.sums.GetLength()
		*m.sums.Mutate(key) += uint64(event[1])
		binary.LittleEndian.PutUint64(packlog.GetResult(results, index), m.computeResult(m, key))
	}
}

func (m *adder) getSum(key int) uint64 { return m.sums.Get(key) }

// newApplication returns an application of adders, each of which passes through wrap unless that is nil.
func newApplication(
	computeResult func(*adder, int) uint64, wrap func(*adder) packlog.StateMachine,
) *packlog.Application {
	return &packlog.Application{
		Name:          "adder",
		DefaultLimits: packlog.Limits{"sum_count": 4096},
		NewStateMachine: func(store *statestore.Store, limits packlog.Limits) (packlog.StateMachine, error) {
			sums := statestore.NewArray[uint64](store, sumsArrayID, int(limits["sum_count"]))
			machine := &adder{sums: sums, computeResult: computeResult, cache: map[int]uint64{}}
			if wrap != nil {
				return wrap(machine), nil
			}
			return machine, nil
		},
	}
}

const keyCount = 8

func generateEvent(random *rand.Rand, event []byte) {
	event[0], event[1] = byte(random.IntN(keyCount)), byte(1+random.IntN(9))
}
