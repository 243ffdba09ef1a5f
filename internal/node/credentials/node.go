package credentials

import (
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palomar-seats/packlog/internal/node/config"
)

// ErrUnknownToken means that a token was never issued or has been revoked.
var ErrUnknownToken = errors.New("the credential is unknown or revoked")

// nodeIdentity is the certificate that a node has presented.
type nodeIdentity struct {
	certificate *x509.Certificate
	// verifiedState is the last state that has accepted certificate.
	verifiedState atomic.Pointer[nodeState]
}

// Node holds the credentials of one running replica or gateway. It is safe for
// concurrent use. A nil *Node stands for a cluster without TLS: it returns nil
// TLS configurations and authenticates every client as an admin.
type Node struct {
	directory string
	id        config.NodeID
	state     atomic.Pointer[nodeState]

	reloadMutex sync.Mutex
	fileInfos   []os.FileInfo
}

// nodeState is the immutable result of one load.
type nodeState struct {
	generation          uint64
	certificate         tls.Certificate
	authorities         *x509.CertPool
	principals          map[string]Principal
	revokedCertificates []string
	registryVersion     RegistryVersion
}

// LoadNode reads the credentials of a node. It returns nil if directory is empty.
func LoadNode(directory string, id config.NodeID) (*Node, error) {
	if directory == "" {
		return nil, nil
	}
	node := &Node{directory: directory, id: id}
	if _, err := node.Reload(); err != nil {
		return nil, err
	}
	return node, nil
}

// Reload reads the files again if any has changed, and reports whether the credentials changed. After
// an error the previous ones stay in effect, except that a valid registry always takes effect: a node
// whose own certificate is unusable must still refuse what is revoked.
func (n *Node) Reload() (hasChanged bool, err error) {
	n.reloadMutex.Lock()
	defer n.reloadMutex.Unlock()
	var fileInfos []os.FileInfo
	for _, path := range []string{GetNodePath(n.directory, n.id), GetAuthorityCertificatePath(n.directory),
		GetRegistryPath(n.directory)} {
		info, _ := os.Stat(path) // loadState reports a missing file.
		fileInfos = append(fileInfos, info)
	}
	if slices.EqualFunc(fileInfos, n.fileInfos, isSameVersion) {
		return false, nil
	}
	previous := n.state.Load()
	state, err := n.loadState(previous)
	if err == nil {
		n.fileInfos = fileInfos
	} else {
		n.fileInfos, err = nil, fmt.Errorf("load the credentials of %s: %w", n.id, err)
	}
	if state == nil {
		return false, err
	}
	if previous != nil {
		state.generation = previous.generation + 1
	}
	n.state.Store(state)
	return true, err
}

func isSameVersion(a, b os.FileInfo) bool {
	return a != nil && b != nil && os.SameFile(a, b) && a.Size() == b.Size() && a.ModTime().Equal(b.ModTime())
}

// loadState returns both a state and an error if only a new registry could be loaded.
func (n *Node) loadState(previous *nodeState) (*nodeState, error) {
	registry, err := LoadRegistry(n.directory)
	if err != nil {
		return nil, err
	}
	state := &nodeState{
		principals: map[string]Principal{}, revokedCertificates: registry.RevokedCertificates,
		registryVersion: registry.GetVersion(),
	}
	for _, entry := range registry.Clients {
		state.principals[entry.TokenHash] = Principal{
			Name: entry.Name, Role: entry.Role, Channel: entry.Channel, tokenHash: entry.TokenHash,
			ID: computeID(entry.TokenHash),
		}
	}
	if err := n.loadCertificates(state); err != nil {
		if previous == nil || previous.registryVersion == state.registryVersion {
			return nil, err
		}
		state.authorities, state.certificate = previous.authorities, previous.certificate
		return state, err
	}
	return state, nil
}

func (n *Node) loadCertificates(state *nodeState) error {
	authorityPath := GetAuthorityCertificatePath(n.directory)
	authority, err := os.ReadFile(authorityPath)
	if err != nil {
		return err
	}
	if state.authorities, err = parseAuthorities(authority); err != nil {
		return fmt.Errorf("%s: %w", authorityPath, err)
	}
	if state.certificate, err = loadNodeCertificate(n.directory, n.id); err != nil {
		return err
	}
	path := GetNodePath(n.directory, n.id)
	if id, err := state.verifyNode(state.certificate.Leaf); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	} else if id != n.id {
		return fmt.Errorf("%s is the certificate of %s", path, id)
	}
	return nil
}

// verifyNode checks a certificate against the authority and the revocations.
func (s *nodeState) verifyNode(certificate *x509.Certificate) (config.NodeID, error) {
	if _, err := certificate.Verify(x509.VerifyOptions{Roots: s.authorities, DNSName: ServerName}); err != nil {
		return config.NodeID{}, err
	}
	if err := checkRevocation(certificate, s.revokedCertificates); err != nil {
		return config.NodeID{}, err
	}
	return config.ParseNodeID(certificate.Subject.CommonName)
}

// GetRegistryVersion returns the version of the registry that is in effect.
func (n *Node) GetRegistryVersion() RegistryVersion { return n.state.Load().registryVersion }

// GetGeneration returns a number that increases with each effective Reload. It
// costs one atomic load. When it changes, the owner of open connections checks
// them again with IsValid or VerifyPeer.
func (n *Node) GetGeneration() uint64 {
	if n == nil {
		return 0
	}
	return n.state.Load().generation
}

// GetCertificateExpiry returns the end of the validity of the node's certificate.
func (n *Node) GetCertificateExpiry() time.Time { return n.state.Load().certificate.Leaf.NotAfter }

// Authenticate returns the client that holds token, or ErrUnknownToken.
func (n *Node) Authenticate(token []byte) (Principal, error) {
	if n == nil {
		return Principal{Name: "anonymous", Role: RoleAdmin}, nil
	}
	var buffer [2 * sha256.Size]byte
	principal, exists := n.state.Load().principals[string(appendTokenHash(buffer[:0], token))]
	if !exists {
		return Principal{}, ErrUnknownToken
	}
	return principal, nil
}

// IsValid reports whether a result of Authenticate is still registered with
// the same role, or the certificate of a result of AuthenticateNode is still accepted.
func (n *Node) IsValid(principal Principal) bool {
	if n == nil {
		return true
	}
	state := n.state.Load()
	if principal.node == nil {
		return principal.Role != 0 && state.principals[principal.tokenHash] == principal
	}
	if principal.node.verifiedState.Load() != state {
		if _, err := state.verifyNode(principal.node.certificate); err != nil {
			return false
		}
		principal.node.verifiedState.Store(state)
	}
	return true
}

// VerifyPeer returns the identity in the certificate of a peer connection. The
// peer listener accepts every node, so its owner must check that a connection
// that claims to be replica N has the identity NewReplicaID(N). n must not be nil.
func (n *Node) VerifyPeer(certificate *x509.Certificate) (config.NodeID, error) {
	if certificate == nil {
		return config.NodeID{}, errors.New("the peer presented no certificate")
	}
	return n.state.Load().verifyNode(certificate)
}

// AuthenticateNode returns the principal of another node's NewMonitorClient. n must not be nil.
func (n *Node) AuthenticateNode(certificate *x509.Certificate) (Principal, error) {
	identity := &nodeIdentity{certificate: certificate}
	identity.verifiedState.Store(n.state.Load()) // If VerifyPeer uses a later state, IsValid verifies again.
	id, err := n.VerifyPeer(certificate)
	if err != nil {
		return Principal{}, err
	}
	return Principal{Name: id.String(), Role: RoleConsumer, node: identity}, nil
}

// NewMonitorClient returns a credential with which the node reads the status, state and feed of the others.
// It presents the node's certificate, so no node ever passes on a caller's token. It returns nil if n is nil.
func (n *Node) NewMonitorClient() *Client {
	if n == nil {
		return nil
	}
	state := n.state.Load()
	return &Client{
		Name: n.id.String(), Role: RoleConsumer, RevokedCertificates: state.revokedCertificates,
		authorities: state.authorities, nodeCertificates: []tls.Certificate{state.certificate},
	}
}
