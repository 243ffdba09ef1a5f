package executor

import (
	"github.com/zeebo/xxh3"

	"github.com/palomar-seats/packlog/internal/execution/session"
	"github.com/palomar-seats/packlog/internal/platform/prefetch"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/storage/arraystore"
)

// digestMultiplier is odd, so a difference between two digests never disappears.
const digestMultiplier = 0x9e3779b97f4a7c15

// finishStage is the state of FinishReplies.
type finishStage struct {
	replies       session.Replies
	digest        *arraystore.Array[uint64] // nil without AddResultsDigest.
	statusCounts  [multibatch.StatusLimit]uint64
	prefetchQueue prefetch.Queue
}

// FinishReplies is the fourth stage: it caches the new replies, gives duplicates their cached ones, and adds all to the
// digest of the results. It uses nothing that ApplyRequests writes for a later prepare.
func (e *Executor) FinishReplies(task *Task) {
	f := &e.finishing
	f.replies.ReleaseSegments(task.releasedSegments)
	f.prefetchReplies(task, 0)
	for index := range task.batches {
		if index%replyPrefetchDistance == 0 {
			f.prefetchReplies(task, index+replyPrefetchDistance)
		}
		f.finishReply(task, index)
	}
	if task.hasRecordsHash {
		f.addToDigest(task.recordsHash)
	}
	f.statusCounts[multibatch.StatusMalformed] += uint64(task.malformedBatchCount)
}

func (f *finishStage) prefetchReplies(task *Task, firstIndex int) {
	for index := firstIndex; index < min(firstIndex+replyPrefetchDistance, len(task.batches)); index++ {
		if batch := &task.batches[index]; batch.isNewRequest() {
			f.replies.Prefetch(&f.prefetchQueue, batch.location, batch.getResultsSize())
		}
	}
	f.prefetchQueue.Flush()
}

func (f *finishStage) finishReply(task *Task, index int) {
	batch, results := &task.batches[index], task.getResults(index)
	var resultsHash uint64
	if (batch.isAlwaysExecuted() || batch.hasNewResults) &&
		(task.isDigestingReplies || task.isDigestingResults && !task.isLimitRaise(index)) {
		resultsHash = xxh3.Hash(results)
		f.addToDigest(resultsHash)
	}
	switch {
	case batch.isNewRequest() && task.isDigestingReplies:
		f.replies.Write(batch.location, &batch.Request, results, resultsHash)
	case batch.isNewRequest():
		f.replies.Write(batch.location, &batch.Request, results, 0)
	case batch.kind == multibatch.KindRequest && batch.status == multibatch.StatusDuplicate:
		// A replica with a damaged entry gets another digest than its peers, so its reply is not sent.
		if task.isDigestingReplies && !f.replies.IsIntact(batch.location, &batch.Request) {
			f.addToDigest(1)
		}
		batch.status = f.replies.Read(batch.location, &batch.Request, results)
	}
	if task.isDigestingReplies &&
		(batch.status != multibatch.StatusApplied || batch.kind == multibatch.KindOpenSession) {
		f.addToDigest(hashOtherReply(batch, index, results))
	}
	if batch.getCheckedFenceID() == 0 {
		f.statusCounts[batch.status]++
	}
}

func (f *finishStage) addToDigest(hash uint64) {
	digest := f.digest.Mutate(0)
	*digest = *digest*digestMultiplier + hash
}

// hashOtherReply takes a reply that the state machine has not given, which the digest covers from wire.RulesVersion4.
// index is that of batch in its prepare.
func hashOtherReply(batch *decodedBatch, index int, results []byte) uint64 {
	status := batch.status
	if batch.kind == multibatch.KindRequest &&
		(status == multibatch.StatusDuplicate || status == multibatch.StatusConflict) {
		// OmitCachedReplies must not change the digest, so finishReply checks the content instead.
		status, results = multibatch.StatusDuplicate, nil
	} else if !status.HasResults() {
		results = nil
	}
	return xxh3.HashSeed(results, uint64(index)<<8|uint64(status))
}
