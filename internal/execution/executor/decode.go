package executor

import (
	"errors"
	"slices"
	"time"

	"golang.org/x/sys/cpu"

	"github.com/palomar-seats/packlog/internal/platform/workerpool"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// decodeStage is the state of Decode.
type decodeStage struct {
	group    workerpool.Group
	job      workerpool.Job
	load     stageLoad
	decoders []*packDecoder // By worker.

	// These belong to the current prepare.
	task         *Task
	encodedPacks []encodedPack
	jobBounds    []int
	// parts has the output of each job but the first, which writes to the task.
	parts []*decodedBatches
}

type encodedPack struct {
	bytes     []byte
	isExpired bool
}

// packDecoder has buffers for one pack, so they stay in the CPU cache.
type packDecoder struct {
	multibatch.PackDecoder
	_ cpu.CacheLinePad
}

// Decode is the first stage: it decompresses and validates the packs of prepare, and digests and
// compiles each batch. A malformed pack is skipped whole, and each of its batches gets
// multibatch.StatusMalformed. hasReplies says whether EncodeResults is to return result packs.
func (e *Executor) Decode(task *Task, prepare *wire.Prepare, hasReplies bool) {
	defer e.machine.annotatePanic(prepare.Op)
	defer e.decoding.load.addWorkSince(time.Now())
	*task = Task{
		HasBacklog: task.HasBacklog, info: DescribePrepare(&prepare.PrepareHeader), header: prepare.PrepareHeader,
		rulesVersion: prepare.RulesVersion.GetLogPart(), hasReplies: hasReplies,
		hasEventChanges: e.machine.recorder == nil || prepare.Flags&wire.PrepareEventChanges != 0,
		decodedBatches:  task.decodedBatches, packs: task.packs[:0], offsets: task.offsets, results: task.results,
	}
	task.decodeSystemOp(prepare)
	d := &e.decoding
	d.task, d.encodedPacks = task, d.encodedPacks[:0]
	for header, pack := range prepare.Packs() {
		task.packs = append(task.packs, decodedPack{id: header.ID, batchCount: header.BatchCount})
		d.encodedPacks = append(d.encodedPacks, encodedPack{pack, header.Deadline.HasPassed(prepare.Timestamp)})
	}
	// The methods of other state machines expect one call at a time.
	isShareable := e.machine.evaluator != nil || e.machine.compiler == nil && e.machine.raiser == nil
	d.jobBounds = e.schedule.splitPacks(d.jobBounds, task, &d.load, isShareable)
	jobCount := len(d.jobBounds) - 1
	d.parts = extendSlice(d.parts, jobCount)
	e.schedule.runJobs(&d.group, task, jobCount, d.job)
	for _, part := range d.parts[1:jobCount] {
		task.appendPart(part)
	}
	clear(d.encodedPacks) // The prepare's buffer may be released.
	task.assignOffsets()
}

// decodePacks is decodeStage.job.
func (e *Executor) decodePacks(worker, jobIndex int) {
	d := &e.decoding
	task, decoder, output := d.task, getOrCreate(d.decoders, worker), &d.task.decodedBatches
	if jobIndex > 0 {
		output = getOrCreate(d.parts, jobIndex)
	}
	*output = decodedBatches{
		batches: output.batches[:0], commands: output.commands[:0], events: output.events[:0],
		openings: output.openings[:0], actorNames: output.actorNames[:0],
		actorLimits: append(output.actorLimits[:0], multibatch.ActorLimits{}),
	}
	for index := d.jobBounds[jobIndex]; index < d.jobBounds[jobIndex+1]; index++ {
		_, batches, err := decoder.Decode(d.encodedPacks[index].bytes)
		if task.header.RulesVersion < wire.RulesVersion2 && slices.ContainsFunc(batches, hasChannel) {
			err = errors.ErrUnsupported // The decoder of release 0.2 rejects this pack.
		}
		if err != nil {
			task.packs[index].isMalformed = true
			continue
		}
		e.compileBatches(task, output, batches, d.encodedPacks[index].isExpired)
	}
}

func hasChannel(batch multibatch.Batch) bool { return batch.Channel != 0 }

func (e *Executor) compileBatches(task *Task, output *decodedBatches, batches []multibatch.Batch, isExpired bool) {
	firstIndex, commands := len(output.batches), output.commands
	output.batches = slices.Grow(output.batches, len(batches))[:firstIndex+len(batches)]
	for index := range batches {
		batch, decoded := &batches[index], &output.batches[firstIndex+index]
		switch {
		case batch.Kind == multibatch.KindOpenSession:
			output.openings = append(output.openings,
				sessionOpening{secretHash: batch.GetSecretHash(), isProvisional: batch.IsProvisional()})
		case batch.Kind == multibatch.KindNameActor:
			output.actorNames = append(output.actorNames, [multibatch.MaxActorNameSize]byte(batch.Events))
		case len(batch.Events) == 0: // CompileBatch gets only requests and queries.
		case e.machine.compiler == nil:
			commands = append(commands, batch.Events...)
		default:
			commands = e.machine.compiler.CompileBatch(commands, batch.Events)
			if task.hasEventChanges {
				output.events = append(output.events, batch.Events...)
			}
		}
		decoded.Session, decoded.Sequence, decoded.LowestUnanswered = batch.Session, batch.Sequence,
			batch.LowestUnanswered
		decoded.Digest, decoded.commandsEnd = multibatch.ComputeEventsDigest(batch.Events), uint32(len(commands))
		decoded.kind, decoded.eventCount, decoded.isPrivileged = batch.Kind, uint8(batch.GetEventCount()),
			batch.Privileged
		decoded.isExpired, decoded.isFenced, decoded.hasNewResults = isExpired, false, false
		decoded.channel = batch.Channel
		decoded.Actor, decoded.MaxEntryCount, decoded.limitsIndex = batch.Actor, batch.Limits.MaxEntryCount, 0
		if batch.Limits != (multibatch.ActorLimits{}) {
			decoded.limitsIndex = uint32(len(output.actorLimits))
			output.actorLimits = append(output.actorLimits, batch.Limits)
		}
		if batch.Privileged && decoded.eventCount == 1 && e.machine.raiser != nil {
			limit, value := e.machine.raiser.ParseLimitRaise(batch.Events)
			if limit != 0 && task.rulesVersion != wire.RulesVersion0 {
				output.addLimitRaise(firstIndex+index, &limitRaise{limit: limit, value: value})
			}
		}
	}
	output.commands = commands
}

func (d *decodedBatches) addLimitRaise(batchIndex int, raise *limitRaise) {
	if d.raises == nil {
		d.raises = map[int]*limitRaise{}
	}
	d.raises[batchIndex] = raise
}

// appendPart appends the batches that follow those of d.
func (d *decodedBatches) appendPart(part *decodedBatches) {
	firstIndex := len(d.batches)
	d.batches = append(d.batches, part.batches...)
	for index := firstIndex; index < len(d.batches); index++ {
		batch := &d.batches[index]
		if batch.commandsEnd += uint32(len(d.commands)); batch.limitsIndex != 0 {
			batch.limitsIndex += uint32(len(d.actorLimits) - 1)
		}
	}
	for index, raise := range part.raises {
		d.addLimitRaise(firstIndex+index, raise)
	}
	d.commands, d.events = append(d.commands, part.commands...), append(d.events, part.events...)
	d.openings, d.actorNames = append(d.openings, part.openings...), append(d.actorNames, part.actorNames...)
	d.actorLimits = append(d.actorLimits, part.actorLimits[1:]...)
}

// assignOffsets locates the batches of each pack, and the results of each batch.
func (t *Task) assignOffsets() {
	firstBatch := 0
	for index := range t.packs {
		pack := &t.packs[index]
		if pack.firstBatch = firstBatch; pack.isMalformed {
			t.malformedBatchCount += pack.batchCount
		} else {
			firstBatch += pack.batchCount
		}
	}
	t.offsets = slices.Grow(t.offsets[:0], len(t.batches)+1)[:len(t.batches)+1]
	size := 0
	for index := range t.batches {
		t.offsets[index].results = uint32(size)
		size += t.batches[index].getResultsSize()
	}
	t.offsets[len(t.batches)].results = uint32(size)
	t.results = slices.Grow(t.results[:0], size)[:size]
}
