package replay

import (
	"errors"
	"testing"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/statestore"
)

// renamedLedgerMachine is a later build of ledgerMachine, whose balances and counts have other names.
type renamedLedgerMachine struct {
	packlog.StateMachine
	accountBalances, accountCounts *statestore.Array[uint64]
	owners, limits                 *statestore.Map[uint32, uint32]
}

func (*renamedLedgerMachine) ReloadState() {}

func TestKnownBugRenamedArraysExchangeTheirIDs(t *testing.T) {
	application := &packlog.Application{Name: "ledger"}
	application.NewStateMachine = func(store *statestore.Store, _ packlog.Limits) (packlog.StateMachine, error) {
		return &renamedLedgerMachine{
			accountBalances: statestore.NewArray[uint64](store, 2, 1),
			accountCounts:   statestore.NewArray[uint64](store, 1, 1),
			owners:          statestore.NewMap[uint32, uint32](store, 3, 1),
			limits:          statestore.NewMap[uint32, uint32](store, 4, 1),
		}, nil
	}
	target, err := NewState(application, config.NewDefault().Limits)
	require.NoError(t, err)
	defer target.Close()
	snapshot := newLedgerState(t, [4]uint32{1, 2, 3, 4}).Store.BeginSnapshot()
	defer snapshot.Finish(true)
	require.NoError(t, snapshot.ForEachDirtyChunk(target.Store.LoadChunk))
	var violation error
	if target.FinishLoading(wire.PrepareHeader{}) == nil {
		violation = errors.New("the counts of the checkpoint are loaded as the balances")
	}
	knownbug.ExpectFailure(t, violation)
}
