package replay

import (
	"bytes"
	"regexp"
	"testing"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/statestore"
)

// renamedLedgerMachine is a later build of ledgerMachine. Each of its arrays may be nil.
type renamedLedgerMachine struct {
	packlog.StateMachine
	counts, accountBalances, accountCounts *statestore.Array[uint64]
	taggedBalances                         *statestore.Array[uint64] `statestore:"balances"`
	owners, limits                         *statestore.Map[uint32, uint32]
	// inner has the arrays of an earlier build that is now wrapped.
	inner, outer struct{ balances, counts *statestore.Array[uint64] }
}

func (*renamedLedgerMachine) ReloadState() {}

type newArrayFunc = func(uint32) *statestore.Array[uint64]

// loadLedger loads a checkpoint of ledgerMachine, with the balances in array 1 and the counts in array 2.
// The checkpoint has no names unless legacyNames is nil.
func loadLedger(
	t *testing.T, legacyNames map[uint32]string,
	addArrays func(*renamedLedgerMachine, func(id uint32) *statestore.Array[uint64]),
) error {
	application := &packlog.Application{Name: "ledger", LegacyArrayNames: legacyNames}
	application.NewStateMachine = func(store *statestore.Store, _ packlog.Limits) (packlog.StateMachine, error) {
		machine := &renamedLedgerMachine{
			owners: statestore.NewMap[uint32, uint32](store, 3, 1),
			limits: statestore.NewMap[uint32, uint32](store, 4, 1),
		}
		addArrays(machine, func(id uint32) *statestore.Array[uint64] {
			return statestore.NewArray[uint64](store, id, 1)
		})
		return machine, nil
	}
	target, err := NewState(application, config.NewDefault().Limits)
	require.NoError(t, err)
	defer target.Close()
	snapshot := newLedgerState(t, [4]uint32{1, 2, 3, 4}).Store.BeginSnapshot()
	defer snapshot.Finish(true)
	require.NoError(t, snapshot.ForEachDirtyChunk(func(id uint64, data []byte) error {
		if legacyNames != nil {
			data = regexp.MustCompile(`,"name":"[^"]*"`).ReplaceAllFunc(data, func(name []byte) []byte {
				return bytes.Repeat([]byte(" "), len(name))
			})
		}
		return target.Store.LoadChunk(id, data)
	}))
	return target.FinishLoading(wire.PrepareHeader{})
}

func TestRenamedArrayCannotBeTakenForAnother(t *testing.T) {
	type machine = renamedLedgerMachine
	const ambiguity = "machine.balances held array 1 of uint64 in the checkpoint, and may now be"
	for name, test := range map[string]struct {
		addArrays    func(*machine, newArrayFunc)
		expectedText string
	}{
		"two renames with exchanged IDs": {func(m *machine, newArray newArrayFunc) {
			m.accountBalances, m.accountCounts = newArray(2), newArray(1)
		}, ambiguity},
		"a rename with a new ID": {func(m *machine, newArray newArrayFunc) {
			m.accountBalances, m.accountCounts, m.counts = newArray(9), newArray(1), newArray(2)
		}, ambiguity},
		"a wrapper with exchanged IDs": {func(m *machine, newArray newArrayFunc) {
			m.inner.balances, m.inner.counts = newArray(2), newArray(1)
		}, ambiguity},
		"a tag with exchanged IDs": {func(m *machine, newArray newArrayFunc) {
			m.taggedBalances, m.accountCounts = newArray(2), newArray(1)
		}, "machine.balances held it, and now holds array 2"},
		"a wrapper type that is used twice": {func(m *machine, newArray newArrayFunc) {
			m.inner.balances, m.outer.balances, m.counts = newArray(9), newArray(1), newArray(2)
		}, ambiguity},
		"one rename": {func(m *machine, newArray newArrayFunc) {
			m.accountBalances, m.counts = newArray(1), newArray(2)
		}, ""},
		"a wrapper": {func(m *machine, newArray newArrayFunc) {
			m.inner.balances, m.inner.counts = newArray(1), newArray(2)
		}, ""},
		"two renames with a tag": {func(m *machine, newArray newArrayFunc) {
			m.taggedBalances, m.accountCounts = newArray(1), newArray(2)
		}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			if err := loadLedger(t, nil, test.addArrays); test.expectedText == "" {
				require.NoError(t, err)
			} else {
				require.ErrorText(t, err, test.expectedText)
			}
		})
	}
}

func TestEqualArraysOfTheFourthReleaseNeedTheirNames(t *testing.T) {
	load := func(legacyNames map[uint32]string, balancesID, countsID uint32) error {
		return loadLedger(t, legacyNames, func(m *renamedLedgerMachine, newArray newArrayFunc) {
			m.taggedBalances, m.counts = newArray(balancesID), newArray(countsID)
		})
	}
	require.ErrorText(t, load(map[uint32]string{}, 2, 1), "Application.LegacyArrayNames")
	names := map[uint32]string{1: "balances", 2: "counts", 3: "owners", 4: "limits"}
	require.ErrorText(t, load(names, 2, 1), "machine.balances held it, and now holds array 2")
	require.NoError(t, load(names, 1, 2))
	delete(names, 4)
	require.ErrorText(t, load(names, 1, 2), "which field held array 4")
}
