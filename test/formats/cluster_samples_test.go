package formats_test

import (
	"maps"
	"path/filepath"
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/internal/archive/backup"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// Real processes wrote these files, in TestWriteClusterSamples of test/operations.
func TestClusterSamples(t *testing.T) {
	for _, source := range []string{
		"testdata/v5-cluster", "testdata/v5-cluster-eventlog",
		"testdata/v5-final-cluster", "testdata/v5-final-cluster-eventlog",
		"testdata/v6-cluster", "testdata/v6-cluster-eventlog",
		"testdata/v6-final-cluster", "testdata/v6-final-cluster-eventlog",
	} {
		t.Run(filepath.Base(source), func(t *testing.T) {
			testEveryFileIsIntact(t, source)
			testSampleRestores(t, source, testSampleDirectoryOpens(t, source))
			testSampleRegistryLoads(t, source)
		})
	}
}

func testSampleDirectoryOpens(t *testing.T, source string) wire.HistoryID {
	_, cluster, _ := copyFixture(t, source)
	r := openReplica(t, cluster, storage.Options{})
	recorded, id := r.state.Executor.GetSystemState().GetCatalog(), r.Storage.GetHistoryID()
	if recorded.GetFirstOp() == 1 || len(recorded.Histories) != 1 || !id.IsSuccessorOf(recorded.Histories[0].ID) {
		t.Errorf("history %s has the catalog %+v, expected a prune and one fork", id, recorded)
	}
	if membership := r.Storage.Recovered.Metadata.Membership; membership.Voters != 0b1111 {
		t.Errorf("the membership is %+v, expected 4 voters", membership)
	}
	return id
}

func testSampleRestores(t *testing.T, source string, historyID wire.HistoryID) {
	directory, cluster, expected := copyFixture(t, source)
	lastOp := slices.Max(slices.Collect(maps.Keys(expected.PausedStateHashes)))
	for _, backupPath := range []string{filepath.Join(directory, backupName), ""} {
		cluster.ClusterID, cluster.DataDirectory = wire.ClusterID{2}, t.TempDir()
		result, err := backup.Restore(t.Context(), backup.RestoreOptions{
			Application: getApplication(cluster), Cluster: cluster, ReplicaIndexes: []int{0}, BackupPath: backupPath,
			HistoryID: historyID, StopPoint: backup.StopPoint{LastOp: lastOp},
		})
		require.NoError(t, err)
		if expectedHash := expected.PausedStateHashes[lastOp]; result.StateHash != expectedHash {
			t.Errorf("BackupPath %q restores state hash %s, expected %s", backupPath, result.StateHash, expectedHash)
		}
	}
}

func testSampleRegistryLoads(t *testing.T, source string) {
	_, cluster, _ := copyFixture(t, source)
	registry, err := credentials.LoadRegistry(cluster.CredentialsDirectory)
	require.NoError(t, err)
	hasClient := func(name string) bool {
		return slices.ContainsFunc(registry.Clients, func(e credentials.RegistryEntry) bool { return e.Name == name })
	}
	if !hasClient("added") || hasClient("revoked") {
		t.Errorf(`the registry has %v, expected "added" but not "revoked"`, registry.Clients)
	}
}
