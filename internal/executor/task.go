package executor

import (
	"slices"

	"github.com/palomar-seats/packlog/internal/multibatch"
	"github.com/palomar-seats/packlog/internal/wire"
)

// ResultPack is the encoded answer to one pack.
type ResultPack struct {
	// ID is the ID of the pack; ID.Gateway is the recipient.
	ID multibatch.PackID
	// Bytes is the input of multibatch.ResultDecoder.
	Bytes []byte
}

// Task carries one prepare through the stages, on one goroutine at a time. The zero
// value is ready to use. Reuse it: its buffers grow to a few times the prepare size.
type Task struct {
	op                  uint64
	timestamp           int64
	packs               []decodedPack
	malformedBatchCount int
	decoder             multibatch.PackDecoder // Holds the batches of the well-formed packs.
	outcomes            []outcome              // One per batch of decoder.
	results             []byte                 // Of the batches whose status has results, without gaps.
	builder             multibatch.ResultBuilder
}

type decodedPack struct {
	id          multibatch.PackID
	batchCount  int
	isMalformed bool
}

type outcome struct {
	digest uint64
	status multibatch.Status
}

// Decode is the first stage: it decompresses and validates the packs of prepare and
// digests each batch. A malformed pack is skipped whole, and each of its batches
// gets multibatch.StatusMalformed.
func (t *Task) Decode(prepare *wire.Prepare) {
	t.op, t.timestamp = prepare.Op, prepare.Timestamp
	t.packs, t.outcomes, t.malformedBatchCount = t.packs[:0], t.outcomes[:0], 0
	t.decoder.Reset()
	resultsSize := 0
	for header, pack := range prepare.Packs() {
		_, err := t.decoder.Append(pack)
		t.packs = append(t.packs, decodedPack{id: header.ID, batchCount: header.BatchCount, isMalformed: err != nil})
		if err != nil {
			t.malformedBatchCount += header.BatchCount
			continue
		}
		resultsSize += header.EventCount * multibatch.ResultSize
		batches := t.decoder.GetBatches()
		for index := len(t.outcomes); index < len(batches); index++ {
			t.outcomes = append(t.outcomes, outcome{digest: multibatch.ComputeEventsDigest(batches[index].Events)})
		}
	}
	t.results = slices.Grow(t.results[:0], resultsSize)[:resultsSize]
}

// EncodeResults is the third stage, after Executor.Apply: it checksums the replies and
// returns one new result pack per pack, in order. A replica that sends no replies skips it.
func (t *Task) EncodeResults() []ResultPack {
	resultPacks := make([]ResultPack, len(t.packs))
	batches, results, batchIndex := t.decoder.GetBatches(), t.results, 0
	for packIndex, pack := range t.packs {
		for range pack.batchCount {
			reply := multibatch.Reply{Status: multibatch.StatusMalformed}
			if !pack.isMalformed {
				batch, outcome := &batches[batchIndex], t.outcomes[batchIndex]
				batchIndex++
				if reply.Status = outcome.status; reply.Status.HasResults() {
					size := batch.GetEventCount() * multibatch.ResultSize
					reply.Results, results = results[:size], results[size:]
				}
				reply.Checksum = multibatch.ComputeReplyChecksumFromDigest(batch.Session, batch.Sequence, outcome.digest, reply.Results)
			}
			t.builder.Add(reply)
		}
		resultPacks[packIndex] = ResultPack{ID: pack.id, Bytes: t.builder.Finish(pack.id, true)}
	}
	return resultPacks
}
