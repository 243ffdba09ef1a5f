package packlognode_test

import (
	"container/heap"
	"sort"
	"testing"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/statestore"
)

type intHeap struct{ sort.IntSlice }

func (h *intHeap) Push(value any) { h.IntSlice = append(h.IntSlice, value.(int)) }
func (*intHeap) Pop() any         { panic("no test removes a value") }

// heapMachine stores a set of amounts, and returns the lowest from an index that ReloadState rebuilds.
type heapMachine struct {
	*sumMachine
	isPresent *statestore.Array[uint8]
	index     intHeap `statestore:",derived"`
}

func (m *heapMachine) ReloadState() {
	m.index = intHeap{}
	for amount := range 256 {
		if m.isPresent.Get(amount) != 0 {
			heap.Push(&m.index, amount)
		}
	}
}

func (m *heapMachine) ApplyBatch(batch packlog.Batch, results []byte) {
	if amount := int(batch.Events[0]); m.isPresent.Get(amount) == 0 {
		*m.isPresent.Mutate(amount) = 1
		heap.Push(&m.index, amount)
	}
	results[sumOffset] = uint8(m.index.IntSlice[0])
}

// The order of a heap depends on that of the insertions, and no result does.
func TestDerivedHeapSurvivesCheckpointsAndARestart(t *testing.T) {
	t.Parallel()
	for name, amounts := range map[string][]uint8{"ascending": {1, 2, 3}, "descending": {3, 2, 1}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, wrapMachine(func(base *sumMachine, store *statestore.Store) packlog.StateMachine {
				return &heapMachine{sumMachine: base, isPresent: statestore.NewArray[uint8](store, 3, 256)}
			}))
			client := f.bootstrapAndConnect()
			for _, amount := range amounts {
				f.submitAmount(client, amount)
			}
			f.waitForCheckpoint()
			f.restartAtCheckpoint(f.application)
			requireEqual(t, "the lowest amount", f.submitAmount(client, 9)[sumOffset], 1)
		})
	}
}

// waitForCheckpoint ends the test with the error of a replica that exits.
func (f *fixture) waitForCheckpoint() {
	waitUntil(f.t, "all replicas have one state hash", func() bool {
		for index, process := range f.replicas {
			select {
			case <-process.done:
				f.t.Fatalf("replica %d has exited: %v", index, process.err)
			default:
			}
		}
		return f.tryCompareStateHashes() == nil
	})
}

func TestWronglyTaggedFieldStopsTheReplica(t *testing.T) {
	t.Parallel()
	f := newFixture(t, wrapMachine(func(base *sumMachine, _ *statestore.Store) packlog.StateMachine {
		return &unstoredMachine{sumMachine: base}
	}))
	f.submitAmount(f.bootstrapAndConnect(), 5)
	waitUntil(t, "a replica has exited", func() bool {
		_ = f.tryCompareStateHashes() // It requests a checkpoint.
		for _, process := range f.replicas {
			select {
			case <-process.done:
				requireErrorText(t, process.err, "machine.unstoredSum is tagged as derived")
				return true
			default:
			}
		}
		return false
	})
}
