package arraystore

import (
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// arrayList creates the arrays of one build, with the IDs from 1.
type arrayList []func(store *Store, id uint32)

func addArrayOf[T any](store *Store, id uint32) { NewArray[T](store, id, 1) }

func (l arrayList) newStore(t *testing.T) *Store {
	store := New(Options{})
	t.Cleanup(store.Close)
	for index, addArray := range l {
		addArray(store, uint32(index+1))
	}
	require.NoError(t, store.RecordLayouts())
	return store
}

// loadInto loads a snapshot of l into the arrays of next.
func (l arrayList) loadInto(t *testing.T, next arrayList) error {
	snapshot, target := l.newStore(t).BeginSnapshot(), next.newStore(t)
	defer snapshot.Finish(true)
	target.SetLegacyNames(map[uint32]string{1: "", 2: ""}) // These stores have no names.
	require.NoError(t, snapshot.ForEachDirtyChunk(target.LoadChunk))
	return target.CheckLayouts()
}

func TestCheckLayoutsRefusesAnArrayThatHasAnotherID(t *testing.T) {
	balances, counts := addArrayOf[struct{ Balance uint64 }], addArrayOf[struct{ Count uint64 }]
	points := addArrayOf[struct{ Points uint64 }]
	saved := arrayList{balances, counts}
	require.ErrorText(t, saved.loadInto(t, arrayList{points, balances, counts}), "now those of array 2")
	require.ErrorText(t, saved.loadInto(t, arrayList{counts, balances}), "now those of array 2")
	require.NoError(t, saved.loadInto(t, arrayList{balances, counts, balances}))
	require.NoError(t, saved.loadInto(t, arrayList{points, counts}))
	require.NoError(t, arrayList{balances, balances}.loadInto(t, arrayList{points, balances}))
}
