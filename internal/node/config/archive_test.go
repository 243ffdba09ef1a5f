package config

import (
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestArchiveStoresAreResolvedAndValidated(t *testing.T) {
	for stores, expectedError := range map[string]string{
		`["a", "/b", "s3://c/d/"]`: "", `[""]`: "expected the path", `["s3:/bucket"]`: "expected the path",
		`["gs://bucket"]`: "expected s3://", `["s3://bucket/a", "s3://bucket/a/"]`: "twice",
		`["a", "/etc/a/"]`: "twice", `["old/replica-1"]`: "twice", `["a", "b", "c", "d", "e"]`: "at most 4",
	} {
		cluster, err := NewLoopbackCluster(3, 0, DefaultBasePort)
		require.NoError(t, err)
		require.NoError(t, cluster.ApplyOverrides([]string{"archive_directory=old", "archive_stores=" + stores}))
		if err = cluster.Validate(); err == nil {
			cluster, err = cluster.ResolvePaths("/etc")
		}
		if expectedError != "" {
			require.ErrorText(t, err, expectedError)
			continue
		}
		require.NoError(t, err)
		expected := []string{"/etc/old/replica-1", "/etc/a", "/b", "s3://c/d"}
		if actual := cluster.GetArchiveStores(1); !slices.Equal(actual, expected) {
			t.Errorf("the stores are %q, expected %q", actual, expected)
		}
	}
}

func TestArchiveDirectoryRefusesAURL(t *testing.T) {
	cluster, err := NewLoopbackCluster(3, 0, DefaultBasePort)
	require.NoError(t, err)
	cluster.ArchiveDirectory = "s3://bucket/archive"
	require.ErrorText(t, cluster.Validate(), "archive_stores")
	_, err = cluster.ResolvePaths("/etc")
	require.ErrorText(t, err, "archive_stores")
}
