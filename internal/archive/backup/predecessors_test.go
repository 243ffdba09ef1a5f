package backup

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/archive"
	"github.com/palomar-seats/packlog/internal/execution/replay/replaytest"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/testsupport/storetest"
)

// addFork archives a successor of history 1 that has other ops after forkOp.
func addFork(t *testing.T, root string, forkOp int) (*replaytest.Replica, wire.HistoryID) {
	forkID := wire.NewHistoryID(2, wire.HistoryID{1}, wire.Checksum{1})
	archiveFiles := vfs.NewArchiveFileSystem(filepath.Join(root, "replica-1"))
	fork := replaytest.NewReplica(t, 1, storage.Options{
		SegmentSize: 8 << 10, Archives: storetest.NewStores(archiveFiles),
	})
	require.NoError(t, fork.Source.Storage.WriteMetadata(storage.Metadata{WasVerified: true, HistoryID: forkID}))
	executePrepares(t, fork, forkOp)
	fork.HasOnlyLookups = true
	executePrepares(t, fork, 61-forkOp)
	fork.Source.Storage.Log.FlushArchive()
	return fork, forkID
}

func TestRestoreToAnOpBeforeAForcedQuorumNeedsNoHistoryID(t *testing.T) {
	const forkOp = 40
	options := createRestoreOptions(t)
	addFork(t, options.ArchiveDirectories[0], forkOp)
	options.LastOp = forkOp
	requireRestoredOp(t, options, forkOp)
	options.LastOp++
	_, err := restoreNewCluster(t, options)
	require.ErrorIs(t, err, errNoHistoryID, "")
}

// The offsets of a restored event log start with RestoreResult.HistoryID.
func TestRestoreOfAnEventLogRefusesTheForkForAnEarlierOp(t *testing.T) {
	const forkOp = 40
	parentID := wire.HistoryID{1}
	options := createRestoreOptions(t)
	options.Application.KeepsDataInLog, options.AllowsMissingEvents = true, true
	_, forkID := addFork(t, options.ArchiveDirectories[0], forkOp)
	requireHistory := func(expected wire.HistoryID) {
		t.Helper()
		result, err := restoreNewCluster(t, options)
		require.NoError(t, err)
		if result.HistoryID != expected {
			t.Errorf("op %d is restored in history %s, expected %s", options.LastOp, result.HistoryID, expected)
		}
	}
	options.HistoryID, options.LastOp = forkID, forkOp+1
	requireHistory(forkID)
	options.LastOp = forkOp
	_, err := restoreNewCluster(t, options)
	require.ErrorText(t, err, "give --history "+parentID.String())
	options.HistoryID = parentID
	requireHistory(parentID)
	options.HistoryID, options.AllowsChangedResults = forkID, true
	requireHistory(forkID)
}

func TestCatalogShowsAnOpBeforeAForkWhoseParentHasNoFiles(t *testing.T) {
	parentID := wire.HistoryID{1}
	fork := &archive.History{ID: wire.NewForkHistoryID(1, parentID, 1)}
	state := &catalog.Catalog{Histories: []catalog.History{{ID: wire.HistoryID{9}, LastOp: 5, IsRestored: true}}}
	require.ErrorText(t, checkKeepsOffsets(t.Context(), fork, 50, state), "op 50 precedes the forced quorum")
	state.UncataloguedOp = 3 // The cluster was upgraded.
	require.ErrorText(t, checkKeepsOffsets(t.Context(), fork, 50, state), "op 50 precedes the forced quorum")
	state.Histories = append(state.Histories, catalog.History{ID: parentID, LastOp: 40})
	require.NoError(t, checkKeepsOffsets(t.Context(), fork, 50, state))
}

func TestBackupFromBeforeAForcedQuorumRestoresTheFork(t *testing.T) {
	for _, forkOp := range []int{25, 40} { // The backup ends at op 30.
		options := createRestoreOptions(t)
		root := options.ArchiveDirectories[0]
		fork, forkID := addFork(t, root, forkOp)
		for _, path := range findPaths(t, root, fmt.Sprintf("*-%020d-*.archive", 1)) { // No history has a base.
			require.NoError(t, os.Remove(path))
		}

		histories, err := archive.ListHistories([]string{root})
		require.NoError(t, err)
		points, err := FindRestorePoints(t.Context(), archive.FindHistory(histories, wire.HistoryID{1}))
		if err != nil || len(points) != 1 || points[0].LastOp != uint64(forkOp) {
			t.Errorf("the restore points are %v with error %v, expected one at op %d", points, err, forkOp)
		}
		_, err = restoreNewCluster(t, options)
		require.ErrorText(t, err, "--history "+forkID.String())
		options.HistoryID = forkID
		result, err := restoreNewCluster(t, options)
		report, verifyErr := VerifyPath(options.BackupPath)
		require.NoError(t, verifyErr)
		require.NoError(t, CheckContinuity(t.Context(), []*Report{report, {Path: root, isArchive: true}},
			ContinuityOptions{HistoryID: forkID, ExpectedEnd: ExpectedEnd{Op: 60}}))
		if len(report.Problems) > 0 != (err != nil) {
			t.Errorf("verify reports %q, but restore returns %v", report.Problems, err)
		}
		if forkOp < 30 {
			require.ErrorIs(t, err, storage.ErrNotRetained, "")
			continue
		}
		require.NoError(t, err)
		if expected := fork.Prepares[59].PrepareHeader; result.Head != expected {
			t.Errorf("the restore ends with %+v, expected %+v", result.Head, expected)
		}
	}
}

func TestRestoreSuggestsOnlyTheHistoryOfTheLastForcedQuorum(t *testing.T) {
	options, forkID := createRestoreOptions(t), wire.NewHistoryID(2, wire.HistoryID{}, wire.Checksum{1})
	for forkIndex := range uint64(3) {
		if forkIndex > 0 {
			forkID = wire.NewHistoryID(2+forkIndex, forkID, wire.Checksum{1})
		}
		createEmptyFile(t, options.ArchiveDirectories[0], forkID, 100+forkIndex, 200)
	}
	_, err := restoreNewCluster(t, options)
	require.ErrorText(t, err, "restore --history "+forkID.String())
	if count := strings.Count(err.Error(), "restore --history"); count != 1 {
		t.Fatalf("the error suggests %d histories, expected 1: %v", count, err)
	}
}
