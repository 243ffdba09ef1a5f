package storage

import (
	"encoding/binary"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// Version 0.5 has allocated one block for each copy, and a full disk provides no second one.
func TestMetadataFitsInOneBlock(t *testing.T) {
	const blockSize = 4096
	payload := make([]byte, sequenceSize+binary.Size(metadataLayout{}))
	if size := len(encodeEnvelope(kindMetadata, wire.ClusterID{}, payload)); size > blockSize {
		t.Fatalf("the metadata has %d bytes, expected at most %d", size, blockSize)
	}
}
