package credentials

import (
	"fmt"
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func addKiosks(t *testing.T, directory string, names ...string) {
	require.NoError(t, editRegistry(directory, func(e *Editor) error {
		return e.AddCredentials(names, RoleSales, 0, Policy{Scope: Scope{IsOwnerOnly: true}})
	}))
}

func authenticateByName(t *testing.T, node *Node, directory, name string) (Principal, error) {
	client, err := LoadClient(GetClientPath(directory, name))
	require.NoError(t, err)
	return node.Authenticate([]byte(client.Token))
}

func loadPrincipalID(t *testing.T, directory, name string) uint32 {
	principal, err := authenticateByName(t, loadStoringNode(t, directory), directory, name)
	require.NoError(t, err)
	return principal.ID
}

func TestKioskKeepsItsIDAfterARotationAndARestore(t *testing.T) {
	directory, restoredDirectory := createCluster(t).CredentialsDirectory, createCluster(t).CredentialsDirectory
	addKiosks(t, directory, "kiosk")
	require.NoError(t, setPolicy(directory, "sales", Policy{Scope: Scope{IsOwnerOnly: true}}))
	for _, name := range []string{"kiosk", "sales"} {
		expectedID := loadPrincipalID(t, directory, name)
		require.NoError(t, RevokeClient(directory, name))
		addKiosks(t, directory, name)
		if id := loadPrincipalID(t, directory, name); id != expectedID {
			t.Errorf("the new credential %s has ID %d, expected %d", name, id, expectedID)
		}
	}
	addKiosks(t, restoredDirectory, "kiosk")
	id, expectedID := loadPrincipalID(t, restoredDirectory, "kiosk"), loadPrincipalID(t, directory, "kiosk")
	if id != expectedID {
		t.Errorf("the ID in the restored cluster is %d, expected %d", id, expectedID)
	}
}

func findCollidingNames() []string {
	allocator, namesByID := idAllocator{}, map[uint32]string{}
	for index := 0; ; index++ {
		name := fmt.Sprint("kiosk-", index)
		id := allocator.findStableID(name)
		if namesByID[id] != "" {
			return []string{namesByID[id], name}
		}
		namesByID[id] = name
	}
}

func TestNodeRefusesCredentialsWithASharedID(t *testing.T) {
	directory, names := createCluster(t).CredentialsDirectory, findCollidingNames()
	node, operators := loadStoringNode(t, directory), []string{copyDirectory(t, directory), copyDirectory(t, directory)}
	for index, operator := range operators {
		addKiosks(t, operator, names[index])
		require.NoError(t, syncDirectory(operator, node))
	}
	for index, operator := range operators {
		_, err := authenticateByName(t, node, operator, names[index])
		require.ErrorText(t, err, ErrUnknownToken.Error())
	}
	require.NoError(t, editRegistry(operators[1], func(e *Editor) error {
		if listed := e.ListNamesWithSharedID(); len(listed) != 2 || !slices.Contains(listed, names[0]) {
			t.Errorf("the names with a shared ID are %v, expected %v", listed, names)
		}
		return e.RevokeCredentials(names[1:])
	}))
	addKiosks(t, operators[1], names[1])
	require.NoError(t, syncDirectory(operators[1], node))
	for index, operator := range operators {
		_, err := authenticateByName(t, node, operator, names[index])
		require.NoError(t, err)
	}
}

func TestUnsignedCredentialsWithOneHashPrefixGetDifferentIDs(t *testing.T) {
	file := &Registry{}
	for _, name := range []string{"a", "b"} {
		file.Clients = append(file.Clients, RegistryEntry{Name: name, Role: RoleSales, TokenHash: "12345678" + name})
	}
	registry := mergeRegistry(file)
	if first, second := registry.credentials[0].getID(), registry.credentials[1].getID(); first == second {
		t.Errorf("both credentials have ID %d, expected different ones", first)
	}
	if exported := registry.exportFile().Clients; !slices.Equal(exported, file.Clients) {
		t.Errorf("the exported credentials are %v, expected %v", exported, file.Clients)
	}
}
