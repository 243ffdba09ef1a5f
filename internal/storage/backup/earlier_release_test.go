package backup

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/eventlog/eventlogapp"
	"github.com/palomar-seats/packlog/internal/execution/replay"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/statestore"
)

const releaseFixtureRoot = "../../../test/formats/testdata"

func loadReleasedEventLogCluster(t *testing.T) *config.Cluster {
	cluster, err := config.Load(filepath.Join(releaseFixtureRoot, "v3-eventlog", config.FileName))
	require.NoError(t, err)
	return cluster
}

// checkReleasedArchive checks the archive of a fixture as that of the event log with the file cluster.
func checkReleasedArchive(t *testing.T, fixtureName string, hasCheckpoint bool, cluster *config.Cluster) error {
	root, fixture := t.TempDir(), filepath.Join(releaseFixtureRoot, fixtureName)
	require.NoError(t, os.CopyFS(root, os.DirFS(filepath.Join(fixture, "archive"))))
	if hasCheckpoint {
		plan, err := PlanPrune(filepath.Join(fixture, "backup.packlog"), root)
		require.NoError(t, err)
		require.NoError(t, plan.archiveCheckpoint())
	}
	histories, err := ListHistories([]string{root})
	require.NoError(t, err)
	return histories[0].CheckCluster(t.Context(), cluster, eventlogapp.NewApplication(), 0)
}

func TestArchiveOfAnEarlierReleaseIsCheckedByItsContent(t *testing.T) {
	cluster := loadReleasedEventLogCluster(t)
	require.NoError(t, checkReleasedArchive(t, "v3-eventlog", false, cluster))
	require.NoError(t, checkReleasedArchive(t, "v3-eventlog", true, cluster))
	for fixtureName, hasCheckpoint := range map[string]bool{"v1": false, "v2": false, "v3": true} {
		require.ErrorText(t, checkReleasedArchive(t, fixtureName, hasCheckpoint, cluster), "another application")
	}
	cluster.Limits.SessionIdleTimeout = config.Duration(1e9)
	require.ErrorText(t, checkReleasedArchive(t, "v3-eventlog", true, cluster), "other [limits]")
}

func TestKnownBugRestoreByAnEarlierReleaseRecordsNoHistory(t *testing.T) {
	application, released := eventlogapp.NewApplication(), eventlogapp.NewApplication()
	released.NewStateMachine = func(s *statestore.Store, l packlog.Limits) (packlog.StateMachine, error) {
		machine, err := application.NewStateMachine(s, l)
		return struct{ packlog.StateMachine }{machine}, err // That of 2c04144 is no executor.LineageRecorder.
	}
	cluster := loadReleasedEventLogCluster(t)
	cluster.ClusterID = wire.ClusterID{2}
	result, err := restoreNewCluster(t, RestoreOptions{Application: released, Cluster: cluster,
		BackupPath: filepath.Join(releaseFixtureRoot, "v3-eventlog", "backup.packlog")})
	require.NoError(t, err)
	fileSystem, err := vfs.NewOSFileSystem(result.Directories[0])
	require.NoError(t, err)
	store, err := storage.Open(fileSystem, replay.GetIdentity(cluster, 0), storage.Options{})
	require.NoError(t, err)
	defer store.Close()
	source := replay.Source{Application: application, Limits: cluster.Limits, Storage: store}
	state, err := source.LoadStateBefore(result.Head.Op + 2)
	require.NoError(t, err)
	defer state.Close()
	var violation error
	if len(state.Executor.GetLineage()) == 0 {
		violation = errors.New("the upgraded event log does not know the history of its earlier events and keys")
	}
	knownbug.ExpectFailure(t, violation)
}
