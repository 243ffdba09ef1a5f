package multibatch

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
)

// The flags of a batch's entry.
const (
	flagPrivileged = 1
	channelShift   = 1
)

// builder accumulates the body and the trailer of a pack or a result pack.
type builder struct {
	elements   []byte
	trailer    []byte
	compressed []byte
	deadline   Deadline
}

// IsEmpty reports whether nothing was added since the last Finish or Reset.
func (b *builder) IsEmpty() bool { return len(b.trailer) == 0 }

// GetRawSize returns the RawSize that Finish would produce now.
func (b *builder) GetRawSize() int { return PackHeaderSize + len(b.elements) + len(b.trailer) }

// Reset discards everything that was added and keeps the buffers.
func (b *builder) Reset() { b.elements, b.trailer = b.elements[:0], b.trailer[:0] }

func (b *builder) finish(f *format, buffer []byte, id PackID, compress bool) []byte {
	if b.IsEmpty() {
		panic("multibatch: Finish called on an empty " + f.name)
	}
	body := b.elements
	if compress {
		size := getCompressionBufferSize(len(body), f.elementSize)
		b.compressed = slices.Grow(b.compressed[:0], size)[:size]
		size = compressElements(b.compressed, body, f.elementSize)
		if size < len(body) {
			body = b.compressed[:size]
		}
	}
	var data []byte
	if buffer == nil {
		// Join allocates without zeroing the memory first.
		data = bytes.Join([][]byte{zeroElement[:PackHeaderSize], body, b.trailer}, nil)
	} else {
		data = slices.Grow(buffer[:0], PackHeaderSize+len(body)+len(b.trailer))
		data = append(append(data[:PackHeaderSize], body...), b.trailer...)
	}
	f.writeHeader(data, PackHeader{
		ID:         id,
		RawSize:    b.GetRawSize(),
		BatchCount: len(b.trailer) / f.entrySize,
		EventCount: len(b.elements) / f.elementSize,
		Deadline:   b.deadline,
	})
	b.Reset()
	return data
}

// PackBuilder builds each pack in the smallest format that encodes its batches. It reuses its buffers.
type PackBuilder struct {
	builder
	format     *format
	maxRawSize int
}

// NewPackBuilder returns a builder of packs whose RawSize is at most
// min(maxRawSize, MaxPackSize). Below MinPackSizeLimit, a large batch does not
// fit even into an empty pack.
func NewPackBuilder(maxRawSize int) *PackBuilder {
	return &PackBuilder{format: &packFormat, maxRawSize: min(maxRawSize, MaxPackSize)}
}

// GetBatchCount returns the number of batches added since the last Finish or Reset.
func (b *PackBuilder) GetBatchCount() int { return len(b.trailer) / b.format.entrySize }

// GetMaxRawSize is GetRawSize in the widest format, which a later batch may require.
func (b *PackBuilder) GetMaxRawSize() int {
	return PackHeaderSize + len(b.elements) + b.GetBatchCount()*MaxBatchEntrySize
}

// GetDeadline returns the deadline that Finish writes.
func (b *PackBuilder) GetDeadline() Deadline { return b.deadline }

// SetDeadline sets the deadline of the unfinished pack and of all later ones.
func (b *PackBuilder) SetDeadline(deadline Deadline) { b.deadline = deadline }

// TryAdd copies batch into the pack, or returns false if the size limit would be
// exceeded. The caller must have checked untrusted input with Batch.Validate:
// TryAdd panics on an invalid batch, which would fail the whole pack.
func (b *PackBuilder) TryAdd(batch Batch) bool {
	if err := batch.Validate(); err != nil {
		panic("multibatch: TryAdd: " + err.Error())
	}
	f := b.selectWiderFormat(batch.selectFormat())
	if b.getRawSizeIn(f)+len(batch.Events)+f.entrySize > b.maxRawSize {
		return false
	}
	b.setFormat(f)
	flags, distance := batch.Channel<<channelShift, byte(0)
	if batch.Privileged {
		flags = flagPrivileged
	}
	if batch.Kind == KindRequest {
		distance = byte(batch.Sequence - batch.LowestUnanswered)
	}
	b.elements = append(b.elements, batch.Events...)
	trailer := binary.LittleEndian.AppendUint64(b.trailer, batch.Session)
	trailer = binary.LittleEndian.AppendUint64(trailer, batch.Sequence)
	trailer = append(trailer, distance, byte(batch.Kind), flags)
	if f != &packFormat {
		trailer = binary.LittleEndian.AppendUint32(trailer, batch.Actor)
	}
	if f == &limitPackFormat {
		trailer = appendActorLimits(trailer, batch.Limits)
	}
	b.trailer = append(trailer, byte(batch.GetEventCount()))
	return true
}

// HasRoomFor reports whether AddAll of other stays within the size limit.
func (b *PackBuilder) HasRoomFor(other *PackBuilder) bool {
	f := b.selectWiderFormat(other.format)
	return b.getRawSizeIn(f)+other.getRawSizeIn(f)-PackHeaderSize <= b.maxRawSize
}

// AddAll copies the batches of other into the pack. HasRoomFor must accept other.
func (b *PackBuilder) AddAll(other *PackBuilder) {
	b.elements = append(b.elements, other.elements...)
	b.setFormat(b.selectWiderFormat(other.format))
	b.trailer = widenEntries(append(b.trailer, other.trailer...), len(b.trailer), other.format, b.format)
}

// selectWiderFormat returns the format that encodes both the pack's batches and those of format f.
func (b *PackBuilder) selectWiderFormat(f *format) *format {
	if b.IsEmpty() || f.entrySize > b.format.entrySize {
		return f
	}
	return b.format
}

func (b *PackBuilder) getRawSizeIn(f *format) int {
	if f == b.format {
		return b.GetRawSize()
	}
	return PackHeaderSize + len(b.elements) + b.GetBatchCount()*f.entrySize
}

func (b *PackBuilder) setFormat(f *format) {
	if f != b.format {
		b.trailer, b.format = widenEntries(b.trailer, 0, b.format, f), f
	}
}

// widenEntries converts the entries in trailer[offset:] from the format source to target. The added fields are zero.
func widenEntries(trailer []byte, offset int, source, target *format) []byte {
	if source == target {
		return trailer
	}
	count := (len(trailer) - offset) / source.entrySize
	trailer = append(trailer, make([]byte, count*(target.entrySize-source.entrySize))...)
	for index := count - 1; index >= 0; index-- {
		entry := trailer[offset+index*target.entrySize:][:target.entrySize]
		copy(entry, trailer[offset+index*source.entrySize:][:source.entrySize])
		entry[target.entrySize-1] = entry[source.entrySize-1]
		clear(entry[source.entrySize-1 : target.entrySize-1])
	}
	return trailer
}

// Finish returns the pack in a new slice and resets the builder, which must not be
// empty. With compress, the events are compressed unless that saves nothing.
func (b *PackBuilder) Finish(id PackID, compress bool) []byte {
	return b.FinishInto(nil, id, compress)
}

// FinishInto is Finish, but overwrites the array of buffer if the pack fits.
func (b *PackBuilder) FinishInto(buffer []byte, id PackID, compress bool) []byte {
	return b.finish(b.format, buffer, id, compress)
}

// ResultBuilder builds result packs. The zero value is ready to use.
type ResultBuilder struct {
	builder
}

// Add copies the reply to the next batch into the result pack.
func (b *ResultBuilder) Add(reply Reply) {
	if err := reply.validate(); err != nil {
		panic("multibatch: Add: " + err.Error())
	}
	b.elements = append(b.elements, reply.Results...)
	trailer := binary.LittleEndian.AppendUint64(b.trailer, reply.Checksum)
	b.trailer = append(trailer, byte(reply.Status), byte(len(reply.Results)/ResultSize))
}

// Finish returns the result pack for pack id in a new slice and resets the builder,
// which must not be empty. With compress, the results are compressed unless that saves nothing.
func (b *ResultBuilder) Finish(id PackID, compress bool) []byte {
	return b.finish(&resultFormat, nil, id, compress)
}

// FinishInto is Finish in the array of buffer, if that is large enough.
func (b *ResultBuilder) FinishInto(buffer []byte, id PackID, compress bool) []byte {
	return b.finish(&resultFormat, buffer, id, compress)
}

func (r *Reply) validate() error {
	size := len(r.Results)
	if !r.Status.IsValid() || size%ResultSize != 0 || size > MaxEventCount*ResultSize ||
		(size > 0 && !r.Status.HasResults()) {
		return fmt.Errorf("reply with status %v cannot have %d bytes of results", r.Status, size)
	}
	return nil
}
