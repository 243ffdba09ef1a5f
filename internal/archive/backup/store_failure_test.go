package backup

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/palomar-seats/packlog/internal/archive"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// unreadableStore fails each read, and accepts creations and deletions.
type unreadableStore struct{ objectstore.Store }

func (unreadableStore) ReadObject(string, int64, int) ([]byte, error) {
	return nil, errors.New("the request timed out")
}

// The first prune cannot read back its new checkpoint, and the second cannot verify the existing one.
func TestPruneKeepsACheckpointThatItCannotRead(t *testing.T) {
	options := createPrunableArchive(t)
	for range 2 {
		plan, err := PlanPrune(options.BackupPath, options.ArchiveDirectories[0])
		require.NoError(t, err)
		store := unreadableStore{plan.history.Stores[0]}
		plan.history.Stores[0] = store
		for index := range plan.history.Checkpoints {
			plan.history.Checkpoints[index].Store = store
		}
		require.ErrorText(t, plan.DeleteFiles(), "timed out")
		histories, err := archive.ListHistories(options.ArchiveDirectories)
		require.NoError(t, err)
		if nextOp := plan.checkpoint.Op + 1; len(histories[0].FindBases(nextOp, nextOp)) == 0 {
			t.Fatalf("the prune has deleted the intact checkpoint of op %d", plan.checkpoint.Op)
		}
	}
	pruneArchive(t, options)
	requireFirstChangedOp(t, options, 0, 61)
}

func TestConfigurationCheckNeedsOneReadableCopy(t *testing.T) {
	histories, err := archive.ListHistories(createPrunableArchive(t).ArchiveDirectories)
	require.NoError(t, err)
	var history archive.History
	for _, file := range histories[0].Files {
		file.Store = unreadableStore{objectstore.Open(t.TempDir())}
		history.Files = append(history.Files, file)
	}
	_, err = history.CheckConfiguration()
	require.ErrorText(t, err, "timed out")
	history.Files = append(history.Files, histories[0].Files...)
	_, err = history.CheckConfiguration()
	require.ErrorText(t, err, "another application")
}

func TestBackupRefusesAPathThatResemblesAnS3URL(t *testing.T) {
	for _, path := range []string{"s3:bucket", "s3:/bucket/name"} {
		require.ErrorText(t, checkNewPath(path), "s3://BUCKET/NAME")
	}
}

// flakyStore fails the read with the number failingNumber.
type flakyStore struct {
	objectstore.Store
	readCount     *int
	failingNumber int
}

var errInjected = errors.New("the request timed out")

func (s flakyStore) ReadObject(name string, offset int64, size int) ([]byte, error) {
	if *s.readCount++; *s.readCount == s.failingNumber {
		return nil, errInjected
	}
	return s.Store.ReadObject(name, offset, size)
}

// failEachRead calls check with a listing of replica 0 in root, once for each of its reads, which then fails.
func failEachRead(t *testing.T, root string, check func(*archive.Listing)) {
	for failingNumber, readCount := 1, 1; readCount >= failingNumber-1; failingNumber++ {
		listing, store := archive.NewListing(nil), objectstore.Open(filepath.Join(root, "replica-0"))
		readCount = 0
		_, err := listing.AddStore(flakyStore{store, &readCount, failingNumber})
		require.NoError(t, err)
		check(listing)
	}
}

func TestFailedReadHidesNoRestore(t *testing.T) {
	options := createRestoreOptions(t)
	options.LastOp = 50
	archiveRestoredHistory(t, options, options.ArchiveDirectories[0])
	failEachRead(t, options.ArchiveDirectories[0], func(listing *archive.Listing) {
		points, err := FindRestorePoints(t.Context(), listing.GetHistory(wire.HistoryID{1}))
		if !errors.Is(err, errInjected) && (err != nil || len(points) != 1 || points[0].LastOp != 50) {
			t.Errorf("the restore points are %v with error %v, expected op 50 or the failure", points, err)
		}
	})
}

func newVerifier(root string, listing *archive.Listing) *historyVerifier {
	history := listing.GetHistories()[0]
	return &historyVerifier{path: root, history: history, report: &Report{}, isRead: map[string]bool{}}
}

func TestFailedReadIsNoCorruption(t *testing.T) {
	root := createPrunableArchive(t).ArchiveDirectories[0]
	failEachRead(t, root, func(listing *archive.Listing) {
		verifier := newVerifier(root, listing)
		if err := verifier.verifyHistory(); !errors.Is(err, errInjected) && len(verifier.report.Problems) > 0 {
			t.Errorf("the problems are %q with error %v, expected none or the failure", verifier.report.Problems, err)
		}
	})
}

func TestVerifyReportsAVanishedFileOnlyWithoutAPrune(t *testing.T) {
	for _, isPruned := range []bool{true, false} {
		options := createPrunableArchive(t)
		histories, err := archive.ListHistories(options.ArchiveDirectories)
		require.NoError(t, err)
		if isPruned {
			pruneArchive(t, options)
		} else {
			require.NoError(t, os.Remove(getPath(histories[0].Files[1])))
		}
		verifier := newVerifier(options.ArchiveDirectories[0], histories[0].Listing)
		require.NoError(t, verifier.verifyHistory())
		if problems := verifier.report.Problems; len(problems) == 0 != isPruned {
			t.Errorf("the problems with isPruned=%t are %q", isPruned, problems)
		}
	}
}
