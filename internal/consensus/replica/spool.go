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
	start vsr.SpoolStart
	last  wire.Position
	// data is nil once its size bytes are at fileOffset.
	data       []byte
	fileOffset int64
	size       int
}

// spoolState is a queue whose older batches are in the file and whose newer ones are in memory.
type spoolState struct {
	written, unwritten fifo.Queue[*spoolBatch]
	// The file consists of slots for one batch each. freeOffsets holds the unused ones below fileSize.
	freeOffsets []int64
	fileSize    int64
	// isBusy is set while WorkerSpool reads or writes the first batch of one of the queues.
	isBusy bool
	// hasReportedError limits the log to one error until the spool is empty.
	hasReportedError bool
}

func (s *spoolState) getFirstBatch() *spoolBatch {
	switch {
	case s.written.GetLength() > 0:
		return s.written.GetItems()[0]
	case s.unwritten.GetLength() > 0:
		return s.unwritten.GetItems()[0]
	default:
		return nil
	}
}

func (r *Replica) getSpoolBatchBytes() int { return 2 * r.Limits.PrepareBytes }

// deliverMessage is vsr.Replica.HandleMessage, except that it may divert a live prepare to the spool.
func (r *Replica) deliverMessage(message *wire.PeerMessage) (isAccepted bool) {
	isSpooling := r.spool.getFirstBatch() != nil || r.protocol.IsReceiveBufferFull()
	if !isSpooling || message.Type != wire.PeerPrepare || len(message.Prepares) != 1 {
		return r.protocol.HandleMessage(message)
	}
	withoutPrepare := *message
	withoutPrepare.Prepares = nil
	isAccepted = r.protocol.HandleMessage(&withoutPrepare)
	if isAccepted {
		r.appendToSpool(message.Prepares[0])
		r.Buffers.ReleasePrepare(message.Prepares[0])
		r.reportSpoolStart()
	}
	return isAccepted
}

// appendToSpool copies prepare, or drops it if the writes to the file are too far behind.
func (r *Replica) appendToSpool(prepare *wire.Prepare) {
	batches, batchBytes := r.spool.unwritten.GetItems(), r.getSpoolBatchBytes()
	var batch *spoolBatch
	switch {
	case len(batches) > 0 && batches[len(batches)-1].size+len(prepare.Bytes) <= batchBytes:
		batch = batches[len(batches)-1]
	case len(prepare.Bytes) > batchBytes || (len(batches)-1)*batchBytes >= r.Limits.Protocol.RepairBufferBytes:
		return
	default:
		start := vsr.SpoolStart{Op: prepare.Op, Offset: prepare.Offset}
		batch = &spoolBatch{start: start, data: r.Buffers.Acquire(batchBytes)}
		r.spool.unwritten.Push(batch)
	}
	batch.data, batch.last = append(batch.data, prepare.Bytes...), prepare.GetPosition()
	batch.size = len(batch.data)
	r.status.SpooledPrepareCount++
}

func (r *Replica) reportSpoolStart() {
	var start vsr.SpoolStart
	if first := r.spool.getFirstBatch(); first != nil {
		start = first.start
	}
	r.protocol.SetSpoolStart(start)
}

// continueSpool hands the first batches to the protocol if it can take them, and writes the full ones.
func (r *Replica) continueSpool() {
	spool := &r.spool
	for !spool.isBusy && spool.getFirstBatch() != nil {
		first, canDeliver := spool.getFirstBatch(), r.protocol.CanReceiveSpooled()
		switch {
		case !r.protocol.GetHead().GetPosition().IsBefore(first.last) || r.disk.spaceError != nil:
			r.removeFirstBatch()
		case canDeliver && first.data != nil:
			r.deliverFirstBatch(parsePrepares(bytes.Clone(first.data)))
		case spool.unwritten.GetLength() > 1:
			r.writeBatch()
		case canDeliver:
			r.readBatch(first)
		default:
			return
		}
	}
	if !spool.isBusy && spool.fileSize > 0 {
		*spool = spoolState{}
		r.submit(func() {}, Stage{WorkerSpool, r.SpoolFile.Clear})
	}
}

func (r *Replica) removeFirstBatch() {
	if spool := &r.spool; spool.written.GetLength() > 0 {
		spool.freeOffsets = append(spool.freeOffsets, spool.written.Pop().fileOffset)
	} else {
		r.Buffers.Release(spool.unwritten.Pop().data)
	}
	r.reportSpoolStart()
}

func (r *Replica) deliverFirstBatch(prepares []*wire.Prepare) {
	r.removeFirstBatch()
	for _, prepare := range prepares {
		r.protocol.ReceiveSpooled(prepare)
	}
}

// allocateSlot returns the offset of an unused slot, or false if the file has reached Limits.SpoolBytes.
func (r *Replica) allocateSlot() (offset int64, isAllocated bool) {
	spool := &r.spool
	if last := len(spool.freeOffsets) - 1; last >= 0 {
		offset, spool.freeOffsets = spool.freeOffsets[last], spool.freeOffsets[:last]
		return offset, true
	}
	offset = spool.fileSize
	if offset+int64(r.getSpoolBatchBytes()) > r.Limits.SpoolBytes {
		return 0, false
	}
	spool.fileSize += int64(r.getSpoolBatchBytes())
	return offset, true
}

// writeBatch moves the first unwritten batch to the file, or drops it.
func (r *Replica) writeBatch() {
	spool := &r.spool
	batch := spool.unwritten.GetItems()[0]
	releaseMemory := func() {
		r.Buffers.Release(spool.unwritten.Pop().data)
		batch.data = nil
		r.reportSpoolStart()
	}
	offset, isAllocated := r.allocateSlot()
	if !isAllocated {
		releaseMemory()
		return
	}
	batch.fileOffset = offset
	r.runSpoolJob(func() error {
		_, err := r.SpoolFile.WriteAt(batch.data, offset)
		return err
	}, func(err error) {
		if err == nil {
			spool.written.Push(batch)
		} else {
			spool.freeOffsets = append(spool.freeOffsets, offset)
		}
		releaseMemory()
	})
}

func (r *Replica) readBatch(batch *spoolBatch) {
	var prepares []*wire.Prepare
	r.runSpoolJob(func() error {
		data := make([]byte, batch.size)
		byteCount, err := r.SpoolFile.ReadAt(data, batch.fileOffset)
		prepares = parsePrepares(data[:byteCount])
		return err
	}, func(error) { r.deliverFirstBatch(prepares) })
}

func (r *Replica) runSpoolJob(work func() error, done func(error)) {
	spool := &r.spool
	spool.isBusy = true
	var err error
	r.submit(func() {
		spool.isBusy = false
		if err != nil && !spool.hasReportedError {
			spool.hasReportedError = true
			r.Logger.Warn("the spool of live prepares has failed, so catching up needs more repair", "error", err)
		}
		done(err)
	}, Stage{WorkerSpool, func() { err = work() }})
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
