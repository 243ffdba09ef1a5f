package packlognode_test

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/logclient"
)

// readChanges returns those from the offset from, or from the oldest if that is zero.
func (f *fixture) readChanges(from logclient.Offset) (changes []logclient.Change) {
	settings := f.loadAccess().Subscription
	settings.Start, settings.From = logclient.StartOldest, from
	settings.StopsAtEnd, settings.Timeout = true, waitTimeout
	subscription, err := logclient.Subscribe(f.t.Context(), settings)
	require.NoError(f.t, err)
	defer subscription.Close()
	for {
		batch, err := subscription.Receive(f.t.Context())
		if errors.Is(err, io.EOF) {
			return changes
		}
		require.NoError(f.t, err)
		changes = append(changes, batch.Changes...)
	}
}

func TestEventsOfALogThatKeepsItsDataSurviveRestores(t *testing.T) {
	t.Parallel()
	application := newApplication(sumMachine{})
	application.KeepsDataInLog = true
	store := t.TempDir()
	f := newFixture(t, application, fmt.Sprintf("--set=archive_stores=[%q]", store))
	f.submitAmount(f.bootstrapAndConnect(), 1)
	for restoreCount := 1; restoreCount <= 2; restoreCount++ {
		expected, backupPath := f.readChanges(logclient.Offset{}), filepath.Join(t.TempDir(), "backup")
		requireEqual(t, "the number of events", len(expected), restoreCount)
		_, err := f.runCommand("backup", backupPath)
		require.NoError(t, err)
		for _, replica := range f.replicas {
			_ = replica.stop() // The last ops need not reach the archive.
		}
		earlierStore := store
		store = t.TempDir()
		f = newFixture(t, application, fmt.Sprintf("--set=archive_stores=[%q]", store))
		_, err = f.runCommand("restore", backupPath, "--archive", earlierStore, "--expect-through", "1")
		require.NoError(t, err)
		f.startNodes()
		f.submitAmount(f.connectClient(), 1)
		for _, from := range []logclient.Offset{{}, expected[0].Offset} {
			actual := f.readChanges(from)
			if len(actual) != len(expected)+1 || !slices.Equal(actual[:len(expected)], expected) {
				t.Fatalf("the events from %s are %v, expected one after %v", from, actual, expected)
			}
		}
	}
}
