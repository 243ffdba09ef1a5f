package credentials

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// The clock of each bubble starts at the same time, so the second one sees a step back.
func TestExpiryStartsAGenerationAfterTheClockHasSteppedBack(t *testing.T) {
	var node *Node
	directory := t.TempDir()
	passExpiry := func(t *testing.T) {
		_, err := node.Reload()
		require.NoError(t, err)
		generation := node.GetGeneration()
		time.Sleep(2 * time.Hour)
		_, err = node.Reload()
		if require.NoError(t, err); node.GetGeneration() == generation {
			t.Error("the expiry has started no generation, so open connections are not checked")
		}
	}
	synctest.Test(t, func(t *testing.T) {
		cluster, err := config.NewLoopbackCluster(3, 0, config.DefaultBasePort)
		require.NoError(t, err)
		cluster.CredentialsDirectory = directory
		require.NoError(t, Initialize(cluster))
		require.NoError(t, setPolicy(directory, "sales", Policy{ExpiryTime: time.Now().Add(time.Hour)}))
		node = loadNode(t, cluster, config.NewReplicaID(0))
		passExpiry(t)
	})
	synctest.Test(t, passExpiry)
}
