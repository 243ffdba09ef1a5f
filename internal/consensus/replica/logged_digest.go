package replica

import (
	"github.com/palomar-seats/packlog/internal/execution/executor"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// loggedDigest is a wire.LoggedResults, and the op to which it refers. Unlike Config.EarlierResults it is synced.
type loggedDigest struct {
	op       uint64
	checksum wire.Checksum
	digest   uint32
}

// readableLog is the part of storage.Log that findLoggedDigest uses.
type readableLog interface {
	GetHead() wire.Position
	GetOldestOp() uint64
	Read(firstOp, lastOp uint64, maxBytes int) ([]*wire.Prepare, error)
}

// findLoggedDigest returns the digest in log that refers to the highest op after minOp, or zero. A digest covers all
// earlier results, so a replay needs no other. It need not be the last one: during its own replay a primary logs
// the digest of an earlier op, or none. The search skips the unreadable records, which a repair replaces.
func findLoggedDigest(log readableLog, minOp uint64) (found loggedDigest) {
	oldestOp := log.GetOldestOp()
	for op := log.GetHead().Op; op > max(minOp+1, oldestOp); op-- {
		witness, err := log.Read(op, op, 1)
		if err != nil || witness[0].Results.Distance == 0 {
			continue
		}
		results := witness[0].Results
		coveredOp := op - uint64(results.Distance)
		if coveredOp <= minOp {
			continue
		}
		if covered, err := log.Read(coveredOp, coveredOp, 1); err == nil {
			found, minOp = loggedDigest{op: coveredOp, checksum: covered[0].Checksum, digest: results.Digest}, coveredOp
		}
	}
	return found
}

// checkReplay is executor.ResultsRecord.CheckReplay for d.
func (d loggedDigest) checkReplay(head *wire.PrepareHeader, digest uint64) error {
	if head.Op != d.op || head.Checksum != d.checksum || uint32(digest) == d.digest {
		return nil
	}
	return executor.NewResultsChangedError(d.op)
}

// findUnrecordedDigest returns the digest of the ops that neither the checkpoint nor Config.EarlierResults covers.
func (r *Replica) findUnrecordedDigest() loggedDigest {
	if !r.ChecksLoggedResults || !r.Executor.CanResultsDiffer() {
		return loggedDigest{}
	}
	var minOp uint64
	if checkpoint := r.Storage.Recovered.Checkpoint; checkpoint != nil {
		minOp = checkpoint.Head.Op
	}
	if r.EarlierResults.Op <= r.Storage.Log.GetHead().Op {
		minOp = max(minOp, r.EarlierResults.Op)
	}
	return findLoggedDigest(r.Storage.Log, minOp)
}

// getMinRecordOp returns resultPublisher.minRecordOp. The next start compares the digests of the ops after the record,
// so a replay that may differ from them must pass them before its first record.
func (r *Replica) getMinRecordOp() uint64 {
	if r.ChecksLoggedResults || r.RecordResults == nil || !r.Executor.CanResultsDiffer() {
		return 0
	}
	return r.Storage.Log.GetHead().Op
}
