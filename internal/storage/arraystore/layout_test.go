package arraystore

import (
	"fmt"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

type savedLease struct {
	Owner, Token uint64
	Waiters      [2]struct{ ID, Priority uint16 }
	_            [8]byte
}

// loadLeases loads a snapshot of 10 savedLease elements, and of an all-zero array, into a build with another array.
func loadLeases[T any](t *testing.T, id uint32, length int) error {
	source, target := New(Options{}), New(Options{})
	defer source.Close()
	defer target.Close()
	NewArray[savedLease](source, 1, 10).Mutate(0).Owner = 7
	NewArray[uint8](source, 2, 1)
	NewArray[T](target, id, length)
	NewArray[uint8](target, 2, 1)
	require.NoError(t, source.RecordLayouts())
	require.NoError(t, target.RecordLayouts())
	snapshot := source.BeginSnapshot()
	defer snapshot.Finish(true)
	if err := snapshot.ForEachDirtyChunk(target.LoadChunk); err != nil {
		return err
	}
	return target.CheckLayouts()
}

func TestCheckLayoutsAcceptsRenamedFieldsAndUsedPadding(t *testing.T) {
	type token uint64
	require.NoError(t, loadLeases[struct {
		Holder       uint64
		Token        token
		Waiters      [2]struct{ ID, _ uint16 }
		RenewalCount uint32
		_            [4]byte
	}](t, 1, 10))
}

func TestCheckLayoutsRefusesEveryOtherChange(t *testing.T) {
	type swapped struct{ Token, Owner, _, _ uint64 }
	for expected, err := range map[string]error{
		"it has 11 elements of 32 bytes, but had 10 elements of 32": loadLeases[savedLease](t, 1, 11),
		"it has 10 elements of 64 bytes, but had 10 elements of 32": loadLeases[[2]savedLease](t, 1, 10),
		"its element size is 96 bytes":                              loadLeases[[3]savedLease](t, 1, 10),
		"this build has no array with that ID":                      loadLeases[savedLease](t, 3, 10),
		"element.Owner is no longer the uint64 at byte 0":           loadLeases[swapped](t, 1, 10),
		"element.Token is no longer the uint64 at byte 8": loadLeases[struct {
			Owner       uint64
			Token, _, _ float64
		}](t, 1, 10),
		"element.Waiters.ID is no longer the uint16 at byte 16": loadLeases[struct {
			Owner, Token uint64
			Waiters      [2]struct{ Priority, ID uint16 }
			_            [8]byte
		}](t, 1, 10),
	} {
		if !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("the error is %v, expected %q in it", err, expected)
		}
	}
}
