package formats_test

import (
	"testing"

	"github.com/palomar-seats/packlog/internal/archive"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestImportedArchiveRestoresTheSameState(t *testing.T) {
	runWithEachFixture(t, func(t *testing.T, source string) {
		directory, cluster, expected := copyFixture(t, source)
		target := t.TempDir()
		histories, err := archive.ListHistories([]string{target, cluster.ArchiveDirectory})
		require.NoError(t, err)
		_, err = histories[0].Import(t.Context(), objectstore.Open(target))
		require.NoError(t, err)
		_, result := restoreFixture(t, getApplicationWithoutLineage(cluster), directory, cluster, target)
		if result.Head.Op == backupOp || result.StateHash != expected.PausedStateHashes[result.Head.Op] {
			t.Fatalf("restored op %d with state hash %s, expected the last of %v", result.Head.Op, result.StateHash,
				expected.PausedStateHashes)
		}
	})
}
