package commands

import (
	"errors"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestRemovalFailsIfACountedCopyIsRemovedBeforeItsCommit(t *testing.T) {
	removedErr := errors.New("a counted copy is removed")
	var checkErr error
	commitCount := 0
	commit := func() error { commitCount, checkErr = commitCount+1, removedErr; return nil }
	require.ErrorIs(t, commitRemoval(commit, func() error { return checkErr }), removedErr, "keep them")
	require.ErrorIs(t, commitRemoval(commit, func() error { return checkErr }), removedErr, "nothing is removed")
	if commitCount != 1 {
		t.Fatalf("commitCount is %d, expected 1", commitCount)
	}
}
