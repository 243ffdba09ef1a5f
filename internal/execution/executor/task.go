package executor

import (
	"errors"
	"slices"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/execution/session"
	"github.com/palomar-seats/packlog/internal/execution/system"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// ResultPack is the encoded answer to one pack.
type ResultPack struct {
	// ID is the ID of the pack; ID.Gateway is the recipient.
	ID multibatch.PackID
	// Bytes is the input of multibatch.ResultDecoder.
	Bytes []byte
}

// Task carries one prepare through the stages, on one goroutine at a time. The zero
// value is ready to use. Reuse it: its buffers grow to about the prepare size.
type Task struct {
	info                packlog.PrepareInfo
	header              wire.PrepareHeader
	systemOp            system.Op
	systemOpError       error
	systemRaise         limitRaise        // Zero unless systemOp raises a limit.
	rulesVersion        wire.RulesVersion // The log's part.
	hasReplies          bool
	hasEventChanges     bool // The changes are the events with their results.
	packs               []decodedPack
	malformedBatchCount int
	batches             []decodedBatch      // Of the well-formed packs.
	commands            []byte              // The compiled events of all batches.
	events              []byte              // The original ones, if hasEventChanges.
	openings            []sessionOpening    // One per batch of multibatch.KindOpenSession.
	raises              map[int]*limitRaise // By index in batches. It is nil in nearly every task.
	sessions            sessionSummary
	releasedSegments    session.SegmentRange
	actorLimits         []multibatch.ActorLimits            // See decodedBatch.limitsIndex. Element 0 is zero.
	actorNames          [][multibatch.MaxActorNameSize]byte // One per batch of multibatch.KindNameActor.
	// results holds those of the batches whose status has results, without gaps. Without hasReplies,
	// each batch overwrites those of the previous one.
	results []byte
}

type decodedPack struct {
	id          multibatch.PackID
	batchCount  int
	isMalformed bool
}

type sessionOpening struct {
	secretHash    multibatch.SecretHash
	session       uint64 // AdmitBatches sets it.
	isProvisional bool
}

type decodedBatch struct {
	session.Request
	location session.ReplyLocation
	// commandsEnd is the offset in Task.commands at which the next batch starts.
	commandsEnd  uint32
	limitsIndex  uint32 // In Task.actorLimits.
	kind         multibatch.Kind
	eventCount   uint8
	isPrivileged bool
	channel      uint8
	isExpired    bool              // The deadline of its pack has passed.
	isFenced     bool              // Apply sets it.
	status       multibatch.Status // AdmitBatches sets it, and Apply corrects it for a duplicate or a key.
}

func (b *decodedBatch) isNewRequest() bool {
	return b.kind == multibatch.KindRequest && b.status == multibatch.StatusApplied
}

func (b *decodedBatch) describe(commands []byte) packlog.Batch {
	return packlog.Batch{Events: commands, IsPrivileged: b.isPrivileged && b.channel == 0, Channel: b.channel}
}

func (b *decodedBatch) getResultsSize() int { return int(b.eventCount) * multibatch.ResultSize }

// Decode is the first stage: it decompresses and validates the packs of prepare, and digests and
// compiles each batch. A malformed pack is skipped whole, and each of its batches gets
// multibatch.StatusMalformed. hasReplies says whether EncodeResults is to return result packs.
func (e *Executor) Decode(task *Task, prepare *wire.Prepare, hasReplies bool) {
	defer e.machine.annotatePanic(prepare.Op)
	*task = Task{
		info: DescribePrepare(&prepare.PrepareHeader), header: prepare.PrepareHeader,
		rulesVersion: prepare.RulesVersion.GetLogPart(), hasReplies: hasReplies,
		packs: task.packs[:0], batches: task.batches[:0], commands: task.commands[:0],
		openings: task.openings[:0], results: task.results[:0], events: task.events[:0],
		actorLimits: append(task.actorLimits[:0], multibatch.ActorLimits{}), actorNames: task.actorNames[:0],
		hasEventChanges: e.machine.recorder == nil || prepare.Flags&wire.PrepareEventChanges != 0,
	}
	task.decodeSystemOp(prepare)
	resultsSize := multibatch.MaxEventCount * multibatch.ResultSize
	for header, pack := range prepare.Packs() {
		_, batches, err := e.decoder.Decode(pack)
		if prepare.RulesVersion < wire.RulesVersion2 && slices.ContainsFunc(batches, hasChannel) {
			err = errors.ErrUnsupported // The decoder of release 0.2 rejects this pack.
		}
		task.packs = append(task.packs,
			decodedPack{id: header.ID, batchCount: header.BatchCount, isMalformed: err != nil})
		if err != nil {
			task.malformedBatchCount += header.BatchCount
			continue
		}
		if hasReplies {
			resultsSize += header.EventCount * multibatch.ResultSize
		}
		e.compileBatches(task, batches, header.Deadline.HasPassed(prepare.Timestamp))
	}
	task.results = slices.Grow(task.results, resultsSize)[:resultsSize]
}

// FillResults sets each byte of the reused result buffer to value, between Decode and Apply. The simulator finds
// unwritten results with it.
func (t *Task) FillResults(value byte) {
	for index := range t.results {
		t.results[index] = value
	}
}

func hasChannel(batch multibatch.Batch) bool { return batch.Channel != 0 }

func (e *Executor) compileBatches(task *Task, batches []multibatch.Batch, isExpired bool) {
	firstIndex, commands := len(task.batches), task.commands
	task.batches = slices.Grow(task.batches, len(batches))[:firstIndex+len(batches)]
	for index := range batches {
		batch, decoded := &batches[index], &task.batches[firstIndex+index]
		switch {
		case batch.Kind == multibatch.KindOpenSession:
			task.openings = append(task.openings,
				sessionOpening{secretHash: batch.GetSecretHash(), isProvisional: batch.IsProvisional()})
		case batch.Kind == multibatch.KindNameActor:
			task.actorNames = append(task.actorNames, [multibatch.MaxActorNameSize]byte(batch.Events))
		case len(batch.Events) == 0: // CompileBatch gets only requests and queries.
		case e.machine.compiler == nil:
			commands = append(commands, batch.Events...)
			task.events = commands
		default:
			commands = e.machine.compiler.CompileBatch(commands, batch.Events)
			if task.hasEventChanges {
				task.events = append(task.events, batch.Events...)
			}
		}
		decoded.Session, decoded.Sequence, decoded.LowestUnanswered = batch.Session, batch.Sequence,
			batch.LowestUnanswered
		decoded.Digest, decoded.commandsEnd = multibatch.ComputeEventsDigest(batch.Events), uint32(len(commands))
		decoded.kind, decoded.eventCount, decoded.isPrivileged = batch.Kind, uint8(batch.GetEventCount()),
			batch.Privileged
		decoded.isExpired, decoded.isFenced, decoded.channel = isExpired, false, batch.Channel
		decoded.Actor, decoded.MaxEntryCount, decoded.limitsIndex = batch.Actor, batch.Limits.MaxEntryCount, 0
		if batch.Limits != (multibatch.ActorLimits{}) {
			decoded.limitsIndex = uint32(len(task.actorLimits))
			task.actorLimits = append(task.actorLimits, batch.Limits)
		}
		if batch.Privileged && decoded.eventCount == 1 && e.machine.raiser != nil {
			e.decodeLimitRaise(task, firstIndex+index, batch)
		}
	}
	task.commands = commands
}

// EncodeResults is the last stage: it checksums the replies and returns one result pack
// per pack, in order, or nil if the task was decoded without replies. It uses the capacity of
// buffer, which may be nil, before it allocates.
func (e *Executor) EncodeResults(task *Task, buffer []byte) []ResultPack {
	if !task.hasReplies {
		return nil
	}
	resultPacks := make([]ResultPack, len(task.packs))
	results, batchIndex := task.results, 0
	for packIndex, pack := range task.packs {
		for range pack.batchCount {
			reply := multibatch.Reply{Status: multibatch.StatusMalformed}
			if !pack.isMalformed {
				batch := &task.batches[batchIndex]
				reply.Status = batch.status
				if reply.Status.HasResults() {
					reply.Results, results = results[:batch.getResultsSize()], results[batch.getResultsSize():]
				}
				reply.Checksum = multibatch.ComputeReplyChecksumFromDigest(batch.Session, batch.Sequence, batch.Digest,
					reply.Results)
				batchIndex++
			}
			e.builder.Add(reply)
		}
		data := e.builder.FinishInto(buffer, pack.id, true)
		resultPacks[packIndex] = ResultPack{ID: pack.id, Bytes: data}
		if len(data) <= cap(buffer) {
			buffer = data[len(data):]
		} else {
			buffer = nil
		}
	}
	return resultPacks
}
