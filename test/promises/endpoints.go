package main

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"

	"github.com/pelletier/go-toml/v2"
)

type nodeAddresses struct {
	Peer   string `toml:"peer_address"`
	Client string `toml:"client_address"`
	Admin  string `toml:"admin_address"`
	HTTP   string `toml:"http_address"`
	Role   string `toml:"role"`
	Region string `toml:"region"`
}

// clusterFile is the part of docs/reference/configuration.md that a client needs.
type clusterFile struct {
	ClusterID            string          `toml:"cluster_id"`
	Application          string          `toml:"application"`
	CredentialsDirectory string          `toml:"credentials_directory"`
	Replicas             []nodeAddresses `toml:"replicas"`
	Gateways             []nodeAddresses `toml:"gateways"`
}

// endpoints tells the clients how to reach a cluster.
type endpoints struct {
	clusterFile
	clientAddresses, adminAddresses, httpURLs []string
	memberIndexes                             []int // Those of the Replicas that are not removed.
	credentialFile, token                     string
	tlsConfig                                 *tls.Config
}

// loadEndpoints reads a cluster file and, if it has credentials, its admin credential.
func loadEndpoints(path string) (*endpoints, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	target := new(endpoints)
	if err := toml.Unmarshal(text, &target.clusterFile); err != nil {
		return nil, fmt.Errorf("parse %s: %w", path, err)
	}
	scheme := "http://"
	if directory := target.CredentialsDirectory; directory != "" {
		if !filepath.IsAbs(directory) {
			directory = filepath.Join(filepath.Dir(path), directory)
		}
		if err := target.loadCredential(filepath.Join(directory, "clients", "admin.credential")); err != nil {
			return nil, err
		}
		scheme = "https://"
	}
	var members []nodeAddresses
	for index, replica := range target.Replicas {
		if replica.Role != "removed" {
			members, target.memberIndexes = append(members, replica), append(target.memberIndexes, index)
			target.adminAddresses = append(target.adminAddresses, replica.Admin)
		}
	}
	for _, addresses := range slices.Concat(members, target.Gateways) {
		target.clientAddresses = append(target.clientAddresses, addresses.Client)
		if addresses.HTTP != "" {
			target.httpURLs = append(target.httpURLs, scheme+addresses.HTTP)
		}
	}
	return target, nil
}

func isRefusingConnections(address string) bool {
	connection, err := net.Dial("tcp", address)
	if err == nil {
		connection.Close()
	}
	return err != nil
}

// omitEmbeddedGateways requires an HTTP address on every node.
func (target *endpoints) omitEmbeddedGateways() {
	replicaCount := len(target.memberIndexes)
	target.clientAddresses, target.httpURLs = target.clientAddresses[replicaCount:], target.httpURLs[replicaCount:]
}

func (target *endpoints) loadCredential(path string) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var credential struct{ Token, Authority string }
	if err := json.Unmarshal(text, &credential); err != nil {
		return fmt.Errorf("parse %s: %w", path, err)
	}
	target.credentialFile, target.token = path, credential.Token
	target.tlsConfig = &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "node.packlog.internal"}
	target.tlsConfig.RootCAs.AppendCertsFromPEM([]byte(credential.Authority))
	return nil
}
