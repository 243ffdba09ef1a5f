package backup

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/internal/archive"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// importArchive returns the result for the only history of the directories.
func importArchive(t *testing.T, target string, directories ...string) *archive.ImportResult {
	histories, err := archive.ListHistories(append([]string{target}, directories...))
	require.NoError(t, err)
	result, err := histories[0].Import(t.Context(), objectstore.Open(target))
	require.NoError(t, err)
	return result
}

func TestImportJoinsPartialCopiesAndReportsTheRemainingGap(t *testing.T) {
	options, other, target := createPrunableArchive(t), t.TempDir(), t.TempDir()
	pruneArchive(t, options)
	source, damaged := options.ArchiveDirectories[0], listFiles(t, options)[1]
	require.NoError(t, os.Rename(getPath(damaged), filepath.Join(other, damaged.GetName())))
	require.NoError(t, os.WriteFile(getPath(damaged), []byte("corrupt"), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(source, "notes.archive"), nil, 0o600))
	if result := importArchive(t, target, source); !slices.Equal(result.Gaps, []catalog.OpRange{damaged.GetOps()}) {
		t.Fatalf("the gaps are %v, expected %v", result.Gaps, damaged.GetOps())
	}
	for _, expectedCount := range []int{1, 0} {
		result := importArchive(t, target, source, other)
		if len(result.Gaps) > 0 || result.ObjectCount != expectedCount {
			t.Fatalf("the result is %+v, expected %d objects and no gap", result, expectedCount)
		}
	}
	if report, err := VerifyPath(target); err != nil || len(report.Problems) > 0 {
		t.Fatalf("the report is %+v with error %v, expected no problem", report, err)
	}
	options.ArchiveDirectories, options.LastOp = []string{target}, 95
	requireRestoredOp(t, options, options.LastOp)
}

func TestImportCopiesNothingOfAHistoryWithTwoBranches(t *testing.T) {
	options, target := createRestoreOptions(t), t.TempDir()
	addAbandonedBranch(t, options, 10)
	require.ErrorText(t, importArchive(t, target, options.ArchiveDirectories...).ForkErr, "op 41 in")
	if entries, err := os.ReadDir(target); len(entries) > 0 || err != nil {
		t.Fatalf("the target has %v with error %v, expected neither", entries, err)
	}
}

func TestPrunedCopyMarksNoCompleteStoreAsPruned(t *testing.T) {
	options, store := createPrunableArchive(t), t.TempDir()
	pruned := options.ArchiveDirectories[0]
	require.NoError(t, os.CopyFS(store, os.DirFS(filepath.Join(pruned, "replica-0"))))
	pruneArchive(t, options)
	importArchive(t, store, pruned)
	for index, directories := range [][]string{0: {store}, 1: {store, pruned}, 2: {pruned}} {
		histories, err := archive.ListHistories(directories)
		require.NoError(t, err)
		prunedOp := logExtent{deriveLineage(histories[0]), &catalog.Catalog{}}.findUnloggedPrune(histories)
		if histories[0].StartOp > 0 != (index > 0) || prunedOp > 0 != (index == 2) {
			t.Errorf("%q has the start op %d and lacks the ops up to %d", directories, histories[0].StartOp, prunedOp)
		}
	}
}

func TestMarkerOfAPrunedCopyExcusesNoCorruptFile(t *testing.T) {
	options, store, target := createPrunableArchive(t), t.TempDir(), t.TempDir()
	pruned, firstName := options.ArchiveDirectories[0], listFiles(t, options)[0].GetName()
	require.NoError(t, os.CopyFS(store, os.DirFS(filepath.Join(pruned, "replica-0"))))
	pruneArchive(t, options)
	histories, err := archive.ListHistories([]string{store, pruned})
	require.NoError(t, err)
	copier := archiveCopier{targetDirectory: target, isPresent: map[string]bool{}}
	require.NoError(t, copier.copyHistory(t.Context(), histories[0]))
	if paths, err := filepath.Glob(filepath.Join(target, "*"+startSuffix)); len(paths) > 0 || err != nil {
		t.Errorf("the complete copy has the markers %q with error %v, expected neither", paths, err)
	}
	require.NoError(t, os.WriteFile(filepath.Join(store, firstName), []byte("corrupt"), 0o600))
	err = logExtent{deriveLineage(histories[0]), &catalog.Catalog{}}.checkEventsAreIntact(t.Context(), histories)
	require.ErrorText(t, err, "no intact copy")
}

func TestImportCopiesTheOpsBeforeThePruneOfTheTarget(t *testing.T) {
	options, source := createPrunableArchive(t), t.TempDir()
	target, first := filepath.Join(options.ArchiveDirectories[0], "replica-0"), listFiles(t, options)[0]
	require.NoError(t, os.Link(getPath(first), filepath.Join(source, first.GetName())))
	pruneArchive(t, options)
	expectedRanges := []catalog.OpRange{{FirstOp: first.LastOp + 1, LastOp: listFiles(t, options)[0].FirstOp - 1}}
	for _, expectedCount := range []int{1, 0} {
		result := importArchive(t, target, source)
		if result.ObjectCount != expectedCount || len(result.Gaps) > 0 || result.Ops.FirstOp != 1 ||
			!slices.Equal(result.PrunedRanges, expectedRanges) {
			t.Fatalf("the result is %+v, expected %d objects, no gap and the pruned %v", result, expectedCount,
				expectedRanges)
		}
	}
	if ops, err := readChangedOps(t, options, 1); uint64(len(ops)) != first.LastOp {
		t.Errorf("the target has the ops %v and then error %v, expected %s", ops, err, first.GetOps())
	}
	if report, err := VerifyPath(target); err != nil || len(report.Problems) > 0 {
		t.Fatalf("the report is %+v with error %v, expected no problem", report, err)
	}
}
