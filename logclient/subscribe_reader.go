package logclient

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/palomar-seats/packlog/internal/platform/sliceview"
	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

const (
	streamBufferSize = 256 << 10
	// batchChangeCount is the size at which a batch takes no further block.
	batchChangeCount = 2048
)

var zeroResults [changestream.MaxChangeCount]Result

// blockReader turns one stream into batches, and checks that it has no gap.
type blockReader[C any] struct {
	decodeChange ChangeDecoder[C]
	filter       ChangeFilter
	// findOffsetPrefix returns the Offset.Cluster of an op.
	findOffsetPrefix func(op uint64) [4]byte

	input     *bufio.Reader
	decoder   changestream.Decoder
	clusterID wire.ClusterID
	// from is the first change to deliver; a stream starts at the beginning of its op.
	from Offset
	// expected is the position of the next block. Its Op is 0 if the replica chooses it.
	expected     Offset
	isInSnapshot bool
	// lastOp and lastTimestamp are those of the last block.
	lastOp        uint64
	lastTimestamp int64
	// spareBuffers receives the Changes of released batches.
	spareBuffers chan []C
	// recentBlocks outlasts each stream, and omits snapshots.
	recentBlocks recentBlocks
}

func (r *blockReader[C]) startStream(input io.Reader, clusterID wire.ClusterID, from Offset, startsWithSnapshot bool) {
	r.input, r.clusterID, r.from, r.isInSnapshot = bufio.NewReaderSize(input, streamBufferSize), clusterID, from,
		startsWithSnapshot
	r.expected = Offset{Cluster: r.findOffsetPrefix(from.Op), Op: from.Op}
}

// readBatch waits for one block, and adds those that have already arrived.
func (r *blockReader[C]) readBatch() (batch ChangeBatch[C], err error) {
	blockCount, changeCount, err := r.waitForBlocks()
	if errors.Is(err, io.EOF) {
		return ChangeBatch[C]{}, errors.New("the replica ended the stream")
	} else if err != nil {
		return ChangeBatch[C]{}, err
	}
	batch = ChangeBatch[C]{IsSnapshot: r.isInSnapshot, Changes: r.acquireBuffer(changeCount)}
	for range blockCount {
		if batch.Changes, err = r.readBlock(batch.Changes); err != nil {
			return ChangeBatch[C]{}, err
		}
	}
	batch.NextOffset = r.getPosition()
	if r.isInSnapshot {
		batch.NextOffset = r.getSnapshotOffset()
	}
	return batch, nil
}

// acquireBuffer returns an empty slice with capacity for changeCount changes.
func (r *blockReader[C]) acquireBuffer(changeCount int) []C {
	select {
	case spare := <-r.spareBuffers:
		return slices.Grow(spare[:0], changeCount)
	default:
		return make([]C, 0, changeCount)
	}
}

// getPosition returns the from with which another stream continues this one, also inside a snapshot.
func (r *blockReader[C]) getPosition() Offset {
	position := r.expected
	if position.Op == r.from.Op {
		position.Index = max(position.Index, r.from.Index)
	}
	return position
}

func (r *blockReader[C]) getSnapshotOffset() Offset { return Offset{Cluster: r.from.Cluster, Index: 1} }

// waitForBlocks buffers at least one block, and counts the buffered blocks and changes of the next batch.
func (r *blockReader[C]) waitForBlocks() (blockCount, changeCount int, err error) {
	data, err := r.input.Peek(changestream.HeaderSize)
	if err != nil {
		return 0, 0, err
	}
	header, err := changestream.ParseHeader(data)
	if err != nil {
		return 0, 0, err
	}
	if _, err := r.input.Peek(header.Size); err != nil {
		return 0, 0, err
	}
	data, _ = r.input.Peek(r.input.Buffered()) // It cannot fail.
	for {
		blockCount, changeCount, data = blockCount+1, changeCount+header.ChangeCount, data[header.Size:]
		if header.IsSnapshot && header.IsLast || changeCount >= batchChangeCount ||
			len(data) < changestream.HeaderSize {
			return blockCount, changeCount, nil
		}
		// The next batch reports a malformed header.
		if header, err = changestream.ParseHeader(data); err != nil || header.Size > len(data) {
			return blockCount, changeCount, nil
		}
	}
}

// decodeBlock consumes the first buffered block, which must be the expected one. finishBlock follows it.
func (r *blockReader[C]) decodeBlock() (changestream.Header, blockIdentity, error) {
	data, _ := r.input.Peek(r.input.Buffered()) // It cannot fail.
	header, err := r.decoder.Decode(data)
	if err != nil {
		return header, blockIdentity{}, err
	}
	identity := newBlockIdentity(&header, data)
	_, _ = r.input.Discard(header.Size) // These bytes are buffered.
	if r.expected.Op == 0 {
		r.expected.Op = header.Op
	}
	if header.ClusterID != r.clusterID || header.Op != r.expected.Op || header.FirstIndex != r.expected.Index ||
		header.IsSnapshot != r.isInSnapshot {
		return header, identity, fmt.Errorf("the stream has op %d, index %d of cluster %s, expected %s",
			header.Op, header.FirstIndex, header.ClusterID, r.expected)
	}
	return header, identity, nil
}

// readBlock appends the changes of the first buffered block to changes, which has the capacity for them.
func (r *blockReader[C]) readBlock(changes []C) ([]C, error) {
	header, identity, err := r.decodeBlock()
	if err != nil {
		return nil, err
	}
	offset := r.getPosition()
	skippedCount := int(offset.Index - r.expected.Index)
	if r.isInSnapshot {
		offset = r.getSnapshotOffset()
	} else {
		r.recentBlocks.addBlock(identity)
	}
	records, results := r.decoder.GetRecords(), sliceview.Convert[Result](r.decoder.GetResults())
	if !header.HasResults {
		results = zeroResults[:]
	}
	for index := range header.ChangeCount {
		if !r.decoder.HasRecord(index) {
			continue
		}
		if index >= skippedCount && (r.filter == nil || r.filter.SelectsRecord(&records[0])) {
			if !r.isInSnapshot {
				offset.Index = header.FirstIndex + uint32(index)
			}
			changes = changes[:len(changes)+1]
			r.decodeChange(&changes[len(changes)-1], offset, header.Timestamp, &records[0], &results[0])
		}
		records, results = records[1:], results[1:]
	}
	r.finishBlock(&header)
	return changes, nil
}

func (r *blockReader[C]) finishBlock(header *changestream.Header) {
	r.lastOp, r.lastTimestamp = header.Op, header.Timestamp
	r.expected.Index += uint32(header.ChangeCount)
	if header.IsLast {
		r.expected.Op, r.expected.Index, r.isInSnapshot = header.Op+1, 0, false
		r.expected.Cluster = r.findOffsetPrefix(r.expected.Op)
	}
}
