package replica

import (
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// distanceLog holds the wire.LoggedResults.Distance of each op from 1 on. Each digest equals the op that it covers.
type distanceLog []uint8

func (l distanceLog) GetHead() wire.Position { return wire.Position{Op: uint64(len(l))} }
func (distanceLog) GetOldestOp() uint64      { return 1 }

func (l distanceLog) Read(op, _ uint64, _ int) ([]*wire.Prepare, error) {
	results := wire.LoggedResults{Digest: uint32(op) - uint32(l[op-1]), Distance: l[op-1]}
	return []*wire.Prepare{{PrepareHeader: wire.PrepareHeader{Op: op, Results: results}}}, nil
}

func TestLoggedDigestIsThatOfTheHighestCoveredOp(t *testing.T) {
	served := distanceLog{0, 1, 1, 1, 1, 1}
	for name, test := range map[string]struct {
		laterOps          distanceLog
		minOp, expectedOp uint64
	}{
		"no later op":                 {nil, 2, 5},
		"only the last digest is new": {nil, 4, 5},
		"all digests are recorded":    {nil, 5, 0},
		"digest of the checkpoint":    {distanceLog{0, 6}, 2, 5},
		"digest of a partial replay":  {distanceLog{0, 5}, 2, 5},
		"300 ops without a digest":    {make(distanceLog, 300), 2, 5},
	} {
		found := findLoggedDigest(slices.Concat(served, test.laterOps), test.minOp)
		if found.op != test.expectedOp || uint64(found.digest) != test.expectedOp {
			t.Errorf("%s: found %+v, expected the digest of op %d", name, found, test.expectedOp)
		}
	}
}
