package credentials

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
)

const registryFileName = "registry.toml"

// exportComment starts a file that is derived from signed changes. A command of version 0.4 drops it.
const exportComment = "# 'packlog credentials' writes this file. " + ChangesFileName + " overrides it.\n"

// Registry is the content of registry.toml: client credentials and revoked node certificates, in the format of
// version 0.4. It contains no secret.
type Registry struct {
	Revision            uint64   `toml:"revision" comment:"Increases with each change, to detect outdated copies."`
	RevokedCertificates []string `toml:"revoked_certificates" comment:"Serial numbers, or NODE before TIME."`
	// ClientCount exposes a file that is still being copied, which would
	// otherwise revoke the clients that it lacks.
	ClientCount int             `toml:"client_count" comment:"The number of [[clients]] entries, to detect a partial copy."`
	Clients     []RegistryEntry `toml:"clients,omitempty"`

	isExport bool
}

// RegistryVersion identifies the content of a registry.
type RegistryVersion struct {
	Revision uint64 `json:"revision"`
	// Checksum covers what registry.toml can hold.
	Checksum string `json:"checksum"`
	// Digest covers what is in effect, with the signed changes. A node of version 0.4 has none.
	Digest string `json:"digest,omitempty"`
}

// HasSameContent reports whether two registries are equal, as far as both versions can tell.
func (v RegistryVersion) HasSameContent(other RegistryVersion) bool {
	if v.Digest != "" && other.Digest != "" {
		return v.Digest == other.Digest
	}
	return v.Checksum == other.Checksum
}

// GetVersion returns the registry's version.
func (r *Registry) GetVersion() RegistryVersion {
	hash := sha256.Sum256(fmt.Append(nil, r.RevokedCertificates, r.Clients))
	return RegistryVersion{Revision: r.Revision, Checksum: hex.EncodeToString(hash[:8])}
}

// RegistryEntry describes one client credential.
type RegistryEntry struct {
	Name    string `json:"name" toml:"name"`
	Role    Role   `json:"role" toml:"role"`
	Channel uint8  `json:"channel,omitempty" toml:"channel,omitempty"`
	// TokenHash is required and written last, so that a partial copy of an entry is invalid.
	TokenHash string `json:"token_sha256" toml:"token_sha256"`
}

// String omits channel 0, so that RegistryVersion.Checksum equals that of release 0.4.
func (e RegistryEntry) String() string {
	if e.Channel == 0 {
		return fmt.Sprintf("{%s %v %s}", e.Name, e.Role, e.TokenHash)
	}
	return fmt.Sprintf("{%s %v %s %d}", e.Name, e.Role, e.TokenHash, e.Channel)
}

func (e RegistryEntry) validate() error {
	if !e.Role.isValid() || len(e.TokenHash) != 2*sha256.Size {
		return fmt.Errorf("client %q needs a role and a token_sha256 of 64 hexadecimal digits", e.Name)
	}
	if err := validateChannel(e.Role, e.Channel); err != nil {
		return fmt.Errorf("client %q: %w", e.Name, err)
	}
	return nil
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
	registry := &Registry{ClientCount: -1, isExport: bytes.Contains(content, []byte(strings.TrimSpace(exportComment)))}
	if err := config.DecodeStrict(content, registry); err != nil {
		return nil, fmt.Errorf("%s: %w", GetRegistryPath(directory), err)
	}
	if registry.ClientCount != len(registry.Clients) {
		return nil, fmt.Errorf("%s is incomplete: client_count is missing or differs from its %d clients",
			GetRegistryPath(directory), len(registry.Clients))
	}
	for _, entry := range registry.Clients {
		if err := entry.validate(); err != nil {
			return nil, fmt.Errorf("%s: %w", GetRegistryPath(directory), err)
		}
	}
	if err := validateRevocations(registry.RevokedCertificates); err != nil {
		return nil, fmt.Errorf("%s: %w", GetRegistryPath(directory), err)
	}
	return registry, nil
}

func (r *Registry) save(directory string) error {
	r.ClientCount = len(r.Clients)
	content, err := toml.Marshal(r)
	if err != nil {
		return err
	}
	return config.WriteFileAtomically(GetRegistryPath(directory), append([]byte(exportComment), content...),
		publicFileMode)
}

// RenewNodeCertificate writes a new key and certificate for a node. With
// revokesOld it then revokes all its earlier certificates, in the registry
// and in the client credentials of the directory.
func RenewNodeCertificate(cluster *config.Cluster, id config.NodeID, validity time.Duration, revokesOld bool) error {
	if validity <= 0 {
		return fmt.Errorf("validity is %v, expected a positive duration", validity)
	}
	if !revokesOld {
		if err := issueNodeCertificate(cluster, id, validity); err != nil {
			return err
		}
		return updateServerCertificates(cluster.CredentialsDirectory)
	}
	return editRegistry(cluster.CredentialsDirectory, func(editor *Editor) error {
		return editor.ReplaceNodeCertificate(cluster, id, validity)
	})
}

// ReplaceNodeCertificate issues a certificate with a positive validity, and revokes all earlier ones of the node.
func (e *Editor) ReplaceNodeCertificate(cluster *config.Cluster, id config.NodeID, validity time.Duration) error {
	if validity <= 0 {
		return fmt.Errorf("validity is %v, expected a positive duration", validity)
	}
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
	revocations := []string{formatSerialNumber(old.Leaf), formatRangeBefore(renewed.Leaf)}
	return e.commitChanges([]changeContent{{RevokedCertificates: revocations}})
}

// hashToken needs no salt or stretching, because a token has 128 random bits.
func hashToken(token []byte) string { return string(appendTokenHash(nil, token)) }

func appendTokenHash(output, token []byte) []byte {
	hash := sha256.Sum256(token)
	return hex.AppendEncode(output, hash[:])
}
