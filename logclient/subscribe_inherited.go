package logclient

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/palomar-seats/packlog/internal/platform/fifo"
	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// A fork inherits ops of whose commit it does not know, and refuses their offsets, because a lost view may have had
// other ops with those numbers. A subscription that has read such ops compares them with those of the fork.

// maxRecentBlockCount bounds the blocks that a subscription can compare.
const maxRecentBlockCount = 8192

// blockIdentity identifies the content of a block, including the timestamp of its op.
type blockIdentity struct {
	op, checksum uint64
	firstIndex   uint32
}

func newBlockIdentity(header *changestream.Header, block []byte) blockIdentity {
	return blockIdentity{op: header.Op, checksum: changestream.GetChecksum(block), firstIndex: header.FirstIndex}
}

func (b blockIdentity) isBefore(op uint64, index uint32) bool {
	return b.op < op || b.op == op && b.firstIndex < index
}

// recentBlocks holds the last blocks that a subscription has read, in order.
type recentBlocks struct{ fifo.Queue[blockIdentity] }

// addBlock replaces the blocks that a new stream repeats.
func (r *recentBlocks) addBlock(added blockIdentity) {
	isRepeated := func(block blockIdentity) bool { return !block.isBefore(added.op, added.firstIndex) }
	if count := r.GetLength(); count > 0 && isRepeated(r.GetItems()[count-1]) {
		r.RemoveIf(isRepeated)
	} else if count == maxRecentBlockCount {
		r.Pop()
	}
	r.Push(added)
}

// selectBlocks returns the blocks from the start of firstOp that begin before end, or none if r lacks that start.
func (r *recentBlocks) selectBlocks(firstOp uint64, end Offset) []blockIdentity {
	blocks := r.GetItems()
	start := slices.IndexFunc(blocks, func(block blockIdentity) bool {
		return block.op == firstOp && block.firstIndex == 0
	})
	if start < 0 {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(blocks[start:]), func(block blockIdentity) bool {
		return !block.isBefore(end.Op, end.Index)
	})
}

// forkComparison says that the history forkID has the changes that were read from ownID, up to lastEqualOp.
type forkComparison struct {
	ownID, forkID wire.HistoryID
	lastEqualOp   uint64
}

// followComparedFork moves the subscription to a fork that has every change that it has delivered, although followFork
// cannot prove that. Otherwise the error of the subscription names the first op that may differ. It compares each
// fork once.
func (s *Subscription[C]) followComparedFork(ctx context.Context) (hasCompared bool) {
	m := s.monitor
	ownID, successor := m.getHistoryID(), m.getSuccessor()
	if successor == nil {
		return false
	}
	fork, isRelated := findFork(m.listForks(successor), [4]byte(ownID[:]))
	blocks := s.reader.recentBlocks.selectBlocks(fork.LastOp+1, s.nextOffset)
	previous := m.comparison.Load()
	if !isRelated || len(blocks) == 0 || previous != nil && previous.forkID == successor.GetHistoryID() {
		return false
	}
	equalEnd := s.compareWithFork(ctx, successor.GetHistoryID(), blocks)
	m.comparison.Store(&forkComparison{ownID, successor.GetHistoryID(), equalEnd.Op - 1})
	isEqual := equalEnd.Op > s.nextOffset.Op || equalEnd.Op == s.nextOffset.Op && equalEnd.Index >= s.nextOffset.Index
	if !isEqual || s.config.StopsAtEnd { // The fork may lack the end.
		_ = m.pollReplicas(ctx) // It renews the errors of getFailure.
		return true             // A later fork may have begun meanwhile.
	}
	m.mutex.Lock()
	m.enterFork(successor)
	m.mutex.Unlock()
	// The fork refuses the offset that the consumer has saved.
	s.nextOffset.Cluster = m.findOffsetPrefix(s.nextOffset.Op)
	select {
	case s.batches <- ChangeBatch[C]{NextOffset: s.nextOffset}:
	case <-ctx.Done():
	}
	return true
}

// compareWithFork returns the end of the start of blocks that the history forkID has too. It tries the replicas in turn
// until Timeout.
func (s *Subscription[C]) compareWithFork(ctx context.Context, forkID wire.HistoryID, blocks []blockIdentity) Offset {
	ctx, cancel := context.WithTimeout(ctx, s.config.Timeout)
	defer cancel()
	path := fmt.Sprintf("%s?%s=%d&%s=%s%s", changestream.StreamPath, changestream.FromParameter, blocks[0].op,
		changestream.HistoryParameter, forkID, s.filterQuery)
	for index := 0; ; index = (index + 1) % len(s.config.AdminAddresses) {
		if equalEnd, err := s.compareWithReplica(ctx, index, path, blocks); err == nil {
			return equalEnd
		}
		if waitForRetry(ctx) != nil {
			return Offset{Op: blocks[0].op}
		}
	}
}

// compareWithReplica is compareWithFork for the stream at path of the replica at index.
func (s *Subscription[C]) compareWithReplica(
	ctx context.Context, index int, path string, blocks []blockIdentity,
) (equalEnd Offset, _ error) {
	ctx, cancel := context.WithTimeout(ctx, s.config.Timeout/time.Duration(len(s.config.AdminAddresses)))
	defer cancel()
	body, err := s.monitor.sendRequest(ctx, http.MethodGet, index, path)
	if err != nil {
		return equalEnd, err
	}
	defer body.Close()
	reader := blockReader[C]{findOffsetPrefix: s.monitor.findOffsetPrefix}
	equalEnd.Op = blocks[0].op
	reader.startStream(body, s.monitor.clusterID, equalEnd, false)
	for _, expected := range blocks {
		if _, _, err := reader.waitForBlocks(); err != nil {
			return equalEnd, err
		}
		header, actual, err := reader.decodeBlock()
		if err != nil || actual != expected {
			return equalEnd, err
		}
		reader.finishBlock(&header)
		equalEnd = reader.expected
	}
	return equalEnd, nil
}
