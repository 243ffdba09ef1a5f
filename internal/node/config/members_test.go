package config_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestSaveReplicasKeepsTheOtherLinesAndReloads(t *testing.T) {
	for _, lineEnd := range []string{"\n", "\r\n"} {
		path := filepath.Join(t.TempDir(), config.FileName)
		cluster, err := config.NewLoopbackCluster(3, 1, config.DefaultBasePort)
		require.NoError(t, err)
		require.NoError(t, cluster.Save(path))
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		text := strings.NewReplacer("[[replicas]]", "[[replicas]] # rack 7", "\n", lineEnd).Replace(string(content))
		require.NoError(t, os.WriteFile(path, []byte("\ufeff"+text), 0o600))
		running, err := config.Load(path)
		require.NoError(t, err)

		replicas := append(slices.Clone(cluster.Replicas), cluster.NewNode(config.LoopbackHost, config.DefaultBasePort))
		replicas[3].Role = config.RoleLearner
		require.NoError(t, config.SaveReplicas(path, replicas))
		replicas[0].Role = config.RoleRemoved
		require.ErrorText(t, config.SaveReplicas(path, replicas), "the number of replicas is 2")
		replicas[3].Role = config.RoleVoter
		require.NoError(t, config.SaveReplicas(path, replicas))

		_, err = running.ReloadAddresses()
		require.NoError(t, err)
		content, err = os.ReadFile(path)
		require.NoError(t, err)
		pending := running.GetPendingChanges(config.NewReplicaID(1))
		if !slices.Equal(running.GetCurrent().Replicas, replicas) || len(pending) > 0 ||
			running.GetCurrent().GetInitialReplicaCount() != 3 ||
			strings.Count(string(content), "# rack 7"+lineEnd) != 3 {
			t.Fatalf("the pending changes are %v, and the file is:\n%s", pending, content)
		}
	}
}
