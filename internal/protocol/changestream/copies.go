package changestream

import (
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
)

// CopyCheckPath takes a CopyQuery by POST, and returns a CopyReport.
const CopyCheckPath = "/v1/copy-check"

// CopyQuery asks a replica for the required ops up to LastOp of a history that it lacks.
type CopyQuery struct {
	HistoryID wire.HistoryID `json:"history_id"`
	LastOp    uint64         `json:"last_op"`
	// Stores are the entries of the catalog that count. The stores that the replica writes always count.
	Stores []catalog.Store `json:"stores"`
	// RangesToRead, if not empty, makes the replica count only what it reads now without an error. The report then has
	// only the UnreplayableRanges among those, and an Error.
	RangesToRead []catalog.OpRange `json:"ranges_to_read,omitempty"`
}

// CopyReport results from a listing that began after its CopyQuery had arrived.
type CopyReport struct {
	// MissingRanges and IsArchiveUnlisted are those of FeedStatus.
	MissingRanges     []catalog.OpRange `json:"missing_ranges,omitempty"`
	IsArchiveUnlisted bool              `json:"is_archive_unlisted,omitempty"`
	// UnreplayableRanges are the required ops, and those of restored gaps, that neither a readable store nor the log
	// has.
	UnreplayableRanges []catalog.OpRange `json:"unreplayable_ranges,omitempty"`
	// HasDamagedObjects says that a remaining store has one. Other replicas may count it, if they read that store.
	HasDamagedObjects bool `json:"has_damaged_objects,omitempty"`
	// Error is the failure of a store that may have some of those.
	Error string `json:"error,omitempty"`
	// UsedStores are the entries of the catalog that the replica writes, and whose ID it still finds.
	UsedStores []catalog.Store `json:"used_stores,omitempty"`
}

// The routes from which a replica refills its stores.
const (
	// ArchiveIndexPath returns an ArchiveIndex.
	ArchiveIndexPath = "/v1/archive-index"
	// ArchiveObjectPath takes the parameters store, name, offset and size, and returns that part of an object.
	ArchiveObjectPath = "/v1/archive-object"
)

// ArchiveIndex lists the objects of a replica's log in the stores that it can read.
type ArchiveIndex struct {
	HistoryID wire.HistoryID `json:"history_id"`
	// Stores maps the URL of a store to its objects.
	Stores map[string][]IndexedObject `json:"stores"`
	// FirstOp is the op from which the stores can replay every later one, once they have the replica's log. It is 0
	// without an archive, and until the replica has caught up.
	FirstOp uint64 `json:"first_op,omitempty"`
	// HasRecycled says that the retention has determined the oldest op of the replica's log.
	HasRecycled bool `json:"has_recycled,omitempty"`
}

// IndexedObject is a file of prepares, a checkpoint or the start marker of a checkpoint.
type IndexedObject struct {
	Name string `json:"name"`
	// LastKeptOp is the last op of a file that belongs to the log.
	LastKeptOp uint64 `json:"last_kept_op,omitempty"`
}

// StoreStatus describes one store that a replica writes.
type StoreStatus struct {
	URL string `json:"url"`
	// MissingRanges are the required ops that neither the store nor the replica's log can replay.
	MissingRanges []catalog.OpRange `json:"missing_ranges,omitempty"`
	// IsUnlisted says that MissingRanges is unknown.
	IsUnlisted bool `json:"is_unlisted,omitempty"`
	// RefillError is the last failure to copy MissingRanges from other stores.
	RefillError string `json:"refill_error,omitempty"`
	// DamagedObjectName names one of the objects that are corrupt or have a bad sector.
	DamagedObjectName string `json:"damaged_object_name,omitempty"`
}
