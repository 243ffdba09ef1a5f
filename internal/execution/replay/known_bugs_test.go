package replay_test

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/execution/replay"
	"github.com/palomar-seats/packlog/internal/execution/replay/replaytest"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/statestore"
)

type panickingMachine struct{}

func (panickingMachine) BeginPrepare(packlog.PrepareInfo)   {}
func (panickingMachine) ApplyBatch(packlog.Batch, []byte)   { panic("invalid event") }
func (panickingMachine) GetNextDeadline() (time.Time, bool) { return time.Time{}, false }
func (panickingMachine) ReloadState()                       {}

func TestKnownBugPanicOfAnEventIsNotConfinedToItsRequest(t *testing.T) {
	replica := replaytest.NewReplica(t, 1, storage.Options{SegmentSize: 8 << 10})
	state, err := replay.NewState(&packlog.Application{
		Name: "panicking",
		NewStateMachine: func(*statestore.Store, packlog.Limits) (packlog.StateMachine, error) {
			return panickingMachine{}, nil
		},
	}, replica.Cluster.Limits)
	require.NoError(t, err)
	defer state.Close()
	prepare := replica.LogPrepare()
	defer func() {
		violation, _ := recover().(error)
		knownbug.ExpectFailure(t, violation)
		require.ErrorText(t, violation, "panicked at op 1: invalid event")
	}()
	require.NoError(t, state.Apply(prepare))
}
