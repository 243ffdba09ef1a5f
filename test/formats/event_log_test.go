package formats_test

import (
	"bytes"
	"path/filepath"
	"testing"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/eventlog"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/logclient"
)

// Op 1 of these fixtures opens a session and appends one event with a key. Each later op appends two in the session.
func runWithEachEventLogFixture(t *testing.T, test func(t *testing.T, source string)) {
	for _, source := range []string{
		"testdata/v3-eventlog", "testdata/v4-eventlog", "testdata/v4-final-eventlog", "testdata/v5-eventlog",
		"testdata/v5-final-eventlog", "testdata/v6-eventlog", "testdata/v6-final-eventlog",
	} {
		t.Run(filepath.Base(source), func(t *testing.T) { test(t, source) })
	}
}

func newKeyedAppendBatch() multibatch.Batch {
	return multibatch.NewKeyedBatch("sales", "key", bytes.Repeat([]byte{1}, packlog.EventSize))
}

func newAppendBatch(session, op uint64) multibatch.Batch {
	return multibatch.Batch{
		Kind: multibatch.KindRequest, Session: session, Sequence: op - 1, LowestUnanswered: op - 1,
		Events: bytes.Repeat([]byte{byte(op)}, 2*packlog.EventSize),
	}
}

// TestWriteEventLogFixture takes -output-directory, as TestWriteFixture does.
func TestWriteEventLogFixture(t *testing.T) {
	writer := newFixtureWriter(t, eventlog.ApplicationName)
	replies := writer.commitBatches(multibatch.NewOpenSessionBatch(0, sessionSecret), newKeyedAppendBatch())
	session, err := multibatch.ParseOpenSessionResult(replies[0].Results)
	require.NoError(t, err)
	for op := uint64(2); op <= headOp; op++ {
		writer.writeOp(newAppendBatch(session, op))
	}
	writer.writeExpectedState(session)
}

// verifyAppends checks that retries get their first offsets, and that a new append continues the sequence.
// op holds the last append. A restore adds an op of its own after that.
func (r *replica) verifyAppends(session, op uint64) {
	replies := r.commitBatches(newKeyedAppendBatch(), newAppendBatch(session, op), newAppendBatch(session, op+1))
	eventCount := 1 + 2*(op-1)
	expectedResults := []eventlog.Result{
		{Op: 1}, {Op: op, Sequence: eventCount - 2}, {Op: r.state.Head.Op, Sequence: eventCount},
	}
	for index, expected := range expectedResults {
		if len(replies[index].Results) == 0 {
			r.t.Fatalf("batch %d has status %v, expected results", index, replies[index].Status)
		}
		if actual := eventlog.DecodeResult((*logclient.Result)(replies[index].Results)); actual != expected {
			r.t.Errorf("batch %d has the result %+v, expected %+v", index, actual, expected)
		}
	}
}

func TestEventLogFilesAreIntact(t *testing.T) { runWithEachEventLogFixture(t, testEveryFileIsIntact) }

// The state hash of an event log covers all results.
func TestEventLogExecutesAsItDid(t *testing.T) { runWithEachEventLogFixture(t, testLogExecutesAsItDid) }

func TestEventLogDirectoryOpensWhole(t *testing.T) {
	runWithEachEventLogFixture(t, testEventLogDirectoryOpensWhole)
}

func testEventLogDirectoryOpensWhole(t *testing.T, source string) {
	_, cluster, expected := copyFixture(t, source)
	r := openReplica(t, cluster, storage.Options{})
	if stateHash := r.writeCheckpoint(); r.state.Head.Op != headOp || stateHash != expected.StateHash {
		t.Fatalf("op %d has state hash %s, expected op %d with %s", r.state.Head.Op, stateHash, headOp,
			expected.StateHash)
	}
	r.verifyAppends(expected.Session, headOp)
}

func TestEventLogBackupAndArchiveRestoreWhole(t *testing.T) {
	runWithEachEventLogFixture(t, func(t *testing.T, source string) {
		verifyRestores(t, source, (*replica).verifyAppends)
	})
}
