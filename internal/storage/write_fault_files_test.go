package storage

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/testsupport/storetest"
)

// fileFaultDriver runs random operations and crashes on disks that lose, misdirect or corrupt one
// write of a checkpoint, of the metadata or of the archive.
type fileFaultDriver struct {
	*crashDriver
	// targetName is a part of the name of every eligible file.
	targetName string
	// faultCountdown is the number of eligible writes up to the faulty one.
	faultCountdown, faultKind int
	// isFaultUnseen is set from the faulty write until the next successful Open.
	isFaultUnseen bool
}

func (d *fileFaultDriver) interceptWrite(write interceptedWrite) error {
	if write.fileSystem.HasCrashed() || len(write.data) == 0 {
		return write.run(write.data, write.offset)
	}
	d.faultCountdown--
	if d.faultCountdown != 0 {
		return write.run(write.data, write.offset)
	}
	d.isFaultUnseen = true
	// A crash soon after the fault finds the remaining copy while it is being overwritten.
	if d.random.IntN(2) == 0 {
		d.fileSystem.CrashAtCall(1 + d.random.IntN(16))
	}
	return write.runWithFault(d.faultKind, d.random)
}

// openAndLoad does what a replica does at a start.
func (d *fileFaultDriver) openAndLoad() (err error) {
	fileSystem := faultyFileSystem{d.fileSystem, d.targetName, d.interceptWrite}
	if d.storage, err = Open(fileSystem, testIdentity, d.options); err != nil {
		return err
	}
	_, err = loadCheckpoint(d.storage, d.storage.Recovered.Checkpoint)
	if errors.Is(err, ErrCorrupt) && d.isFaultUnseen {
		return d.storage.DiscardCheckpoint()
	}
	return err
}

// openAndCheck requires an exact result, except from the first Open after a fault that two copies
// do not cover. That Open must keep the whole log or report the loss.
func (d *fileFaultDriver) openAndCheck() error {
	isFaultUnseen := d.isFaultUnseen
	if err := d.openAndLoad(); err != nil {
		return err
	}
	isMisdirected := d.faultKind == faultMisdirected && d.targetName != ".partial"
	// This Open may itself have misdirected a write onto what it had read. The next one checks that.
	if d.fileSystem.HasCrashed() || isMisdirected && d.isFaultUnseen && !isFaultUnseen {
		return vfs.ErrCrashed
	}
	if isFaultUnseen && (isMisdirected || d.targetName == chunkFileName) {
		d.adoptLoss(isMisdirected)
	}
	d.isFaultUnseen = d.isFaultUnseen && !isFaultUnseen
	return d.checkRecovered()
}

// adoptLoss adds the recovered state to the alternatives if it is an acceptable remainder of one.
func (d *fileFaultDriver) adoptLoss(isMisdirected bool) {
	recovered, head := d.storage.Recovered, d.storage.Log.GetHead()
	lost := wire.Position{View: recovered.Metadata.LostView, Op: recovered.Metadata.LostOp}
	for _, state := range append(slices.Clone(d.alternatives), d.state) {
		if head.Op > uint64(len(state.log)) || head.Op > 0 && state.log[head.Op-1].Checksum != head.Checksum {
			continue
		}
		// A misdirected write may destroy the last records, which looks like a torn write.
		expectedHead := state.getHead()
		if head.Op < expectedHead.Op && lost.IsBefore(expectedHead.GetPosition()) && !isMisdirected {
			continue
		}
		state.log = state.log[:head.Op]
		state.metadata.LostView, state.metadata.LostOp = lost.View, lost.Op
		if recovered.Checkpoint == nil {
			state.checkpointHead, state.chunks = wire.PrepareHeader{}, nil
		}
		d.alternatives = append(d.alternatives, state)
	}
	d.storage.Recovered.Damage = nil
	d.committedOp, d.view = min(d.committedOp, head.Op), d.view+1
}

func TestOneFaultyWriteOutsideTheLog(t *testing.T) {
	targetNames := []string{metadataFileName, manifestFileName, chunkFileName, extentFileName, ".partial"}
	for seed := range *writeFaultSeedCount {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			d := &fileFaultDriver{crashDriver: newCrashDriver(t, seed, seed), targetName: targetNames[seed%5]}
			d.faultCountdown, d.faultKind = 1+d.random.IntN(10), d.random.IntN(faultKindCount)
			d.reopen, d.archive, d.options.Archives = d.openAndCheck, nil, nil
			d.mayHaveCorruptOldOps = d.faultKind == faultMisdirected
			if d.targetName == ".partial" {
				d.archive = vfs.NewMemoryFileSystem(d.fileSystem.GetBlockSize(), seed)
				d.options.Archives = storetest.NewStores(faultyFileSystem{d.archive, d.targetName, d.interceptWrite})
			}
			for range 8 {
				if d.random.IntN(2) == 0 {
					d.fileSystem.CrashAtCall(1 + d.random.IntN(80))
				}
				d.runOperations(15)
				d.crash(d.random.IntN(4) > 0)
			}
			d.fileSystem.CancelFaults()
			d.faultCountdown = 0
			require.NoError(t, d.openAndCheck())
		})
	}
}
