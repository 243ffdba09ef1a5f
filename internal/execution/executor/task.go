package executor

import (
	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/execution/session"
	"github.com/palomar-seats/packlog/internal/execution/system"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// Task carries one prepare through the stages, on one goroutine at a time. The zero
// value is ready to use. Reuse it: its buffers grow to about the prepare size.
type Task struct {
	// HasBacklog says that the next prepare follows at once, so that the workers pay for a smaller one too.
	HasBacklog bool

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
	decodedBatches
	sessions         sessionSummary
	releasedSegments session.SegmentRange
	// offsets has an element for each batch, and one for their end.
	offsets []batchOffsets
	// results has space for those of every batch, even if its status has none.
	results []byte

	// These say what the digest of the results covers.
	isDigestingResults, isDigestingReplies, hasRecordsHash bool
	recordsHash                                            uint64
}

// decodedBatches is the content of consecutive packs.
type decodedBatches struct {
	batches     []decodedBatch                      // Of the well-formed packs.
	commands    []byte                              // The compiled events of all batches.
	events      []byte                              // The original ones, if needed and compiled.
	openings    []sessionOpening                    // One per batch of multibatch.KindOpenSession.
	raises      map[int]*limitRaise                 // By index in batches. It is nil in nearly every task.
	actorLimits []multibatch.ActorLimits            // See decodedBatch.limitsIndex. Element 0 is zero.
	actorNames  [][multibatch.MaxActorNameSize]byte // One per batch of multibatch.KindNameActor.
}

type decodedPack struct {
	id          multibatch.PackID
	batchCount  int
	isMalformed bool
	// firstBatch is an index of Task.batches.
	firstBatch int
}

// batchOffsets locates the start of a batch.
type batchOffsets struct {
	results uint32 // In Task.results.
	event   uint32 // See Task.predictEventOffsets.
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
	commandsEnd   uint32
	limitsIndex   uint32 // In Task.actorLimits.
	kind          multibatch.Kind
	eventCount    uint8
	isPrivileged  bool
	channel       uint8
	isExpired     bool              // The deadline of its pack has passed.
	isFenced      bool              // ApplyRequests sets it.
	hasNewResults bool              // ApplyRequests sets it for a batch with a key.
	status        multibatch.Status // AdmitBatches sets it. Later stages correct it for a key or a duplicate.
}

func (b *decodedBatch) isNewRequest() bool {
	return b.kind == multibatch.KindRequest && b.status == multibatch.StatusApplied
}

// isAlwaysExecuted reports whether only a fence keeps the state machine from an admitted batch.
func (b *decodedBatch) isAlwaysExecuted() bool {
	return b.isNewRequest() || b.kind == multibatch.KindQuery
}

func (b *decodedBatch) describe(commands []byte) packlog.Batch {
	return packlog.Batch{Events: commands, IsPrivileged: b.isPrivileged && b.channel == 0, Channel: b.channel}
}

func (b *decodedBatch) getResultsSize() int { return int(b.eventCount) * multibatch.ResultSize }

func (t *Task) getResults(index int) []byte {
	end := t.offsets[index+1].results
	return t.results[t.offsets[index].results:end:end]
}

// getCommands returns the commands of the batches from firstIndex up to endIndex, as far as they exist.
func (t *Task) getCommands(firstIndex, endIndex int) []byte {
	end := t.getCommandsStart(endIndex)
	return t.commands[t.getCommandsStart(firstIndex):end:end]
}

func (t *Task) getCommandsStart(index int) uint32 {
	if index = min(index, len(t.batches)); index == 0 {
		return 0
	}
	return t.batches[index-1].commandsEnd
}

// FillResults sets each byte of the reused result buffer to value, between Decode and Apply. The simulator finds
// unwritten results with it.
func (t *Task) FillResults(value byte) {
	for index := range t.results {
		t.results[index] = value
	}
}
