package executor

import (
	"github.com/zeebo/xxh3"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
)

// From wire.RulesVersion4 the digest of the results covers every reply, also one that the state machine does not give.

// digestMultiplier is odd, so a difference between two digests never disappears.
const digestMultiplier = 0x9e3779b97f4a7c15

// addToDigest returns the hash of data.
func (e *Executor) addToDigest(data []byte) (hash uint64) {
	hash = xxh3.Hash(data)
	e.addHashToDigest(hash)
	return hash
}

func (e *Executor) addHashToDigest(hash uint64) {
	digest := e.resultsDigest.Mutate(0)
	*digest = *digest*digestMultiplier + hash
}

// addReplyToDigest takes a reply that executeCommands has not covered. index is that of batch in its prepare.
func (e *Executor) addReplyToDigest(batch *decodedBatch, index int, results []byte) {
	status := batch.status
	if batch.kind == multibatch.KindRequest &&
		(status == multibatch.StatusDuplicate || status == multibatch.StatusConflict) {
		// OmitCachedReplies must not change the digest, so readCachedReply checks the content instead.
		status, results = multibatch.StatusDuplicate, nil
	} else if !status.HasResults() {
		results = nil
	}
	e.addHashToDigest(xxh3.HashSeed(results, uint64(index)<<8|uint64(status)))
}

// cacheReply takes the result of addToDigest for results.
func (e *Executor) cacheReply(batch *decodedBatch, results []byte, resultsHash uint64) {
	if !e.isDigestingReplies {
		resultsHash = 0
	}
	e.replies.Write(batch.location, &batch.Request, results, resultsHash)
}

// readCachedReply gives a replica with a damaged entry another digest than its peers, so its reply is not sent.
func (e *Executor) readCachedReply(batch *decodedBatch, results []byte) multibatch.Status {
	if e.isDigestingReplies && !e.replies.IsIntact(batch.location, &batch.Request) {
		e.addHashToDigest(1)
	}
	return e.replies.Read(batch.location, &batch.Request, results)
}
