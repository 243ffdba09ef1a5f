package worker

import (
	"fmt"
	"path/filepath"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/tools/bench/workload"
)

// loadGroupTokens reads the sales credentials with the given names from the directory of credentialPath.
func loadGroupTokens(credentialPath string, names []string) (map[string]string, error) {
	tokens := map[string]string{}
	for _, name := range names {
		if credentialPath == "" {
			return nil, fmt.Errorf("clients.groups[].credential %q needs a cluster with TLS", name)
		}
		if !workload.IsCredentialName(name) {
			return nil, fmt.Errorf("clients.groups[].credential %q is not a valid name", name)
		}
		credential, err := credentials.LoadClient(filepath.Join(filepath.Dir(credentialPath), name+".credential"))
		if err != nil {
			return nil, fmt.Errorf("clients.groups[].credential %q: %w", name, err)
		}
		if credential.Role != credentials.RoleSales {
			return nil, fmt.Errorf("clients.groups[].credential %q has role %v, expected %v", name, credential.Role,
				credentials.RoleSales)
		}
		tokens[name] = credential.GetToken()
	}
	return tokens, nil
}

// loadCluster reads the cluster file at path, unless that is empty, and the credentials of its first gateway.
func loadCluster(path string) (*config.Cluster, *credentials.Node, error) {
	if path == "" {
		return nil, nil, nil
	}
	cluster, err := config.Load(path)
	if err != nil {
		return nil, nil, err
	}
	nodeCredentials, err := credentials.LoadNode(cluster.CredentialsDirectory, config.NewGatewayID(0))
	return cluster, nodeCredentials, err
}
