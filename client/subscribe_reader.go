package client

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/palomar-seats/packlog/internal/changestream"
	"github.com/palomar-seats/packlog/internal/wire"
)

const (
	streamBufferSize = 256 << 10
	// batchChangeCount is the size at which a batch takes no further block.
	batchChangeCount = 2048
)

// blockReader turns one stream into batches, and checks that it has no gap.
type blockReader struct {
	input     *bufio.Reader
	decoder   changestream.Decoder
	clusterID wire.ClusterID
	// from is the first change to deliver; a stream starts at the beginning of its op.
	from Offset
	// expected is the position of the next block. Its Op is 0 if the replica chooses it.
	expected     Offset
	isInSnapshot bool
	// changes is reused; each batch gets a copy of the exact size.
	changes []Change
}

func (r *blockReader) startStream(input io.Reader, clusterID wire.ClusterID, from Offset, startsWithSnapshot bool) {
	r.input, r.clusterID, r.from, r.isInSnapshot = bufio.NewReaderSize(input, streamBufferSize), clusterID, from, startsWithSnapshot
	r.expected = Offset{Cluster: from.Cluster, Op: from.Op}
}

// readBatch waits for one block, and adds those that have already arrived.
func (r *blockReader) readBatch() (ChangeBatch, error) {
	batch := ChangeBatch{IsSnapshot: r.isInSnapshot}
	r.changes = r.changes[:0]
	for isFirst := true; isFirst || r.isInSnapshot == batch.IsSnapshot && len(r.changes) < batchChangeCount && r.hasBufferedBlock(); isFirst = false {
		if err := r.readBlock(); errors.Is(err, io.EOF) {
			return ChangeBatch{}, errors.New("the replica ended the stream")
		} else if err != nil {
			return ChangeBatch{}, err
		}
	}
	batch.Changes = slices.Clone(r.changes)
	if batch.NextOffset = r.getPosition(); r.isInSnapshot {
		batch.NextOffset = r.getSnapshotOffset()
	}
	return batch, nil
}

// getPosition returns the from with which another stream continues this one, also inside a snapshot.
func (r *blockReader) getPosition() Offset {
	position := r.expected
	if position.Op == r.from.Op {
		position.Index = max(position.Index, r.from.Index)
	}
	return position
}

func (r *blockReader) getSnapshotOffset() Offset { return Offset{Cluster: r.from.Cluster, Index: 1} }

func (r *blockReader) hasBufferedBlock() bool {
	buffered, _ := r.input.Peek(r.input.Buffered())
	if len(buffered) < changestream.HeaderSize {
		return false
	}
	header, err := changestream.ParseHeader(buffered)
	return err == nil && header.Size <= len(buffered)
}

func (r *blockReader) readBlock() error {
	data, err := r.input.Peek(changestream.HeaderSize)
	if err != nil {
		return err
	}
	header, err := changestream.ParseHeader(data)
	if err != nil {
		return err
	}
	if data, err = r.input.Peek(header.Size); err != nil {
		return err
	}
	if _, err := r.decoder.Decode(data); err != nil {
		return err
	}
	_, _ = r.input.Discard(header.Size) // Peek has buffered these bytes.
	if r.expected.Op == 0 {
		r.expected.Op = header.Op
	}
	if header.ClusterID != r.clusterID || header.Op != r.expected.Op || header.FirstIndex != r.expected.Index || header.IsSnapshot != r.isInSnapshot {
		return fmt.Errorf("the stream has op %d, index %d of cluster %s, expected %s", header.Op, header.FirstIndex, header.ClusterID, r.expected)
	}
	r.changes = slices.Grow(r.changes, header.ChangeCount)
	for index := range header.ChangeCount {
		if r.expected.Op != r.from.Op || r.expected.Index >= r.from.Index {
			r.changes = r.changes[:len(r.changes)+1]
			change := &r.changes[len(r.changes)-1]
			change.State, change.ExpiresAt = r.decoder.GetChange(index, &change.Event)
			if change.Offset, change.Timestamp = r.expected, header.Timestamp; r.isInSnapshot {
				change.Offset = r.getSnapshotOffset()
			}
		}
		r.expected.Index++
	}
	if header.IsLast {
		r.expected.Op, r.expected.Index, r.isInSnapshot = header.Op+1, 0, false
	}
	return nil
}
