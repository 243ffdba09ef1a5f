// Package changestream is the format of the change feed, on disk and on the
// wire: a sequence of checksummed blocks, each with changes of one prepare.
// docs/change-feed.md describes it.
package changestream

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

const (
	// HeaderSize is the size of an encoded Header.
	HeaderSize = 52
	// MaxChangeCount bounds the changes of one block.
	MaxChangeCount = 256
	// MaxBlockSize bounds a block with its header.
	MaxBlockSize = HeaderSize + MaxChangeCount*(multibatch.EventSize+2)

	formatVersion = 1
	checksumSize  = 8
	flagLast      = 1
	flagSnapshot  = 2
	// A change is stored as its event, whose OperationID holds the other fields.
	stateOffset     = 0
	expiresAtOffset = 4
)

// Header describes a block. Every op has at least one block, even without changes.
type Header struct {
	ClusterID wire.ClusterID
	Op        uint64
	// Timestamp is the calendar time of Op in Unix nanoseconds.
	Timestamp int64
	// FirstIndex is the number of changes in the earlier blocks of Op.
	FirstIndex uint32
	// IsSnapshot marks the blocks that list the held and sold seats after Op.
	IsSnapshot bool
	// IsLast marks the last block of Op, or of the snapshot.
	IsLast bool

	// ChangeCount and Size, which includes the header, are set by ParseHeader.
	ChangeCount, Size int
}

// Encoder builds the blocks of one op at a time. The zero value is ready to use.
type Encoder struct {
	header  Header
	records [MaxChangeCount]reservation.Event
}

// Begin starts the blocks of header.Op.
func (e *Encoder) Begin(header Header) {
	header.FirstIndex, header.ChangeCount, header.IsLast = 0, 0, false
	e.header = header
}

// AppendChange adds a change, and appends a block to output whenever one is full.
func (e *Encoder) AppendChange(
	output []byte, event *reservation.Event, state reservation.SeatState, expiresAt uint32,
) []byte {
	if e.header.ChangeCount == MaxChangeCount {
		output = e.appendBlock(output)
	}
	record := &e.records[e.header.ChangeCount]
	e.header.ChangeCount++
	*record = *event
	record.OperationID[stateOffset] = byte(state)
	binary.LittleEndian.PutUint32(record.OperationID[expiresAtOffset:], expiresAt)
	return output
}

// Finish appends the last block of the op to output.
func (e *Encoder) Finish(output []byte) []byte {
	e.header.IsLast = true
	return e.appendBlock(output)
}

func (e *Encoder) appendBlock(output []byte) []byte {
	header, start, order := &e.header, len(output), binary.LittleEndian
	output = multibatch.AppendCompressedEvents(slices.Grow(output, HeaderSize)[:start+HeaderSize],
		eventview.ViewEventBytes(e.records[:header.ChangeCount]))
	block := output[start:]
	var flags byte
	if header.IsLast {
		flags |= flagLast
	}
	if header.IsSnapshot {
		flags |= flagSnapshot
	}
	fields := append(block[:checksumSize], formatVersion, flags)
	fields = order.AppendUint32(order.AppendUint16(fields, uint16(header.ChangeCount)), uint32(len(block)))
	fields = order.AppendUint64(order.AppendUint64(fields, header.Op), uint64(header.Timestamp))
	copy(block[len(order.AppendUint32(fields, header.FirstIndex)):], header.ClusterID[:])
	order.PutUint64(block, xxh3.Hash(block[checksumSize:]))
	header.FirstIndex += uint32(header.ChangeCount)
	header.ChangeCount = 0
	return output
}

// ParseHeader decodes the header at the start of data, without verifying the checksum.
func ParseHeader(data []byte) (Header, error) {
	if len(data) < HeaderSize {
		return Header{}, fmt.Errorf("change block header has %d bytes, expected %d", len(data), HeaderSize)
	}
	if data[8] != formatVersion {
		return Header{}, fmt.Errorf("change block has format version %d, expected %d", data[8], formatVersion)
	}
	order := binary.LittleEndian
	header := Header{
		IsLast:      data[9]&flagLast != 0,
		IsSnapshot:  data[9]&flagSnapshot != 0,
		ChangeCount: int(order.Uint16(data[10:])),
		Size:        int(order.Uint32(data[12:])),
		Op:          order.Uint64(data[16:]),
		Timestamp:   int64(order.Uint64(data[24:])),
		FirstIndex:  order.Uint32(data[32:]),
		ClusterID:   wire.ClusterID(data[36:]),
	}
	if header.ChangeCount > MaxChangeCount || header.Size < HeaderSize || header.Size > MaxBlockSize {
		return Header{}, fmt.Errorf("change block has %d changes in %d bytes, expected at most %d in %d to %d",
			header.ChangeCount, header.Size, MaxChangeCount, HeaderSize, MaxBlockSize)
	}
	return header, nil
}

// ParseBlock is ParseHeader for a whole block, and verifies its checksum.
func ParseBlock(data []byte) (Header, error) {
	header, err := ParseHeader(data)
	switch {
	case err != nil:
		return Header{}, err
	case header.Size > len(data):
		return Header{}, fmt.Errorf("change block of op %d has %d of its %d bytes", header.Op, len(data), header.Size)
	case xxh3.Hash(data[checksumSize:header.Size]) != binary.LittleEndian.Uint64(data):
		return Header{}, fmt.Errorf("change block of op %d has a wrong checksum", header.Op)
	}
	return header, nil
}

// Decoder decodes blocks. The zero value is ready to use.
type Decoder struct {
	records [MaxChangeCount]reservation.Event
	count   int
}

// Decode verifies the block at the start of data and makes its changes available.
func (d *Decoder) Decode(data []byte) (Header, error) {
	d.count = 0
	header, err := ParseBlock(data)
	if err != nil {
		return Header{}, err
	}
	if !multibatch.DecompressEvents(eventview.ViewEventBytes(d.records[:header.ChangeCount]),
		data[HeaderSize:header.Size]) {
		return Header{}, errors.New("change block has a malformed body")
	}
	d.count = header.ChangeCount
	return header, nil
}

// GetChange copies the event of a change of the last decoded block, and returns its other fields.
func (d *Decoder) GetChange(index int, event *reservation.Event) (state reservation.SeatState, expiresAt uint32) {
	record := &d.records[:d.count][index]
	*event = *record
	clear(event.OperationID[:])
	return reservation.SeatState(record.OperationID[stateOffset]),
		binary.LittleEndian.Uint32(record.OperationID[expiresAtOffset:])
}
