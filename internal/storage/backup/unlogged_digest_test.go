package backup

import (
	"errors"
	"testing"
	"time"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/execution/executor"
	"github.com/palomar-seats/packlog/internal/execution/replay"
	"github.com/palomar-seats/packlog/internal/execution/replay/replaytest"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/statestore"
)

// constantMachine starts the results of each request with its value.
type constantMachine uint8

func (constantMachine) BeginPrepare(packlog.PrepareInfo)             {}
func (m constantMachine) ApplyBatch(_ packlog.Batch, results []byte) { results[0] = uint8(m) }
func (constantMachine) GetNextDeadline() (time.Time, bool)           { return time.Time{}, false }
func (constantMachine) ReloadState()                                 {}

// A primary logs only the digest of op 2 if a majority agrees on ops 1 and 2 before it prepares op 3.
func TestKnownBugRestoreToAnOpWithoutALoggedDigestAcceptsOtherResults(t *testing.T) {
	replica := replaytest.NewReplica(t, 1, storage.Options{})
	replayLog := func(machine constantMachine, lastOp uint64) (digest uint64, err error) {
		state, err := replay.NewState(&packlog.Application{
			Name: "constant",
			NewStateMachine: func(*statestore.Store, packlog.Limits) (packlog.StateMachine, error) {
				return machine, nil
			},
		}, replica.Cluster.Limits)
		require.NoError(t, err)
		defer state.Close()
		err = StopPoint{LastOp: lastOp}.applyLog(t.Context(), state, func(visit func(*wire.Prepare) error) error {
			for _, prepare := range replica.Prepares {
				if err := visit(prepare); err != nil {
					return err
				}
			}
			return nil
		})
		return state.Executor.GetResultsDigest(), err
	}
	for range 3 {
		replica.LogPrepare()
	}
	firstDigest, err := replayLog(1, 1)
	require.NoError(t, err)
	secondDigest, err := replayLog(1, 2)
	require.NoError(t, err)
	replica.Prepares[2].Results = wire.LoggedResults{Digest: uint32(secondDigest), Distance: 1}
	_, err = replayLog(1, 2)
	require.NoError(t, err)
	_, err = replayLog(2, 2)
	require.ErrorText(t, err, executor.ErrResultsChanged.Error())

	var violation error
	if digest, err := replayLog(2, 1); !errors.Is(err, executor.ErrResultsChanged) {
		require.NoError(t, err)
		if digest == firstDigest {
			t.Fatalf("both machines have digest %x after op 1, expected different ones", digest)
		}
		violation = errors.New("the replay to op 1 succeeds with other results")
	}
	knownbug.ExpectFailure(t, violation)
}
