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

// ErrExpiredToken means that the credential has reached its Policy.ExpiryTime.
var ErrExpiredToken = errors.New("the credential has expired")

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

	// stateMutex serializes the writers of state. It is never held during I/O.
	stateMutex sync.Mutex
	// verifiedCertificates maps the *x509.Certificate of a connection to the *nodeState that has recently accepted it.
	verifiedCertificates sync.Map

	// completedExchanges has a completedExchange for each peer name of PollPeer.
	completedExchanges sync.Map

	reloadMutex sync.Mutex
	fileInfos   []os.FileInfo

	storeMutex     sync.Mutex
	stores         []*changeFile
	storedRegistry *mergedRegistry
	storeError     atomic.Pointer[string]
}

// nodeState is immutable once it is in Node.state.
type nodeState struct {
	generation uint64
	nodeCertificates
	registry   *mergedRegistry
	offer      *changeOffer
	principals map[string]*Principal
	// nextExpiryTime is the first Policy.ExpiryTime after the creation of the state, or zero.
	nextExpiryTime time.Time
	// lastExpiryTime is the last one before it, or zero. A wall clock that steps back may reach it again.
	lastExpiryTime time.Time
}

type nodeCertificates struct {
	certificate tls.Certificate
	authorities *x509.CertPool
	signers     signerSet
}

// LoadNode reads the credentials of a node, which keeps a copy of the signed changes in each of storePaths. It returns
// nil if directory is empty.
func LoadNode(directory string, id config.NodeID, storePaths ...string) (*Node, error) {
	if directory == "" {
		return nil, nil
	}
	node, registry := &Node{directory: directory, id: id}, mergeRegistry(&Registry{})
	for _, path := range storePaths {
		store, changes, err := readChangeFile(path, nil)
		if err != nil {
			return nil, err
		}
		node.stores, registry = append(node.stores, store), registry.withChanges(changes)
	}
	node.state.Store(&nodeState{registry: registry})
	if _, err := node.Reload(); err != nil {
		return nil, err
	}
	return node, nil
}

// Reload reads the files again if any has changed, and reports whether the credentials changed. After
// an error the previous ones stay in effect, except that a valid registry always takes effect: a node
// whose own certificate is unusable must still refuse what is revoked. An expiry starts a new generation too.
func (n *Node) Reload() (hasChanged bool, err error) {
	n.reloadMutex.Lock()
	defer n.reloadMutex.Unlock()
	defer n.storeChanges()
	n.updateState(func(state *nodeState) bool {
		now := time.Now()
		return !state.nextExpiryTime.IsZero() && !now.Before(state.nextExpiryTime) || now.Before(state.lastExpiryTime)
	})
	var fileInfos []os.FileInfo
	for _, path := range []string{GetNodePath(n.directory, n.id), GetAuthorityCertificatePath(n.directory),
		GetRegistryPath(n.directory), getChangesPath(n.directory)} {
		info, _ := os.Stat(path) // loadFiles reports a missing file.
		fileInfos = append(fileInfos, info)
	}
	if slices.EqualFunc(fileInfos, n.fileInfos, isSameVersion) {
		return false, nil
	}
	if hasChanged, err = n.loadFiles(); err != nil {
		n.fileInfos = nil
		return hasChanged, fmt.Errorf("load the credentials of %s: %w", n.id, err)
	}
	n.fileInfos = fileInfos
	return true, nil
}

func isSameVersion(a, b os.FileInfo) bool {
	if a == nil || b == nil {
		return a == b
	}
	return os.SameFile(a, b) && a.Size() == b.Size() && a.ModTime().Equal(b.ModTime())
}

// loadFiles returns both true and an error if only a new registry could be loaded.
func (n *Node) loadFiles() (hasChanged bool, err error) {
	previous := n.state.Load().registry
	file, err := LoadRegistry(n.directory)
	if err != nil {
		return false, err
	}
	_, changes, err := readChangeFile(getChangesPath(n.directory), previous.changesByID)
	if err != nil {
		return false, err
	}
	certificates, err := n.loadCertificates()
	n.updateState(func(state *nodeState) bool {
		registry := mergeRegistry(file, state.registry.changes, changes)
		if err == nil {
			err = n.verifyOwnCertificate(&nodeState{nodeCertificates: certificates, registry: registry})
		}
		if err == nil {
			state.nodeCertificates = certificates
		}
		hasChanged = err == nil || registry.getVersion() != state.registry.getVersion()
		state.registry = registry
		return hasChanged
	})
	return hasChanged, err
}

// updateState calls update with a copy of the state, which starts a new generation if update returns true.
func (n *Node) updateState(update func(*nodeState) (hasChanged bool)) {
	n.stateMutex.Lock()
	defer n.stateMutex.Unlock()
	previous := n.state.Load()
	state := *previous
	if !update(&state) {
		return
	}
	state.generation++
	state.registry = state.registry.withoutUntrustedCredentials(state.signers)
	state.offer = newChangeOffer(state.registry, state.signers)
	state.nextExpiryTime, state.lastExpiryTime = time.Time{}, time.Time{}
	state.principals = make(map[string]*Principal, len(state.registry.credentials))
	now, sharedIDs := time.Now(), state.registry.findSharedIDs()
	for _, c := range state.registry.credentials {
		if c.hasSharedID(sharedIDs) {
			continue
		}
		state.principals[c.TokenHash] = updatePrincipal(previous.principals[c.TokenHash], c)
		if expiryTime := c.policy.ExpiryTime; expiryTime.After(now) &&
			(state.nextExpiryTime.IsZero() || expiryTime.Before(state.nextExpiryTime)) {
			state.nextExpiryTime = expiryTime
		} else if !expiryTime.After(now) && expiryTime.After(state.lastExpiryTime) {
			state.lastExpiryTime = expiryTime
		}
	}
	n.state.Store(&state)
}

// updatePrincipal gives the policy of c to the connections of previous, which may be nil.
func updatePrincipal(previous *Principal, c mergedCredential) *Principal {
	principal := previous
	if previous == nil || previous.Name != c.Name || previous.Role != c.Role || previous.Channel != c.Channel ||
		previous.ID != c.getID() || previous.SessionOwnerID != c.getSessionOwnerID() {
		principal = &Principal{
			Name: c.Name, ID: c.getID(), Role: c.Role, Channel: c.Channel, tokenHash: c.TokenHash,
			SessionOwnerID: c.getSessionOwnerID(), account: &account{name: c.Name},
		}
	}
	principal.account.policy.Store(c.policy)
	return principal
}

func (n *Node) loadCertificates() (certificates nodeCertificates, err error) {
	authorityPath := GetAuthorityCertificatePath(n.directory)
	authority, err := readAuthorities(n.directory)
	if err != nil {
		return certificates, err
	}
	if certificates.authorities, err = parseAuthorities(authority); err != nil {
		return certificates, fmt.Errorf("%s: %w", authorityPath, err)
	}
	certificates.signers = parseSigners(authority)
	certificates.certificate, err = loadNodeCertificate(n.directory, n.id)
	return certificates, err
}

func (n *Node) verifyOwnCertificate(state *nodeState) error {
	path := GetNodePath(n.directory, n.id)
	if id, err := state.verifyNode(state.certificate.Leaf); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	} else if id != n.id {
		return fmt.Errorf("%s is the certificate of %s", path, id)
	}
	return nil
}

// verifyCertificate checks a certificate against the authority and the revocations.
func (s *nodeState) verifyCertificate(certificate *x509.Certificate) error {
	if err := s.verifyAuthority(certificate); err != nil {
		return err
	}
	return checkRevocation(certificate, s.registry.revokedCertificates)
}

func (s *nodeState) verifyAuthority(certificate *x509.Certificate) error {
	_, err := certificate.Verify(x509.VerifyOptions{Roots: s.authorities, DNSName: ServerName})
	return err
}

func (s *nodeState) verifyNode(certificate *x509.Certificate) (config.NodeID, error) {
	if err := s.verifyCertificate(certificate); err != nil {
		return config.NodeID{}, err
	}
	return config.ParseNodeID(certificate.Subject.CommonName)
}

// GetRegistryVersion returns the version of the registry that is in effect.
func (n *Node) GetRegistryVersion() RegistryVersion { return n.state.Load().registry.getVersion() }

// GetGeneration returns a number that increases with each change of the credentials. It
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

// Authenticate returns the client that holds token, ErrUnknownToken or ErrExpiredToken.
func (n *Node) Authenticate(token []byte) (Principal, error) {
	if n == nil {
		return Principal{Name: "anonymous", Role: RoleAdmin}, nil
	}
	var buffer [2 * sha256.Size]byte
	principal := n.state.Load().principals[string(appendTokenHash(buffer[:0], token))]
	switch {
	case principal == nil:
		return Principal{}, ErrUnknownToken
	case principal.GetPolicy().isExpired():
		return Principal{}, ErrExpiredToken
	}
	return *principal, nil
}

// IsValid reports whether a result of Authenticate is unexpired and registered with
// the same role, or the certificate of a result of AuthenticateNode is still accepted.
func (n *Node) IsValid(principal Principal) bool {
	if n == nil {
		return true
	}
	state := n.state.Load()
	if principal.node == nil {
		current := state.principals[principal.tokenHash]
		return current != nil && *current == principal && !principal.GetPolicy().isExpired()
	}
	if principal.node.verifiedState.Load() != state {
		if err := state.verifyCertificate(principal.node.certificate); err != nil {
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

// verificationLifetime is how long AuthenticateNode reuses a verification, unless the credentials change. It takes
// about 200 µs, and a gateway reads hundreds of views per second on one connection.
const verificationLifetime = time.Second

// AuthenticateNode returns the principal of Node.NewMonitorClient or Editor.NewClient. n must not be nil.
func (n *Node) AuthenticateNode(certificate *x509.Certificate) (Principal, error) {
	identity, state := &nodeIdentity{certificate: certificate}, n.state.Load()
	if verifiedState, _ := n.verifiedCertificates.Load(certificate); verifiedState != state {
		if err := state.verifyCertificate(certificate); err != nil {
			return Principal{}, err
		}
		n.verifiedCertificates.Store(certificate, state)
		time.AfterFunc(verificationLifetime, func() { n.verifiedCertificates.Delete(certificate) })
	}
	identity.verifiedState.Store(state)
	return Principal{Name: certificate.Subject.CommonName, Role: RoleConsumer, node: identity}, nil
}

// NewMonitorClient returns a credential with which the node reads the status, state and feed of the others.
// It presents the node's certificate, so no node ever passes on a caller's token. It returns nil if n is nil.
func (n *Node) NewMonitorClient() *Client {
	if n == nil {
		return nil
	}
	state := n.state.Load()
	return &Client{
		Name: n.id.String(), Role: RoleConsumer, RevokedCertificates: state.registry.revokedCertificates,
		authorities: state.authorities, nodeCertificates: []tls.Certificate{state.certificate},
	}
}
