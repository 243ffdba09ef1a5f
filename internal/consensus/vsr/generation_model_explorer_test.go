package vsr

import (
	"hash/maphash"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
)

const (
	// maxModelStateCount bounds the memory of one search, at about 40 bytes per state.
	maxModelStateCount  = 400_000_000
	violationStateLimit = "the search exceeds maxModelStateCount"
	visitedShardCount   = 4096
	// minSplitStateCount is the size from which a worker gives half of its stack to a new worker.
	minSplitStateCount = 16
)

// visitedShard holds 64-bit hashes of states.
type visitedShard struct {
	mutex  sync.Mutex
	hashes map[uint64]struct{}
}

// modelExplorer is a parallel depth-first search of a generationModel.
type modelExplorer struct {
	model     *generationModel
	seed      maphash.Seed
	shards    [visitedShardCount]visitedShard
	violation atomic.Pointer[string]
	// workerSlots is a semaphore.
	workerSlots chan struct{}
	workers     sync.WaitGroup
}

// findViolation searches every state, or until the first violation.
func (m *generationModel) findViolation() (violation string, stateCount int) {
	e := &modelExplorer{model: m, seed: maphash.MakeSeed(), workerSlots: make(chan struct{}, runtime.GOMAXPROCS(0)-1)}
	for index := range e.shards {
		e.shards[index].hashes = map[uint64]struct{}{}
	}
	e.exploreStates([]modelState{m.getInitialState()})
	e.workers.Wait()
	for index := range e.shards {
		stateCount += len(e.shards[index].hashes)
	}
	if found := e.violation.Load(); found != nil {
		violation = *found
	}
	return violation, stateCount
}

func (e *modelExplorer) reportViolation(violation string) {
	e.violation.CompareAndSwap(nil, &violation)
}

func (e *modelExplorer) exploreStates(pending []modelState) {
	m := e.model
	var state modelState
	visit := func(s modelState) {
		if s == state {
			return
		}
		e.verifyProcesses(&s)
		if !m.isUnreduced {
			m.clearDeadFields(&s)
		}
		if !s.canReachViolation() {
			return
		}
		m.renumberGenerations(&s)
		if isNew := e.insertHash(m.hashState(&s, e.seed)); isNew {
			pending = append(pending, s)
		}
	}
	for len(pending) > 0 && e.violation.Load() == nil {
		state, pending = pending[len(pending)-1], pending[:len(pending)-1]
		if !m.checksOnlyStarts && m.isMajorityViolated(&state) {
			e.reportViolation(violationMajority)
		}
		for index := range m.replicaCount {
			if state.remainingFaultCount > 0 {
				m.visitFaults(state, index, visit)
			}
			m.visitProtocolSteps(&state, index, visit)
		}
		pending = e.splitWork(pending)
	}
}

// verifyProcesses verifies each process as soon as it has its quorum.
func (e *modelExplorer) verifyProcesses(s *modelState) {
	for index := range int(s.disturbedCount) {
		hasQuorum, isRecovery := e.model.hasQuorum(s, index)
		if !hasQuorum {
			continue
		}
		if isRecovery && e.model.needsPrimaryReply() {
			s.recordRecovery(index)
		}
		violation := s.verifyProcess(index, isRecovery)
		if violation != "" {
			e.reportViolation(violation)
		}
	}
}

func (e *modelExplorer) insertHash(hash uint64) (isNew bool) {
	shard := &e.shards[hash%visitedShardCount]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	previousCount := len(shard.hashes)
	if previousCount > maxModelStateCount/visitedShardCount {
		e.reportViolation(violationStateLimit)
	}
	shard.hashes[hash] = struct{}{}
	return len(shard.hashes) > previousCount
}

// splitWork starts a worker on half of pending if a slot is free, and returns the rest.
func (e *modelExplorer) splitWork(pending []modelState) []modelState {
	if len(pending) < minSplitStateCount {
		return pending
	}
	select {
	case e.workerSlots <- struct{}{}:
		half := slices.Clone(pending[:len(pending)/2])
		e.workers.Go(func() {
			e.exploreStates(half)
			<-e.workerSlots
		})
		return slices.Delete(pending, 0, len(half))
	default:
		return pending
	}
}
