package backup

import (
	"path/filepath"
	"testing"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

const releaseFixtureRoot = "../../../test/formats/testdata"

func loadReleasedEventLogCluster(t *testing.T) *config.Cluster {
	cluster, err := config.Load(filepath.Join(releaseFixtureRoot, "v3-eventlog", config.FileName))
	require.NoError(t, err)
	return cluster
}
