package wire

import (
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"
	"fmt"

	"github.com/zeebo/xxh3"
)

// Checksum is a 128-bit XXH3 hash. It detects corruption; it does not authenticate.
type Checksum [16]byte

// ComputeChecksum returns the checksum of data.
func ComputeChecksum(data []byte) Checksum {
	hash := xxh3.Hash128(data)
	var checksum Checksum
	binary.LittleEndian.PutUint64(checksum[:], hash.Lo)
	binary.LittleEndian.PutUint64(checksum[8:], hash.Hi)
	return checksum
}

// String returns the checksum in hexadecimal.
func (c Checksum) String() string { return hex.EncodeToString(c[:]) }

// MarshalText returns the checksum in hexadecimal.
func (c Checksum) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText parses 32 hexadecimal digits.
func (c *Checksum) UnmarshalText(text []byte) error { return parseHex(c[:], text, "checksum") }

// ClusterID identifies a cluster. Every connection and file carries it.
type ClusterID [16]byte

// NewClusterID returns a random cluster ID.
func NewClusterID() ClusterID {
	var id ClusterID
	_, _ = rand.Read(id[:]) // crypto/rand.Read never returns an error.
	return id
}

// String returns the cluster ID in hexadecimal.
func (id ClusterID) String() string { return hex.EncodeToString(id[:]) }

// MarshalText returns the cluster ID in hexadecimal.
func (id ClusterID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText parses 32 hexadecimal digits.
func (id *ClusterID) UnmarshalText(text []byte) error { return parseHex(id[:], text, "cluster ID") }

func parseHex(output, text []byte, name string) error {
	decoded, err := hex.AppendDecode(nil, text)
	if err != nil || len(decoded) != len(output) {
		return fmt.Errorf("%q is not a %s of %d hexadecimal digits", text, name, 2*len(output))
	}
	copy(output, decoded)
	return nil
}
