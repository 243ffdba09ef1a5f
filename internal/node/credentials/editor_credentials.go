package credentials

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"regexp"
	"slices"

	"golang.org/x/sync/errgroup"
)

const (
	// MaxCredentialCount bounds the credentials that are not revoked.
	MaxCredentialCount = 250_000
	// maxChangeEntryCount bounds the credentials or revocations of one change, and so its size.
	maxChangeEntryCount = 1000
	// fileWriterCount is the number of credential files that are written at once, so that their syncs are batched.
	fileWriterCount = 64
)

var clientNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)

// AddClient is Editor.AddCredentials for one credential without a policy.
func AddClient(directory, name string, role Role) error {
	return AddClientInChannel(directory, name, role, 0)
}

// AddClientInChannel is AddClient with a sales channel.
func AddClientInChannel(directory, name string, role Role, channel uint8) error {
	return editRegistry(directory, func(e *Editor) error {
		return e.AddCredentials([]string{name}, role, channel, Policy{})
	})
}

// RevokeClient is Editor.RevokeCredentials for one name.
func RevokeClient(directory, name string) error {
	return editRegistry(directory, func(e *Editor) error { return e.RevokeCredentials([]string{name}) })
}

// AddCredentials registers a new credential for each name, and writes it to GetClientPath.
func (e *Editor) AddCredentials(names []string, role Role, channel uint8, policy Policy) error {
	err := errors.Join(e.unverifiedErr, validateChannel(role, channel), policy.validate(role), e.checkNewNames(names))
	if err != nil {
		return err
	}
	registry, ids := e.offer.registry, newIDAllocator(e.offer.registry)
	var added []Credential
	var clients []*Client
	for _, name := range names {
		client := &Client{Name: name, Role: role, Authority: string(e.authorityPEM)}
		entry := RegistryEntry{Name: name, Role: role, Channel: channel}
		for client.Token == "" || ids.isUsed(computeID(entry.TokenHash)) {
			client.Token = rand.Text()
			entry.TokenHash = hashToken([]byte(client.Token))
		}
		credential := Credential{RegistryEntry: entry, Policy: policy}
		if policy.IsOwnerOnly { // Its counts of seats and keys outlast its token.
			credential.AssignedID = ids.findStableID(name)
		}
		ids.recordID(credential.GetID(), name)
		ids.reserveTokenID(entry.TokenHash)
		added = append(added, credential)
		client.addRevocations(registry.revokedCertificates)
		clients = append(clients, client)
	}
	if err := saveNewClients(e.directory, clients); err != nil {
		return err
	}
	return e.commitCredentials(added)
}

func (e *Editor) checkNewNames(names []string) error {
	if count := len(e.offer.registry.credentials) + len(names); count > MaxCredentialCount {
		return fmt.Errorf("the registry would have %d credentials, expected at most %d", count, MaxCredentialCount)
	}
	isUsed := map[string]bool{}
	for _, c := range e.offer.registry.credentials {
		isUsed[c.Name] = true
	}
	for _, name := range names {
		if !clientNamePattern.MatchString(name) {
			return fmt.Errorf("client name is %q, expected 1 to 64 letters, digits, '.', '_' or '-', starting with a "+
				"letter or digit", name)
		}
		if isUsed[name] {
			return fmt.Errorf("client %q already exists", name)
		}
		isUsed[name] = true
	}
	return nil
}

func (e *Editor) commitCredentials(credentials []Credential) error {
	var contents []changeContent
	for chunk := range slices.Chunk(credentials, maxChangeEntryCount) {
		contents = append(contents, changeContent{Credentials: chunk})
	}
	return e.commitChanges(contents)
}

// findCredentials returns several credentials for a name that two operators have added concurrently.
func (e *Editor) findCredentials(names []string) (found []mergedCredential, err error) {
	isFound := map[string]bool{}
	for _, name := range names {
		isFound[name] = false
	}
	for _, c := range e.offer.registry.credentials {
		if _, isNamed := isFound[c.Name]; isNamed {
			found, isFound[c.Name] = append(found, c), true
		}
	}
	for _, name := range names {
		if !isFound[name] {
			return nil, fmt.Errorf("client %q is not in the registry: it is unknown or revoked", name)
		}
	}
	return found, nil
}

// UpdatePolicies calls update with a copy of the policy of each named credential, and stores the results.
func (e *Editor) UpdatePolicies(names []string, update func(*Policy) error) error {
	found, err := e.findCredentials(names)
	if err := cmp.Or(e.unverifiedErr, err); err != nil { // An unverified change may have a higher revision.
		return err
	}
	if err := e.checkNodesAccept(found); err != nil {
		return err
	}
	updated := make([]Credential, len(found))
	for index, c := range found {
		updated[index] = c.copyCredential()
		policy := &updated[index].Policy
		if err := errors.Join(update(policy), policy.validate(c.Role)); err != nil {
			return fmt.Errorf("client %q: %w", c.Name, err)
		}
	}
	return e.commitCredentials(updated)
}

// checkNodesAccept fails if a node lacks one of credentials. A revocation by version 0.4 is only an absence from
// registry.toml, so a new signature from an outdated copy would undo it.
func (e *Editor) checkNodesAccept(credentials []mergedCredential) error {
	var tokenHashes []string
	names := map[string]string{}
	for _, c := range credentials {
		tokenHashes, names[c.TokenHash] = append(tokenHashes, c.TokenHash), c.Name
	}
	var calls errgroup.Group
	for nodeName, exchange := range e.nodes {
		calls.Go(func() error {
			// A node that has just failed must not prevent the change.
			response, _ := exchange(ExchangeMessage{Digest: e.offer.digest, TokenHashes: slices.Clone(tokenHashes)})
			if len(response.TokenHashes) > 0 {
				return fmt.Errorf("the %s of %s lacks client %q, so it may be revoked; copy the newest file to "+
					"every node and to this machine", registryFileName, nodeName, names[response.TokenHashes[0]])
			}
			return nil
		})
	}
	return calls.Wait()
}

// RevokeCredentials revokes the named credentials for ever, and deletes their files.
func (e *Editor) RevokeCredentials(names []string) error {
	found, err := e.findCredentials(names)
	if err != nil {
		return err
	}
	var tokenHashes []string
	for _, c := range found {
		tokenHashes = append(tokenHashes, c.TokenHash)
	}
	if err := e.revokeTokens(tokenHashes); err != nil {
		return err
	}
	for _, name := range names {
		if err := os.Remove(GetClientPath(e.directory, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

func (e *Editor) revokeTokens(tokenHashes []string) error {
	var contents []changeContent
	for chunk := range slices.Chunk(tokenHashes, maxChangeEntryCount) {
		contents = append(contents, changeContent{RevokedTokenHashes: chunk})
	}
	return e.commitChanges(contents)
}
