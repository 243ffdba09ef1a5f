package changefeed

import (
	"bytes"
	"errors"
	"testing"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/execution/executor"
	"github.com/palomar-seats/packlog/internal/execution/replay"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/ticketing/inventory"
	"github.com/palomar-seats/packlog/statestore"
)

func (f *fixture) findWrongChanges() error {
	if actual, _ := f.ReadToEnd("1"); !bytes.HasPrefix(bytes.Join(f.Expected, nil), actual) {
		return errors.New("the stream has changes that no majority has computed")
	}
	return nil
}

func TestKnownBugReplayBeforeAGapIsUnchecked(t *testing.T) {
	const lastOpBeforeGap, firstOpAfterGap = 280, 290
	f, _ := newAgreedFixture(t, 40, 260)
	require.NoError(t, f.findWrongChanges())

	f, _ = newAgreedFixture(t, 40, 260)
	replayed, newStateMachine := &omittingMachine{}, f.Source.Application.NewStateMachine
	f.Source.Application.NewStateMachine = func(s *statestore.Store, l packlog.Limits) (packlog.StateMachine, error) {
		machine, err := newStateMachine(s, l)
		replayed = machine.(*omittingMachine)
		return machine, err
	}
	f.Source.GetCommittedRange = func() (uint64, uint64, error) {
		if replayed.op < lastOpBeforeGap {
			return 1, lastOpBeforeGap, nil
		}
		return firstOpAfterGap, f.State.Head.Op, nil
	}
	knownbug.ExpectFailure(t, f.findWrongChanges())
}

func TestKnownBugNoMajorityChecksTheChangesOfRulesVersion3(t *testing.T) {
	findWrongChanges := func(version wire.RulesVersion) error {
		f := newFixture(t, 1, 1<<30)
		f.CompleteHeader = func(header *wire.PrepareHeader) { header.RulesVersion = version }
		f.CommitPrepares(30)
		f.feed.LimitChanges(&f.State.Head, f.State.Executor.GetResultsDigest())
		application := *f.Source.Application
		application.NewStateMachine = func(s *statestore.Store, l packlog.Limits) (packlog.StateMachine, error) {
			machine, err := inventory.NewStateMachine(s, l)
			require.NoError(t, err)
			return &omittingMachine{Machine: machine.(*inventory.Machine), firstOmittedOp: 10}, nil
		}
		f.Source.Application = &application
		return f.findWrongChanges()
	}
	require.NoError(t, findWrongChanges(wire.RulesVersion4))
	knownbug.ExpectFailure(t, findWrongChanges(wire.RulesVersion3))
}

// A replica publishes the changes of its first execution once a majority has its results digest.
func TestKnownBugLiveChangesOfRulesVersion3AreUnchecked(t *testing.T) {
	findUndetectedOmission := func(version wire.RulesVersion) error {
		f := newFixture(t, 1, 1<<30)
		f.CompleteHeader = func(header *wire.PrepareHeader) { header.RulesVersion = version }
		f.damageOneReplay(t, 1, 10)
		damaged, err := replay.NewState(f.Source.Application, f.Cluster.Limits)
		require.NoError(t, err)
		defer damaged.Close()
		damaged.Executor.SetChangeRecording(true)
		hasOmittedChanges := false
		for index := range 30 {
			f.CommitPrepares(1)
			require.NoError(t, damaged.Apply(f.Prepares[index]))
			changes := damaged.Executor.SwapChanges(executor.Changes{})
			hasOmittedChanges = hasOmittedChanges || !bytes.Equal(changes.Records, f.LastChanges.Records)
		}
		if !hasOmittedChanges {
			t.Fatal("the damaged execution has omitted no change")
		}
		if damaged.Executor.GetResultsDigest() == f.Reference.Executor.GetResultsDigest() {
			return errors.New("an execution that omits changes has the results digest of an intact one")
		}
		return nil
	}
	require.NoError(t, findUndetectedOmission(wire.RulesVersion4))
	knownbug.ExpectFailure(t, findUndetectedOmission(wire.RulesVersion3))
}
