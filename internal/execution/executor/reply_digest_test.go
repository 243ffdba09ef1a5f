package executor_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/execution/executor"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/arraystore"
)

// newDigestingFixture has the digest of ticketing.
func newDigestingFixture(t *testing.T, newStateMachine func(*arraystore.Store) packlog.StateMachine) *fixture {
	f := newFixtureWithStore(t, arraystore.Options{UseHeap: true}, newSmallLimits(), newStateMachine)
	f.AddResultsDigestFromRules3(f.store)
	f.rulesVersion = wire.RulesVersion4
	return f
}

func TestDigestCoversTheStoredResultsOfARepeatedRequest(t *testing.T) {
	for _, kind := range []multibatch.Kind{multibatch.KindRequest, multibatch.KindKeyedRequest} {
		digests := map[uint64]bool{}
		for _, flippedBits := range []byte{0, 0, 1} {
			f := newDigestingFixture(t, newCounterMachine)
			batch := newRequest(f.openSessions(0, 1)[0], 1, 1, newEvents(7, 1))
			if batch.Kind = kind; kind == multibatch.KindKeyedRequest {
				batch.LowestUnanswered = 0
			}
			first := f.requireStatus(batch, multibatch.StatusApplied)
			stored := first.Results
			if kind == multibatch.KindKeyedRequest { // The pool omits the words that are zero.
				stored = slices.Concat(stored[:4], stored[8:12], stored[16:24])
			}
			for _, array := range f.store.ListArrays() {
				if offset := bytes.Index(array.Memory, stored); offset >= 0 {
					array.Memory[offset] ^= flippedBits
				}
			}
			f.Execute(f.newPrepare(buildPacks([]multibatch.Batch{batch}, 1)), len(digests) > 0)
			digests[f.GetResultsDigest()] = true
			if len(digests) != 1+int(flippedBits) {
				t.Fatalf("kind %d, flippedBits %d: there are %d digests", kind, flippedBits, len(digests))
			}
		}
	}
}

func TestDigestCoversTheStatusOfARefusal(t *testing.T) {
	digests := map[uint64]bool{}
	for sessionOffset, status := range []multibatch.Status{multibatch.StatusGap, multibatch.StatusUnknownSession} {
		f := newDigestingFixture(t, newCounterMachine)
		f.requireStatus(newRequest(f.openSessions(0, 1)[0]+uint64(sessionOffset), 2, 1, newEvents(7, 1)), status)
		digests[f.GetResultsDigest()] = true
	}
	if len(digests) != 2 {
		t.Fatal("two statuses have the same digest")
	}
}

// constantRecorder has one change in each prepare while it records.
type constantRecorder struct {
	packlog.StateMachine
	record      [packlog.EventSize]byte
	isRecording bool
}

func (r *constantRecorder) SetChangeRecording(isRecording bool) { r.isRecording = isRecording }

func (r *constantRecorder) SwapChanges([]byte) []byte {
	if !r.isRecording {
		return nil
	}
	return bytes.Clone(r.record[:])
}

func TestDigestCoversTheChangesOfAReplicaWithoutAConsumer(t *testing.T) {
	digests := map[uint64]bool{}
	for firstByte := range byte(2) {
		f := newDigestingFixture(t, func(store *arraystore.Store) packlog.StateMachine {
			return &constantRecorder{StateMachine: newCounterMachine(store), record: [packlog.EventSize]byte{firstByte}}
		})
		f.executeBatches()
		digests[f.GetResultsDigest()] = true
	}
	if len(digests) != 2 {
		t.Fatal("two changes have the same digest")
	}
}

func TestDigestIsTheSameWithAndWithoutAConsumer(t *testing.T) {
	var digests, changeCounts [2]uint64
	for index, isRecording := range []bool{false, true} {
		f := newInventoryFixture(t)
		f.AddResultsDigestFromRules3(f.store)
		f.rulesVersion = wire.RulesVersion4
		f.SetChangeRecording(isRecording)
		traffic := newTraffic(100, 300, f)
		for batchCount := 1; batchCount <= 200; batchCount++ {
			batches := traffic.drawBatches(batchCount)
			traffic.recordReplies(batches, f.executeBatches(batches...))
			changes := f.SwapChanges(executor.Changes{})
			changeCounts[index] += uint64(changes.GetCount())
		}
		digests[index] = f.GetResultsDigest()
	}
	if digests[0] != digests[1] || changeCounts[0] >= changeCounts[1] {
		t.Fatalf("digests %x, change counts %d; expected equal digests, and more changes with a consumer",
			digests, changeCounts)
	}
}
