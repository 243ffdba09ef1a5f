package wire

import "encoding/binary"

// cursor reads consecutive fields. The caller checks the length beforehand.
type cursor []byte

func (c *cursor) readBytes(size int) []byte {
	field := (*c)[:size:size]
	*c = (*c)[size:]
	return field
}

func (c *cursor) readUint8() uint8       { return c.readBytes(1)[0] }
func (c *cursor) readUint16() uint16     { return binary.LittleEndian.Uint16(c.readBytes(2)) }
func (c *cursor) readUint32() uint32     { return binary.LittleEndian.Uint32(c.readBytes(4)) }
func (c *cursor) readUint64() uint64     { return binary.LittleEndian.Uint64(c.readBytes(8)) }
func (c *cursor) readChecksum() Checksum { return Checksum(c.readBytes(len(Checksum{}))) }

func appendUint64s(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.LittleEndian.AppendUint64(buffer, value)
	}
	return buffer
}

func appendUint16s(buffer []byte, values ...uint16) []byte {
	for _, value := range values {
		buffer = binary.LittleEndian.AppendUint16(buffer, value)
	}
	return buffer
}

func encodeBool(value bool) uint8 {
	if value {
		return 1
	}
	return 0
}
