package executor

import (
	"slices"

	"golang.org/x/sys/cpu"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/execution/conflict"
	"github.com/palomar-seats/packlog/internal/platform/prefetch"
	"github.com/palomar-seats/packlog/internal/platform/workerpool"
)

// This file runs a packlog.BatchEvaluator. The workers evaluate a series of batches while the state is constant. The
// thread of ApplyRequests then commits the series in log order: it skips each valid answer, and applies the rest.

// evaluationState describes the current series.
type evaluationState struct {
	group   workerpool.Group
	job     workerpool.Job
	workers []*evaluationWorker

	task                          *Task
	firstIndex, endIndex, jobSize int
	outputs                       []*evaluationOutput // By job.
	_                             cpu.CacheLinePad
	// These join the outputs, so that the state machine prefetches for the unanswered batches alone.
	unanswered []unansweredBatch
	commands   []byte
	writes     *conflict.Set
}

type evaluationWorker struct {
	evaluations []packlog.Evaluation
	_           cpu.CacheLinePad
}

// evaluationOutput belongs to consecutive batches.
type evaluationOutput struct {
	answers []answer // One for each batch.
	// otherBits has the further read keys of the answers.
	otherBits  []conflict.Bits
	unanswered []unansweredBatch
	commands   []byte // Of unanswered.
	_          cpu.CacheLinePad
}

// answer is all that the commit reads of a batch that it skips.
type answer struct {
	bits           conflict.Bits
	actor          uint32
	otherBitsCount uint16
	exists         bool
}

type unansweredBatch struct {
	index         uint32 // Of Task.batches.
	commandsStart uint32
}

// getCommands returns those of the unanswered batches from firstPosition up to endPosition, as far as they exist.
func (s *evaluationState) getCommands(firstPosition, endPosition int) []byte {
	end := len(s.commands)
	if endPosition < len(s.unanswered) {
		end = int(s.unanswered[endPosition].commandsStart)
	}
	return s.commands[s.unanswered[firstPosition].commandsStart:end:end]
}

func (e *Executor) applyWithEvaluation(task *Task) {
	s := &e.evaluation
	if s.writes == nil {
		s.writes = new(conflict.Set)
	}
	defer s.writes.Stop()
	maxSize := e.schedule.selectSize(task, seriesSize)
	s.task, s.firstIndex, s.jobSize = task, 0, e.schedule.selectSize(task, batchesPerEvaluationJob)
	for s.firstIndex < len(task.batches) {
		remainingCount := len(task.batches) - s.firstIndex
		s.endIndex = s.firstIndex + remainingCount/divideRoundingUp(remainingCount, maxSize)
		e.machine.setActor(0, &task.actorLimits[0])
		if s.writes.Start(); !e.machine.evaluator.BeginEvaluation((*packlog.WriteSet)(s.writes)) {
			s.writes.Stop()
			e.applySerially(task, s.firstIndex)
			return
		}
		jobCount := divideRoundingUp(s.endIndex-s.firstIndex, s.jobSize)
		s.outputs = extendSlice(s.outputs, jobCount)
		e.schedule.runJobs(&s.group, task, jobCount, s.job)
		s.joinOutputs(s.outputs[:jobCount])
		s.firstIndex = e.commitSeries(task, s.outputs[:jobCount])
	}
}

func divideRoundingUp(dividend, divisor int) int { return (dividend + divisor - 1) / divisor }

// isEvaluable reports whether the results of a batch follow from the state machine and a packlog.Batch alone.
func (t *Task) isEvaluable(index int) bool {
	batch := &t.batches[index]
	return batch.isAlwaysExecuted() && batch.limitsIndex == 0 && !t.isLimitRaise(index) &&
		(index == 0 || t.batches[index-1].getCheckedFenceID() == 0)
}

// evaluateBatches is evaluationState.job.
func (e *Executor) evaluateBatches(workerIndex, jobIndex int) {
	s := &e.evaluation
	task, worker, output := s.task, getOrCreate(s.workers, workerIndex), getOrCreate(s.outputs, jobIndex)
	firstIndex := s.firstIndex + jobIndex*s.jobSize
	endIndex := min(firstIndex+s.jobSize, s.endIndex)
	prefetch.LoadSlice(task.batches[firstIndex:endIndex])
	prefetch.LoadSlice(task.getCommands(firstIndex, endIndex))
	worker.evaluations = extendSlice(worker.evaluations, endIndex-firstIndex)
	output.answers = slices.Grow(output.answers[:0], endIndex-firstIndex)[:endIndex-firstIndex]
	count := 0
	for index := firstIndex; index < endIndex; index++ {
		batch, isEvaluable := &task.batches[index], task.isEvaluable(index)
		if output.answers[index-firstIndex] = (answer{actor: batch.Actor, exists: isEvaluable}); !isEvaluable {
			continue
		}
		evaluation := &worker.evaluations[count]
		evaluation.Batch, evaluation.Results = batch.describe(task.getCommands(index, index+1)), task.getResults(index)
		evaluation.EventOffset = int(task.offsets[index].event - task.offsets[s.firstIndex].event)
		evaluation.IsAnswered, evaluation.ReadKeys = false, evaluation.ReadKeys[:0]
		if count++; e.machine.compiler == nil {
			clear(evaluation.Results)
		}
	}
	e.machine.evaluator.EvaluateBatches(worker.evaluations[:count])
	output.collectAnswers(task, firstIndex, worker.evaluations)
}

// collectAnswers takes an evaluation for each answer that exists so far.
func (o *evaluationOutput) collectAnswers(task *Task, firstIndex int, evaluations []packlog.Evaluation) {
	o.otherBits, o.unanswered, o.commands = o.otherBits[:0], o.unanswered[:0], o.commands[:0]
	for offset := range o.answers {
		a := &o.answers[offset]
		if a.exists {
			o.copyAnswer(a, &evaluations[0])
			evaluations = evaluations[1:]
		}
		if index := firstIndex + offset; !a.exists {
			o.unanswered = append(o.unanswered, unansweredBatch{uint32(index), uint32(len(o.commands))})
			o.commands = append(o.commands, task.getCommands(index, index+1)...)
		}
	}
}

func (o *evaluationOutput) copyAnswer(a *answer, evaluation *packlog.Evaluation) {
	const maxReadKeyCount = 1 << 16
	if a.exists = evaluation.IsAnswered && len(evaluation.ReadKeys) <= maxReadKeyCount; !a.exists {
		return
	}
	bits := &a.bits
	for index, key := range evaluation.ReadKeys {
		if index%len(bits) == 0 && index > 0 {
			o.otherBits = append(o.otherBits, conflict.Bits{})
			bits = &o.otherBits[len(o.otherBits)-1]
			a.otherBitsCount++
		}
		bits[index%len(bits)] = conflict.GetBit(key)
	}
}

func (s *evaluationState) joinOutputs(outputs []*evaluationOutput) {
	for _, output := range outputs {
		prefetch.LoadSlice(output.unanswered)
		prefetch.LoadSlice(output.commands)
	}
	s.unanswered, s.commands = s.unanswered[:0], s.commands[:0]
	for _, output := range outputs {
		prefetch.LoadSlice(output.answers)
		for _, batch := range output.unanswered {
			batch.commandsStart += uint32(len(s.commands))
			s.unanswered = append(s.unanswered, batch)
		}
		s.commands = append(s.commands, output.commands...)
	}
}

// commitSeries returns the index of the next series. If all answers become invalid, that has the rest of this one,
// unless the rest is short, or the part so far too short to repay an evaluation.
func (e *Executor) commitSeries(task *Task, outputs []*evaluationOutput) (nextIndex int) {
	s := &e.evaluation
	margin := (s.endIndex - s.firstIndex) / 8
	e.beginPrefetch(s.commands)
	index, position, appliedCount := s.firstIndex, 0, 0
	firstSkipped, lastActor := index, uint32(0)
	for _, output := range outputs {
		otherBits := output.otherBits
		for offset := range output.answers {
			a := &output.answers[offset]
			isValid := a.exists && !s.writes.HasAllKeys() && !s.writes.ContainsAny(&a.bits)
			for range a.otherBitsCount {
				isValid, otherBits = isValid && !s.writes.ContainsAny(&otherBits[0]), otherBits[1:]
			}
			if isValid && a.actor != lastActor { // The first batch of an actor registers it.
				e.machine.setActor(a.actor, &task.actorLimits[0])
			}
			if lastActor = a.actor; isValid {
				index++
				continue
			}
			e.skipBatches(task, firstSkipped, index)
			if appliedCount++; appliedCount%batchesPerRecordsHash == 0 {
				e.hashUnusedRecords()
			}
			if a.exists {
				e.applyInSeries(task, index, task.getCommands(index, index+1))
			} else {
				if position%batchesPerPrefetch == 0 {
					e.prefetchUnanswered(task, position)
				}
				e.applyInSeries(task, index, s.getCommands(position, position+1))
				position++
			}
			index++
			if firstSkipped = index; s.writes.HasAllKeys() && index > s.firstIndex+margin && index < s.endIndex-margin {
				return index
			}
		}
	}
	e.skipBatches(task, firstSkipped, index)
	return index
}

// applyInSeries discards the later answers if their packlog.Evaluation.EventOffset was wrong.
func (e *Executor) applyInSeries(task *Task, index int, commands []byte) {
	expectedCount := e.counts.eventCount + uint64(task.offsets[index+1].event-task.offsets[index].event)
	if e.applyTaskBatch(task, index, commands); e.counts.eventCount != expectedCount {
		e.evaluation.writes.AddAllKeys()
	}
}

// skipBatches accounts for the batches from firstIndex up to endIndex, whose answers are valid.
func (e *Executor) skipBatches(task *Task, firstIndex, endIndex int) {
	if firstIndex == endIndex {
		return
	}
	eventCount := task.offsets[endIndex].event - task.offsets[firstIndex].event
	e.counts.eventCount += uint64(eventCount)
	e.counts.evaluatedBatchCount += uint64(endIndex - firstIndex)
	if e.machine.eventCounter != nil {
		e.machine.eventCounter.CountAnsweredEvents(int(eventCount))
	}
}
