package storage

import (
	"fmt"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
)

const startMarkerNameFormat = "%32s-%020d.start"

// StartMarker is an empty object. Its name says that the ops up to Op were pruned, or precede the restore that began
// the history, and that the store has a checkpoint at Op.
type StartMarker struct {
	HistoryID wire.HistoryID
	Op        uint64
}

// GetName returns the name of the object.
func (m StartMarker) GetName() string { return fmt.Sprintf(startMarkerNameFormat, m.HistoryID, m.Op) }

// ParseStartMarkerName is the inverse of GetName.
func ParseStartMarkerName(name string) (marker StartMarker, isValid bool) {
	isParsed := parseHistoryName(name, startMarkerNameFormat, &marker.HistoryID, &marker.Op)
	return marker, isParsed && marker.GetName() == name
}

// CreateFile durably creates the marker.
func (m StartMarker) CreateFile(store objectstore.Store) error {
	return objectstore.CreateIfMissing(store, m.GetName(), nil)
}
