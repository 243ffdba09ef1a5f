package catalog

import (
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// Upload says that a store which several replicas share has a range of ops. A catalog keeps only the last range of each
// store, so its size does not depend on the number of objects. A listing of the store has their names.
type Upload struct {
	StoreID   StoreID        `json:"store_id"`
	HistoryID wire.HistoryID `json:"history_id"`
	OpRange
	// ReplicaIndex has uploaded LastOp, and uploads the later ops until another replica takes over.
	ReplicaIndex int `json:"replica_index"`
	// ObjectName has LastOp. It distinguishes the store from a copy, which has the same StoreID.
	ObjectName string `json:"object_name"`
}

// FindUpload returns the upload to the store with id, or zero.
func (c *Catalog) FindUpload(id StoreID) Upload {
	if index := slices.IndexFunc(c.Uploads, func(upload Upload) bool { return upload.StoreID == id }); index >= 0 {
		return c.Uploads[index]
	}
	return Upload{}
}

// IsStoreShared reports whether a replica other than replicaIndex writes the store with id.
func (c *Catalog) IsStoreShared(id StoreID, replicaIndex int) bool {
	return slices.ContainsFunc(c.Stores, func(store Store) bool {
		return store.ID == id && store.IsCurrent() && store.ReplicaIndex != replicaIndex
	})
}

// RecordUploads follows the creation of objects. It ignores an upload that adds no op, so that the faster of two
// uploaders remains, and one to a store that no replica writes.
type RecordUploads struct {
	Uploads []Upload `json:"uploads"`
}

func (e *RecordUploads) applyTo(c *Catalog, op uint64) error {
	for _, upload := range e.Uploads {
		if err := checkLoggedRange(upload.OpRange, op); err != nil {
			return err
		}
		switch previous := c.FindUpload(upload.StoreID); {
		case previous.LastOp == 0:
			c.Uploads = append(c.Uploads, upload)
		case previous.HistoryID != upload.HistoryID || previous.LastOp < upload.LastOp:
			c.Uploads[slices.Index(c.Uploads, previous)] = upload
		}
	}
	return nil
}

// deleteObsoleteUploads keeps those to the stores that a replica writes.
func (c *Catalog) deleteObsoleteUploads() {
	c.Uploads = slices.DeleteFunc(c.Uploads, func(upload Upload) bool { return !c.IsStoreShared(upload.StoreID, -1) })
}
