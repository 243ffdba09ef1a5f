package replica

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/palomar-seats/packlog/internal/consensus/vsr"
	"github.com/palomar-seats/packlog/internal/node/metrics"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

// spaceRetryTicks is the interval between attempts to write to a full disk.
const spaceRetryTicks = 25

// diskStallTicks is the age of a write at which its disk counts as stalled.
const diskStallTicks = int(5 * time.Second / vsr.TickInterval)

// ErrDiskStalled means that a write to the data directory does not complete.
var ErrDiskStalled = errors.New("its disk has stalled")

// diskWriter orders the writes to the log and the metadata. Only storage.LogWrites overlap each other. All writes
// complete in order, and one that found the disk full is repeated with all later ones. The metadata needs no new
// space, and then goes first, so that the replica can still verify its peers.
type diskWriter struct {
	*coreContext
	log *storage.Log
	// tryStartWrite is Config.TryStartWrite.
	tryStartWrite func(write *storage.LogWrite) bool

	writes []*diskWrite
	// startedCount is the length of the prefix of writes that is running or has finished.
	startedCount int
	// asyncWrite is the running write that tryStartWrite has started, or nil.
	asyncWrite *diskWrite
	// spaceError is the error of a write that found the disk full, until a retry succeeds. The replica
	// acknowledges nothing meanwhile.
	spaceError error
	// stallError is set while the oldest write has been running for diskStallTicks.
	stallError  error
	syncLatency metrics.Histogram
}

type diskWrite struct {
	run  func() error
	done func()
	// prepares is set if run appends them to the log.
	prepares   []*wire.Prepare
	isMetadata bool

	// The remaining fields describe the latest attempt.
	worker    Worker
	startTick int
	// isExclusive is set unless a storage.LogWrite replaces run.
	isExclusive bool
	isRunning   bool
	err         error
}

// canOverlapWrite reports whether a storage.LogWrite may join the started writes.
func (d *diskWriter) canOverlapWrite() bool {
	return d.startedCount > 0 && d.startedCount < d.limits.LogWriteCount && d.spaceError == nil &&
		!d.writes[0].isExclusive
}

// canOverlapAppend implements the method of vsr.Host.
func (d *diskWriter) canOverlapAppend() bool {
	return d.startedCount == len(d.writes) && d.canOverlapWrite() && d.log.CanBeginWrite()
}

func (d *diskWriter) appendPrepares(prepares []*wire.Prepare, done func()) {
	startTime := d.getMonotonicTime()
	d.queueWrite(func() error { return d.log.Append(prepares) }, func() {
		d.syncLatency.Observe(d.getMonotonicTime() - startTime)
		done()
	}, prepares...)
}

func (d *diskWriter) queueWrite(run func() error, done func(), prepares ...*wire.Prepare) {
	d.writes = append(d.writes, &diskWrite{run: run, done: done, prepares: prepares})
	if d.spaceError == nil {
		d.startWrites()
	}
}

func (d *diskWriter) queueMetadataWrite(run func() error, done func()) {
	d.queueWrite(run, done)
	d.writes[len(d.writes)-1].isMetadata = true
}

func (d *diskWriter) startWrites() {
	for d.startedCount < len(d.writes) && (d.startedCount == 0 || d.canOverlapWrite()) {
		write := d.writes[d.startedCount]
		logWrite := d.log.BeginWrite(write.prepares)
		if logWrite == nil && d.startedCount > 0 {
			return
		}
		write.worker, write.startTick = d.findIdleWorker(), d.tick
		write.isExclusive, write.isRunning = logWrite == nil, true
		d.startedCount++
		if write.isExclusive {
			d.submitWrite(write, write.run)
		} else {
			d.startLogWrite(write, logWrite)
		}
	}
}

func (d *diskWriter) startLogWrite(write *diskWrite, logWrite *storage.LogWrite) {
	if d.tryStartWrite != nil {
		isStarted := d.tryStartWrite(logWrite)
		if isStarted {
			d.asyncWrite = write
			return
		}
	}
	d.submitWrite(write, logWrite.Run)
}

func (d *diskWriter) findIdleWorker() Worker {
	worker := WorkerLog
	for slices.ContainsFunc(d.writes, func(write *diskWrite) bool {
		return write.isRunning && write.worker == worker
	}) {
		worker = max(worker+1, WorkerOverlappingLog)
	}
	return worker
}

func (d *diskWriter) submitWrite(write *diskWrite, run func() error) {
	var err error
	d.submit(func() { d.finishWrite(write, err) }, JobStage{write.worker, func() { err = run() }})
}

func (d *diskWriter) completeAsyncWrite(err error) {
	write := d.asyncWrite
	d.asyncWrite = nil
	if d.failure == nil {
		d.finishWrite(write, err)
	}
}

func (d *diskWriter) finishWrite(write *diskWrite, err error) {
	write.isRunning, write.err = false, err
	if err != nil && !errors.Is(err, vfs.ErrNoSpace) {
		// The kernel may have dropped the data, so a second attempt would prove nothing.
		d.fail(fmt.Errorf("write to the data directory: %w", err))
		return
	}
	for d.startedCount > 0 && !d.writes[0].isRunning {
		oldest := d.writes[0]
		// A successful metadata write does not show that the later writes have space.
		if oldest.err != nil || !oldest.isMetadata || len(d.writes) == 1 {
			d.setSpaceError(oldest.err)
		}
		if oldest.err != nil {
			if !slices.ContainsFunc(d.writes, func(write *diskWrite) bool { return write.isRunning }) {
				d.startedCount = 0
			}
			return
		}
		d.writes = slices.Delete(d.writes, 0, 1)
		d.startedCount--
		oldest.done()
	}
	d.startWrites()
}

func (d *diskWriter) setSpaceError(err error) {
	switch {
	case err != nil && d.spaceError == nil:
		d.logger.Error("the disk is full; this replica is out of the quorum until there is space", "error", err)
	case err == nil && d.spaceError != nil:
		d.logger.Info("the disk has space again")
	}
	d.spaceError = err
}

func (d *diskWriter) retryWriteOnFullDisk() {
	if d.spaceError != nil && d.tick%spaceRetryTicks == 0 {
		index := slices.IndexFunc(d.writes, func(write *diskWrite) bool { return write.isMetadata })
		if index > 0 && d.startedCount == 0 {
			d.writes = slices.Concat(d.writes[index:index+1], d.writes[:index], d.writes[index+1:])
		}
		d.startWrites()
	}
}

// updateStallError runs at each tick. A replica whose writes hang still sends heartbeats and executes, so nothing else
// shows that it completes no majority.
func (d *diskWriter) updateStallError() {
	var pendingTicks int
	if d.startedCount > 0 && d.writes[0].isRunning {
		pendingTicks = d.tick - d.writes[0].startTick
	}
	switch isStalled := pendingTicks >= diskStallTicks; {
	case isStalled && d.stallError == nil:
		d.stallError = fmt.Errorf("%w: a write to the data directory has been pending for over %v", ErrDiskStalled,
			time.Duration(diskStallTicks)*vsr.TickInterval)
		d.logger.Error("the disk has stalled; this replica is out of the quorum until its write completes")
	case !isStalled && d.stallError != nil:
		d.stallError = nil
		d.logger.Info("the disk completes writes again")
	}
}
