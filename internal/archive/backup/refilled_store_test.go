package backup

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/palomar-seats/packlog/internal/archive"
	"github.com/palomar-seats/packlog/internal/execution/replay/replaytest"
	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestForkNeedsNoCheckpointIfItsParentLeadsToItsFirstOp(t *testing.T) {
	root := newRootLog()
	fork := root.newFork(t, 1, 30, 32)
	for parentOp, expectedCount := range map[int]int{30: 0, 15: 1} {
		listing := listSyntheticLogs(t, root.selectOps(1, parentOp), fork.selectOps(31, 40))
		verifier := &historyVerifier{history: listing.GetHistory(fork.id), report: &Report{}, isRead: map[string]bool{}}
		if require.NoError(t, verifier.verifyHistory()); len(verifier.report.Problems) != expectedCount {
			t.Errorf("the problems are %q, expected %d", verifier.report.Problems, expectedCount)
		}
	}
}

func TestUnreadableEarlierStoreIsNotEmpty(t *testing.T) {
	directory, earlierPath, id := t.TempDir(), filepath.Join(t.TempDir(), "loop"), wire.HistoryID{1}
	createEmptyFile(t, directory, id, 21, 70)
	require.NoError(t, os.Symlink(earlierPath, earlierPath))
	histories, err := archive.ListHistories([]string{directory})
	require.NoError(t, err)
	options, lineage := RestoreOptions{AllowsMissingEvents: true}, changestream.Lineage{{ID: id, LastOp: 70}}
	options.earlierCatalog.Stores = []catalog.Store{{Location: catalog.Location{URL: earlierPath}}}
	_, err = options.findEventHistories(lineage, histories)
	require.ErrorText(t, err, "--lost-archive")
	options.LostArchives = []string{earlierPath}
	_, err = options.findEventHistories(lineage, histories)
	require.NoError(t, err)
}

func TestSuccessorSuppliesAForkThatOnlyItsFilesHaveLogged(t *testing.T) {
	root := newRootLog()
	second := root.newFork(t, 1, 10, 14)
	third := second.newFork(t, 2, 30, 30)
	listing := listSyntheticLogs(t, second.selectOps(1, 12), third.selectOps(13, 40))
	ancestry := listing.GetHistory(second.id).ReadAncestry(t.Context())
	if ancestry.FindHistoryID(10) != root.id || ancestry.FindHistoryID(11) != second.id {
		t.Fatalf("the ancestry is %+v, expected a fork of %s after op 10", ancestry, root.id)
	}
}

func TestRestoreThatAPruneOvertakesGivesUpNoEvents(t *testing.T) {
	options := createPrunableArchive(t)
	histories, err := archive.ListHistories(options.ArchiveDirectories)
	require.NoError(t, err)
	lineage := deriveLineage(histories[0])
	pruneArchive(t, options)
	options.Cluster = replaytest.NewCluster(wire.ClusterID{2})
	options.Cluster.ArchiveDirectory = t.TempDir()
	_, err = options.restoreEvents(t.Context(), lineage, histories)
	require.ErrorText(t, err, "has pruned the ops up to 60 during the restore")
}
