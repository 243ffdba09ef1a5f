package credentials

import (
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"

	"github.com/palomar-seats/packlog/internal/node/config"
)

// AddAuthority creates a new authority, which issues all further certificates. The earlier authorities stay
// trusted until RemoveOldAuthorities. furtherHosts is as in Initialize.
func AddAuthority(cluster *config.Cluster, furtherHosts ...string) error {
	oldCertificates, err := os.ReadFile(GetAuthorityCertificatePath(cluster.CredentialsDirectory))
	if err != nil {
		return err
	}
	// A node's directory has no authority.key, and its copy must not start to differ from the others.
	if _, err := os.Stat(getAuthorityKeyPath(cluster.CredentialsDirectory)); err != nil {
		return fmt.Errorf("%w; %s", err, operatorMachineHint)
	}
	if err := writeAuthority(cluster, furtherHosts, oldCertificates); err != nil {
		return err
	}
	return refreshClients(cluster.CredentialsDirectory)
}

// RemoveOldAuthorities keeps only the newest authority. It refuses while a node's certificate has another.
func RemoveOldAuthorities(cluster *config.Cluster) error {
	directory := cluster.CredentialsDirectory
	authority, err := loadAuthority(directory)
	if err != nil {
		return err
	}
	roots := x509.NewCertPool()
	roots.AddCert(authority.Leaf)
	for _, id := range append(cluster.GetNodeIDs(), config.SharedGatewayID) {
		certificate, err := loadNodeCertificate(directory, id)
		if id == config.SharedGatewayID && errors.Is(err, os.ErrNotExist) {
			continue
		}
		if err == nil {
			_, err = certificate.Leaf.Verify(x509.VerifyOptions{Roots: roots})
		}
		if err != nil {
			return fmt.Errorf("%s has no certificate of the new authority; run 'packlog credentials renew %[1]s': %w",
				id, err)
		}
	}
	content := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: authority.Leaf.Raw})
	err = editRegistry(directory, func(e *Editor) error { return e.renewSignatures(parseSigners(content)) })
	if err != nil {
		return err
	}
	if err := config.WriteFileAtomically(GetAuthorityCertificatePath(directory), content, publicFileMode); err != nil {
		return err
	}
	key, err := x509.MarshalPKCS8PrivateKey(authority.PrivateKey)
	if err != nil {
		return err
	}
	key = pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})
	if err := config.WriteFileAtomically(getAuthorityKeyPath(directory), key, secretFileMode); err != nil {
		return err
	}
	return refreshClients(directory)
}
