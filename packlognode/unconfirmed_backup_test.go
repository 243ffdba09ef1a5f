package packlognode_test

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/node/commands"
	"github.com/palomar-seats/packlog/internal/storage/backup"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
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

func TestReplicaOffersACheckpointWithTheHashOfAMajority(t *testing.T) {
	t.Parallel()
	f := newFixture(t, newApplication(sumMachine{}))
	f.submitAmount(f.bootstrapAndConnect(), 1)
	f.compareStateHashes()
	result := f.downloadBackup(filepath.Join(t.TempDir(), "backup"))
	requireEqual(t, "IsUnconfirmed or IsContested", result.IsUnconfirmed || result.IsContested, false)
}

func TestKnownBugBackupTakesAnUnconfirmedCheckpointAsTheLastChoice(t *testing.T) {
	t.Parallel()
	f := newFixture(t, newApplication(sumMachine{}))
	for index := range f.replicas {
		f.startReplica(index, newApplication(sumMachine{stateError: uint8(index)}))
	}
	f.submitAmount(f.bootstrapAndConnect(), 1)
	f.waitForAllReplicas("each replica reports the disagreement", func(status *replica.Status) bool {
		return status.DisagreementOp != 0
	})
	path := filepath.Join(t.TempDir(), "backup")
	result := f.downloadBackup(path)
	_, err := backup.PlanPrune(path, t.TempDir())
	requireErrorText(t, err, "taken during a state hash mismatch")
	var violation error
	if result.IsUnconfirmed {
		violation = errors.New("the backup has a state that only replica 1 has computed")
	}
	knownbug.ExpectFailure(t, violation)
}
