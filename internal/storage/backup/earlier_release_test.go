package backup

import (
	"errors"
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
