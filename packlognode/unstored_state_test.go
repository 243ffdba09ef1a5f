package packlognode_test

import (
	"fmt"
	"testing"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/execution/replay"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/statestore"
)

func describeDifference(description string, actual, expected uint8) error {
	if actual == expected {
		return nil
	}
	return fmt.Errorf("%s is %d, expected %d", description, actual, expected)
}

// restartAtCheckpoint restarts all replicas from a checkpoint that covers every event.
func (f *fixture) restartAtCheckpoint(application *packlog.Application) {
	f.compareStateHashes()
	for _, replica := range f.replicas {
		require.NoError(f.t, replica.stop())
	}
	for index := range f.replicas {
		f.startReplica(index, application)
	}
	f.waitUntilAllVote()
}

// unstoredMachine keeps its sum outside the store, and wrongly declares it as derived.
type unstoredMachine struct {
	*sumMachine
	unstoredSum uint8 `statestore:",derived"`
}

func (m *unstoredMachine) ApplyBatch(batch packlog.Batch, results []byte) {
	m.unstoredSum += batch.Events[0]
	results[sumOffset] = m.unstoredSum
}

func TestCheckpointOmitsStateOutsideTheStore(t *testing.T) {
	t.Parallel()
	f := newFixture(t, wrapMachine(func(base *sumMachine, _ *statestore.Store) packlog.StateMachine {
		return &unstoredMachine{sumMachine: base}
	}))
	client := f.bootstrapAndConnect()
	f.submitAmount(client, 5)
	f.restartAtCheckpoint(f.application)
	require.NoError(t, describeDifference("the sum", f.submitAmount(client, 1)[sumOffset], 1))
}

func TestStateOutsideTheStoreIsRefused(t *testing.T) {
	t.Parallel()
	_, err := replay.NewState(wrapMachine(func(base *sumMachine, _ *statestore.Store) packlog.StateMachine {
		return &struct {
			*sumMachine
			unstoredSum uint8
		}{sumMachine: base}
	}), config.NewDefault().Limits)
	require.ErrorText(t, err, "a restart would lose machine.unstoredSum;")
}
