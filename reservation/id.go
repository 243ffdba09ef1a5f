package reservation

import (
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"time"
)

// ID identifies a reservation or a customer. The caller chooses it. The zero ID is not a
// valid reservation ID.
type ID [16]byte

// NewID returns a UUIDv7 (RFC 9562): the current time and 74 random bits. A cluster needs less memory for the ended
// holds of such reservation IDs. Draw one shortly before its first hold; see StatusReservationIDTooOld.
func NewID() ID {
	var id ID
	_, _ = rand.Read(id[6:]) // crypto/rand.Read never returns an error.
	return id.WithUnixMilliseconds(time.Now().UnixMilli())
}

// WithUnixMilliseconds returns the UUIDv7 that has this time, and its other 74 bits from id.
func (id ID) WithUnixMilliseconds(milliseconds int64) ID {
	binary.BigEndian.PutUint64(id[:], uint64(milliseconds)<<16|0x7000|binary.BigEndian.Uint64(id[:])&0x0fff)
	id[8] = 0x80 | id[8]&0x3f
	return id
}

// GetUnixMilliseconds returns the time of a UUIDv7. It has no meaning if isUUIDv7 is false.
func (id *ID) GetUnixMilliseconds() (milliseconds int64, isUUIDv7 bool) {
	return int64(binary.BigEndian.Uint64(id[:]) >> 16), id[6]&0xf0|id[8]>>6 == 0x72
}

// ParseID parses 32 hexadecimal digits. It ignores hyphens, so it accepts a UUID.
func ParseID(text string) (ID, error) {
	var id ID
	err := id.UnmarshalText([]byte(text))
	return id, err
}

// IsZero reports whether every byte of the ID is 0.
func (id ID) IsZero() bool { return id == ID{} }

// String returns the ID as 32 hexadecimal digits.
func (id ID) String() string { return hex.EncodeToString(id[:]) }

// MarshalText implements encoding.TextMarshaler.
func (id ID) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, id[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler with the syntax of [ParseID].
func (id *ID) UnmarshalText(text []byte) error {
	digits := make([]byte, 0, 2*len(ID{}))
	for _, character := range text {
		if character != '-' {
			digits = append(digits, character)
		}
	}
	if len(digits) == 2*len(ID{}) {
		if _, err := hex.Decode(id[:], digits); err == nil {
			return nil
		}
	}
	*id = ID{}
	return fmt.Errorf("invalid ID %q: expected 32 hexadecimal digits or a UUID", string(text))
}
