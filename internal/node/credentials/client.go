package credentials

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/palomar-seats/packlog/internal/node/config"
)

// MaxTokenSize bounds the token that a client may present, in bytes.
const MaxTokenSize = 64

// Client is the content of a client credential file, which is JSON. A nil
// *Client stands for a cluster without TLS.
type Client struct {
	Name string `json:"name"`
	// Role is informational: servers take the role from the registry.
	Role Role `json:"role"`
	// Token is the secret that the client presents after the TLS handshake.
	Token string `json:"token"`
	// Authority is the PEM certificate that signs the nodes' certificates.
	Authority string `json:"authority"`
	// RevokedCertificates has the serial numbers of the node certificates to which Token must not be sent.
	RevokedCertificates []string `json:"revoked_certificates,omitempty"`
	// RevokedRanges has the revocations that are ranges.
	RevokedRanges []string `json:"revoked_ranges,omitempty"`

	authorities        *x509.CertPool
	getRegistryVersion func() RegistryVersion
	// nodeCertificates replaces Token in the result of Node.NewMonitorClient.
	nodeCertificates []tls.Certificate
	// observeServer, unless it is nil, gets the certificate of each handshake.
	observeServer func(*x509.Certificate)
}

// GetClientPath returns the path at which AddClient writes a credential.
func GetClientPath(directory, name string) string {
	return filepath.Join(directory, "clients", name+".credential")
}

// LoadClient reads a client credential file.
func LoadClient(path string) (*Client, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read the client credential: %w", err)
	}
	client, content := &Client{}, config.TrimByteOrderMark(content)
	// The decoder's error is dropped because it can quote part of the token.
	if json.Unmarshal(content, client) != nil || client.Token == "" || len(client.Token) > MaxTokenSize {
		return nil, fmt.Errorf("%s is not a client credential: expected JSON with name, role, token and authority",
			path)
	}
	if client.authorities, err = parseAuthorities([]byte(client.Authority)); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if err := validateRevocations(client.RevokedRanges); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return client, nil
}

// LoadClientForCluster reads the credential at path or, if path is empty, the
// cluster's admin credential. It returns nil if the cluster has no TLS. The
// credential also refuses the certificates that this machine's registry revokes.
func LoadClientForCluster(cluster *config.Cluster, path string) (*Client, error) {
	if cluster.CredentialsDirectory == "" {
		return nil, nil
	}
	client, err := LoadClient(cmp.Or(path, GetClientPath(cluster.CredentialsDirectory, AdminClientName)))
	if path == "" && errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w; pass --credential, or run this command on the machine that ran 'packlog init'", err)
	} else if err != nil {
		return nil, err
	}
	registry, _, err := loadMergedRegistry(cluster.CredentialsDirectory)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) {
		return client, nil
	} else if err != nil {
		return nil, err
	}
	client.addRevocations(registry.revokedCertificates)
	client.getRegistryVersion = registry.getVersion
	return client, nil
}

// GetRegistryVersion returns the version of the registry that LoadClientForCluster found, or nil.
func (c *Client) GetRegistryVersion() *RegistryVersion {
	if c == nil || c.getRegistryVersion == nil {
		return nil
	}
	return new(c.getRegistryVersion())
}

// NewTLSConfig returns a configuration that accepts any node of the cluster
// whose certificate is not revoked, or nil if c is nil.
func (c *Client) NewTLSConfig() *tls.Config {
	if c == nil {
		return nil
	}
	return &tls.Config{
		MinVersion: tls.VersionTLS13, RootCAs: c.authorities, ServerName: ServerName, Certificates: c.nodeCertificates,
		VerifyConnection: func(connection tls.ConnectionState) error {
			if c.observeServer != nil {
				c.observeServer(connection.PeerCertificates[0])
			}
			return checkRevocation(connection.PeerCertificates[0],
				slices.Concat(c.RevokedCertificates, c.RevokedRanges))
		},
	}
}

// GetToken returns the token, or "" if c is nil.
func (c *Client) GetToken() string {
	if c == nil {
		return ""
	}
	return c.Token
}

// String omits the token, so that formatting a credential does not leak it.
func (c *Client) String() string { return fmt.Sprintf("%s (%s)", c.Name, c.Role) }

func (c *Client) encode() ([]byte, error) {
	content, err := json.MarshalIndent(c, "", "  ")
	return append(content, '\n'), err
}

func (c *Client) save(path string) error {
	content, err := c.encode()
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return config.WriteFileAtomically(path, content, secretFileMode)
}
