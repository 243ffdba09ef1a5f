package packlognode_test

import (
	"path/filepath"
	"testing"

	"github.com/palomar-seats/packlog/internal/archive/backup"
	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/node/commands"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// downloadBackup saves a backup of replica 1 at path.
func (f *fixture) downloadBackup(path string) *backup.DownloadResult {
	_, credential, err := commands.NewAccessFlags(f.configPath, "").LoadAccess()
	require.NoError(f.t, err)
	client := admin.NewClient(f.cluster, credential)
	defer client.Close()
	result, err := backup.Download(f.t.Context(), backup.DownloadOptions{
		Admin: client, ReplicaCount: len(f.replicas), ReplicaIndexes: []int{1},
		Path: path,
	})
	require.NoError(f.t, err)
	return result
}

func TestBackupHasTheConfirmedCheckpoint(t *testing.T) {
	t.Parallel()
	f := newFixture(t, newApplication(sumMachine{}))
	f.submitAmount(f.bootstrapAndConnect(), 1)
	f.compareStateHashes()
	result := f.downloadBackup(filepath.Join(t.TempDir(), "backup"))
	requireEqual(t, "the backup has a checkpoint", result.Checkpoint.Op > 0, true)
}

func TestBackupHasNoCheckpointThatOnlyOneReplicaHasComputed(t *testing.T) {
	t.Parallel()
	f := newFixture(t, newApplication(sumMachine{}))
	for index := range f.replicas {
		f.startReplica(index, newApplication(sumMachine{stateError: uint8(index)}))
	}
	f.submitAmount(f.bootstrapAndConnect(), 1)
	var disagreementOp uint64
	f.waitForAllReplicas("each replica reports the disagreement", func(status *replica.Status) bool {
		disagreementOp = status.DisagreementOp
		return disagreementOp != 0
	})
	result := f.downloadBackup(filepath.Join(t.TempDir(), "backup"))
	if result.Checkpoint.Op >= disagreementOp || result.LastOp < disagreementOp {
		t.Fatalf("the backup has checkpoint op %d and last op %d, expected the log across op %d", result.Checkpoint.Op,
			result.LastOp, disagreementOp)
	}
}
