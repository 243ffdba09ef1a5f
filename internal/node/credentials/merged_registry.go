package credentials

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
)

// mergedRegistry is the immutable result of registry.toml and a set of signed changes. It does not depend on the order
// in which the changes arrived, and no further change or file undoes a signed revocation.
// See journal/2360-signed-registry.md.
type mergedRegistry struct {
	file *Registry
	// changes ascends by revision.
	changes     []*change
	changesByID map[string]*change

	// credentials has the valid and the expired credentials: those of file in its order, and then the others.
	credentials         []mergedCredential
	revokedTokenHashes  map[string]bool
	revokedCertificates []string
	// deletedTokenHashes has the signed credentials that a command of version 0.4 has removed from file.
	deletedTokenHashes, deletedNames []string
	revision                         uint64
	getVersion                       func() RegistryVersion
}

type mergedCredential struct {
	*RegistryEntry
	policy *Policy
	// change has set policy. It is nil for a credential that only the file has.
	change     *change
	isInFile   bool
	assignedID uint32
	// separatedID is set by separateUnsignedIDs.
	separatedID uint32
	// replacesToken says that a revoked token had assignedID.
	replacesToken bool
}

func (c *mergedCredential) copyCredential() Credential {
	id := cmp.Or(c.assignedID, c.separatedID)
	return Credential{RegistryEntry: *c.RegistryEntry, Policy: *c.policy, AssignedID: id}
}

// isExportable reports whether registry.toml can express the rights and the ID of c.
func (c *mergedCredential) isExportable() bool { return !c.policy.limitsRights() && c.assignedID == 0 }

func mergeRegistry(file *Registry, changeLists ...[]*change) *mergedRegistry {
	r := &mergedRegistry{
		file: file, changesByID: map[string]*change{}, revokedTokenHashes: map[string]bool{},
		revokedCertificates: slices.Clone(file.RevokedCertificates), revision: file.Revision,
	}
	for _, c := range slices.Concat(changeLists...) {
		r.changesByID[c.id] = cmp.Or(r.changesByID[c.id], c)
	}
	r.changes = slices.SortedFunc(maps.Values(r.changesByID), func(a, b *change) int {
		return cmp.Or(cmp.Compare(a.Revision, b.Revision), bytes.Compare(a.payload, b.payload), cmp.Compare(a.id, b.id))
	})
	r.credentials = make([]mergedCredential, 0, len(file.Clients))
	indexes := make(map[string]int, len(file.Clients))
	for index := range file.Clients {
		indexes[file.Clients[index].TokenHash] = index
		r.credentials = append(r.credentials,
			mergedCredential{RegistryEntry: &file.Clients[index], policy: &unrestrictedPolicy, isInFile: true})
	}
	for _, c := range r.changes {
		r.applyChange(c, indexes)
	}
	r.markReplacingTokens()
	r.credentials = slices.DeleteFunc(r.credentials, func(c mergedCredential) bool {
		if r.revokedTokenHashes[c.TokenHash] {
			return true
		}
		isDeleted := !c.isInFile && !file.isExport && file.Revision > c.change.Revision && c.isExportable()
		if isDeleted {
			r.deletedTokenHashes = append(r.deletedTokenHashes, c.TokenHash)
			r.deletedNames = append(r.deletedNames, c.Name)
		}
		return isDeleted
	})
	r.separateUnsignedIDs()
	r.getVersion = sync.OnceValue(r.computeVersion)
	return r
}

// applyChange updates indexes, which maps a token hash to its index in r.credentials.
func (r *mergedRegistry) applyChange(c *change, indexes map[string]int) {
	r.revision = max(r.revision, c.Revision)
	for changeIndex := range c.Credentials {
		signed := &c.Credentials[changeIndex]
		index, exists := indexes[signed.TokenHash]
		if !exists {
			index, indexes[signed.TokenHash] = len(r.credentials), len(r.credentials)
			r.credentials = append(r.credentials, mergedCredential{})
		}
		merged := &r.credentials[index]
		merged.policy, merged.change, merged.assignedID = &signed.Policy, c, signed.AssignedID
		if !merged.isInFile || c.Revision > r.file.Revision {
			merged.RegistryEntry = &signed.RegistryEntry
		}
	}
	for _, tokenHash := range c.RevokedTokenHashes {
		r.revokedTokenHashes[tokenHash] = true
	}
	for _, revocation := range c.RevokedCertificates {
		if !slices.Contains(r.revokedCertificates, revocation) {
			r.revokedCertificates = append(r.revokedCertificates, revocation)
		}
	}
}

func (r *mergedRegistry) computeVersion() RegistryVersion {
	var digest uint64
	addToDigest := func(data []byte) {
		hash := sha256.Sum256(data)
		digest += binary.LittleEndian.Uint64(hash[:])
	}
	var buffer []byte
	for _, c := range r.credentials {
		buffer = append(append(append(buffer[:0], byte(c.Role), c.Channel), c.TokenHash...), c.Name...)
		if !c.policy.IsZero() {
			buffer = append(buffer, c.change.contentID...)
		}
		addToDigest(buffer)
	}
	for _, revocation := range r.revokedCertificates {
		addToDigest([]byte(revocation))
	}
	return RegistryVersion{
		Revision: r.revision, Checksum: r.exportFile().GetVersion().Checksum, Digest: fmt.Sprintf("%016x", digest),
	}
}

// withChanges returns r itself if it has all of changes.
func (r *mergedRegistry) withChanges(changes []*change) *mergedRegistry {
	if !slices.ContainsFunc(changes, func(c *change) bool { return r.changesByID[c.id] == nil }) {
		return r
	}
	return mergeRegistry(r.file, r.changes, changes)
}

// withoutUntrustedCredentials omits each change with a credential that neither r.file has nor one of signers has
// signed. No exchange includes such a change, so no operator could revoke that credential.
func (r *mergedRegistry) withoutUntrustedCredentials(signers signerSet) *mergedRegistry {
	trusted := signers.selectTrustedChanges(r.changes)
	if len(trusted) == len(r.changes) {
		return r
	}
	isTrusted := make(map[string]bool, len(r.credentials))
	for _, entry := range r.file.Clients {
		isTrusted[entry.TokenHash] = true
	}
	for _, c := range trusted {
		for index := range c.Credentials {
			isTrusted[c.Credentials[index].TokenHash] = true
		}
	}
	changes := slices.DeleteFunc(slices.Clone(r.changes), func(c *change) bool {
		return slices.ContainsFunc(c.Credentials, func(signed Credential) bool { return !isTrusted[signed.TokenHash] })
	})
	if len(changes) == len(r.changes) {
		return r
	}
	return mergeRegistry(r.file, changes)
}

// exportFile returns the registry.toml for r. It omits each credential whose rights that format cannot limit, so a node
// that has only this file refuses it.
func (r *mergedRegistry) exportFile() *Registry {
	file := &Registry{Revision: r.revision, RevokedCertificates: r.revokedCertificates, isExport: true}
	for _, c := range r.credentials {
		if c.isExportable() {
			file.Clients = append(file.Clients, *c.RegistryEntry)
		}
	}
	return file
}

// loadMergedRegistry reads the two registry files of a credentials directory.
func loadMergedRegistry(directory string) (*mergedRegistry, *changeFile, error) {
	var file *Registry
	var loader errgroup.Group
	loader.Go(func() (err error) {
		file, err = LoadRegistry(directory)
		return err
	})
	store, changes, err := readChangeFile(getChangesPath(directory), nil)
	if err := cmp.Or(loader.Wait(), err); err != nil {
		return nil, nil, err
	}
	return mergeRegistry(file, changes), store, nil
}

// ListCredentials returns the credentials of a credentials directory that are not revoked.
func ListCredentials(directory string) ([]Credential, error) {
	registry, _, err := loadMergedRegistry(directory)
	if err != nil {
		return nil, err
	}
	list := make([]Credential, len(registry.credentials))
	for index, c := range registry.credentials {
		list[index] = c.copyCredential()
	}
	return list, nil
}
