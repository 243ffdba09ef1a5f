package credentials

import (
	"crypto/x509"
	"encoding/pem"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/palomar-seats/packlog/internal/node/config"
)

// GetServerCertificatesPath returns the path of the node certificates that are not revoked. An HTTP caller that trusts
// them in place of the authority needs no support for revocation lists.
func GetServerCertificatesPath(directory string) string {
	return filepath.Join(directory, "servers.crt")
}

// updateServerCertificates adds the certificates of the nodes' files, and removes the invalid ones. It keeps one that
// was only renewed, since its node uses it until it has the new file. furtherPEM has further candidates.
func updateServerCertificates(directory string, furtherPEM ...byte) error {
	registry, _, err := loadMergedRegistry(directory)
	if err != nil {
		return err
	}
	authorityPEM, err := readAuthorities(directory)
	if err != nil {
		return err
	}
	authorities, err := parseAuthorities(authorityPEM)
	if err != nil {
		return err
	}
	candidates, err := readServerCertificates(directory)
	if err != nil {
		return err
	}
	candidates = append(candidates, furtherPEM...)
	var content []byte
	isListed := map[string]bool{}
	for block, rest := pem.Decode(candidates); block != nil; block, rest = pem.Decode(rest) {
		certificate, err := x509.ParseCertificate(block.Bytes) // It fails for a key.
		if err == nil {
			_, err = certificate.Verify(x509.VerifyOptions{Roots: authorities, DNSName: ServerName})
		}
		if err == nil && checkRevocation(certificate, registry.revokedCertificates) == nil &&
			!isListed[string(block.Bytes)] {
			content, isListed[string(block.Bytes)] = append(content, pem.EncodeToMemory(block)...), true
		}
	}
	return config.WriteFileAtomically(GetServerCertificatesPath(directory), content, publicFileMode)
}

// readServerCertificates concatenates servers.crt and the nodes' files.
func readServerCertificates(directory string) (content []byte, err error) {
	names, err := fs.Glob(os.DirFS(directory), "*.pem")
	if err != nil {
		return nil, err
	}
	for _, name := range append(names, filepath.Base(GetServerCertificatesPath(directory))) {
		fileContent, err := os.ReadFile(filepath.Join(directory, name))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		content = append(append(content, fileContent...), '\n')
	}
	return content, nil
}

func (e *Editor) recordServer(certificate *x509.Certificate) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	block := &pem.Block{Type: "CERTIFICATE", Bytes: certificate.Raw}
	e.serverCertificates = append(e.serverCertificates, pem.EncodeToMemory(block)...)
}

// FindUnlistedServers returns those of ids for which servers.crt has no certificate.
func FindUnlistedServers(directory string, ids []config.NodeID) ([]config.NodeID, error) {
	content, err := os.ReadFile(GetServerCertificatesPath(directory))
	ids = slices.Clone(ids)
	for _, certificate := range parseSigners(content) {
		ids = slices.DeleteFunc(ids, func(id config.NodeID) bool {
			return id.GetCertificateID().String() == certificate.Subject.CommonName
		})
	}
	return ids, err
}
