package storage

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
)

const metadataFileName = "metadata"

// Metadata is the content of the metadata file.
type Metadata = wire.ReplicaMetadata

// The metadataLayout of release 0.1 ends with Generations, and that of 0.2 and 0.3 with SealDurable. The latter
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

// metadataLayout is the encoding of storedMetadata. The envelope has the cluster ID. A zero Extension is omitted.
type metadataLayout struct {
	ReplicaIndex, ReplicaCount      uint32
	ConfigurationHash, Secret, View uint64
	WasVerified                     bool
	LostView, LostOp                uint64
	Generations                     [wire.LegacySlotCount]uint64
	HistoryID                       wire.HistoryID
	SealWitnessMask                 uint8
	SealDurable                     wire.Position
	_                               [9]byte // Version 0.4 uses the blank fields.
	ViewStarts                      [wire.MaxViewStartCount]wire.ViewStart
	_                               [8]byte
	HasExtent                       bool
	Extension                       metadataExtension
}

// metadataExtension holds what version 0.4 lacks.
type metadataExtension struct {
	// Founders, Forks and ForkOmissions are the wire.ForkRecord.
	Founders   [wire.MaxMemberCount]uint64
	Forks      [wire.MaxForkCount]wire.Fork
	IdleCommit wire.Position
	// Membership is zero without a history, and in place of wire.NewMembership(ReplicaCount).
	Membership wire.Membership
	// Generations and SealWitnessMask continue those of metadataLayout.
	Generations     [wire.MaxMemberCount - wire.LegacySlotCount]uint64
	SealWitnessMask uint8
	SuccessorID     wire.HistoryID
	// Version 0.5 ignores the remaining fields.
	InheritedLogs             [wire.MaxForkCount]wire.VoterLog
	HadWatermarkAtReplacement bool
	Reservations              wire.RecoveryGenerations
	ForkOmissions             wire.ForkOmissions
	HasForkConflict           bool
	FirstForkedID             wire.HistoryID
	ReplacedHead              wire.Position
	RefilledID                wire.HistoryID
}

func encodeMetadata(stored storedMetadata) []byte {
	identity, m := &stored.identity, &stored.metadata
	layout := metadataLayout{
		ReplicaIndex: uint32(identity.ReplicaIndex), ReplicaCount: uint32(identity.ReplicaCount),
		ConfigurationHash: identity.ConfigurationHash, Secret: stored.secret, HasExtent: stored.hasExtent,
		View: m.View, WasVerified: m.WasVerified, LostView: m.LostView, LostOp: m.LostOp, HistoryID: m.HistoryID,
		SealWitnessMask: uint8(m.Seal.WitnessMask), SealDurable: m.Seal.Durable, ViewStarts: m.ViewStarts,
		Extension: metadataExtension{
			Founders: m.ForkRecord.Founders, Forks: m.ForkRecord.Forks, ForkOmissions: m.ForkRecord.Omissions,
			HasForkConflict: m.HasForkConflict, FirstForkedID: m.FirstForkedID, ReplacedHead: m.ReplacedHead,
			IdleCommit: m.IdleCommit, SealWitnessMask: uint8(m.Seal.WitnessMask >> 8),
			SuccessorID: m.SuccessorID, Reservations: m.Reservations, InheritedLogs: m.InheritedLogs,
			HadWatermarkAtReplacement: m.HadWatermarkAtReplacement, RefilledID: m.RefilledID,
		},
	}
	copy(layout.Generations[:], m.Generations[:])
	copy(layout.Extension.Generations[:], m.Generations[wire.LegacySlotCount:])
	if !m.HistoryID.IsZero() && m.Membership != wire.NewMembership(identity.ReplicaCount) {
		layout.Extension.Membership = m.Membership
	}
	data := appendStruct(nil, layout)
	if layout.Extension == (metadataExtension{}) {
		return data[:len(data)-binary.Size(layout.Extension)]
	}
	return data
}

func parseMetadata(clusterID wire.ClusterID, data []byte) (storedMetadata, error) {
	var layout metadataLayout
	hasHistoryField := len(data) != sizeWithoutHistory
	if !hasHistoryField || len(data) >= sizeWithoutIncrement && len(data) < binary.Size(layout) {
		data = slices.Concat(data, make([]byte, binary.Size(layout)-len(data)))
	}
	_, err := parseStruct(data, &layout)
	if !hasHistoryField && layout.WasVerified {
		layout.HistoryID = wire.HistoryID(clusterID)
	}
	identity := Identity{
		ClusterID:         clusterID,
		ReplicaIndex:      int(layout.ReplicaIndex),
		ReplicaCount:      int(layout.ReplicaCount),
		ConfigurationHash: layout.ConfigurationHash,
	}
	extension := &layout.Extension
	metadata := Metadata{
		View: layout.View, WasVerified: layout.WasVerified, LostView: layout.LostView, LostOp: layout.LostOp,
		Generations: wire.RecoveryGenerations(slices.Concat(layout.Generations[:], extension.Generations[:])),
		Seal: wire.StopSeal{
			WitnessMask: wire.MemberSet(extension.SealWitnessMask)<<8 | wire.MemberSet(layout.SealWitnessMask),
			Durable:     layout.SealDurable,
		},
		HistoryID: layout.HistoryID, ViewStarts: layout.ViewStarts, SuccessorID: extension.SuccessorID,
		ForkRecord: wire.ForkRecord{
			Founders: extension.Founders, Forks: extension.Forks, Omissions: extension.ForkOmissions,
		},
		HasForkConflict: extension.HasForkConflict, FirstForkedID: extension.FirstForkedID,
		ReplacedHead: extension.ReplacedHead,
		IdleCommit:   extension.IdleCommit, Membership: extension.Membership,
		InheritedLogs: extension.InheritedLogs, Reservations: extension.Reservations,
		HadWatermarkAtReplacement: extension.HadWatermarkAtReplacement, RefilledID: extension.RefilledID,
	}
	return storedMetadata{identity, layout.Secret, metadata, layout.HasExtent}, err
}

// GetRecoveredMembership returns the membership of Recovered.Metadata, if that has a history.
func (s *Storage) GetRecoveredMembership() wire.Membership {
	return cmp.Or(s.Recovered.Metadata.Membership, wire.NewMembership(s.Log.identity.ReplicaCount))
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

// GetForkRecord returns that of the history of GetHistoryID. It may be called from any goroutine.
func (s *Storage) GetForkRecord() wire.ForkRecord { return s.metadata.Load().ForkRecord }
