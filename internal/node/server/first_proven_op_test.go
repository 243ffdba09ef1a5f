package server

import (
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// After an upgrade, a prune and a fork, a repeated idempotency key needs this for its offset.
func TestBootstrapBeforeAForkProvesTheHistoryOfPrunedOps(t *testing.T) {
	for _, test := range []struct {
		origin               wire.Checksum
		formatOp, expectedOp uint64
	}{{wire.Checksum{}, 40, 0}, {wire.Checksum{1}, 40, 40}, {wire.Checksum{1}, 0, 50}} {
		oldestID := wire.NewHistoryID(1, wire.HistoryID{}, test.origin)
		if op := limitFirstProvenOp(50, test.formatOp, oldestID); op != test.expectedOp {
			t.Errorf("the first proven op of %+v is %d", test, op)
		}
	}
}
