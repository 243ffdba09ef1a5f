package reservation

import (
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"strings"
)

// ID identifies a reservation or a customer. The caller chooses it. The zero ID is not a
// valid reservation ID.
type ID [16]byte

// NewID returns a random ID.
func NewID() ID {
	var id ID
	_, _ = rand.Read(id[:]) // crypto/rand.Read never returns an error.
	return id
}

// ParseID parses 32 hexadecimal digits. It ignores hyphens, so it accepts a UUID.
func ParseID(text string) (ID, error) {
	decoded, err := hex.DecodeString(strings.ReplaceAll(text, "-", ""))
	if err != nil || len(decoded) != len(ID{}) {
		return ID{}, fmt.Errorf("invalid ID %q: expected 32 hexadecimal digits or a UUID", text)
	}
	return ID(decoded), nil
}

// IsZero reports whether every byte of the ID is 0.
func (id ID) IsZero() bool { return id == ID{} }

// String returns the ID as 32 hexadecimal digits.
func (id ID) String() string { return hex.EncodeToString(id[:]) }

// MarshalText implements encoding.TextMarshaler.
func (id ID) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, id[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler with the syntax of [ParseID].
func (id *ID) UnmarshalText(text []byte) (err error) {
	*id, err = ParseID(string(text))
	return err
}
