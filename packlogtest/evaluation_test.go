package packlogtest

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/palomar-seats/packlog"
)

// evaluatingAdder answers the batches that add only zeros.
type evaluatingAdder struct {
	*adder
	writes *packlog.WriteSet `statestore:",derived"`
	// omittedKey is never reported as written.
	omittedKey uint64 `statestore:",derived"`
}

func (m *evaluatingAdder) BeginEvaluation(writes *packlog.WriteSet) bool {
	m.writes = writes
	return true
}

func (m *evaluatingAdder) ApplyBatch(batch packlog.Batch, results []byte) {
	m.adder.ApplyBatch(batch, results)
	for index := range batch.GetEventCount() {
		if event := batch.GetEvent(index); event[1] != 0 && uint64(event[0]) != m.omittedKey {
			m.writes.AddKey(uint64(event[0]))
		}
	}
}

func (m *evaluatingAdder) EvaluateBatches(evaluations []packlog.Evaluation) {
	for index := range evaluations {
		m.evaluateBatch(&evaluations[index])
	}
}

func (m *evaluatingAdder) evaluateBatch(evaluation *packlog.Evaluation) {
	var keys []uint64
	for index := range evaluation.Batch.GetEventCount() {
		event := evaluation.Batch.GetEvent(index)
		if event[1] != 0 {
			return
		}
		binary.LittleEndian.PutUint64(packlog.GetResult(evaluation.Results, index), m.getSum(int(event[0])))
		keys = append(keys, uint64(event[0]))
	}
	evaluation.Answer(keys...)
}

func newEvaluatingApplication(omittedKey uint64) *packlog.Application {
	return newApplication((*adder).getSum, func(machine *adder) packlog.StateMachine {
		return &evaluatingAdder{adder: machine, omittedKey: omittedKey}
	})
}

// generateReadOrWrite mostly adds zero.
func generateReadOrWrite(random *rand.Rand, event []byte) {
	event[0], event[1] = byte(random.IntN(keyCount)), byte(random.IntN(5)/4)
}

func TestCorrectEvaluatorPasses(t *testing.T) {
	Simulate(t, newEvaluatingApplication(keyCount),
		SimulationOptions{GenerateEvent: generateReadOrWrite, NewModel: newSumModel, SeedCount: 20})
}

func TestOmittedWriteKeyIsFound(t *testing.T) {
	for key := range uint64(2) {
		requireFailure(t, newEvaluatingApplication(key), SimulationOptions{GenerateEvent: generateReadOrWrite},
			`result \d+ of request \d+ differs if batches are evaluated(?s:.*)omits a key of the WriteSet`)
	}
}
