package replay

import (
	"testing"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/statestore"
)

type ledgerMachine struct {
	packlog.StateMachine
	balances, counts *statestore.Array[uint64]
	owners, limits   *statestore.Map[uint32, uint32]
}

func (*ledgerMachine) ReloadState() {}

// newLedgerState takes the IDs of the fields of ledgerMachine, in their order.
func newLedgerState(t *testing.T, ids [4]uint32) *State {
	application := &packlog.Application{Name: "ledger"}
	application.NewStateMachine = func(store *statestore.Store, _ packlog.Limits) (packlog.StateMachine, error) {
		return &ledgerMachine{
			balances: statestore.NewArray[uint64](store, ids[0], 1),
			counts:   statestore.NewArray[uint64](store, ids[1], 1),
			owners:   statestore.NewMap[uint32, uint32](store, ids[2], 1),
			limits:   statestore.NewMap[uint32, uint32](store, ids[3], 1),
		}, nil
	}
	state, err := NewState(application, config.NewDefault().Limits)
	require.NoError(t, err)
	t.Cleanup(state.Close)
	return state
}

func TestArraysOfOneTypeCannotExchangeTheirIDs(t *testing.T) {
	loadCheckpoint := func(ids [4]uint32) error {
		snapshot, target := newLedgerState(t, [4]uint32{1, 2, 3, 4}).Store.BeginSnapshot(), newLedgerState(t, ids)
		defer snapshot.Finish(true)
		require.NoError(t, snapshot.ForEachDirtyChunk(target.Store.LoadChunk))
		return target.FinishLoading(wire.PrepareHeader{})
	}
	require.NoError(t, loadCheckpoint([4]uint32{1, 2, 3, 4}))
	require.ErrorText(t, loadCheckpoint([4]uint32{2, 1, 3, 4}), "machine.balances held it, and now holds array 2")
	require.ErrorText(t, loadCheckpoint([4]uint32{1, 2, 4, 3}), "machine.owners held it, and now holds array 4")
}
