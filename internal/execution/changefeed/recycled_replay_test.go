package changefeed

import (
	"bytes"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// The replay waits for a slow disk at op 0. The log then recycles op 1, because a checkpoint at op 100 is complete.
func TestReplayWhoseNextOpIsRecycledResumesFromALaterBase(t *testing.T) {
	const from = changestream.FromSnapshotAtPrefix + "100"
	f := newFixture(t, 1, 64<<10)
	f.CommitPrepares(100)
	getCommittedRange := f.Source.GetCommittedRange
	f.Source.GetCommittedRange = func() (firstOp, lastOp uint64, err error) { return 1, 0, nil }
	cursor, err := f.feed.OpenCursor(from, "")
	require.NoError(t, err)
	defer cursor.Close()
	if _, mustWait, err := cursor.Read(); !mustWait || err != nil {
		t.Fatalf("Read returns mustWait %t and error %v, expected a wait", mustWait, err)
	}
	f.Source.GetCommittedRange = getCommittedRange
	f.FlushAndCheckpoint()
	for f.Source.Storage.Log.GetOldestOp() == 1 {
		f.CommitPrepares(1)
	}
	var actual []byte
	for isWaiting := false; !isWaiting; {
		blocks, mustWait, err := cursor.Read()
		require.NoError(t, err)
		actual, isWaiting = append(actual, blocks...), mustWait
	}
	expected, err := f.ReadToEnd(from)
	require.NoError(t, err)
	if len(expected) == 0 || !bytes.Equal(actual, expected) {
		t.Fatalf("the stream has %d bytes that differ from the %d of a new cursor", len(actual), len(expected))
	}
}
