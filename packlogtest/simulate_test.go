package packlogtest

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"testing"
	"time"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/statestore"
)

// compilingAdder gets results that do not start as zeros, and writes only 8 bytes of each.
type compilingAdder struct{ *adder }

func (compilingAdder) CompileBatch(commands, events []byte) []byte {
	return append(commands, events...)
}

// recordingAdder stores in adder.field whether it records.
type recordingAdder struct{ *adder }

func (m recordingAdder) SwapChanges([]byte) []byte { return nil }

func (m recordingAdder) SetChangeRecording(isRecording bool) {
	m.field = 0
	if isRecording {
		m.field = 1
	}
}

type randomRecorder struct{ recordingAdder }

func (randomRecorder) SwapChanges([]byte) []byte {
	return binary.LittleEndian.AppendUint64(make([]byte, packlog.EventSize-8), rand.Uint64())
}

type wallClockDeadliner struct{ *adder }

func (wallClockDeadliner) GetNextDeadline() (time.Time, bool) {
	return time.Now().AddDate(100, 0, 0), true
}

// listingAdder lists the sums, each plus the result of getError.
type listingAdder struct {
	*adder
	getError func() uint64 `statestore:",derived"`
}

func (m listingAdder) ListState(_ packlog.PrepareInfo, visit func([]byte)) {
	for key := range keyCount {
		visit(binary.LittleEndian.AppendUint64(make([]byte, packlog.EventSize-8), m.getSum(key)+m.getError()))
	}
}

func newSumModel() Model {
	sums := map[byte]uint64{}
	return func(_ packlog.PrepareInfo, batch packlog.Batch, results []byte) error {
		for index := range batch.GetEventCount() {
			event := batch.GetEvent(index)
			sums[event[0]] += uint64(event[1])
			if actual := binary.LittleEndian.Uint64(packlog.GetResult(results, index)); actual != sums[event[0]] {
				return fmt.Errorf("the sum is %d, expected %d", actual, sums[event[0]])
			}
		}
		return nil
	}
}

func requireFailure(t *testing.T, application *packlog.Application, options SimulationOptions, pattern string) {
	t.Helper()
	err := simulateSeeds(t, application, options)
	if err == nil || !regexp.MustCompile(pattern).MatchString(err.Error()) {
		t.Fatalf("the error is %v, expected a match of %s", err, pattern)
	}
	t.Log(err)
}

func TestCorrectStateMachinesPass(t *testing.T) {
	options := SimulationOptions{GenerateEvent: generateEvent, NewModel: newSumModel}
	t.Run("minimal", func(t *testing.T) { Simulate(t, newApplication((*adder).getSum, nil), options) })
	t.Run("with snapshots and a rules version", func(t *testing.T) {
		application := newApplication((*adder).getSum, func(machine *adder) packlog.StateMachine {
			return listingAdder{machine, func() uint64 { return 0 }}
		})
		application.RulesVersion = 3
		Simulate(t, application, options)
	})
	t.Run("with an array of 8 GiB", func(t *testing.T) {
		options.Limits, options.SeedCount = packlog.Limits{"sum_count": 1 << 30}, 4
		Simulate(t, newApplication((*adder).getSum, nil), options)
	})
}

func TestDeterminismErrorsAreNamed(t *testing.T) {
	const result = `result \d+ of request \d+`
	var sharedCount uint64
	sharedKeys := map[int]uint64{}
	for _, test := range []struct {
		name, subject, cause string
		computeResult        func(m *adder, key int) uint64
		wrap                 func(m *adder) packlog.StateMachine
	}{
		{name: "map iteration", subject: result, cause: "the iteration order of a map",
			computeResult: func(*adder, int) (last uint64) {
				for key := range map[uint64]bool{1: true, 2: true, 3: true, 4: true, 5: true, 6: true} {
					last = key
				}
				return last
			}},
		{name: "random result", subject: result, cause: "a random number",
			computeResult: func(*adder, int) uint64 { return rand.Uint64() }},
		{name: "random state", subject: "element 3000 of array 7", cause: "a random number",
			computeResult: func(m *adder, _ int) uint64 {
				*m.sums.Mutate(3000) = rand.Uint64()
				return 0
			}},
		{name: "random change record", subject: "change record 0", cause: "a random number",
			wrap: func(m *adder) packlog.StateMachine { return randomRecorder{recordingAdder{m}} }},
		{name: "wall clock in nanoseconds", subject: result, cause: "a call of time.Now",
			computeResult: func(*adder, int) uint64 { return uint64(time.Now().UnixNano()) }},
		{name: "wall clock in years", subject: "element 9 of array 7", cause: "a call of time.Now",
			computeResult: func(m *adder, _ int) uint64 {
				*m.sums.Mutate(9) = uint64(time.Now().Year())
				return 0
			}},
		{name: "wall clock in a deadline", subject: "the result of GetNextDeadline", cause: "a call of time.Now",
			wrap: func(m *adder) packlog.StateMachine { return wallClockDeadliner{m} }},
		{name: "shared counter", subject: result, cause: "a package variable",
			computeResult: func(*adder, int) uint64 {
				sharedCount++
				return sharedCount
			}},
		{name: "shared map", subject: result, cause: "a package variable",
			computeResult: func(_ *adder, key int) uint64 {
				sharedKeys[key]++
				return sharedKeys[key]
			}},
		{name: "state outside the Store", subject: result, cause: "state outside the Store",
			computeResult: func(m *adder, _ int) uint64 {
				m.field++
				return m.field
			}},
		{name: "derived state that ReloadState does not rebuild", subject: result, cause: ".*rebuild it in ReloadState",
			computeResult: func(m *adder, key int) uint64 {
				m.field = max(m.field, m.getSum(key))
				return m.field
			}},
		{name: "derived state that ReloadState does not reset", subject: result, cause: ".*ReloadState does not reset",
			computeResult: func(m *adder, key int) uint64 {
				m.cache[key] = max(m.cache[key], m.getSum(key))
				return m.cache[key]
			}},
		{name: "write through GetRange", subject: "element 3000 of array 7", cause: "a write through GetRange",
			computeResult: func(m *adder, _ int) uint64 {
				m.sums.GetRange(3000, 1)[0]++
				return 0
			}},
		{name: "results not fully written", subject: result, cause: ".*does not write every byte",
			wrap: func(m *adder) packlog.StateMachine { return compilingAdder{m} }},
		{name: "recording with an effect", subject: result, cause: "SetChangeRecording",
			computeResult: func(m *adder, _ int) uint64 { return m.field },
			wrap:          func(m *adder) packlog.StateMachine { return recordingAdder{m} }},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			if test.computeResult == nil {
				test.computeResult = (*adder).getSum
			}
			pattern := fmt.Sprintf(`^seed \d+: determinism error at op \d+: %s differs .*\nlikely cause: %s(?s:.*)`+
				`-packlog.seed \d+`, test.subject, test.cause)
			options := SimulationOptions{GenerateEvent: generateEvent, SeedCount: 1}
			requireFailure(t, newApplication(test.computeResult, test.wrap), options, pattern)
		})
	}
}

func TestNondeterministicSnapshotIsNamed(t *testing.T) {
	wrap := func(m *adder) packlog.StateMachine { return listingAdder{m, rand.Uint64} }
	requireFailure(t, newApplication((*adder).getSum, wrap), SimulationOptions{GenerateEvent: generateEvent},
		`^seed \d+: .*snapshot after op \d+.*record 0 .*ListState`)
}

func TestModelInvariantAndPanicNameTheSeedAndTheOp(t *testing.T) {
	saturating := newApplication(func(m *adder, key int) uint64 { return min(m.getSum(key), 20) }, nil)
	requireFailure(t, saturating, SimulationOptions{GenerateEvent: generateEvent, NewModel: newSumModel},
		`^seed \d+: .*op \d+.*the sum is 20, expected`)

	checkState := func(machine packlog.StateMachine) error {
		if machine.(*adder).getSum(0) > 20 {
			return errors.New("sum 0 exceeds 20")
		}
		return nil
	}
	requireFailure(t, saturating, SimulationOptions{GenerateEvent: generateEvent, CheckState: checkState},
		`^seed \d+: .*op \d+.*sum 0 exceeds 20`)

	panicking := newApplication(func(m *adder, key int) uint64 { return m.getSum(key - 1) }, nil)
	requireFailure(t, panicking, SimulationOptions{GenerateEvent: generateEvent},
		`^seed \d+: .*panicked at op \d+.*index out of range(?s:.*)getSum`)
}

func TestSimulateRejectsInvalidArguments(t *testing.T) {
	application, valid := newApplication((*adder).getSum, nil), SimulationOptions{GenerateEvent: generateEvent}
	requireFailure(t, nil, valid, "Application is nil")
	requireFailure(t, application, SimulationOptions{}, "GenerateEvent is nil")
	requireFailure(t, application, SimulationOptions{GenerateEvent: generateEvent, SeedCount: -1}, "seed count is -1")
	requireFailure(t, application, SimulationOptions{Limits: packlog.Limits{"other": 1}}, `"other".*\[sum_count\]`)
	application.NewStateMachine = func(*statestore.Store, packlog.Limits) (packlog.StateMachine, error) {
		return nil, errors.New("sum_count is invalid")
	}
	requireFailure(t, application, valid, "NewStateMachine: sum_count is invalid")
}
