package simulator

import (
	"bytes"
	"maps"
	"time"

	"github.com/palomar-seats/packlog/internal/execution/executor"
	"github.com/palomar-seats/packlog/internal/execution/replay"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/arraystore"
	"github.com/palomar-seats/packlog/statestore"
)

const (
	// maxHeapStateSize is the size of an application's arrays above which they are mapped. The heap zeroes
	// them at each restart, but mappings make concurrent seeds wait for the process's mmap lock.
	maxHeapStateSize = 16 << 20
	// maxChunkCount bounds the chunks of an application's arrays, each of which has metadata on the heap.
	maxChunkCount = 1 << 16
)

// measureState sets stateSize.
func (s *simulation) measureState() {
	store := arraystore.New(arraystore.Options{})
	defer store.Close()
	application := s.parameters.application
	_, err := application.NewStateMachine((*statestore.Store)(store), application.DefaultLimits)
	requireNoError(err, "NewStateMachine")
	for _, array := range store.ListArrays() {
		s.stateSize += len(array.Memory)
	}
}

// newState returns an empty state with serial execution, which Run closes.
func (s *simulation) newState() *replay.State {
	options := arraystore.Options{
		ChunkSize:       max(s.parameters.chunkSize, min(s.stateSize/maxChunkCount, arraystore.DefaultChunkSize)),
		CopyBufferLimit: 16 << 10,
		UndoLogLimit:    256 << 10, // The heap zeroes twice this at each restart.
		UseHeap:         s.stateSize <= maxHeapStateSize,
	}
	application := s.parameters.application
	state, err := replay.NewCustomState(application, application.DefaultLimits, s.parameters.session, options)
	requireNoError(err, "create a state")
	state.Executor.UsePool(nil)
	if !options.UseHeap {
		s.mappedStates = append(s.mappedStates, state)
	}
	return state
}

// takeScheduleSeed returns a new argument of RandomizeSchedule. It leaves the simulation's random numbers alone, so
// that a seed has the same faults with any schedule.
func (s *simulation) takeScheduleSeed() uint64 {
	s.scheduleSeed += 1 << 32
	return s.scheduleSeed | 1<<63
}

// outcome is everything that the execution of one prepare makes observable.
type outcome struct {
	results []executor.ResultPack
	changes executor.Changes
	// deadline is zero if the state machine has none.
	deadline time.Time
	// modifiedChunks is indexed by chunk ID. It is empty unless the simulation checks determinism.
	modifiedChunks map[uint64][]byte
}

// execution applies committed prepares outside any replica.
type execution struct {
	*replay.State
	task executor.Task
	// resultFill is the initial value of each byte of the results.
	resultFill byte
	// chunks is what a checkpoint would hold, by chunk ID. It is nil unless the simulation checks determinism.
	chunks map[uint64][]byte
}

func (s *simulation) newExecution() *execution {
	e := &execution{State: s.newState()}
	if s.parameters.advanceWallClock != nil {
		e.chunks = map[uint64][]byte{}
	}
	e.Executor.SetChangeRecording(true)
	return e
}

func (e *execution) executePrepare(prepare *wire.Prepare) outcome {
	e.applyPrepare(prepare)
	return e.collectOutcome()
}

func (e *execution) applyPrepare(prepare *wire.Prepare) {
	e.Executor.Decode(&e.task, prepare, true)
	e.task.FillResults(e.resultFill)
	e.Executor.AdmitBatches(&e.task)
	e.Executor.Apply(&e.task)
}

// collectOutcome follows applyPrepare.
func (e *execution) collectOutcome() (result outcome) {
	result.results, result.changes = e.Executor.EncodeResults(&e.task, nil), e.Executor.SwapChanges(executor.Changes{})
	if deadline, exists := e.Machine.GetNextDeadline(); exists {
		result.deadline = deadline
	}
	if e.chunks == nil {
		return result
	}
	result.modifiedChunks = map[uint64][]byte{}
	snapshot := e.Store.BeginSnapshot()
	requireNoError(snapshot.ForEachDirtyChunk(func(id uint64, data []byte) error {
		result.modifiedChunks[id] = bytes.Clone(data)
		return nil
	}), "read a snapshot")
	snapshot.Finish(true)
	maps.Copy(e.chunks, result.modifiedChunks)
	return result
}

// loadChunks does what a replica does with a checkpoint.
func (e *execution) loadChunks(chunks map[uint64][]byte) {
	e.chunks = maps.Clone(chunks)
	e.Store.Reset()
	for id, data := range chunks {
		requireNoError(e.Store.LoadChunk(id, data), "load a chunk")
	}
	e.Executor.Reload()
}
