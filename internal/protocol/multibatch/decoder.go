package multibatch

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/palomar-seats/packlog/internal/platform/prefetch"
)

// splitter divides a pack or a result pack into trailer entries and their
// elements. It derives every offset by prefix sum over the element counts.
type splitter struct {
	buffer    []byte // Decompressed elements of the current pack.
	elements  []byte // Elements of the current pack that takeEntry has not returned.
	trailer   []byte // Entries of the current pack that takeEntry has not returned.
	entrySize int
	unitSize  int
}

// load checks that the counts in the trailer of data add up to its body, and prepares takeEntry.
func (s *splitter) load(f *format, data []byte) (PackHeader, error) {
	header, err := f.parseWhole(data)
	if err != nil {
		return header, err
	}
	trailerOffset := header.Size - header.BatchCount*f.entrySize
	body, trailer := data[PackHeaderSize:trailerOffset], data[trailerOffset:]
	prefetch.LoadSlice(trailer)
	prefetch.LoadSlice(body[:min(len(body), len(trailer))]) // About the size of the masks.
	elementCount := 0
	for offset := f.entrySize - 1; offset < len(trailer); offset += f.entrySize {
		elementCount += int(trailer[offset])
	}
	if elementCount != header.EventCount {
		return header, fmt.Errorf("%s trailer counts %d elements, but its header has %d", f.name, elementCount,
			header.EventCount)
	}
	if header.Size < header.RawSize {
		size := elementCount * f.elementSize
		s.buffer = slices.Grow(s.buffer[:0], size)[:size]
		if !decompressElements(s.buffer, body, f.elementSize) {
			return header, fmt.Errorf("%s body of %d bytes does not decompress to %d elements", f.name, len(body),
				elementCount)
		}
		body = s.buffer
	}
	s.elements, s.trailer, s.entrySize, s.unitSize = body, trailer, f.entrySize, f.elementSize
	return header, nil
}

func (s *splitter) takeEntry() (entry, elements []byte) {
	entry, s.trailer = s.trailer[:s.entrySize], s.trailer[s.entrySize:]
	size := int(entry[s.entrySize-1]) * s.unitSize
	elements, s.elements = s.elements[:size:size], s.elements[size:]
	return entry, elements
}

// PackDecoder decodes packs into reused buffers. The zero value is ready to use.
// It does not verify checksums; see VerifyPack.
type PackDecoder struct {
	splitter splitter
	batches  []Batch
}

// Decode returns the batches of exactly one pack. They alias pack or the decoder's
// buffers, and are valid until the next Decode. Every returned batch is valid. On an
// error the returned header is zero unless the header itself is valid.
func (d *PackDecoder) Decode(pack []byte) (PackHeader, []Batch, error) {
	header, err := d.splitter.load(selectPackFormat(pack), pack)
	if err != nil {
		return header, nil, err
	}
	d.batches = slices.Grow(d.batches[:0], header.BatchCount)[:header.BatchCount]
	for index := range d.batches {
		entry, events := d.splitter.takeEntry()
		if err := d.batches[index].parseEntry(entry, events); err != nil {
			return header, nil, fmt.Errorf("pack batch %d: %w", index, err)
		}
	}
	return header, d.batches, nil
}

func (b *Batch) parseEntry(entry, events []byte) error {
	flags, distance := entry[18], entry[16]
	b.Session = binary.LittleEndian.Uint64(entry[0:])
	b.Sequence = binary.LittleEndian.Uint64(entry[8:])
	b.LowestUnanswered = b.Sequence - uint64(distance)
	b.Kind = Kind(entry[17])
	b.Privileged, b.Channel = flags&flagPrivileged != 0, flags>>channelShift
	b.Events, b.Actor, b.Limits = events, 0, ActorLimits{}
	if len(entry) >= actorBatchEntrySize {
		b.Actor = binary.LittleEndian.Uint32(entry[19:])
	}
	if len(entry) == MaxBatchEntrySize {
		b.Limits = parseActorLimits(entry[23:])
	}
	if (b.Privileged && b.Channel != 0) || (distance != 0 && b.Kind != KindRequest) {
		return fmt.Errorf("flags %#x or sequence distance %d is invalid for kind %d", flags, distance, b.Kind)
	}
	return b.Validate()
}

// ResultDecoder decodes result packs into reused buffers. The zero value is ready to use.
type ResultDecoder struct {
	splitter splitter
	replies  []Reply
}

// Decode verifies the checksum of exactly one result pack and returns its replies.
// They alias resultPack or the decoder's buffers, and are valid until the next Decode.
func (d *ResultDecoder) Decode(resultPack []byte) (PackHeader, []Reply, error) {
	if err := resultFormat.verifyChecksum(resultPack); err != nil {
		return PackHeader{}, nil, err
	}
	d.replies = d.replies[:0]
	header, err := d.splitter.load(&resultFormat, resultPack)
	if err != nil {
		return header, nil, err
	}
	for index := range header.BatchCount {
		entry, results := d.splitter.takeEntry()
		reply := Reply{Status: Status(entry[8]), Checksum: binary.LittleEndian.Uint64(entry), Results: results}
		if err := reply.validate(); err != nil {
			return header, nil, fmt.Errorf("result pack reply %d: %w", index, err)
		}
		d.replies = append(d.replies, reply)
	}
	return header, d.replies, nil
}
