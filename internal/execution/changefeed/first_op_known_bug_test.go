package changefeed

import (
	"fmt"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// Only the segment that Log.Reset writes shows that the earlier ops were not recycled. While it is empty, the next
// segment replaces it.
func TestKnownBugReplacedResetSegmentConfirmsTheFirstOp(t *testing.T) {
	readAfterReset := func(prepareCount int) (oldestOp uint64, err error) {
		f := newFixture(t, 1, 2<<20)
		f.commitCheckpoints(1)
		// As after a state transfer to an empty disk.
		require.NoError(t, f.Source.Storage.Log.Reset(wire.PrepareHeader{}))
		require.NoError(t, f.Source.Storage.Log.Reset(f.State.Head))
		f.commitPrepares(prepareCount)
		f.reopenKeepingUnarchivedOps()
		f.commitPrepares(10)
		f.feed.Maintain()
		return f.feed.findOldestStart()
	}
	_, err := readAfterReset(1)
	require.ErrorText(t, err, storage.FirstOpMarkerName)

	var violation error
	if oldestOp, err := readAfterReset(0); err != nil {
		require.ErrorText(t, err, storage.FirstOpMarkerName)
	} else if oldestOp > 1 {
		violation = fmt.Errorf("a read from oldest starts at op %d, expected op 1 or an error", oldestOp)
	}
	knownbug.ExpectFailure(t, violation)
}
