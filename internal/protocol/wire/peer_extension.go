package wire

import (
	"encoding/binary"
	"fmt"
)

// From LinkVersion4, the fixed header of a peer message is followed by an extension: its size as a u16, and then the
// fields of ReplicaState that version 3 lacks. A receiver reads absent fields as zero and skips unknown ones, so it
// also has room for the masks, echoes and generations of more than MaxReplicaCount members.

const (
	// peerExtensionFlag, in byte 6 of the fixed header, says that an extension follows.
	peerExtensionFlag = 1 << 6
	// peerExtensionFieldsSize is the size of the fields that this build knows.
	peerExtensionFieldsSize = 8
	peerExtensionSize       = 2 + peerExtensionFieldsSize
)

func appendPeerExtension(buffer []byte, state *ReplicaState) []byte {
	buffer = binary.LittleEndian.AppendUint16(buffer, peerExtensionFieldsSize)
	return appendUint64s(buffer, state.MembershipEpoch)
}

func (c *cursor) readPeerExtension(state *ReplicaState) error {
	if len(*c) < 2 || int(binary.LittleEndian.Uint16(*c)) > len(*c)-2 {
		return fmt.Errorf("peer message has %d bytes after its fixed header, too few for its extension", len(*c))
	}
	var fields [peerExtensionFieldsSize]byte
	copy(fields[:], c.readBytes(int(c.readUint16())))
	input := cursor(fields[:])
	state.MembershipEpoch = input.readUint64()
	return nil
}
