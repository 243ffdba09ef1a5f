package vsr

import (
	"fmt"
	"slices"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// logSuffix is the part of the log that is in memory: every prepare that is uncommitted or
// unsynced, and a cache of those before them.
type logSuffix struct {
	// base is the committed parent of prepares[0].
	base     wire.PrepareHeader
	prepares []*wire.Prepare
	// durable is the last synced prepare.
	durable wire.PrepareHeader
	// submittedOp is the last op that is synced or that the writes in flight will make so.
	submittedOp uint64
	// writes are in flight, the oldest first.
	writes []logWrite
}

type logWrite struct {
	// lastOp ends what truncation has left of the write.
	lastOp    uint64
	startTime time.Duration
}

func newLogSuffix(base wire.PrepareHeader, prepares []*wire.Prepare) logSuffix {
	l := logSuffix{base: base, prepares: prepares}
	l.durable = *l.getHead()
	l.submittedOp = l.durable.Op
	return l
}

func (l *logSuffix) getHead() *wire.PrepareHeader {
	return l.getHeader(l.base.Op + uint64(len(l.prepares)))
}

// getHeader requires base.Op <= op <= the head's op.
func (l *logSuffix) getHeader(op uint64) *wire.PrepareHeader {
	if op == l.base.Op {
		return &l.base
	}
	return &l.prepares[op-l.base.Op-1].PrepareHeader
}

func (l *logSuffix) getPrepare(op uint64) *wire.Prepare {
	if op <= l.base.Op || op > l.getHead().Op {
		return nil
	}
	return l.prepares[op-l.base.Op-1]
}

// contains requires op >= base.Op.
func (l *logSuffix) contains(op uint64, checksum wire.Checksum) bool {
	return op <= l.getHead().Op && l.getHeader(op).Checksum == checksum
}

func (l *logSuffix) append(prepare *wire.Prepare) {
	if head := l.getHead(); prepare.Op != head.Op+1 || prepare.Parent != head.Checksum {
		panic(fmt.Sprintf("prepare %d with parent %s does not follow head %d with checksum %s",
			prepare.Op, prepare.Parent, head.Op, head.Checksum))
	}
	l.prepares = append(l.prepares, prepare)
}

// truncate discards the prepares after op.
func (l *logSuffix) truncate(op uint64) {
	keptCount := op - l.base.Op
	clear(l.prepares[keptCount:])
	l.prepares = l.prepares[:keptCount]
	l.submittedOp = min(l.submittedOp, op)
	for index := range l.writes {
		l.writes[index].lastOp = min(l.writes[index].lastOp, op)
	}
	if l.durable.Op > op {
		l.durable = *l.getHead()
	}
}

// reset replaces the log by one that ends with the durable checkpoint at head.
func (l *logSuffix) reset(head wire.PrepareHeader) {
	*l = logSuffix{base: head, durable: head, submittedOp: head.Op, writes: l.writes}
	for index := range l.writes {
		l.writes[index].lastOp = head.Op
	}
}

func (l *logSuffix) getUnsyncedBytes() uint64 { return l.getHead().Offset - l.durable.Offset }

// beginWrite returns the next prepares to write, or nil. maxBytes bounds all writes in flight together, apart from
// their first prepare.
func (l *logSuffix) beginWrite(maxBytes uint64, now time.Duration) []*wire.Prepare {
	var prepares []*wire.Prepare
	for _, prepare := range l.prepares[l.submittedOp-l.base.Op:] {
		if l.submittedOp > l.durable.Op && prepare.Offset-l.durable.Offset > maxBytes {
			break
		}
		prepares = append(prepares, prepare)
		l.submittedOp = prepare.Op
	}
	if prepares != nil {
		l.writes = append(l.writes, logWrite{lastOp: l.submittedOp, startTime: now})
	}
	return prepares
}

// finishWrite marks the oldest write in flight as synced, and returns its start time.
func (l *logSuffix) finishWrite() time.Duration {
	write := l.writes[0]
	l.writes = slices.Delete(l.writes, 0, 1)
	l.durable = *l.getHeader(write.lastOp)
	return write.startTime
}

// evict drops the oldest prepares that are committed and synced, down to cacheBytes of them.
func (l *logSuffix) evict(commit, cacheBytes uint64, host Host) {
	last := l.getHeader(min(commit, l.durable.Op))
	for last.Offset-l.base.Offset > cacheBytes {
		l.base = l.prepares[0].PrepareHeader
		host.ReleasePrepare(l.prepares[0])
		l.prepares[0] = nil
		l.prepares = l.prepares[1:]
	}
}
