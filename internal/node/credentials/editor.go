package credentials

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
)

// operatorName is the subject of the certificate that an Editor presents to nodes.
const operatorName = "operator"

// Editor changes the registry of a credentials directory that has the authority's key. It locks the directory until
// Close. Only SyncWith may be called concurrently.
type Editor struct {
	directory string
	lock      *os.File
	// authorities is the result of loadAuthorities.
	authorities  []tls.Certificate
	authorityPEM []byte

	mutex sync.Mutex
	offer *changeOffer
	store *changeFile
	// remoteRevision is the highest revision of a node in SyncWith, and nodes has those that have answered.
	remoteRevision uint64
	nodes          map[string]ExchangeFunc
	// unverifiedErr is set if a node has offered a change that no authority of this machine has signed.
	unverifiedErr error
	// refreshedRevocations has the revoked certificates of the client credentials and of servers.crt.
	refreshedRevocations []string
	// serverCertificates has those that nodes have presented, in PEM. Another machine may have issued them.
	serverCertificates []byte
}

// OpenEditor locks and reads a credentials directory. It fails if registry.toml may hold a revocation of version 0.4
// that RevokeDeletedCredentials has not signed.
func OpenEditor(directory string) (*Editor, error) { return openEditor(directory, false) }

// RevokeDeletedCredentials revokes the signed credentials that a command of version 0.4 has removed from registry.toml.
func RevokeDeletedCredentials(directory string) error {
	editor, err := openEditor(directory, true)
	if err != nil {
		return err
	}
	return editor.Close()
}

func openEditor(directory string, revokesDeleted bool) (_ *Editor, err error) {
	e := &Editor{directory: directory, nodes: map[string]ExchangeFunc{}}
	if e.authorities, err = loadAuthorities(directory); err != nil {
		return nil, err
	}
	if e.authorityPEM, err = readAuthorities(directory); err != nil {
		return nil, err
	}
	if err := e.lockDirectory(); err != nil {
		return nil, err
	}
	registry, store, err := loadMergedRegistry(directory)
	if err == nil && !revokesDeleted {
		err = e.checkDeletions(registry)
	}
	if err == nil {
		// Version 0.4 raises the revision without a signed change. Otherwise this machine has written the file.
		if count := len(registry.changes); count > 0 && registry.file.Revision <= registry.changes[count-1].Revision {
			registry.file.isExport = true
		}
		e.refreshedRevocations = registry.file.RevokedCertificates
		e.offer, e.store = newChangeOffer(registry, parseSigners(e.authorityPEM)), store
		err = errors.Join(e.revokeTokens(registry.deletedTokenHashes), e.renewSignatures(e.offer.signers))
	}
	if err != nil {
		return nil, errors.Join(err, e.unlockDirectory())
	}
	return e, nil
}

// checkDeletions fails if only the absence of a signed credential from registry.toml says that it is revoked.
func (e *Editor) checkDeletions(registry *mergedRegistry) error {
	if len(registry.deletedNames) == 0 {
		return nil
	}
	return fmt.Errorf("%s lacks the credentials %v and its first line; if version 0.4 has revoked them, run "+
		"'packlog credentials sync --revoke-deleted', and otherwise restore the line %q",
		GetRegistryPath(e.directory), registry.deletedNames, strings.TrimSpace(exportComment))
}

func editRegistry(directory string, edit func(*Editor) error) error {
	editor, err := OpenEditor(directory)
	if err != nil {
		return err
	}
	return errors.Join(edit(editor), editor.Close())
}

// Close updates the files that are derived from the registry, and unlocks the directory.
func (e *Editor) Close() (err error) {
	if e.HasOutdatedTrustFiles() {
		_, err = e.RefreshTrustFiles()
	}
	registry := e.getOffer().registry
	if deletionErr := e.checkDeletions(registry); deletionErr != nil { // A new file would undo them.
		return errors.Join(err, deletionErr, e.unlockDirectory())
	}
	if file, old := registry.exportFile(), registry.file; file.Revision != old.Revision ||
		!slices.Equal(file.Clients, old.Clients) || !slices.Equal(file.RevokedCertificates, old.RevokedCertificates) {
		err = errors.Join(err, file.save(e.directory))
	}
	return errors.Join(err, e.unlockDirectory())
}

// NewClient returns a credential for SyncWith. It is a new certificate, so an operator needs no valid token.
func (e *Editor) NewClient() (*Client, error) {
	certificatePEM, keyPEM, err := createCertificate(&x509.Certificate{
		Subject: pkix.Name{CommonName: operatorName}, DNSNames: []string{ServerName},
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: nodeKeyUsages,
	}, clockSkewAllowance, &e.authorities[0])
	if err != nil {
		return nil, err
	}
	certificate, err := tls.X509KeyPair(certificatePEM, keyPEM)
	authorities, parseErr := parseAuthorities(e.authorityPEM)
	return &Client{
		Name: operatorName, Role: RoleConsumer, RevokedCertificates: e.getOffer().registry.revokedCertificates,
		authorities: authorities, nodeCertificates: []tls.Certificate{certificate}, observeServer: e.recordServer,
	}, errors.Join(err, parseErr)
}

// SyncWith exchanges the signed changes with a node. storeError is that of ExchangeMessage.
func (e *Editor) SyncWith(nodeName string, exchange ExchangeFunc) (storeError string, err error) {
	response, sendErr, err := syncChanges(e, exchange)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if errors.Is(err, errUnknownSigner) {
		e.unverifiedErr = fmt.Errorf("%s: %w; give this machine and that node the current %s, and this machine %s",
			nodeName, err, authorityCertificateFileName, authorityKeyFileName)
	}
	if err == nil && sendErr != nil && !e.offer.isCoveredBy(response.IDs) {
		err = sendErr
	}
	if err == nil {
		e.remoteRevision, e.nodes[nodeName] = max(e.remoteRevision, response.Revision), exchange
	}
	return response.StoreError, err
}

func (e *Editor) getOffer() *changeOffer {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.offer
}

func (e *Editor) addChanges(changes []*change) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if err := e.store.storeChanges(changes); err != nil {
		return err
	}
	e.offer = newChangeOffer(e.offer.registry.withChanges(changes), e.offer.signers)
	return nil
}

// commitChanges signs and stores contents. Those without a revision are new. They get the next revision, and the
// signatures of the earlier authorities too, since a node or an operator may lack the newest.
func (e *Editor) commitChanges(contents []changeContent) error {
	var changes []*change
	for _, content := range contents {
		authorities := e.authorities[:1]
		if content.Revision == 0 {
			content.Revision, authorities = max(e.offer.registry.revision, e.remoteRevision)+1, e.authorities
		}
		for _, authority := range authorities {
			signed, err := signChange(content, authority)
			if err != nil {
				return err
			}
			changes = append(changes, signed)
		}
	}
	return e.addChanges(changes)
}

// renewSignatures signs each change again that none of signers has signed.
func (e *Editor) renewSignatures(signers signerSet) error {
	isSigned := map[string]bool{}
	for _, c := range e.offer.registry.changes {
		isSigned[c.contentID] = isSigned[c.contentID] || signers[c.signer] != nil
	}
	var contents []changeContent
	for _, c := range e.offer.registry.changes {
		if !isSigned[c.contentID] {
			contents, isSigned[c.contentID] = append(contents, c.changeContent), true
		}
	}
	return e.commitChanges(contents)
}
