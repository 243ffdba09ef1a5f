package arraystore

import (
	"fmt"
	"log/slog"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

type ledger struct {
	store            *Store
	self             *ledger
	balances, counts *Array[uint64]
	points           *Array[uint32]
	shards           []*Array[uint64]
	tables           map[string]struct{ rows *Array[uint64] }
	extension        any
}

func (*ledger) String() string { return "ledger" }

type ledgerWrapper struct{ fmt.Stringer }

func TestNameArraysFindsTheFieldOfEachArray(t *testing.T) {
	store := New(Options{})
	defer store.Close()
	addArray := func(id uint32) *Array[uint64] { return NewArray[uint64](store, id, 1) }
	machine := &ledger{
		store: store, balances: addArray(0), counts: addArray(1), points: NewArray[uint32](store, 2, 1),
		shards: []*Array[uint64]{nil, addArray(3)}, extension: addArray(4),
		tables: map[string]struct{ rows *Array[uint64] }{"users": {addArray(5)}},
	}
	machine.self = machine
	addArray(6)
	require.NoError(t, NameArrays[fmt.Stringer](store, &ledgerWrapper{&ledgerWrapper{machine}}))
	for id, name := range []string{"balances", "counts", "points", "shards[1]", "extension", `tables["users"].rows`} {
		if actual, expected := store.regions[uint32(id)].name, ".Stringer.Stringer."+name; actual != expected {
			t.Errorf("array %d has the name %q, expected %q", id, actual, expected)
		}
	}
	addArray(7)
	require.ErrorText(t, NameArrays(store, machine), "arrays 6 and 7 have the same length and fields")
}

func TestNameArraysFindsArraysBehindInterfacesAndAfterAPrefix(t *testing.T) {
	store := New(Options{})
	defer store.Close()
	addArray := func(id uint32) *Array[uint64] { return NewArray[uint64](store, id, 1) }
	shards := []*Array[uint64]{addArray(0), addArray(1), addArray(2)}
	require.NoError(t, NameArrays(store, &struct {
		first, all []*Array[uint64]
		modules    []fmt.Stringer
		handlers   map[string]any
		wrapper    *ledgerWrapper
	}{
		shards[:1], shards, []fmt.Stringer{&ledger{store: store, balances: addArray(3)}},
		map[string]any{"add": addArray(4), "logger": slog.Default()}, &ledgerWrapper{&ledger{counts: addArray(5)}},
	}))
	for id, expected := range []string{
		".first[0]", ".all[1]", ".all[2]", ".modules[0].balances", `.handlers["add"]`, ".wrapper.Stringer.counts",
	} {
		if actual := store.regions[uint32(id)].name; actual != expected {
			t.Errorf("array %d has the name %q, expected %q", id, actual, expected)
		}
	}
}

// Without a name in the checkpoint, a later build could not add an array with the same layout.
func TestNameArraysFindsASingleArrayBehindAnInterface(t *testing.T) {
	store := New(Options{})
	defer store.Close()
	require.NoError(t, NameArrays(store, &struct {
		cache   []any `statestore:",derived"`
		modules []any
	}{[]any{NewArray[uint32](store, 0, 1)}, []any{NewArray[uint64](store, 1, 1)}}))
	for id, expected := range []string{"", ".modules[0]"} {
		if actual := store.regions[uint32(id)].name; actual != expected {
			t.Errorf("array %d has the name %q, expected %q", id, actual, expected)
		}
	}
}
