// Package changestream is the format of the change feed, on disk and on the
// wire: a sequence of checksummed blocks, each with changes of one prepare.
// docs/reference/change-feed.md describes it.
package changestream

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/palomar-seats/packlog/internal/platform/sliceview"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

const (
	// HeaderSize is the size of an encoded Header.
	HeaderSize = 52
	// MaxChangeCount bounds the changes of one block.
	MaxChangeCount = 256
	// MaxBlockSize bounds a block with its header.
	MaxBlockSize = HeaderSize + resultsSizeSize + MaxChangeCount*(multibatch.EventSize+2+multibatch.ResultSize+1)

	formatVersion = 1
	checksumSize  = 8
	flagLast      = 1
	flagSnapshot  = 2
	// With flagResults, the compressed records are followed by the compressed results, and then by their size.
	flagResults     = 4
	resultsSizeSize = 2
	// With flagFiltered, the body begins with a selection, and has only the selected changes.
	flagFiltered = 8
)

// The offsets of the header's fields, which follow the checksum.
const (
	versionOffset     = 8
	flagsOffset       = 9
	changeCountOffset = 10
	blockSizeOffset   = 12
	opOffset          = 16
	timestampOffset   = 24
	firstIndexOffset  = 32
	clusterIDOffset   = 36
)

// Record is one change. The application defines its content.
type Record = [multibatch.EventSize]byte

// Header describes a block. Every op has at least one block, even without changes.
type Header struct {
	ClusterID wire.ClusterID
	Op        uint64
	// Timestamp is the calendar time of Op in Unix nanoseconds.
	Timestamp int64
	// FirstIndex is the number of changes in the earlier blocks of Op.
	FirstIndex uint32
	// IsSnapshot marks the blocks that list the state after Op.
	IsSnapshot bool
	// IsLast marks the last block of Op, or of the snapshot.
	IsLast bool

	// HasResults is set by ParseHeader if each change is an event with its result.
	HasResults bool
	// ChangeCount and Size, which includes the header, are set by ParseHeader.
	ChangeCount, Size int
}

// Encoder builds the blocks of one op at a time. The zero value is ready to use.
type Encoder struct {
	header  Header
	records [MaxChangeCount]Record
	results [MaxChangeCount * multibatch.ResultSize]byte
}

// Begin starts the blocks of header.Op.
func (e *Encoder) Begin(header Header) {
	header.FirstIndex, header.ChangeCount, header.IsLast = 0, 0, false
	e.header = header
}

// AppendRecord adds a change, and appends a block to output whenever one is full. The caller overwrites all of
// record before its next call.
func (e *Encoder) AppendRecord(output []byte) (extendedOutput []byte, record *Record) {
	if e.header.ChangeCount == MaxChangeCount {
		output = e.appendBlock(output, nil)
	}
	e.header.ChangeCount++
	return output, &e.records[e.header.ChangeCount-1]
}

// AppendRecords is AppendRecord for concatenated records. results is empty, or has the result of each.
func (e *Encoder) AppendRecords(output, records, results []byte) []byte {
	for len(records) > 0 {
		if e.header.ChangeCount == MaxChangeCount {
			output = e.appendBlock(output, nil)
		}
		count := copy(e.records[e.header.ChangeCount:], sliceview.Convert[Record](records))
		if len(results) > 0 {
			e.header.HasResults = true
			results = results[copy(e.results[e.header.ChangeCount*multibatch.ResultSize:], results):]
		}
		e.header.ChangeCount += count
		records = records[count*multibatch.EventSize:]
	}
	return output
}

// Finish appends the last block of the op to output.
func (e *Encoder) Finish(output []byte) []byte {
	e.header.IsLast = true
	return e.appendBlock(output, nil)
}

// appendBlock takes nil, or the changes of the block that e.records holds.
func (e *Encoder) appendBlock(output []byte, selected *selection) []byte {
	header, start, order := &e.header, len(output), binary.LittleEndian
	output = slices.Grow(output, HeaderSize)[:start+HeaderSize]
	flags, recordCount := byte(0), header.ChangeCount
	if selected != nil {
		output, flags, recordCount = append(output, selected[:]...), flagFiltered, selected.countBelow(recordCount)
	}
	output = multibatch.AppendCompressedEvents(output, sliceview.Convert[byte](e.records[:recordCount]))
	if header.HasResults && recordCount > 0 {
		flags |= flagResults
		resultsStart := len(output)
		output = multibatch.AppendCompressedResults(output, e.results[:recordCount*multibatch.ResultSize])
		output = order.AppendUint16(output, uint16(len(output)-resultsStart))
	}
	block := output[start:]
	if header.IsLast {
		flags |= flagLast
	}
	if header.IsSnapshot {
		flags |= flagSnapshot
	}
	block[versionOffset] = formatVersion
	block[flagsOffset] = flags
	order.PutUint16(block[changeCountOffset:], uint16(header.ChangeCount))
	order.PutUint32(block[blockSizeOffset:], uint32(len(block)))
	order.PutUint64(block[opOffset:], header.Op)
	order.PutUint64(block[timestampOffset:], uint64(header.Timestamp))
	order.PutUint32(block[firstIndexOffset:], header.FirstIndex)
	copy(block[clusterIDOffset:], header.ClusterID[:])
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
	if version := data[versionOffset]; version != formatVersion {
		return Header{}, fmt.Errorf("change block has format version %d, expected %d", version, formatVersion)
	}
	order := binary.LittleEndian
	header := Header{
		IsLast:      data[flagsOffset]&flagLast != 0,
		IsSnapshot:  data[flagsOffset]&flagSnapshot != 0,
		HasResults:  data[flagsOffset]&flagResults != 0,
		ChangeCount: int(order.Uint16(data[changeCountOffset:])),
		Size:        int(order.Uint32(data[blockSizeOffset:])),
		Op:          order.Uint64(data[opOffset:]),
		Timestamp:   int64(order.Uint64(data[timestampOffset:])),
		FirstIndex:  order.Uint32(data[firstIndexOffset:]),
		ClusterID:   wire.ClusterID(data[clusterIDOffset:]),
	}
	if header.ChangeCount > MaxChangeCount || header.Size < HeaderSize || header.Size > MaxBlockSize {
		return Header{}, fmt.Errorf("change block has %d changes in %d bytes, expected at most %d in %d to %d",
			header.ChangeCount, header.Size, MaxChangeCount, HeaderSize, MaxBlockSize)
	}
	return header, nil
}

// GetChecksum returns the checksum in the header of block.
func GetChecksum(block []byte) uint64 { return binary.LittleEndian.Uint64(block) }

// ParseBlock is ParseHeader for a whole block, and verifies its checksum.
func ParseBlock(data []byte) (Header, error) {
	header, err := ParseHeader(data)
	switch {
	case err != nil:
		return Header{}, err
	case header.Size > len(data):
		return Header{}, fmt.Errorf("change block of op %d has %d of its %d bytes", header.Op, len(data), header.Size)
	case xxh3.Hash(data[checksumSize:header.Size]) != GetChecksum(data):
		return Header{}, fmt.Errorf("change block of op %d has a wrong checksum", header.Op)
	}
	return header, nil
}

// Decoder decodes blocks. The zero value is ready to use.
type Decoder struct {
	records            [MaxChangeCount]Record
	results            [MaxChangeCount * multibatch.ResultSize]byte
	count, resultsSize int
	isFiltered         bool
	selected           selection
}

// Decode verifies the block at the start of data and makes its changes available.
func (d *Decoder) Decode(data []byte) (Header, error) {
	d.count, d.resultsSize = 0, 0
	header, err := ParseBlock(data)
	if err != nil {
		return Header{}, err
	}
	body, recordCount := data[HeaderSize:header.Size], header.ChangeCount
	if d.isFiltered = data[flagsOffset]&flagFiltered != 0; d.isFiltered {
		if copy(d.selected[:], body) < len(d.selected) {
			return Header{}, errors.New("change block has an incomplete selection")
		}
		body, recordCount = body[len(d.selected):], d.selected.countBelow(recordCount)
	}
	if !d.decompressBody(body, recordCount, header.HasResults) {
		return Header{}, errors.New("change block has a malformed body")
	}
	d.count = recordCount
	if header.HasResults {
		d.resultsSize = d.count * multibatch.ResultSize
	}
	return header, nil
}

// GetRecords returns the changes of the last decoded block. They are valid until the next call of Decode.
func (d *Decoder) GetRecords() []Record { return d.records[:d.count] }

// GetResults returns multibatch.ResultSize bytes for each of GetRecords, or none without Header.HasResults.
func (d *Decoder) GetResults() []byte { return d.results[:d.resultsSize] }

// HasRecord reports whether GetRecords includes the change with changeIndex, which a FilterWriter may have removed.
func (d *Decoder) HasRecord(changeIndex int) bool {
	return !d.isFiltered || d.selected.contains(changeIndex)
}

func (d *Decoder) decompressBody(body []byte, recordCount int, hasResults bool) (isWellFormed bool) {
	if hasResults {
		resultsEnd := len(body) - resultsSizeSize
		if resultsEnd < 0 {
			return false
		}
		resultsStart := resultsEnd - int(binary.LittleEndian.Uint16(body[resultsEnd:]))
		results := d.results[:recordCount*multibatch.ResultSize]
		if resultsStart < 0 || !multibatch.DecompressResults(results, body[resultsStart:resultsEnd]) {
			return false
		}
		body = body[:resultsStart]
	}
	return multibatch.DecompressEvents(sliceview.Convert[byte](d.records[:recordCount]), body)
}
