package wire

import (
	"encoding/binary"
	"fmt"
	"iter"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
)

const (
	// PrepareHeaderSize is the size of an encoded PrepareHeader.
	PrepareHeaderSize = 128
	// MaxPrepareSize bounds a prepare with its header, both as stored and with its packs decoded.
	MaxPrepareSize = 1 << 20
	// MaxPackSize is the raw size of the largest pack that fits a prepare.
	MaxPackSize = MaxPrepareSize - PrepareHeaderSize

	prepareFormatVersion = 1
)

// PrepareFlags are instructions from the primary to every replica that executes a prepare.
type PrepareFlags uint16

// PrepareCheckpoint makes each replica checkpoint its state after it has executed the prepare.
const PrepareCheckpoint PrepareFlags = 1

// PrepareEventChanges makes the changes of the prepare its events with their results, even in a build with a
// packlog.ChangeRecorder. It is not set before RulesVersion3.
const PrepareEventChanges PrepareFlags = 2

// PrepareSystemOp says that the body is one system op instead of packs. It is not set before RulesVersion4.
const PrepareSystemOp PrepareFlags = 4

// PrepareMinorityLead says that only a minority's wall clocks are known to have PrepareClock.WallClockLead, because
// the others are absent or not ahead. It is not set before RulesVersion5.
const PrepareMinorityLead PrepareFlags = 8

// PrepareEndsEpoch marks the system op with the next Membership, and each later prepare of the same epoch.
const PrepareEndsEpoch PrepareFlags = 1 << 8

// The high bits of the flags hold the distance from View to the result of GetFirstTimeView, from RulesVersion5 on.
const (
	timeViewDistanceShift = 9
	maxTimeViewDistance   = 127
)

// GetFirstTimeView returns a view from which on monotonic clocks have measured the logged time up to this prepare.
// Any clock that has followed the primary of that view or a later one can continue it.
func (h *PrepareHeader) GetFirstTimeView() uint64 {
	return h.View - uint64(h.Flags>>timeViewDistanceShift)
}

// SetFirstTimeView stores view, which is at most View, or the earliest later one that the flags can hold.
func (h *PrepareHeader) SetFirstTimeView(view uint64) {
	if h.RulesVersion.GetLogPart() >= RulesVersion5 {
		h.Flags |= PrepareFlags(min(h.View-view, maxTimeViewDistance)) << timeViewDistanceShift
	}
}

// PrepareHeader describes one entry of the log. The zero value is op 0, the parent of the first
// prepare.
type PrepareHeader struct {
	// Checksum covers the rest of the header and the body.
	Checksum Checksum
	// Parent is the checksum of the prepare at Op-1.
	Parent Checksum
	// View is the view in which the prepare was created. It does not change afterwards.
	View uint64
	Op   uint64
	// Commit is an op up to which this prepare's ancestors were committed when it was created.
	Commit uint64
	// Timestamp is the logged time in Unix nanoseconds. It increases with Op.
	Timestamp int64
	// Offset measures the log up to and including this prepare, in decoded bytes.
	Offset uint64
	// Size is the stored size, header included.
	Size  uint32
	Flags PrepareFlags
	// RulesVersion selects the rules by which every replica, and every later replay, executes the prepare.
	RulesVersion RulesVersion
	PrepareClock
	Results LoggedResults
}

// LoggedResults lets a replay compare its results with those on which a majority has agreed. It is zero before
// RulesVersion3, and in a prepare that has none.
type LoggedResults struct {
	// Digest is the low half of the digest of all results up to the op that precedes the prepare by Distance.
	Digest   uint32
	Distance uint8
}

// GetPosition returns the position of a log that ends with this prepare.
func (h *PrepareHeader) GetPosition() Position {
	return Position{View: h.View, Op: h.Op, Checksum: h.Checksum}
}

// AppendPrepareHeader appends the PrepareHeaderSize bytes that encode header.
func AppendPrepareHeader(buffer []byte, header *PrepareHeader) []byte {
	buffer = append(buffer, header.Checksum[:]...)
	buffer = append(buffer, header.Parent[:]...)
	buffer = appendUint64s(buffer, header.View, header.Op, header.Commit, uint64(header.Timestamp), header.Offset)
	buffer = binary.LittleEndian.AppendUint32(buffer, header.Size)
	buffer = binary.LittleEndian.AppendUint16(buffer, uint16(header.Flags))
	buffer = binary.LittleEndian.AppendUint16(buffer, prepareFormatVersion)
	buffer = binary.LittleEndian.AppendUint16(buffer, uint16(header.RulesVersion))
	buffer = appendPrepareClock(buffer, &header.PrepareClock)
	return append(binary.LittleEndian.AppendUint32(buffer, header.Results.Digest), header.Results.Distance)
}

// ParsePrepareHeader decodes the header at the start of data. It cannot verify the checksum, which
// covers the body too.
func ParsePrepareHeader(data []byte) (PrepareHeader, error) {
	if len(data) < PrepareHeaderSize {
		return PrepareHeader{}, fmt.Errorf("prepare header has %d bytes, expected %d", len(data), PrepareHeaderSize)
	}
	input := cursor(data)
	header := PrepareHeader{
		Checksum:  input.readChecksum(),
		Parent:    input.readChecksum(),
		View:      input.readUint64(),
		Op:        input.readUint64(),
		Commit:    input.readUint64(),
		Timestamp: int64(input.readUint64()),
		Offset:    input.readUint64(),
		Size:      input.readUint32(),
		Flags:     PrepareFlags(input.readUint16()),
	}
	if version := input.readUint16(); version != prepareFormatVersion {
		return PrepareHeader{}, fmt.Errorf("prepare has format version %d, expected %d", version, prepareFormatVersion)
	}
	header.RulesVersion = RulesVersion(input.readUint16())
	header.PrepareClock = input.readPrepareClock()
	header.Results = LoggedResults{Digest: input.readUint32(), Distance: input.readUint8()}
	if header.Op != 0 && (header.Size < PrepareHeaderSize || header.Size > MaxPrepareSize) {
		return PrepareHeader{},
			fmt.Errorf("prepare size %d is outside %d to %d", header.Size, PrepareHeaderSize, MaxPrepareSize)
	}
	return header, nil
}

// Prepare is an immutable log entry: a header followed by whole packs or one system op. One from a BufferPool is
// valid until BufferPool.ReleasePrepare.
type Prepare struct {
	PrepareHeader
	// Bytes is the encoded prepare, header included.
	Bytes []byte
	// pooledBuffer, if not nil, is the buffer of a BufferPool that holds Bytes and no other prepare.
	pooledBuffer []byte
}

// NewPrepare builds a prepare from packs. It sets the Size and Checksum of header.
func NewPrepare(header PrepareHeader, packs [][]byte) *Prepare {
	prepare := (*BufferPool)(nil).NewPrepare(header, packs)
	prepare.pooledBuffer = nil
	return prepare
}

// NewPrepare is the function of that name with memory from the pool.
func (p *BufferPool) NewPrepare(header PrepareHeader, packs [][]byte) *Prepare {
	size := PrepareHeaderSize
	for _, pack := range packs {
		size += len(pack)
	}
	data := p.Acquire(size)[:PrepareHeaderSize]
	for _, pack := range packs {
		data = append(data, pack...)
	}
	header.Size = uint32(len(data))
	AppendPrepareHeader(data[:0], &header)
	header.Checksum = ComputeChecksum(data[len(header.Checksum):])
	copy(data, header.Checksum[:])
	return &Prepare{PrepareHeader: header, Bytes: data[:size:size], pooledBuffer: data}
}

// ParsePrepare decodes the prepare at the start of data and verifies its checksum. The result
// aliases data[:Size].
func ParsePrepare(data []byte) (*Prepare, error) {
	header, err := ParsePrepareHeader(data)
	if err != nil {
		return nil, err
	}
	if header.Op == 0 {
		return nil, fmt.Errorf("prepare in view %d has op 0", header.View)
	}
	if int(header.Size) > len(data) {
		return nil, fmt.Errorf("prepare %d has %d of its %d bytes", header.Op, len(data), header.Size)
	}
	data = data[:header.Size:header.Size]
	if actual := ComputeChecksum(data[len(header.Checksum):]); actual != header.Checksum {
		return nil, fmt.Errorf("prepare %d has checksum %s, expected %s", header.Op, actual, header.Checksum)
	}
	return &Prepare{PrepareHeader: header, Bytes: data}, nil
}

// Packs iterates over the packs of the prepare. The primary admits only packs with a valid header,
// so the iteration ends at the end of the body.
func (p *Prepare) Packs() iter.Seq2[multibatch.PackHeader, []byte] {
	return IteratePacks(p.Bytes[PrepareHeaderSize+len(p.GetSystemOp()):])
}

// HasPacks reports whether the prepare has requests.
func (p *Prepare) HasPacks() bool { return len(p.Bytes) > PrepareHeaderSize && !p.HasSystemOp() }

// HasSystemOp reports whether PrepareSystemOp is set.
func (h *PrepareHeader) HasSystemOp() bool { return h.Flags&PrepareSystemOp != 0 }

// GetSystemOp returns the encoded system op of the prepare, or nil.
func (p *Prepare) GetSystemOp() []byte {
	if !p.HasSystemOp() {
		return nil
	}
	return p.Bytes[PrepareHeaderSize:]
}

// IteratePacks iterates over concatenated packs, up to the first malformed or incomplete one.
func IteratePacks(data []byte) iter.Seq2[multibatch.PackHeader, []byte] {
	return func(yield func(multibatch.PackHeader, []byte) bool) {
		for input := cursor(data); len(input) > 0; {
			header, err := multibatch.ParsePackHeader(input)
			if err != nil || header.Size > len(input) || !yield(header, input.readBytes(header.Size)) {
				return
			}
		}
	}
}

// Position identifies a log by its last prepare. View is what the VSR literature calls log_view.
type Position struct {
	View     uint64   `json:"view"`
	Op       uint64   `json:"op"`
	Checksum Checksum `json:"checksum"`
}

// IsBefore orders logs by (log_view, op).
func (p Position) IsBefore(other Position) bool {
	return p.View < other.View || p.View == other.View && p.Op < other.Op
}

func appendPosition(buffer []byte, position Position) []byte {
	return append(appendUint64s(buffer, position.View, position.Op), position.Checksum[:]...)
}

func (c *cursor) readPosition() Position {
	return Position{View: c.readUint64(), Op: c.readUint64(), Checksum: c.readChecksum()}
}
