package replica

import (
	"bytes"
	"io"

	"github.com/palomar-seats/packlog/internal/consensus/vsr"
	"github.com/palomar-seats/packlog/internal/platform/fifo"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// A replica that is far behind queues the live prepares in a file while it repairs the gap before them. So the gap
// does not grow, and it closes at any rate of repair. The spool is not durable, and repair replaces what it loses.

// SpoolFile is temporary storage. Only WorkerSpool uses it.
type SpoolFile interface {
	io.ReaderAt
	io.WriterAt
	// Clear frees the space.
	Clear()
}

// spoolBatch holds encoded prepares in their order of arrival.
type spoolBatch struct {
	start     vsr.SpoolStart
	last      wire.Position
	historyID wire.HistoryID
	// data is nil once its size bytes are at fileOffset.
	data       []byte
	fileOffset int64
	size       int
}

// prepareSpool is a queue whose older batches are in the file and whose newer ones are in memory.
type prepareSpool struct {
	*coreContext
	protocol *vsr.Replica
	file     SpoolFile

	written, unwritten fifo.Queue[*spoolBatch]
	// The file consists of slots for one batch each. freeOffsets holds the unused ones below fileSize.
	freeOffsets []int64
	fileSize    int64
	// isBusy is set while WorkerSpool reads or writes the first batch of one of the queues.
	isBusy bool
	// hasReportedError limits the log to one error until the spool is empty.
	hasReportedError bool
	// prepareCount is Status.SpooledPrepareCount.
	prepareCount uint64
}

func (s *prepareSpool) getFirstBatch() *spoolBatch {
	switch {
	case s.written.GetLength() > 0:
		return s.written.GetItems()[0]
	case s.unwritten.GetLength() > 0:
		return s.unwritten.GetItems()[0]
	default:
		return nil
	}
}

func (s *prepareSpool) getBatchBytes() int { return 2 * s.limits.PrepareBytes }

// deliverMessage is vsr.Replica.HandleMessage, except that it may divert a live prepare to the spool.
func (s *prepareSpool) deliverMessage(message *wire.PeerMessage) (isAccepted bool) {
	isSpooling := s.getFirstBatch() != nil || s.protocol.IsReceiveBufferFull()
	if !isSpooling || message.Type != wire.PeerPrepare || len(message.Prepares) != 1 {
		return s.protocol.HandleMessage(message)
	}
	withoutPrepare := *message
	withoutPrepare.Prepares = nil
	isAccepted = s.protocol.HandleMessage(&withoutPrepare)
	if isAccepted {
		s.appendToSpool(message.Prepares[0])
		s.buffers.ReleasePrepare(message.Prepares[0])
		s.reportStart()
	}
	return isAccepted
}

// appendToSpool copies prepare, or drops it if the writes to the file are too far behind.
func (s *prepareSpool) appendToSpool(prepare *wire.Prepare) {
	batches, batchBytes := s.unwritten.GetItems(), s.getBatchBytes()
	var batch *spoolBatch
	switch {
	case len(batches) > 0 && batches[len(batches)-1].size+len(prepare.Bytes) <= batchBytes &&
		s.protocol.IsInHistory(batches[len(batches)-1].historyID):
		batch = batches[len(batches)-1]
	case len(prepare.Bytes) > batchBytes || (len(batches)-1)*batchBytes >= s.limits.Protocol.RepairBufferBytes:
		return
	default:
		start := vsr.SpoolStart{Op: prepare.Op, Offset: prepare.Offset}
		batch = &spoolBatch{start: start, historyID: s.protocol.GetHistoryID(), data: s.buffers.Acquire(batchBytes)}
		s.unwritten.Push(batch)
	}
	batch.data, batch.last = append(batch.data, prepare.Bytes...), prepare.GetPosition()
	batch.size = len(batch.data)
	s.prepareCount++
}

func (s *prepareSpool) reportStart() {
	var start vsr.SpoolStart
	if first := s.getFirstBatch(); first != nil {
		start = first.start
	}
	s.protocol.SetSpoolStart(start)
}

// processBatches delivers the first batches if the protocol can take them, and writes the full ones to the file. It
// discards the batches that the log already covers, and all of them if isDiskFull.
func (s *prepareSpool) processBatches(isDiskFull bool) {
	for !s.isBusy && s.getFirstBatch() != nil {
		first, canDeliver := s.getFirstBatch(), s.protocol.CanReceiveSpooled()
		switch {
		case !s.protocol.GetHead().GetPosition().IsBefore(first.last) || isDiskFull ||
			!s.protocol.IsInHistory(first.historyID):
			s.removeFirstBatch()
		case canDeliver && first.data != nil:
			s.deliverFirstBatch(parsePrepares(bytes.Clone(first.data)))
		case s.unwritten.GetLength() > 1:
			s.writeBatch()
		case canDeliver:
			s.readBatch(first)
		default:
			return
		}
	}
	if !s.isBusy && s.fileSize > 0 {
		s.freeOffsets, s.fileSize, s.hasReportedError = nil, 0, false
		s.submit(func() {}, JobStage{WorkerSpool, s.file.Clear})
	}
}

func (s *prepareSpool) removeFirstBatch() {
	if s.written.GetLength() > 0 {
		s.freeOffsets = append(s.freeOffsets, s.written.Pop().fileOffset)
	} else {
		s.buffers.Release(s.unwritten.Pop().data)
	}
	s.reportStart()
}

func (s *prepareSpool) deliverFirstBatch(prepares []*wire.Prepare) {
	if !s.protocol.IsInHistory(s.getFirstBatch().historyID) {
		prepares = nil // The replica has entered a fork during the read.
	}
	s.removeFirstBatch()
	for _, prepare := range prepares {
		s.protocol.ReceiveSpooled(prepare)
	}
}

// allocateSlot returns the offset of an unused slot, or false if the file has reached Limits.SpoolBytes.
func (s *prepareSpool) allocateSlot() (offset int64, isAllocated bool) {
	if last := len(s.freeOffsets) - 1; last >= 0 {
		offset, s.freeOffsets = s.freeOffsets[last], s.freeOffsets[:last]
		return offset, true
	}
	offset = s.fileSize
	if offset+int64(s.getBatchBytes()) > s.limits.SpoolBytes {
		return 0, false
	}
	s.fileSize += int64(s.getBatchBytes())
	return offset, true
}

// writeBatch moves the first unwritten batch to the file, or drops it.
func (s *prepareSpool) writeBatch() {
	batch := s.unwritten.GetItems()[0]
	releaseMemory := func() {
		s.buffers.Release(s.unwritten.Pop().data)
		batch.data = nil
		s.reportStart()
	}
	offset, isAllocated := s.allocateSlot()
	if !isAllocated {
		releaseMemory()
		return
	}
	batch.fileOffset = offset
	s.runFileJob(func() error {
		_, err := s.file.WriteAt(batch.data, offset)
		return err
	}, func(err error) {
		if err == nil {
			s.written.Push(batch)
		} else {
			s.freeOffsets = append(s.freeOffsets, offset)
		}
		releaseMemory()
	})
}

func (s *prepareSpool) readBatch(batch *spoolBatch) {
	var prepares []*wire.Prepare
	s.runFileJob(func() error {
		data := make([]byte, batch.size)
		byteCount, err := s.file.ReadAt(data, batch.fileOffset)
		prepares = parsePrepares(data[:byteCount])
		return err
	}, func(error) { s.deliverFirstBatch(prepares) })
}

func (s *prepareSpool) runFileJob(work func() error, done func(error)) {
	s.isBusy = true
	var err error
	s.submit(func() {
		s.isBusy = false
		if err != nil && !s.hasReportedError {
			s.hasReportedError = true
			s.logger.Warn("the spool of live prepares has failed, so catching up needs more repair", "error", err)
		}
		done(err)
	}, JobStage{WorkerSpool, func() { err = work() }})
}

// parsePrepares returns the prepares in data up to the first invalid one. They alias data.
func parsePrepares(data []byte) (prepares []*wire.Prepare) {
	for len(data) > 0 {
		prepare, err := wire.ParsePrepare(data)
		if err != nil {
			break
		}
		prepares, data = append(prepares, prepare), data[prepare.Size:]
	}
	return prepares
}
