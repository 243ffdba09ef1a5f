package credentials

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestNodeThatStillTrustsTheOldAuthorityFetchesRevocations(t *testing.T) {
	cluster := createCluster(t)
	directory, token := cluster.CredentialsDirectory, []byte(loadClient(t, cluster, "sales").Token)
	require.NoError(t, AddClient(directory, "web", RoleSales))
	require.NoError(t, AddAuthority(cluster))
	for _, id := range cluster.GetNodeIDs() {
		require.NoError(t, RenewNodeCertificate(cluster, id, time.Hour, false))
	}
	node := loadStoringNode(t, copyDirectory(t, directory))
	require.NoError(t, RemoveOldAuthorities(cluster))
	require.NoError(t, RevokeClient(directory, "sales"))
	for range 2 {
		require.NoError(t, node.SyncWith(loadNode(t, cluster, config.NewReplicaID(1)).ServeExchange))
	}
	_, err := node.Authenticate(token)
	require.ErrorIs(t, err, ErrUnknownToken, "revoked")
}

func TestNodeWithoutTheNewAuthorityFetchesRevocations(t *testing.T) {
	cluster := createCluster(t)
	directory, token := cluster.CredentialsDirectory, []byte(loadClient(t, cluster, "sales").Token)
	node := loadStoringNode(t, copyDirectory(t, directory))
	require.NoError(t, AddAuthority(cluster))
	require.NoError(t, RevokeClient(directory, "sales"))
	require.NoError(t, node.SyncWith(loadNode(t, cluster, config.NewReplicaID(1)).ServeExchange))
	_, err := node.Authenticate(token)
	require.ErrorIs(t, err, ErrUnknownToken, "revoked")
}

func syncAndSetWeight(directory string, node *Node, weight uint32) error {
	return editRegistry(directory, func(e *Editor) error {
		_, _ = e.SyncWith("replica-0", node.ServeExchange) // A command tolerates the failure of a node.
		return e.UpdatePolicies([]string{"sales"}, func(p *Policy) error { p.Weight = weight; return nil })
	})
}

func TestLaterPolicyOfAnOperatorWithoutTheNewAuthorityWins(t *testing.T) {
	cluster := createCluster(t)
	first := cluster.CredentialsDirectory
	second := copyDirectory(t, first)
	require.NoError(t, AddAuthority(cluster))
	require.NoError(t, errors.Join(setPolicy(first, "sales", Policy{Weight: 2}),
		setPolicy(first, "sales", Policy{Weight: 3})))
	node := loadStoringNode(t, copyDirectory(t, first))
	require.NoError(t, syncAndSetWeight(second, node, 4))
	require.NoError(t, errors.Join(syncDirectory(second, node), syncDirectory(first, node)))
	list, err := ListCredentials(first)
	require.NoError(t, err)
	sales := list[slices.IndexFunc(list, func(c Credential) bool { return c.Name == "sales" })]
	if sales.Policy.Weight != 4 {
		t.Fatalf("Weight is %d, expected 4", sales.Policy.Weight)
	}
}

// finishReplacement runs the steps 2 and 3 of the replacement, and returns a node with the resulting files.
func finishReplacement(t *testing.T, cluster *config.Cluster) *Node {
	for _, id := range cluster.GetNodeIDs() {
		require.NoError(t, RenewNodeCertificate(cluster, id, time.Hour, false))
	}
	require.NoError(t, RemoveOldAuthorities(cluster))
	return loadStoringNode(t, copyDirectory(t, cluster.CredentialsDirectory))
}

func TestOperatorThatCannotVerifyAChangeSetsNoPolicy(t *testing.T) {
	cluster := createCluster(t)
	second := copyDirectory(t, cluster.CredentialsDirectory)
	require.NoError(t, AddAuthority(cluster))
	finishReplacement(t, cluster)
	require.NoError(t, setPolicy(cluster.CredentialsDirectory, "sales", Policy{Weight: 2}))
	node := loadStoringNode(t, cluster.CredentialsDirectory)
	require.ErrorIs(t, syncAndSetWeight(second, node, 4), errUnknownSigner, "authority.key")
}

func TestSyncSucceedsOnlyIfTheNodeHasEveryContent(t *testing.T) {
	cluster := createCluster(t)
	outdated := copyDirectory(t, cluster.CredentialsDirectory)
	require.NoError(t, AddAuthority(cluster))
	second := copyDirectory(t, cluster.CredentialsDirectory)
	token, node := []byte(loadClient(t, cluster, "sales").Token), finishReplacement(t, cluster)
	require.NoError(t, RevokeClient(outdated, "sales"))
	require.ErrorIs(t, syncDirectory(outdated, node), errUnknownSigner, "")
	require.NoError(t, RevokeClient(second, "sales"))
	require.NoError(t, syncDirectory(second, node))
	_, err := node.Authenticate(token)
	require.ErrorIs(t, err, ErrUnknownToken, "revoked")
}
