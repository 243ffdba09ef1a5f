package replica

import (
	"errors"
	"fmt"
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

// spaceRetryTicks is the interval between attempts to write to a full disk.
const spaceRetryTicks = 25

// diskState orders the writes to the log and the metadata. Only storage.LogWrites overlap each other. All writes
// complete in order, and one that found the disk full is repeated with all later ones.
type diskState struct {
	writes []*diskWrite
	// startedCount is the length of the prefix of writes that is running or has finished.
	startedCount int
	// asyncWrite is the running write that Config.TryStartWrite has taken, or nil.
	asyncWrite *diskWrite
	// spaceError is set from a write that found the disk full until it succeeds. The replica
	// acknowledges nothing meanwhile.
	spaceError error

	repairReadCount int
	// unreadableOp is the highest op that cannot be read for a peer.
	unreadableOp uint64
}

type diskWrite struct {
	run  func() error
	done func()
	// prepares is set if run appends them to the log.
	prepares []*wire.Prepare

	// The remaining fields describe the latest attempt.
	worker Worker
	// isExclusive is set unless a storage.LogWrite replaces run.
	isExclusive bool
	isRunning   bool
	err         error
}

// canOverlapWrite reports whether a storage.LogWrite may join the started writes.
func (r *Replica) canOverlapWrite() bool {
	disk := &r.disk
	return disk.startedCount > 0 && disk.startedCount < r.Limits.LogWriteCount && disk.spaceError == nil &&
		!disk.writes[0].isExclusive
}

func (r *Replica) queueWrite(run func() error, done func(), prepares ...*wire.Prepare) {
	r.disk.writes = append(r.disk.writes, &diskWrite{run: run, done: done, prepares: prepares})
	if r.disk.spaceError == nil {
		r.startWrites()
	}
}

func (r *Replica) startWrites() {
	disk := &r.disk
	for disk.startedCount < len(disk.writes) && (disk.startedCount == 0 || r.canOverlapWrite()) {
		write := disk.writes[disk.startedCount]
		logWrite := r.Storage.Log.BeginWrite(write.prepares)
		if logWrite == nil && disk.startedCount > 0 {
			return
		}
		write.worker = disk.findIdleWorker()
		write.isExclusive, write.isRunning = logWrite == nil, true
		disk.startedCount++
		switch {
		case write.isExclusive:
			r.submitWrite(write, write.run)
		case r.TryStartWrite != nil && r.TryStartWrite(logWrite):
			disk.asyncWrite = write
		default:
			r.submitWrite(write, logWrite.Run)
		}
	}
}

func (d *diskState) findIdleWorker() Worker {
	worker := WorkerLog
	for slices.ContainsFunc(d.writes, func(write *diskWrite) bool {
		return write.isRunning && write.worker == worker
	}) {
		worker = max(worker+1, WorkerOverlappingLog)
	}
	return worker
}

func (r *Replica) submitWrite(write *diskWrite, run func() error) {
	var err error
	r.submit(func() { r.finishWrite(write, err) }, Stage{write.worker, func() { err = run() }})
}

// CompleteWrite takes the result of the write that Config.TryStartWrite has started.
func (r *Replica) CompleteWrite(err error) {
	write := r.disk.asyncWrite
	r.disk.asyncWrite = nil
	if r.failure == nil {
		r.finishWrite(write, err)
	}
}

func (r *Replica) finishWrite(write *diskWrite, err error) {
	disk := &r.disk
	write.isRunning, write.err = false, err
	if err != nil && !errors.Is(err, vfs.ErrNoSpace) {
		// The kernel may have dropped the data, so a second attempt would prove nothing.
		r.fail(fmt.Errorf("write to the data directory: %w", err))
		return
	}
	for disk.startedCount > 0 && !disk.writes[0].isRunning {
		oldest := disk.writes[0]
		r.setSpaceError(oldest.err)
		if oldest.err != nil {
			if !slices.ContainsFunc(disk.writes, func(write *diskWrite) bool { return write.isRunning }) {
				disk.startedCount = 0
			}
			return
		}
		disk.writes = slices.Delete(disk.writes, 0, 1)
		disk.startedCount--
		oldest.done()
	}
	r.startWrites()
}

func (r *Replica) setSpaceError(err error) {
	switch {
	case err != nil && r.disk.spaceError == nil:
		r.Logger.Error("the disk is full; this replica is out of the quorum until there is space", "error", err)
	case err == nil && r.disk.spaceError != nil:
		r.Logger.Info("the disk has space again")
	}
	r.disk.spaceError = err
}

func (r *Replica) retryWriteOnFullDisk() {
	if r.disk.spaceError != nil && r.tick%spaceRetryTicks == 0 {
		r.startWrites()
	}
}
