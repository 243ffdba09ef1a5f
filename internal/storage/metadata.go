package storage

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
)

const metadataFileName = "metadata"

// Metadata is the content of the metadata file.
type Metadata = wire.ReplicaMetadata

// The metadataLayout of release 0.1 ends with Generations, and that of 0.2 and 0.3 with Seal. The latter
// two ignore further bytes.
const (
	sizeWithoutHistory   = 97
	sizeWithoutIncrement = 146
)

type storedMetadata struct {
	identity Identity
	secret   uint64
	metadata Metadata
	// hasExtent reports that extentFileName was durable before this write. Earlier releases store no such field.
	hasExtent bool
}

// metadataLayout is the encoding of storedMetadata. The envelope has the cluster ID. The file has HasExtent before
// Metadata.ForkRecord, and ends there if the later fields are zero.
type metadataLayout struct {
	ReplicaIndex      uint32
	ReplicaCount      uint32
	ConfigurationHash uint64
	Secret            uint64
	Metadata          Metadata
	HasExtent         bool
}

var hasExtentOffset = binary.Size(metadataLayout{}) - binary.Size(wire.ForkRecord{}) - binary.Size(wire.Position{}) - 1

func encodeMetadata(stored storedMetadata) []byte {
	data := appendStruct(nil, metadataLayout{
		ReplicaIndex:      uint32(stored.identity.ReplicaIndex),
		ReplicaCount:      uint32(stored.identity.ReplicaCount),
		ConfigurationHash: stored.identity.ConfigurationHash,
		Secret:            stored.secret,
		Metadata:          stored.metadata,
		HasExtent:         stored.hasExtent,
	})
	last := len(data) - 1
	data = slices.Concat(data[:hasExtentOffset], data[last:], data[hasExtentOffset:last])
	if slices.Max(data[hasExtentOffset+1:]) == 0 {
		return data[:hasExtentOffset+1]
	}
	return data
}

func parseMetadata(clusterID wire.ClusterID, data []byte) (storedMetadata, error) {
	var layout metadataLayout
	hasHistoryField := len(data) != sizeWithoutHistory
	if !hasHistoryField || len(data) >= sizeWithoutIncrement && len(data) < binary.Size(layout) {
		data = slices.Concat(data, make([]byte, binary.Size(layout)-len(data)))
	}
	if size := binary.Size(layout); len(data) >= size {
		data = slices.Concat(data[:hasExtentOffset], data[hasExtentOffset+1:size], data[hasExtentOffset:][:1])
	}
	_, err := parseStruct(data, &layout)
	if !hasHistoryField && layout.Metadata.WasVerified {
		layout.Metadata.HistoryID = wire.HistoryID(clusterID)
	}
	identity := Identity{
		ClusterID:         clusterID,
		ReplicaIndex:      int(layout.ReplicaIndex),
		ReplicaCount:      int(layout.ReplicaCount),
		ConfigurationHash: layout.ConfigurationHash,
	}
	return storedMetadata{identity, layout.Secret, layout.Metadata, layout.HasExtent}, err
}

func checkIdentity(actual, expected Identity) error {
	if err := checkClusterID(actual.ClusterID, expected.ClusterID); err != nil {
		return err
	}
	switch {
	case actual.ReplicaIndex != expected.ReplicaIndex:
		return fmt.Errorf("%w: it belongs to replica %d, not to replica %d", ErrIncompatible, actual.ReplicaIndex,
			expected.ReplicaIndex)
	case actual.ReplicaCount != expected.ReplicaCount:
		return fmt.Errorf("%w: it was written with replica count %d, and the configuration has %d",
			ErrIncompatible, actual.ReplicaCount, expected.ReplicaCount)
	case actual.ConfigurationHash != expected.ConfigurationHash:
		return fmt.Errorf("%w: it was written with other cluster limits (configuration hash %016x, now %016x); "+
			"restore the original limits and application",
			ErrIncompatible, actual.ConfigurationHash, expected.ConfigurationHash)
	}
	return nil
}

// GetHistoryID returns the history of the directory, or zero until the replica has joined one, which it
// does before it writes a log or a checkpoint; a restore writes one earlier.
// It may be called from any goroutine.
func (s *Storage) GetHistoryID() wire.HistoryID { return s.metadata.Load().HistoryID }

// GetForkedHistories returns the histories that forced quorums have ended, the latest first. Unlike the catalog it has
// them before any op of the next history. It may be called from any goroutine.
func (s *Storage) GetForkedHistories() []catalog.History {
	committed, _ := s.Log.GetCatalog()
	return committed.GetForkedHistories(s.metadata.Load().ForkRecord.GetForks())
}
