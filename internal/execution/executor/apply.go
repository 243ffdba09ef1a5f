package executor

import (
	"time"

	"github.com/zeebo/xxh3"

	"github.com/palomar-seats/packlog/internal/platform/prefetch"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// applyStage is the state of ApplyRequests.
type applyStage struct {
	evaluation      evaluationState
	selector        evaluationSelector
	counts          applyCounts
	appliedSessions sessionSummary
	isRecording     bool

	// These belong to the current prepare.
	isRecordingEvents    bool // isRecording and Task.hasEventChanges.
	isDigestingRecords   bool
	changes              Changes
	recordsHasher        xxh3.Hasher // Has the recordsSize bytes so far.
	recordsSize          int
	openingCount         int // The used elements of Task.openings.
	actorNameCount       int // The used elements of Task.actorNames.
	prefetchQueue        prefetch.Queue
	prefetchedResultsEnd int
}

// applyCounts has the fields of Statistics with these names.
type applyCounts struct{ prepareCount, packCount, batchCount, eventCount, evaluatedBatchCount uint64 }

// ApplyRequests is the third stage: it executes an admitted prepare and leaves the new results in task.
func (e *Executor) ApplyRequests(task *Task) {
	defer e.machine.annotatePanic(task.info.Op)
	prefetch.LoadSlice(task.batches[:min(len(task.batches), 2*groupBatchCount)])
	prefetch.LoadSlice(task.getCommands(0, groupBatchCount))
	e.beginPrepare(task)
	switch isShareable := e.machine.evaluator != nil && e.schedule.isWorthSharing(task, len(task.batches)); {
	case !isShareable:
		e.applySerially(task, 0)
	case e.schedule.isRandom():
		e.applyWithEvaluation(task)
	default:
		e.applyInSelectedMode(task)
	}
	e.finishChanges(task)
	e.appliedSessions = task.sessions
	e.counts.prepareCount++
	e.counts.packCount += uint64(len(task.packs))
	e.counts.batchCount += uint64(len(task.batches) + task.malformedBatchCount)
}

func (e *Executor) beginPrepare(task *Task) {
	e.applySystemPart(task)
	e.keys.BeginPrepare(task.header.Timestamp, task.rulesVersion)
	task.isDigestingResults = e.HasResultsDigest() || e.hasLegacyDigest && task.rulesVersion >= wire.RulesVersion3
	task.isDigestingReplies = task.isDigestingResults && task.rulesVersion >= wire.RulesVersion4
	e.openingCount, e.actorNameCount = 0, 0
	e.beginChanges(task)
	if e.machine.checksumReceiver != nil {
		e.machine.checksumReceiver.SetPrepareChecksum(task.header.Checksum)
	}
	e.machine.BeginPrepare(task.info)
	e.machine.applyCalendarStep(task.header.CalendarStep)
	if task.header.HasSystemOp() && task.systemOp.IsPromotion() && e.machine.promotionObserver != nil {
		e.machine.promotionObserver.ApplyPromotion()
	}
}

func (e *Executor) applyInSelectedMode(task *Task) {
	start, evaluatedCount := time.Now(), e.counts.evaluatedBatchCount
	if e.selector.isEvaluating() {
		e.applyWithEvaluation(task)
	} else {
		e.applySerially(task, 0)
	}
	e.selector.addSample(applySample{
		batchCount: len(task.batches), evaluatedCount: int(e.counts.evaluatedBatchCount - evaluatedCount),
		duration: time.Since(start),
	})
}

// applySerially applies the batches from firstIndex to the end of task.
func (e *Executor) applySerially(task *Task, firstIndex int) {
	firstOffset := task.getCommandsStart(firstIndex)
	e.beginPrefetch(task.commands[firstOffset:])
	e.prefetchedResultsEnd = int(task.offsets[firstIndex].results)
	for index, offset := firstIndex, firstOffset; index < len(task.batches); index++ {
		count := index - firstIndex
		if count%batchesPerRecordsHash == batchesPerRecordsHash-1 {
			e.hashUnusedRecords()
		}
		if count%batchesPerPrefetch == 0 {
			e.prefetchAhead(task, index, count, int(offset-firstOffset))
		}
		end := task.batches[index].commandsEnd
		e.applyTaskBatch(task, index, task.commands[offset:end:end])
		offset = end
	}
}

// applyTaskBatch applies a batch of any kind.
func (e *Executor) applyTaskBatch(task *Task, index int, commands []byte) {
	batch, results := &task.batches[index], task.getResults(index)
	e.machine.setActor(batch.Actor, &task.actorLimits[batch.limitsIndex])
	switch {
	case batch.kind == multibatch.KindOpenSession:
		multibatch.PutOpenSessionResult(results, task.openings[e.openingCount].session)
		e.openingCount++
	case batch.kind == multibatch.KindNameActor:
		clear(results)
		e.machine.setActorName(&task.actorNames[e.actorNameCount])
		e.actorNameCount++
	case task.isLimitRaise(index):
		e.applyLimitRaise(task.raises[index], commands, results)
	case batch.isFence() && task.rulesVersion >= wire.RulesVersion5:
		e.applyFence(batch, commands, results)
	case e.isFenced(task, index):
		e.applyFencedBatch(batch, commands, results)
	default:
		e.applyBatch(batch, commands, results)
	}
}

func (e *Executor) applyBatch(batch *decodedBatch, commands, results []byte) {
	if batch.isAlwaysExecuted() {
		e.executeCommands(batch, commands, results)
	} else if batch.kind == multibatch.KindKeyedRequest {
		batch.status = e.applyKeyedBatch(batch, commands, results)
	}
}

func (e *Executor) applyKeyedBatch(batch *decodedBatch, commands, results []byte) multibatch.Status {
	class := e.machine.classifier.ClassifyBatch(batch.describe(commands))
	status := e.keys.Admit(&batch.Request, results, class, batch.isExpired)
	if status != multibatch.StatusApplied {
		return status
	}
	if e.machine.keyObserver != nil {
		e.machine.keyObserver.ObserveKeyedBatch(batch.describe(commands), e.keys.GetNewKeyExpiry())
	}
	e.executeCommands(batch, commands, results)
	batch.hasNewResults = true
	status = e.keys.Record(&batch.Request, results, class, e.machine.classifier.HasSuccess(results))
	if status == multibatch.StatusUnrecorded && e.machine.keyObserver != nil {
		e.machine.keyObserver.RevertRejections()
	}
	return status
}

func (e *Executor) executeCommands(batch *decodedBatch, commands, results []byte) {
	if e.machine.compiler == nil {
		clear(results)
	}
	e.machine.ApplyBatch(batch.describe(commands), results)
	e.counts.eventCount += uint64(batch.eventCount)
}
