package credentials

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
)

const registryFileName = "registry.toml"

var clientNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)

// Registry lists the valid client credentials and the revoked node
// certificates. It contains no secret.
type Registry struct {
	Revision            uint64   `toml:"revision" comment:"Increases with each change, to detect outdated copies."`
	RevokedCertificates []string `toml:"revoked_certificates" comment:"Serial numbers, or NODE before TIME."`
	// ClientCount exposes a file that is still being copied, which would
	// otherwise revoke the clients that it lacks.
	ClientCount int             `toml:"client_count" comment:"The number of [[clients]] entries, to detect a partial copy."`
	Clients     []RegistryEntry `toml:"clients,omitempty"`
}

// RegistryVersion identifies the content of a registry.
type RegistryVersion struct {
	Revision uint64 `json:"revision"`
	// Checksum tells apart copies that have one revision, as after an edit by hand.
	Checksum string `json:"checksum"`
}

// GetVersion returns the registry's version.
func (r *Registry) GetVersion() RegistryVersion {
	hash := sha256.Sum256(fmt.Append(nil, r.RevokedCertificates, r.Clients))
	return RegistryVersion{Revision: r.Revision, Checksum: hex.EncodeToString(hash[:8])}
}

// RegistryEntry describes one client credential.
type RegistryEntry struct {
	Name    string `toml:"name"`
	Role    Role   `toml:"role"`
	Channel uint8  `toml:"channel,omitempty"`
	// TokenHash is required and written last, so that a partial copy of an entry is invalid.
	TokenHash string `toml:"token_sha256"`
}

// String omits channel 0, so that RegistryVersion.Checksum equals that of release 0.4.
func (e RegistryEntry) String() string {
	if e.Channel == 0 {
		return fmt.Sprintf("{%s %v %s}", e.Name, e.Role, e.TokenHash)
	}
	return fmt.Sprintf("{%s %v %s %d}", e.Name, e.Role, e.TokenHash, e.Channel)
}

func validateChannel(role Role, channel uint8) error {
	if channel > multibatch.MaxChannel || channel != 0 && role != RoleSales {
		return fmt.Errorf("channel is %d for role %v, expected 0 to %d for role sales and otherwise 0",
			channel, role, multibatch.MaxChannel)
	}
	return nil
}

// GetRegistryPath returns the path of the registry.
func GetRegistryPath(directory string) string { return filepath.Join(directory, registryFileName) }

// LoadRegistry reads the registry of a credentials directory.
func LoadRegistry(directory string) (*Registry, error) {
	content, err := os.ReadFile(GetRegistryPath(directory))
	if err != nil {
		return nil, err
	}
	registry := &Registry{ClientCount: -1}
	if err := config.DecodeStrict(content, registry); err != nil {
		return nil, fmt.Errorf("%s: %w", GetRegistryPath(directory), err)
	}
	if registry.ClientCount != len(registry.Clients) {
		return nil, fmt.Errorf("%s is incomplete: client_count is missing or differs from its %d clients",
			GetRegistryPath(directory), len(registry.Clients))
	}
	for _, entry := range registry.Clients {
		if !entry.Role.isValid() || len(entry.TokenHash) != 2*sha256.Size {
			return nil, fmt.Errorf("%s: client %q needs a role and a token_sha256 of 64 hexadecimal digits",
				GetRegistryPath(directory), entry.Name)
		}
		if err := validateChannel(entry.Role, entry.Channel); err != nil {
			return nil, fmt.Errorf("%s: client %q: %w", GetRegistryPath(directory), entry.Name, err)
		}
	}
	if err := validateRevocations(registry.RevokedCertificates); err != nil {
		return nil, fmt.Errorf("%s: %w", GetRegistryPath(directory), err)
	}
	return registry, nil
}

func (r *Registry) save(directory string) error {
	r.Revision++
	r.ClientCount = len(r.Clients)
	content, err := toml.Marshal(r)
	if err != nil {
		return err
	}
	return config.WriteFileAtomically(GetRegistryPath(directory), content, publicFileMode)
}

func (r *Registry) findClient(name string) int {
	return slices.IndexFunc(r.Clients, func(entry RegistryEntry) bool { return entry.Name == name })
}

// updateRegistry runs one read-modify-write cycle under a lock file, so that a
// concurrent addition cannot undo a revocation.
func updateRegistry(directory string, update func(*Registry) error) error {
	lockPath := GetRegistryPath(directory) + ".lock"
	lock, err := os.OpenFile(lockPath, os.O_CREATE|os.O_EXCL, secretFileMode)
	if errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("another command is changing the registry; if none is running, delete %s", lockPath)
	} else if err != nil {
		return err
	}
	defer os.Remove(lockPath)
	defer lock.Close()
	registry, err := LoadRegistry(directory)
	if err != nil {
		return err
	}
	if err := update(registry); err != nil {
		return err
	}
	return registry.save(directory)
}

// AddClient registers a new client and writes its credential to GetClientPath.
func AddClient(directory, name string, role Role) error {
	return AddClientInChannel(directory, name, role, 0)
}

// AddClientInChannel is AddClient with a sales channel.
func AddClientInChannel(directory, name string, role Role, channel uint8) error {
	if err := validateChannel(role, channel); err != nil {
		return err
	}
	if !clientNamePattern.MatchString(name) {
		return fmt.Errorf("client name is %q, expected 1 to 64 letters, digits, '.', '_' or '-', starting with a "+
			"letter or digit", name)
	}
	authority, err := os.ReadFile(GetAuthorityCertificatePath(directory))
	if err != nil {
		return err
	}
	return updateRegistry(directory, func(registry *Registry) error {
		if registry.findClient(name) >= 0 {
			return fmt.Errorf("client %q already exists", name)
		}
		client := &Client{Name: name, Role: role, Token: rand.Text(), Authority: string(authority)}
		client.addRevocations(registry.RevokedCertificates)
		registry.Clients = append(registry.Clients, RegistryEntry{
			Name: name, Role: role, TokenHash: hashToken([]byte(client.Token)), Channel: channel,
		})
		return client.save(GetClientPath(directory, name))
	})
}

// RevokeClient removes a client from the registry and deletes its credential.
func RevokeClient(directory, name string) error {
	err := updateRegistry(directory, func(registry *Registry) error {
		index := registry.findClient(name)
		if index < 0 {
			return fmt.Errorf("client %q is not in %s", name, GetRegistryPath(directory))
		}
		registry.Clients = slices.Delete(registry.Clients, index, index+1)
		return nil
	})
	if err != nil {
		return err
	}
	if err := os.Remove(GetClientPath(directory, name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// RenewNodeCertificate writes a new key and certificate for a node. With
// revokesOld it then revokes all its earlier certificates, in the registry
// and in the client credentials of the directory.
func RenewNodeCertificate(cluster *config.Cluster, id config.NodeID, validity time.Duration, revokesOld bool) error {
	if validity <= 0 {
		return fmt.Errorf("validity is %v, expected a positive duration", validity)
	}
	if !revokesOld {
		return issueNodeCertificate(cluster, id, validity)
	}
	err := updateRegistry(cluster.CredentialsDirectory, func(registry *Registry) error {
		old, err := loadNodeCertificate(cluster.CredentialsDirectory, id)
		if err != nil {
			return fmt.Errorf("load the certificate of %s to revoke it: %w", id, err)
		}
		if err := issueNodeCertificate(cluster, id, validity); err != nil {
			return err
		}
		renewed, err := loadNodeCertificate(cluster.CredentialsDirectory, id)
		if err != nil {
			return err
		}
		// Nodes and clients of earlier releases know only the serial number.
		registry.RevokedCertificates = append(registry.RevokedCertificates,
			formatSerialNumber(old.Leaf), formatRangeBefore(renewed.Leaf))
		return nil
	})
	if err != nil {
		return err
	}
	return refreshClients(cluster.CredentialsDirectory)
}

// refreshClients copies the authorities and the revoked certificates into the client credentials. It skips
// those that were moved out of the directory.
func refreshClients(directory string) error {
	registry, err := LoadRegistry(directory)
	if err != nil {
		return err
	}
	authority, err := os.ReadFile(GetAuthorityCertificatePath(directory))
	if err != nil {
		return err
	}
	var failures []error
	for _, entry := range registry.Clients {
		path := GetClientPath(directory, entry.Name)
		client, err := LoadClient(path)
		if err == nil {
			client.Authority, client.RevokedCertificates, client.RevokedRanges = string(authority), nil, nil
			client.addRevocations(registry.RevokedCertificates)
			err = client.save(path)
		}
		if !errors.Is(err, fs.ErrNotExist) {
			failures = append(failures, err)
		}
	}
	return errors.Join(failures...)
}

// hashToken needs no salt or stretching, because a token has 128 random bits.
func hashToken(token []byte) string { return string(appendTokenHash(nil, token)) }

func appendTokenHash(output, token []byte) []byte {
	hash := sha256.Sum256(token)
	return hex.AppendEncode(output, hash[:])
}
