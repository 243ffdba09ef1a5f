package storage

import (
	"encoding/binary"
	"fmt"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

const (
	// formatVersion marks everything that this package writes to a data directory or an archive. Release
	// 0.1 refuses it, and would otherwise execute a log without regard to its wire.RulesVersion.
	formatVersion = 2
	// minFormatVersion is that of release 0.1, whose files stay readable.
	minFormatVersion = 1
	// refillFormatVersion marks only the records of a refilled segment that may share its sequence. Release 0.5 refuses
	// it before any write, and would otherwise erase such a segment before it checks the rules of the log.
	refillFormatVersion = 3
)

// envelopeKind is the magic number of an envelope: eight ASCII characters.
type envelopeKind string

const (
	kindMetadata   envelopeKind = "PLOGMETA"
	kindCheckpoint envelopeKind = "PLOGCKPT"
	kindManifest   envelopeKind = "PLOGMANI"
	kindArchive    envelopeKind = "PLOGARCH"
	kindExtent     envelopeKind = "PLOGEXTN"
)

// envelope frames a small payload. Its layout is the same in every format
// version, so that an unknown version is told apart from corruption.
type envelope struct {
	clusterID wire.ClusterID
	payload   []byte
}

type envelopeHeader struct {
	Checksum    wire.Checksum
	Kind        [8]byte
	Version     uint32
	PayloadSize uint32
	ClusterID   wire.ClusterID
}

const (
	checksumSize       = len(wire.Checksum{})
	envelopeHeaderSize = 48
)

func encodeEnvelope(kind envelopeKind, clusterID wire.ClusterID, payload []byte) []byte {
	header := envelopeHeader{Version: formatVersion, PayloadSize: uint32(len(payload)), ClusterID: clusterID}
	copy(header.Kind[:], kind)
	data := append(appendStruct(make([]byte, 0, envelopeHeaderSize+len(payload)), header), payload...)
	checksum := wire.ComputeChecksum(data[checksumSize:])
	copy(data, checksum[:])
	return data
}

// parseEnvelope decodes the envelope at the start of data. It returns
// ErrCorrupt, or ErrIncompatible for an intact envelope of another version.
func parseEnvelope(kind envelopeKind, data []byte) (envelope, error) {
	var header envelopeHeader
	rest, err := parseStruct(data, &header)
	if err != nil || string(header.Kind[:]) != string(kind) || int64(header.PayloadSize) > int64(len(rest)) {
		return envelope{}, fmt.Errorf("%w: no complete %s header in %d bytes", ErrCorrupt, kind, len(data))
	}
	if wire.ComputeChecksum(data[checksumSize:envelopeHeaderSize+int(header.PayloadSize)]) != header.Checksum {
		return envelope{}, fmt.Errorf("%w: %s checksum mismatch", ErrCorrupt, kind)
	}
	if err := checkFormatVersion(header.Version, formatVersion); err != nil {
		return envelope{}, err
	}
	return envelope{clusterID: header.ClusterID, payload: rest[:header.PayloadSize]}, nil
}

func checkFormatVersion(version, maxVersion uint32) error {
	if version < minFormatVersion || version > maxVersion {
		return fmt.Errorf("%w: it has format version %d, and this program reads versions %d to %d",
			ErrIncompatible, version, minFormatVersion, maxVersion)
	}
	return nil
}

func checkClusterID(actual, expected wire.ClusterID) error {
	if actual != expected {
		return fmt.Errorf("%w: it belongs to cluster %s, not to cluster %s", ErrIncompatible, actual, expected)
	}
	return nil
}

// appendStruct appends the little-endian encoding of a fixed-size value.
func appendStruct(buffer []byte, value any) []byte {
	buffer, err := binary.Append(buffer, binary.LittleEndian, value)
	if err != nil {
		panic(fmt.Sprintf("storage: %T has no fixed size: %v", value, err))
	}
	return buffer
}

// parseStruct is the inverse of appendStruct. It returns the remaining bytes.
func parseStruct(data []byte, value any) ([]byte, error) {
	size, err := binary.Decode(data, binary.LittleEndian, value)
	if err != nil {
		return nil, fmt.Errorf("%w: decode %T from %d bytes: %w", ErrCorrupt, value, len(data), err)
	}
	return data[size:], nil
}
