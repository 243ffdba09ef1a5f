package backup

import (
	"errors"
	"testing"

	"github.com/palomar-seats/packlog/internal/storage/archive"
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
