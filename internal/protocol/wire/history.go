package wire

import "encoding/hex"

// HistoryID identifies one log from its start. One cluster ID has several histories if the cluster is
// bootstrapped or restored more than once. Zero means that a data directory has joined none.
// A history that began before this ID existed has the value of its ClusterID.
type HistoryID [16]byte

// IsZero reports whether id names no history.
func (id HistoryID) IsZero() bool { return id == HistoryID{} }

// String returns the history ID in hexadecimal.
func (id HistoryID) String() string { return hex.EncodeToString(id[:]) }

// MarshalText returns the history ID in hexadecimal.
func (id HistoryID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText parses 32 hexadecimal digits.
func (id *HistoryID) UnmarshalText(text []byte) error { return parseHex(id[:], text, "history ID") }
