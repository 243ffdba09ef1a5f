package credentials

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func copyDirectory(t *testing.T, source string) string {
	target := t.TempDir()
	require.NoError(t, os.CopyFS(target, os.DirFS(source)))
	return target
}

func getStorePath(directory string) string { return filepath.Join(directory, "store") }

func loadStoringNode(t *testing.T, directory string) *Node {
	node, err := LoadNode(directory, config.NewReplicaID(0), getStorePath(directory))
	require.NoError(t, err)
	return node
}

func syncDirectory(directory string, node *Node) error {
	return editRegistry(directory, func(e *Editor) error {
		_, err := e.SyncWith("replica-0", node.ServeExchange)
		return err
	})
}

func setPolicy(directory, name string, policy Policy) error {
	return editRegistry(directory, func(e *Editor) error {
		return e.UpdatePolicies([]string{name}, func(p *Policy) error { *p = policy; return nil })
	})
}

// revokeAsFourthRelease changes registry.toml as the command of version 0.4 does.
func revokeAsFourthRelease(t *testing.T, directory, name string) {
	file, err := LoadRegistry(directory)
	require.NoError(t, err)
	file.Clients = slices.DeleteFunc(file.Clients, func(entry RegistryEntry) bool { return entry.Name == name })
	file.Revision++
	require.NoError(t, file.save(directory))
	content, err := os.ReadFile(GetRegistryPath(directory))
	require.NoError(t, errors.Join(err, os.WriteFile(GetRegistryPath(directory), content[len(exportComment):], 0o600)))
}

func TestNoScheduleOfOperatorsAndCopiesUndoesARevocation(t *testing.T) {
	cluster, random := createCluster(t), rand.New(rand.NewPCG(1, 2))
	original, err := os.ReadFile(GetRegistryPath(cluster.CredentialsDirectory))
	require.NoError(t, err)
	var operators []string
	var nodes []*Node
	for range 3 {
		operators = append(operators, copyDirectory(t, cluster.CredentialsDirectory))
		nodes = append(nodes, loadStoringNode(t, copyDirectory(t, cluster.CredentialsDirectory)))
	}
	// knownRevocations has the token hashes whose revocation has reached each directory.
	knownRevocations := map[string][]string{}
	mergeRevocations := func(a, b string) {
		union := slices.Compact(slices.Sorted(slices.Values(slices.Concat(knownRevocations[a], knownRevocations[b]))))
		knownRevocations[a], knownRevocations[b] = union, slices.Clone(union)
	}
	for step := range 300 {
		operator, index := operators[random.IntN(3)], random.IntN(3)
		node, name := nodes[index], []string{"sales", "kiosk"}[random.IntN(2)]
		switch random.IntN(7) {
		case 0:
			_ = AddClient(operator, name, RoleSales) // The name may exist.
		case 1:
			_ = setPolicy(operator, name, Policy{Weight: uint32(step)}) // The name may be revoked.
		case 2:
			list, err := ListCredentials(operator)
			require.NoError(t, err)
			for _, c := range list {
				if c.Name == name {
					knownRevocations[operator] = append(knownRevocations[operator], c.TokenHash)
				}
			}
			_ = RevokeClient(operator, name)
		case 3:
			require.NoError(t, syncDirectory(operator, node))
			mergeRevocations(operator, node.directory)
		case 4:
			require.NoError(t, node.SyncWith(nodes[(index+1)%3].ServeExchange))
			mergeRevocations(node.directory, nodes[(index+1)%3].directory)
		case 5:
			content, err := os.ReadFile(GetRegistryPath(operator))
			content = [][]byte{original, content}[random.IntN(2)]
			require.NoError(t, errors.Join(err, os.WriteFile(GetRegistryPath(node.directory), content, 0o600)))
			_, err = node.Reload()
			require.NoError(t, err)
		default:
			nodes[index] = loadStoringNode(t, node.directory)
		}
		for _, tokenHash := range knownRevocations[node.directory] {
			if principal := nodes[index].state.Load().principals[tokenHash]; principal != nil {
				t.Fatalf("step %d: node %d accepts the revoked credential %s", step, index, principal.Name)
			}
		}
	}
	for _, operator := range slices.Concat(operators, operators) {
		for _, node := range nodes {
			require.NoError(t, syncDirectory(operator, node))
		}
	}
	for _, node := range nodes {
		if !node.GetRegistryVersion().HasSameContent(nodes[0].GetRegistryVersion()) ||
			len(knownRevocations[node.directory]) < 10 {
			t.Errorf("a node has version %v after %d revocations, expected %v after at least 10",
				node.GetRegistryVersion(), len(knownRevocations[node.directory]), nodes[0].GetRegistryVersion())
		}
	}
}

func TestNodeAcceptsOnlyChangesThatItsAuthorityHasSigned(t *testing.T) {
	cluster := createCluster(t)
	node := loadNode(t, cluster, config.NewReplicaID(0))
	authority, err := loadAuthority(cluster.CredentialsDirectory)
	require.NoError(t, err)
	version, nodeKey := node.GetRegistryVersion(), node.state.Load().certificate
	content := changeContent{Revision: 9, Credentials: []Credential{
		{RegistryEntry: RegistryEntry{Name: "other", Role: RoleAdmin, TokenHash: hashToken(nil)}},
	}}
	for _, expectedText := range []string{"signed by an authority that", "the signature of revision 9"} {
		c, err := signChange(content, nodeKey)
		require.NoError(t, err)
		_, err = node.ServeExchange(ExchangeMessage{Changes: [][]byte{c.line}})
		require.ErrorText(t, err, expectedText)
		nodeKey.Leaf = authority.Leaf
	}
	if node.GetRegistryVersion() != version {
		t.Error("a refused change has taken effect")
	}
}

func TestNodeRepairsATornStoreFromAPeer(t *testing.T) {
	cluster := createCluster(t)
	token, directory := []byte(loadClient(t, cluster, "sales").Token), copyDirectory(t, cluster.CredentialsDirectory)
	require.NoError(t, editRegistry(cluster.CredentialsDirectory, func(e *Editor) error {
		bulk := make([]Credential, 20_000) // They need several messages.
		for index := range bulk {
			name := fmt.Sprint("kiosk-", index)
			bulk[index].RegistryEntry = RegistryEntry{Name: name, Role: RoleSales, TokenHash: hashToken([]byte(name))}
			bulk[index].Policy.IsOwnerOnly = true
		}
		return errors.Join(e.commitCredentials(bulk), e.RevokeCredentials([]string{"sales"}))
	}))
	peer := loadNode(t, cluster, config.NewReplicaID(1))
	require.NoError(t, peer.SyncWith(loadStoringNode(t, directory).ServeExchange))
	require.NoError(t, os.Truncate(getStorePath(directory), 200_000))
	require.NoError(t, loadStoringNode(t, directory).SyncWith(peer.ServeExchange))
	node := loadStoringNode(t, directory)
	_, err := node.Authenticate(token)
	require.ErrorIs(t, err, ErrUnknownToken, "revoked")
	if !node.GetRegistryVersion().HasSameContent(peer.GetRegistryVersion()) {
		t.Errorf("version is %v, expected %v", node.GetRegistryVersion(), peer.GetRegistryVersion())
	}
}

func TestRevocationsOfTheFourthReleaseStayInEffect(t *testing.T) {
	cluster := createCluster(t)
	directory := cluster.CredentialsDirectory
	require.NoError(t, AddClient(directory, "kiosk", RoleSales))
	staleOperator, token := copyDirectory(t, directory), []byte(loadClient(t, cluster, "kiosk").Token)
	revokeAsFourthRelease(t, directory, "kiosk")
	revokeAsFourthRelease(t, directory, "sales")
	node := loadStoringNode(t, directory)
	_, err := node.Authenticate(token)
	require.ErrorIs(t, err, ErrUnknownToken, "revoked")
	require.ErrorText(t, editRegistry(staleOperator, func(e *Editor) error {
		_, err := e.SyncWith("replica-0", node.ServeExchange)
		return errors.Join(err, e.UpdatePolicies([]string{"kiosk"}, func(*Policy) error { return nil }))
	}), "may be revoked")

	require.ErrorText(t, AddClient(directory, "later", RoleSales), "lacks the credentials [sales kiosk]")
	require.NoError(t, RevokeDeletedCredentials(directory))
	require.NoError(t, AddClient(directory, "later", RoleSales))
	_, err = loadStoringNode(t, directory).Authenticate(token)
	require.ErrorIs(t, err, ErrUnknownToken, "revoked")
}

func TestChangesReachANewNodeAfterTheAuthorityIsReplaced(t *testing.T) {
	cluster := createCluster(t)
	directory, token := cluster.CredentialsDirectory, []byte(loadClient(t, cluster, "sales").Token)
	require.NoError(t, setPolicy(directory, "sales", Policy{Scope: Scope{Shows: []uint32{1}}}))
	require.NoError(t, AddAuthority(cluster))
	for _, id := range cluster.GetNodeIDs() {
		require.NoError(t, RenewNodeCertificate(cluster, id, time.Hour, false))
	}
	require.NoError(t, RemoveOldAuthorities(cluster))
	nodeDirectory := copyDirectory(t, directory)
	require.NoError(t, os.Remove(getChangesPath(nodeDirectory)))
	node := loadStoringNode(t, nodeDirectory)
	_, err := node.Authenticate(token)
	require.ErrorIs(t, err, ErrUnknownToken, "revoked")
	require.NoError(t, node.SyncWith(loadNode(t, cluster, config.NewReplicaID(1)).ServeExchange))
	if principal, err := node.Authenticate(token); err != nil || principal.CheckShow(2) == nil {
		t.Errorf("error is %v and policy is %+v, expected only show 1", err, principal.GetPolicy())
	}
}

func TestPolicyAppliesToOpenConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := createCluster(t)
		node, token := loadNode(t, cluster, config.NewReplicaID(0)), []byte(loadClient(t, cluster, "sales").Token)
		principal, err := node.Authenticate(token)
		require.NoError(t, err)
		leases := make([]*Lease, 5)
		for index := range leases {
			leases[index], err = principal.AcquireLease(ResourceConnections)
			require.NoError(t, err)
		}
		policy := Policy{MaxConnectionCount: 2, ExpiryTime: time.Now().Add(time.Hour)}
		require.NoError(t, setPolicy(cluster.CredentialsDirectory, "sales", policy))
		reloadNode(t, node)
		leases = slices.DeleteFunc(leases, func(lease *Lease) bool { return lease.ReleaseIfOverLimit() != nil })
		_, err = principal.AcquireLease(ResourceConnections)
		if len(leases) != 2 || !errors.Is(err, wire.ErrLimitExceeded) || !node.IsValid(principal) {
			t.Fatalf("%d leases remain and a further one gets %v, expected 2 and a refusal", len(leases), err)
		}
		leases[0].Release()
		_, err = principal.AcquireLease(ResourceConnections)
		require.NoError(t, err)

		generation := node.GetGeneration()
		time.Sleep(time.Hour)
		_, err = node.Reload()
		if err != nil || node.GetGeneration() == generation || node.IsValid(principal) {
			t.Errorf("the expiry has not invalidated the principal in a new generation (error %v)", err)
		}
		_, err = node.Authenticate(token)
		require.ErrorIs(t, err, ErrExpiredToken, "expired")
	})
}
