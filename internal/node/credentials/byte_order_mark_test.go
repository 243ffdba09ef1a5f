package credentials_test

import (
	"os"
	"testing"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/testsupport/fakecluster"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func addByteOrderMark(t *testing.T, path string) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, append([]byte("\ufeff"), content...), 0o600))
}

func TestFilesMayStartWithAByteOrderMark(t *testing.T) {
	directory, _ := fakecluster.NewCredentials(t)
	credentialPath, clusterPath := credentials.GetClientPath(directory, "sales"), directory+"/cluster.toml"
	cluster, err := config.NewLoopbackCluster(3, 0, config.DefaultBasePort)
	require.NoError(t, err)
	require.NoError(t, cluster.Save(clusterPath))
	addByteOrderMark(t, credentialPath)
	addByteOrderMark(t, clusterPath)
	_, err = credentials.LoadClient(credentialPath)
	require.NoError(t, err)
	_, err = config.Load(clusterPath)
	require.NoError(t, err)
}
