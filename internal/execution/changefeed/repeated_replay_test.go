package changefeed

import (
	"bytes"
	"errors"
	"testing"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/execution/executor"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/ticketing/inventory"
	"github.com/palomar-seats/packlog/statestore"
)

// damageOneReplay makes the replay with damagedNumber, from 1, omit the changes from firstOmittedOp on. The result
// returns the last op of the latest replay.
func (f *fixture) damageOneReplay(t *testing.T, damagedNumber int, firstOmittedOp uint64) (getOp func() uint64) {
	application, replayCount, latest := *f.Source.Application, 0, &omittingMachine{}
	application.NewStateMachine = func(s *statestore.Store, l packlog.Limits) (packlog.StateMachine, error) {
		machine, err := inventory.NewStateMachine(s, l)
		require.NoError(t, err)
		latest = &omittingMachine{Machine: machine.(*inventory.Machine)}
		if replayCount++; replayCount == damagedNumber {
			latest.firstOmittedOp = firstOmittedOp
		}
		return latest, nil
	}
	f.Source.Application = &application
	return func() uint64 { return latest.op }
}

// requireChangesOrRefusal requires the changes of opCount ops or, if allowsRefusal, ErrResultsChanged after a prefix.
func (f *fixture) requireChangesOrRefusal(t *testing.T, opCount int, allowsRefusal bool) {
	t.Helper()
	actual, err := f.ReadToEnd("1")
	expected := bytes.Join(f.Expected[:opCount], nil)
	isRefused := allowsRefusal && errors.Is(err, executor.ErrResultsChanged) && bytes.HasPrefix(expected, actual)
	if !isRefused && !bytes.Equal(actual, expected) {
		t.Errorf("the stream has %d bytes and the error %v, expected the %d bytes of %d ops", len(actual), err,
			len(expected), opCount)
	}
}

func TestDamagedReplayBeforeAGapDeliversNoWrongChange(t *testing.T) {
	const lastOpBeforeGap, firstOpAfterGap = 280, 290
	for damagedNumber := range 4 {
		f, _ := newAgreedFixture(t, 40, 0)
		getOp := f.damageOneReplay(t, damagedNumber, 260)
		f.Source.GetCommittedRange = func() (uint64, uint64, error) {
			if getOp() < lastOpBeforeGap {
				return 1, lastOpBeforeGap, nil
			}
			return firstOpAfterGap, f.State.Head.Op, nil
		}
		f.requireChangesOrRefusal(t, lastOpBeforeGap, damagedNumber > 0)
	}
}

func TestDamagedReplayOfEarlierRulesDeliversNoWrongChange(t *testing.T) {
	for _, firstCurrentOp := range []uint64{20, 100} {
		for damagedNumber := range 4 {
			f := newFixture(t, 1, 1<<30)
			f.CompleteHeader = func(header *wire.PrepareHeader) {
				if header.RulesVersion = wire.RulesVersion3; header.Op >= firstCurrentOp {
					header.RulesVersion = wire.RulesVersion4
				}
			}
			f.CommitPrepares(30)
			f.feed.LimitChanges(&f.State.Head, f.State.Executor.GetResultsDigest())
			f.damageOneReplay(t, damagedNumber, 10)
			f.requireChangesOrRefusal(t, 30, damagedNumber > 0)
		}
	}
}
