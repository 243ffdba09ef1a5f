package arraystore

import (
	"fmt"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// loadElement loads a snapshot of one element into an array of length elements of type Target. A checkpoint omits an
// all-zero chunk, and so does this snapshot.
func loadElement[Target any, Source comparable](t *testing.T, element Source, length int) error {
	source, target := New(Options{}), New(Options{})
	defer source.Close()
	defer target.Close()
	if array := NewArray[Source](source, 1, 1); element != *array.Get(0) {
		*array.Mutate(0) = element
	}
	NewArray[Target](target, 1, length)
	require.NoError(t, source.RecordLayouts())
	require.NoError(t, target.RecordLayouts())
	snapshot := source.BeginSnapshot()
	defer snapshot.Finish(true)
	require.NoError(t, snapshot.ForEachDirtyChunk(target.LoadChunk))
	return target.CheckLayouts()
}

func TestCheckLayoutsComparesAnAllZeroArray(t *testing.T) {
	require.NoError(t, loadElement[uint64](t, uint64(0), 1))
	require.ErrorText(t, loadElement[uint64](t, uint64(0), 2), "it has 2 elements of 8 bytes, but had 1")
	require.ErrorText(t, loadElement[int64](t, uint64(0), 1), "element is no longer the uint64")
}

func TestCheckLayoutsAcceptsABlankFieldOnlyForZeros(t *testing.T) {
	type waiter struct{ ID, Priority uint16 }
	type named struct {
		Owner, Flags uint64
		Waiters      [2]waiter
	}
	type blank struct {
		Owner uint64
		_     [16]byte
	}
	type partlyBlank struct {
		Owner uint64
		_     [4]byte
		Token uint32
		_     [8]byte
	}
	require.NoError(t, loadElement[blank](t, named{Owner: 7}, 1))
	require.ErrorText(t, loadElement[blank](t, named{Flags: 1 << 56}, 1), "is no longer")
	require.ErrorText(t, loadElement[blank](t, named{Waiters: [2]waiter{1: {Priority: 1}}}, 1), "is no longer")
	require.ErrorText(t, loadElement[partlyBlank](t, named{Flags: 1 << 56}, 1), "element.Flags is no longer")
}

func TestNewArrayRefusesAnElementAboveTheChunkLimit(t *testing.T) {
	store := New(Options{})
	defer store.Close()
	NewArray[[1 << 20]byte](store, 1, 1)
	defer func() {
		require.ErrorText(t, fmt.Errorf("%v", recover()), "has 1048577 bytes, expected at most 1048576")
	}()
	NewArray[[1<<20 + 1]byte](store, 2, 1)
}
