package wire

import (
	"fmt"
	"slices"
)

const (
	// ClientMaxRootCount bounds ClientLineage.Roots.
	ClientMaxRootCount     = 256
	clientLineageFixedSize = ClientHeaderSize + 16
	rootPrefixSize         = 4
)

// ClientLineage describes the cluster of a gateway to a client that expects another one.
type ClientLineage struct {
	ClusterID ClusterID
	// Roots has HistoryID.GetRootPrefix of the cluster's history and of those that it continues. It is empty while the
	// gateway does not know them.
	Roots [][rootPrefixSize]byte
	// IsSuccessor says that the operator has declared the client's cluster as replaced by this one.
	IsSuccessor bool
}

// AppendClientLineage appends the frame of lineage to buffer. It omits the roots after ClientMaxRootCount.
func AppendClientLineage(buffer []byte, lineage ClientLineage) []byte {
	roots := lineage.Roots[:min(len(lineage.Roots), ClientMaxRootCount)]
	buffer = appendClientHeader(buffer, clientLineageFixedSize+len(roots)*rootPrefixSize, ClientFrameLineage,
		encodeBool(lineage.IsSuccessor))
	buffer = append(buffer, lineage.ClusterID[:]...)
	for _, root := range roots {
		buffer = append(buffer, root[:]...)
	}
	return buffer
}

// ParseClientLineage decodes a lineage frame. It copies the roots.
func ParseClientLineage(frame ClientFrame) (lineage ClientLineage, err error) {
	const maxSize = clientLineageFixedSize + ClientMaxRootCount*rootPrefixSize
	if err := frame.checkSize(clientLineageFixedSize, maxSize); err != nil {
		return ClientLineage{}, err
	}
	if len(frame)%rootPrefixSize != 0 {
		return ClientLineage{}, fmt.Errorf("%w: lineage has %d bytes, expected a multiple of %d",
			ErrClientFrame, len(frame), rootPrefixSize)
	}
	lineage.ClusterID, lineage.IsSuccessor = ClusterID(frame[ClientHeaderSize:]), frame.getCode()&1 != 0
	for root := range slices.Chunk(frame[clientLineageFixedSize:], rootPrefixSize) {
		lineage.Roots = append(lineage.Roots, [rootPrefixSize]byte(root))
	}
	return lineage, nil
}
