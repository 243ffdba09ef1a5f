package storage

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

var writeFaultSeedCount = flag.Uint64("write-fault-seed-count", 1000,
	"number of seeds of each search for a faulty write")

const (
	faultLost = iota
	faultMisdirected
	faultCorrupt
	faultKindCount
)

// writeFaultDriver runs random operations on a disk that loses, misdirects or corrupts one log write.
type writeFaultDriver struct {
	*crashDriver
	// chains maps the checksum of every prepare to the log that ends with it.
	chains map[wire.Checksum][]*wire.Prepare
	// faultCountdown is the number of eligible writes up to the faulty one.
	faultCountdown int
	// targetsFirstBlock makes only the writes at offset 0 eligible.
	targetsFirstBlock bool
	// isFaultUnseen is set from the faulty write until the next successful Open.
	isFaultUnseen bool
	// faultKind is drawn at the faulty write. appendCount counts the appends that returned since then.
	faultKind, appendCount int
}

// interceptedWrite is a call of Write or WriteDurably, which run performs with any data.
type interceptedWrite struct {
	fileSystem *vfs.MemoryFileSystem
	data       []byte
	offset     int64
	isDurable  bool
	run        func(data []byte, offset int64) error
}

// faultyFileSystem passes to intercept the writes of the files whose name contains targetName.
type faultyFileSystem struct {
	*vfs.MemoryFileSystem
	targetName string
	intercept  func(interceptedWrite) error
}

func (f faultyFileSystem) Open(name string, create bool) (vfs.File, error) {
	file, err := f.MemoryFileSystem.Open(name, create)
	if err != nil || !strings.Contains(name, f.targetName) {
		return file, err
	}
	return faultyFile{file, f}, nil
}

type faultyFile struct {
	vfs.File
	owner faultyFileSystem
}

func (f faultyFile) Write(data []byte, offset int64) error {
	return f.owner.intercept(interceptedWrite{f.owner.MemoryFileSystem, data, offset, false, f.File.Write})
}

func (f faultyFile) WriteDurably(data []byte, offset int64) error {
	return f.owner.intercept(interceptedWrite{f.owner.MemoryFileSystem, data, offset, true, f.File.WriteDurably})
}

func (d *writeFaultDriver) interceptWrite(write interceptedWrite) error {
	if !write.isDurable || d.fileSystem.HasCrashed() || write.offset > 0 && d.targetsFirstBlock {
		return write.run(write.data, write.offset)
	}
	d.faultCountdown--
	if d.faultCountdown != 0 {
		return write.run(write.data, write.offset)
	}
	d.isFaultUnseen, d.faultKind, d.appendCount = true, d.random.IntN(faultKindCount), 0
	return write.runWithFault(d.faultKind, d.random)
}

// runWithFault loses, misdirects or corrupts the write.
func (w interceptedWrite) runWithFault(kind int, random *rand.Rand) error {
	switch kind {
	case faultLost:
		return nil
	case faultMisdirected:
		w.fileSystem.MisdirectNextWrite()
		defer w.fileSystem.CancelWriteFaults()
	case faultCorrupt:
		w.data = slices.Clone(w.data)
		w.data[random.IntN(len(w.data))] ^= 1
	}
	return w.run(w.data, w.offset)
}

// extendState returns state with up to 4 more prepares, and those prepares.
func (d *writeFaultDriver) extendState(state modelState) (modelState, []*wire.Prepare) {
	prepares := d.buildChain(state.getHead(), 1+d.random.IntN(4))
	for _, prepare := range prepares {
		state.log = append(slices.Clip(state.log), prepare)
		d.chains[prepare.Checksum] = state.log
	}
	return state, prepares
}

// retryWhileFull repeats write after ErrNoSpace, as a replica does, with a growing capacity.
func (d *writeFaultDriver) retryWhileFull(write func() error) error {
	err := write()
	for errors.Is(err, vfs.ErrNoSpace) && d.random.IntN(8) > 0 {
		d.fileSystem.SetCapacity(d.random.IntN(2) * (d.fileSystem.GetUsedBytes() + d.random.IntN(1024)))
		err = write()
	}
	return err
}

func (d *writeFaultDriver) runOperation() (err error) {
	next := d.state
	var prepares []*wire.Prepare
	switch choice := d.random.IntN(16); {
	case choice < 11:
		if choice < 3 {
			next = d.drawKeptPrefix()
		}
		next, prepares = d.extendState(next)
		for index := range len(prepares) + 1 {
			d.alternatives = append(d.alternatives,
				modelState{checkpointHead: next.checkpointHead, log: next.log[:len(next.log)-index]})
		}
		if err = d.retryWhileFull(func() error { return d.storage.Log.Append(prepares) }); err == nil {
			d.appendCount++
		}
	case choice < 13:
		d.fileSystem.SetCapacity(d.fileSystem.GetUsedBytes() + 1 + d.random.IntN(512))
	case choice < 15 && len(next.log) > int(next.checkpointHead.Op):
		d.committedOp = max(d.committedOp,
			next.checkpointHead.Op+1+d.random.Uint64N(uint64(len(next.log))-next.checkpointHead.Op))
		next.checkpointHead = next.log[d.committedOp-1].PrepareHeader
		err = d.commitCheckpoint(next)
	case choice == 15:
		next, _ = d.extendState(d.drawKeptPrefix())
		next.checkpointHead = next.getHead()
		if err = d.commitCheckpoint(next); err == nil {
			err = d.retryWhileFull(func() error { return d.storage.Log.Reset(next.checkpointHead) })
		}
	}
	if err == nil {
		d.state, d.alternatives = next, nil
		d.committedOp = max(d.committedOp, next.checkpointHead.Op)
		d.storage.Log.SetReclaimableOp(next.checkpointHead.Op)
	}
	return err
}

func (d *writeFaultDriver) commitCheckpoint(next modelState) error {
	d.alternatives = []modelState{next}
	_, err := writeCheckpoint(d.storage, next.checkpointHead, nil)
	return err
}

// openAndCheck lets only the first Open after the fault lose data. Every other Open must be exact.
func (d *writeFaultDriver) openAndCheck() (err error) {
	isFaultUnseen := d.isFaultUnseen
	fileSystem := faultyFileSystem{d.fileSystem, segmentNamePrefix, d.interceptWrite}
	if d.storage, err = Open(fileSystem, testIdentity, d.options); err != nil {
		return err
	}
	var actual modelState
	if checkpoint := d.storage.Recovered.Checkpoint; checkpoint != nil {
		actual.checkpointHead = checkpoint.Head
	}
	actual.log = d.chains[d.storage.Log.GetHead().Checksum]
	damage := d.storage.Recovered.Damage
	isAllowed := damage == nil && slices.ContainsFunc(append(d.alternatives, d.state), func(state modelState) bool {
		return state.checkpointHead == actual.checkpointHead && state.getHead() == actual.getHead()
	})
	if !isAllowed && !isFaultUnseen {
		d.t.Fatalf("recovered checkpoint op %d, head %d and damage %+v, expected checkpoint op %d and head %d",
			actual.checkpointHead.Op, len(actual.log), damage, d.state.checkpointHead.Op, len(d.state.log))
	}
	// An Open that crashed may have recorded the damage. A misdirected write may destroy the later records.
	if !isAllowed && damage == nil && d.storage.Recovered.Metadata.LostOp == 0 && d.faultKind != faultMisdirected &&
		d.appendCount > 1 {
		d.t.Fatalf("recovered head %d without damage, expected head %d: %d appends followed the fault", len(actual.log),
			len(d.state.log), d.appendCount-1)
	}
	if !isAllowed {
		d.committedOp, d.view = actual.checkpointHead.Op, d.view+1
	}
	d.state, d.alternatives, d.isFaultUnseen = actual, nil, d.isFaultUnseen && !isFaultUnseen
	d.committedOp = max(d.committedOp, actual.checkpointHead.Op)
	for op := d.storage.Log.GetOldestOp(); op <= uint64(len(actual.log)); op++ {
		prepares, err := d.storage.Log.Read(op, op, 0)
		switch {
		case errors.Is(err, vfs.ErrCrashed):
			return err
		case err == nil && prepares[0].Checksum != actual.log[op-1].Checksum:
			d.t.Fatalf("Read returned a replaced prepare at op %d; the checkpoint is at op %d", op,
				actual.checkpointHead.Op)
		case op > actual.checkpointHead.Op && !d.isFaultUnseen:
			require.NoError(d.t, err)
		}
	}
	return nil
}

func TestOneFaultyLogWrite(t *testing.T) {
	seeds := []uint64{7009, 9196, 14712, 15949, 27867, 77168} // Each has failed at some commit.
	for seed := range *writeFaultSeedCount {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			d := &writeFaultDriver{crashDriver: newCrashDriver(t, seed, seed),
				chains: map[wire.Checksum][]*wire.Prepare{}}
			d.options.Archives, d.faultCountdown, d.targetsFirstBlock = nil, 1+d.random.IntN(30), d.random.IntN(2) == 0
			for range 12 {
				if d.random.IntN(2) == 0 {
					d.fileSystem.CrashAtCall(1 + d.random.IntN(40))
				}
				err := d.openAndCheck()
				for count := d.random.IntN(12); err == nil && count > 0; count-- {
					err = d.runOperation()
				}
				if err == nil && d.random.IntN(4) == 0 {
					err = d.storage.Close()
				}
				if err != nil && !errors.Is(err, vfs.ErrCrashed) && !errors.Is(err, vfs.ErrNoSpace) {
					t.Fatal(err)
				}
				d.crash(d.random.IntN(2) == 0)
			}
		})
	}
}
