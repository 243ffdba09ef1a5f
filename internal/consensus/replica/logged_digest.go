package replica

import (
	"math"

	"github.com/palomar-seats/packlog/internal/execution/executor"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
)

// loggedDigest is a wire.LoggedResults, and the op to which it refers. Unlike Config.EarlierResults it is synced.
type loggedDigest struct {
	op       uint64
	checksum wire.Checksum
	digest   uint32
}

// findLoggedDigest returns the last digest in log if it refers to an op after minOp, and otherwise zero. A digest
// covers all earlier results, so a replay needs no other. It skips the unreadable records, which a repair replaces.
func findLoggedDigest(log *storage.Log, minOp uint64) loggedDigest {
	headOp := log.GetHead().Op
	for op := headOp; op > minOp && headOp-op <= math.MaxUint8; op-- {
		witness, err := log.Read(op, op, 1)
		if err != nil || witness[0].Results.Distance == 0 {
			continue
		}
		results := witness[0].Results
		coveredOp := op - uint64(results.Distance)
		if coveredOp <= minOp {
			break
		}
		if covered, err := log.Read(coveredOp, coveredOp, 1); err == nil {
			return loggedDigest{op: coveredOp, checksum: covered[0].Checksum, digest: results.Digest}
		}
	}
	return loggedDigest{}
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
