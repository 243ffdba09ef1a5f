package changefeed

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/execution/executor"
	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/ticketing/inventory"
	"github.com/palomar-seats/packlog/statestore"
)

// omittingMachine omits the changes from firstOmittedOp on, unless that is 0.
type omittingMachine struct {
	*inventory.Machine
	op, firstOmittedOp uint64
}

func (m *omittingMachine) BeginPrepare(info packlog.PrepareInfo) {
	m.op = info.Op
	m.Machine.BeginPrepare(info)
}

func (m *omittingMachine) SwapChanges(spare []byte) []byte {
	records := m.Machine.SwapChanges(spare)
	if m.firstOmittedOp != 0 && m.op >= m.firstOmittedOp {
		return records[:0]
	}
	return records
}

// newAgreedFixture has 300 unrecorded ops, each with the digest at distance. It counts the replays in replayCount.
func newAgreedFixture(t *testing.T, distance, firstOmittedOp uint64) (f *fixture, replayCount *int) {
	f, replayCount = newFixture(t, 1, 1<<30), new(0)
	digests := []uint64{0}
	f.CompleteHeader = func(header *wire.PrepareHeader) {
		header.RulesVersion = wire.RulesVersion4
		if distance > 0 && header.Op > distance {
			header.Results = wire.LoggedResults{Digest: uint32(digests[header.Op-distance]), Distance: uint8(distance)}
		}
	}
	for range 300 {
		f.CommitPrepares(1)
		digests = append(digests, f.State.Executor.GetResultsDigest())
	}
	f.feed.LimitChanges(&f.State.Head, f.State.Executor.GetResultsDigest())
	application := *f.Source.Application
	application.NewStateMachine = func(store *statestore.Store, limits packlog.Limits) (packlog.StateMachine, error) {
		*replayCount++
		machine, err := inventory.NewStateMachine(store, limits)
		require.NoError(t, err)
		return &omittingMachine{Machine: machine.(*inventory.Machine), firstOmittedOp: firstOmittedOp}, nil
	}
	f.Source.Application, f.feed.options.PageSize = &application, 1
	if distance > 0 {
		f.feed.options.PageSize = 1 << 10
	}
	return f, replayCount
}

func TestTicketingReplayDeliversOnlyTheChangesOfAMajority(t *testing.T) {
	for _, distance := range []uint64{0, 1, 40} {
		for _, firstOmittedOp := range []uint64{1, 100, 270} {
			t.Run(fmt.Sprintf("distance=%d,firstOmittedOp=%d", distance, firstOmittedOp), func(t *testing.T) {
				f, _ := newAgreedFixture(t, distance, firstOmittedOp)
				starts := []string{"1", changestream.FromSnapshot, changestream.FromSnapshotAtPrefix + "299"}
				for _, from := range starts {
					actual, err := f.ReadToEnd(from)
					if !bytes.HasPrefix(bytes.Join(f.Expected, nil), actual) {
						t.Errorf("the stream from %s has changes that no majority has computed", from)
					}
					if !errors.Is(err, executor.ErrResultsChanged) {
						t.Errorf("the error from %s is %v, expected %v", from, err, executor.ErrResultsChanged)
					}
				}
			})
		}
	}
}

func TestTicketingReplayNeedsATrialOnlyWithoutLoggedDigests(t *testing.T) {
	for distance, expectedCount := range map[uint64]int{0: 4, 1: 2, 40: 2} {
		f, replayCount := newAgreedFixture(t, distance, 0)
		f.RequireStream(1)
		_, err := f.ReadToEnd(changestream.FromSnapshot)
		require.NoError(t, err)
		if *replayCount != expectedCount {
			t.Errorf("distance %d: a stream and a snapshot take %d replays, expected %d", distance, *replayCount,
				expectedCount)
		}
		actual, err := f.ReadToEnd(changestream.FromSnapshotAtPrefix + "200")
		require.NoError(t, err)
		if !bytes.HasSuffix(actual, bytes.Join(f.Expected[200:], nil)) {
			t.Errorf("distance %d: the changes after the snapshot at op 200 differ from the expected ones", distance)
		}
	}
}

func TestReplayAfterATrialIsCheckedToo(t *testing.T) {
	// The stream begins with a replay that finds no logged digest.
	for from, trialNumber := range map[string]int{"1": 2, changestream.FromSnapshotAtPrefix + "299": 1} {
		f, replayCount := newAgreedFixture(t, 0, 0)
		application := f.Source.Application
		newStateMachine := application.NewStateMachine
		application.NewStateMachine = func(s *statestore.Store, l packlog.Limits) (packlog.StateMachine, error) {
			machine, err := newStateMachine(s, l)
			if *replayCount > trialNumber {
				machine.(*omittingMachine).firstOmittedOp = 100
			}
			return machine, err
		}
		actual, err := f.ReadToEnd(from)
		if !errors.Is(err, executor.ErrResultsChanged) || !bytes.HasPrefix(bytes.Join(f.Expected, nil), actual) {
			t.Errorf("the stream from %s ends with %v after %d bytes", from, err, len(actual))
		}
	}
}
