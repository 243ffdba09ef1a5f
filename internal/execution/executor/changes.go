package executor

import (
	"fmt"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// Changes holds one prepare's part of the change feed.
type Changes struct {
	// Records has packlog.EventSize bytes per change.
	Records []byte
	// Results has packlog.ResultSize bytes per change, and is empty for a packlog.ChangeRecorder.
	Results []byte
}

// GetCount returns the number of changes.
func (c *Changes) GetCount() int { return len(c.Records) / packlog.EventSize }

func (c *Changes) truncate() { c.Records, c.Results = c.Records[:0], c.Results[:0] }

// SetChangeRecording starts or stops the recording of changes. It belongs to the Apply stage.
func (e *Executor) SetChangeRecording(isRecording bool) {
	if e.machine.recorder != nil {
		e.machine.recorder.SetChangeRecording(isRecording || e.isDigestingRecords)
	}
	e.isRecording = isRecording
}

// AddRecordsToDigest makes the digest of the results cover the records of a packlog.ChangeRecorder, which then records
// every prepare from wire.RulesVersion3 on. It follows AddResultsDigest.
func (e *Executor) AddRecordsToDigest() { e.digestsRecords = true }

// beginChanges precedes the state machine's BeginPrepare.
func (e *Executor) beginChanges(task *Task) {
	e.changes.truncate()
	e.isRecordingEvents = e.isRecording && task.hasEventChanges
	isDigesting := !task.hasEventChanges &&
		(e.hasLegacyDigest && task.isDigestingReplies || e.digestsRecords && task.rulesVersion >= wire.RulesVersion3)
	if isDigesting != e.isDigestingRecords {
		e.isDigestingRecords = isDigesting
		e.SetChangeRecording(e.isRecording)
	}
}

// finishChanges follows the last batch of a prepare.
func (e *Executor) finishChanges(task *Task) {
	if e.isRecordingEvents {
		e.recordEvents(task)
	}
	if !e.isDigestingRecords {
		return
	}
	e.changes.Records = e.swapRecords(e.changes.Records)
	if e.hashRecords(); e.recordsSize > 0 {
		task.recordsHash, task.hasRecordsHash = e.recordsHasher.Sum64(), true
		e.recordsHasher.Reset()
		e.recordsSize = 0
	}
}

// batchesPerRecordsHash is the number of batches between two calls of hashUnusedRecords.
const batchesPerRecordsHash = 16

// hashUnusedRecords discards the records that only the digest needs, so that their buffers stay in the CPU cache.
func (e *Executor) hashUnusedRecords() {
	if e.isDigestingRecords && !e.isRecording && e.machine.partialRecorder != nil {
		e.changes.Records = e.machine.partialRecorder.SwapPartialChanges(e.changes.Records)
		e.hashRecords()
	}
}

func (e *Executor) hashRecords() {
	_, _ = e.recordsHasher.Write(e.changes.Records) // It cannot fail.
	e.recordsSize += len(e.changes.Records)
}

func (e *Executor) swapRecords(spare []byte) []byte {
	records := e.machine.recorder.SwapChanges(spare)
	if len(records)%packlog.EventSize != 0 {
		panic(fmt.Sprintf("SwapChanges of %T returned %d bytes, expected a multiple of %d",
			e.machine.StateMachine, len(records), packlog.EventSize))
	}
	return records
}

// SwapChanges returns the changes of the last prepare, and reuses the memory of spare, which is zero or an earlier
// result. It belongs to the Apply stage.
func (e *Executor) SwapChanges(spare Changes) (changes Changes) {
	if e.machine.recorder != nil && !e.isDigestingRecords {
		if spare.Records = e.swapRecords(spare.Records); !e.isRecordingEvents {
			return Changes{Records: spare.Records}
		}
	}
	spare.truncate()
	changes, e.changes = e.changes, spare
	return changes
}

// MayGainChangeRecorder reports whether a later build of the application can add a packlog.ChangeRecorder.
func (e *Executor) MayGainChangeRecorder() bool {
	return e.NeedsReplayCheck() && e.machine.recorder == nil
}

// CanListState reports whether the state machine is a packlog.StateLister.
func (e *Executor) CanListState() bool {
	_, isLister := e.machine.StateMachine.(packlog.StateLister)
	return isLister
}

// recordEvents records each request that was applied.
func (e *Executor) recordEvents(task *Task) {
	events := task.events
	if e.machine.compiler == nil {
		events = task.commands
	}
	for index := range task.batches {
		batch := &task.batches[index]
		if batch.kind == multibatch.KindOpenSession || batch.kind == multibatch.KindNameActor {
			continue
		}
		size := int(batch.eventCount) * packlog.EventSize
		isRequest := batch.kind == multibatch.KindRequest || batch.kind == multibatch.KindKeyedRequest
		if isRequest && batch.status == multibatch.StatusApplied && !batch.isFenced {
			e.changes.Records = append(e.changes.Records, events[:size]...)
			e.changes.Results = append(e.changes.Results, task.getResults(index)...)
		}
		events = events[size:]
	}
}
