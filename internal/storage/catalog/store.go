package catalog

import (
	"encoding/hex"
	"fmt"
	"slices"
)

// StoreID is drawn once for each store, which keeps a copy. Another volume at the same URL therefore lacks it.
type StoreID [16]byte

// IsZero reports whether id names no store.
func (id StoreID) IsZero() bool { return id == StoreID{} }

// String returns id in hexadecimal.
func (id StoreID) String() string { return hex.EncodeToString(id[:]) }

// MarshalText returns id in hexadecimal.
func (id StoreID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText parses 32 hexadecimal digits.
func (id *StoreID) UnmarshalText(text []byte) error {
	decoded, err := hex.DecodeString(string(text))
	if err != nil || len(decoded) != len(id) {
		return fmt.Errorf("the store ID is %.40q, expected %d hexadecimal digits", text, 2*len(id))
	}
	*id = StoreID(decoded)
	return nil
}

// Location is the key of a Store.
type Location struct {
	// ReplicaIndex is the replica that writes the store.
	ReplicaIndex int `json:"replica_index"`
	// URL is the path of a directory on that replica's machine.
	URL string `json:"url"`
}

// Store holds archived ops. One that several replicas share has an entry for each, with the same ID.
type Store struct {
	Location
	// ID is zero in a store that its replica left before the catalog existed.
	ID StoreID `json:"store_id,omitzero"`
	// LastOp is 0 while the replica writes the store. Afterwards it bounds the ops that the store holds.
	LastOp uint64 `json:"last_op,omitzero"`
}

// IsCurrent reports whether the replica still writes s.
func (s Store) IsCurrent() bool { return s.LastOp == 0 }

// FindStore returns the store at location.
func (c *Catalog) FindStore(location Location) (store Store, exists bool) {
	index := slices.IndexFunc(c.Stores, func(store Store) bool { return store.Location == location })
	if index < 0 {
		return store, false
	}
	return c.Stores[index], true
}

// HasCurrentStore reports whether the replica of location writes the store there.
func (c *Catalog) HasCurrentStore(location Location) bool {
	store, exists := c.FindStore(location)
	return exists && store.IsCurrent()
}
