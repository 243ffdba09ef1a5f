package eventlog

import (
	"encoding/binary"

	"github.com/palomar-seats/packlog/logclient"
)

// The byte offsets of the little-endian fields of a result. Only the index differs between the results of one
// credential in an op, and the compression of results predicts it at this offset.
const (
	indexOffset         = 4
	opOffset            = 8
	firstSequenceOffset = 16
	credentialOffset    = 24
)

// Result is the content of the logclient.Result of an event. Client converts it to a Position.
type Result struct {
	// Op and Index are those of the event's offset.
	Op    uint64
	Index uint32
	// Sequence is the number of earlier events in the log.
	Sequence uint64
	// CredentialNumber is the key of the sender's name in the change feed, or 0.
	CredentialNumber uint32
}

// DecodeResult is the inverse of EncodeResult.
func DecodeResult(encoded *logclient.Result) Result {
	index := binary.LittleEndian.Uint32(encoded[indexOffset:])
	return Result{
		Op:       binary.LittleEndian.Uint64(encoded[opOffset:]),
		Index:    index,
		Sequence: binary.LittleEndian.Uint64(encoded[firstSequenceOffset:]) + uint64(index),

		CredentialNumber: binary.LittleEndian.Uint32(encoded[credentialOffset:]),
	}
}

// EncodeResult writes result to encoded, which must be all zero.
func EncodeResult(encoded *logclient.Result, result Result) {
	binary.LittleEndian.PutUint32(encoded[indexOffset:], result.Index)
	binary.LittleEndian.PutUint64(encoded[opOffset:], result.Op)
	binary.LittleEndian.PutUint64(encoded[firstSequenceOffset:], result.Sequence-uint64(result.Index))
	binary.LittleEndian.PutUint32(encoded[credentialOffset:], result.CredentialNumber)
}
