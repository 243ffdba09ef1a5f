package credentials

import (
	"cmp"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/palomar-seats/packlog/internal/node/config"
)

const (
	// ServerName is in every node certificate. Clients verify it in place of
	// the host name, so a node's address can change without a new certificate.
	ServerName = "node.packlog.internal"
	// AdminClientName is the name of the admin credential that Initialize creates.
	AdminClientName = "admin"
	// DefaultCertificateValidity is the lifetime of a node certificate.
	DefaultCertificateValidity = 2 * 365 * 24 * time.Hour

	authorityValidity = 20 * 365 * 24 * time.Hour
	// clockSkewAllowance backdates certificates for machines with late clocks.
	clockSkewAllowance = 24 * time.Hour

	authorityCertificateFileName = "authority.crt"
	authorityKeyFileName         = "authority.key"

	operatorMachineHint = "run this command on the machine that ran 'packlog init', not on a node"

	secretFileMode = 0o600
	publicFileMode = 0o644
)

var nodeKeyUsages = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}

// Initialize fills cluster.CredentialsDirectory with a new authority, a
// certificate for each node, and one client credential per role, named after
// the role. It refuses a directory that already has an authority. The authority
// is valid only for the nodes' hosts and for furtherHosts (see addNameConstraints).
func Initialize(cluster *config.Cluster, furtherHosts ...string) error {
	directory := cluster.CredentialsDirectory
	if _, err := os.Stat(GetAuthorityCertificatePath(directory)); err == nil {
		return fmt.Errorf("%s already contains a certificate authority", directory)
	}
	if err := writeAuthority(cluster, furtherHosts, nil); err != nil {
		return err
	}
	if err := (&Registry{}).save(directory); err != nil {
		return err
	}
	for _, id := range cluster.GetNodeIDs() {
		if err := issueNodeCertificate(cluster, id, DefaultCertificateValidity); err != nil {
			return err
		}
	}
	for role := RoleConsumer; role < roleLimit; role++ {
		if err := AddClient(directory, role.String(), role); err != nil {
			return err
		}
	}
	return updateServerCertificates(directory)
}

// writeAuthority creates an authority. Its certificate precedes oldCertificates in the file.
func writeAuthority(cluster *config.Cluster, furtherHosts []string, oldCertificates []byte) error {
	template := &x509.Certificate{
		// Some TLS libraries select an issuer by its name alone, so that of each authority is unique.
		Subject: pkix.Name{CommonName: "packlog " + cluster.ClusterID.String(),
			SerialNumber: rand.Text()},
		KeyUsage:              x509.KeyUsageCertSign,
		ExtKeyUsage:           nodeKeyUsages,
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
	}
	nodeHosts := getHosts(slices.Concat(cluster.Replicas, cluster.Gateways)...)
	if err := addNameConstraints(template, nodeHosts, furtherHosts); err != nil {
		return err
	}
	certificate, key, err := createCertificate(template, authorityValidity, nil)
	if err != nil {
		return err
	}
	directory := cluster.CredentialsDirectory
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	keyPath := getAuthorityKeyPath(directory)
	oldKeys, err := os.ReadFile(keyPath)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	// The file keeps oldKeys until RemoveOldAuthorities. They sign for those that lack the new certificate.
	if err := config.WriteFileAtomically(keyPath, slices.Concat(key, oldKeys), secretFileMode); err != nil {
		return err
	}
	certificates := append(certificate, oldCertificates...)
	return config.WriteFileAtomically(GetAuthorityCertificatePath(directory), certificates, publicFileMode)
}

// matchKeyPair is tls.X509KeyPair, but tries each of keys.
func matchKeyPair(certificates, keys []byte) (tls.Certificate, error) {
	for block, rest := pem.Decode(keys); block != nil; block, rest = pem.Decode(rest) {
		if pair, err := tls.X509KeyPair(certificates, pem.EncodeToMemory(block)); err == nil {
			return pair, nil
		}
	}
	return tls.X509KeyPair(certificates, keys)
}

// loadAuthority returns the newest authority with its key.
func loadAuthority(directory string) (tls.Certificate, error) {
	authorities, err := loadAuthorities(directory)
	if err != nil {
		return tls.Certificate{}, err
	}
	return authorities[0], nil
}

// loadAuthorities returns the newest authority, and then each earlier one whose key exists. A replacement by version
// 0.5 has deleted those keys.
func loadAuthorities(directory string) ([]tls.Certificate, error) {
	certificates, certificateErr := readAuthorities(directory)
	keys, keyErr := os.ReadFile(getAuthorityKeyPath(directory))
	newest, err := matchKeyPair(certificates, keys)
	if err = cmp.Or(certificateErr, keyErr, err); errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("load the certificate authority: %w; %s", err, operatorMachineHint)
	} else if err != nil {
		return nil, fmt.Errorf("load the certificate authority: %w", err)
	}
	authorities := []tls.Certificate{newest}
	for _, der := range newest.Certificate[1:] {
		if earlier, err := matchKeyPair(encodeCertificate(der), keys); err == nil {
			authorities = append(authorities, earlier)
		}
	}
	return authorities, nil
}

func getAuthorityKeyPath(directory string) string {
	return filepath.Join(directory, authorityKeyFileName)
}

// GetAuthorityCertificatePath returns the path of the authority's certificate.
func GetAuthorityCertificatePath(directory string) string {
	return filepath.Join(directory, authorityCertificateFileName)
}

// GetNodePath returns the path of a node's certificate and key. They share one
// file so that a renewal is one atomic rename.
func GetNodePath(directory string, id config.NodeID) string {
	return filepath.Join(directory, id.String()+".pem")
}

func loadNodeCertificate(directory string, id config.NodeID) (tls.Certificate, error) {
	path := GetNodePath(directory, id)
	certificate, err := tls.LoadX509KeyPair(path, path)
	if err != nil {
		return certificate, fmt.Errorf("%s: %w", path, err)
	}
	return certificate, nil
}

// issueNodeCertificate writes a new key and certificate for a node. The
// certificate also lists the node's hosts that the authority permits, for browsers
// and other HTTP clients.
func issueNodeCertificate(cluster *config.Cluster, id config.NodeID, validity time.Duration) error {
	directory := cluster.CredentialsDirectory
	authority, err := loadAuthority(directory)
	if err != nil {
		return err
	}
	hosts, err := listCertificateHosts(cluster, id, authority.Leaf)
	if err != nil {
		return err
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: id.String()},
		NotBefore:   selectNotBefore(directory, id),
		DNSNames:    []string{ServerName},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: nodeKeyUsages,
	}
	for _, host := range hosts {
		switch ip := net.ParseIP(host); {
		case !isHostPermitted(authority.Leaf, host):
		case ip != nil:
			template.IPAddresses = append(template.IPAddresses, ip)
		default:
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	template.DNSNames = append(template.DNSNames, formatIssueDomain(id.String(), template.NotBefore.Unix(), 0))
	certificate, key, err := createCertificate(template, validity, &authority)
	if err != nil {
		return err
	}
	return config.WriteFileAtomically(GetNodePath(directory, id), append(certificate, key...), secretFileMode)
}

// selectNotBefore orders the certificates of a node for revocation, even within a second or after a clock step.
// It ignores a certificate that is not valid yet, so that a renewal can replace it.
func selectNotBefore(directory string, id config.NodeID) time.Time {
	now := time.Now()
	candidates := []time.Time{now.Add(-clockSkewAllowance)}
	if old, err := loadNodeCertificate(directory, id); err == nil && old.Leaf.NotBefore.Before(now) {
		candidates = append(candidates, old.Leaf.NotBefore.Add(time.Second))
	}
	if registry, _, err := loadMergedRegistry(directory); err == nil {
		candidates = append(candidates, findMinNotBefore(id.String(), registry.revokedCertificates))
	}
	return slices.MaxFunc(candidates, time.Time.Compare)
}

// createCertificate returns a PEM certificate and its new PEM key. With a nil
// issuer the certificate is self-signed.
func createCertificate(
	template *x509.Certificate, validity time.Duration, issuer *tls.Certificate,
) (certificatePEM, keyPEM []byte, err error) {
	// P-256 because browsers, which open the status page, reject Ed25519.
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	now := time.Now()
	template.NotBefore = cmp.Or(template.NotBefore, now.Add(-clockSkewAllowance))
	template.NotAfter = now.Add(validity)
	parent, signer := template, any(key)
	if issuer != nil {
		parent, signer = issuer.Leaf, issuer.PrivateKey
	}
	certificateDER, err := x509.CreateCertificate(rand.Reader, template, parent, &key.PublicKey, signer)
	if err != nil {
		return nil, nil, fmt.Errorf("create the certificate of %s: %w", template.Subject.CommonName, err)
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, nil, err
	}
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateDER}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}), nil
}

func parseAuthorities(certificatesPEM []byte) (*x509.CertPool, error) {
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(certificatesPEM) {
		return nil, errors.New("no PEM certificate of an authority found")
	}
	return pool, nil
}
