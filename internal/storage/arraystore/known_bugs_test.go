package arraystore

import (
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
)

func TestKnownBugExecutionWaitsForAStalledCheckpointWriter(t *testing.T) {
	const length = 1000
	store := New(Options{ChunkSize: 64, CopyBufferLimit: 1, UndoLogLimit: 1000})
	defer store.Close()
	array := NewArray[uint64](store, 1, length)
	array.MutateRange(0, length)
	snapshot, stalled := store.BeginSnapshot(), make(chan struct{})
	reportStall := sync.OnceFunc(func() { close(stalled) })
	var hasExecutionFinished atomic.Bool
	var checkpointWriter sync.WaitGroup
	checkpointWriter.Go(func() {
		snapshot.Finish(nil == snapshot.ForEachDirtyChunk(func(uint64, []byte) error {
			reportStall()
			for !hasExecutionFinished.Load() && store.GetStatistics().UndoLogWaitCount == 0 {
				runtime.Gosched()
			}
			return nil
		}))
	})
	<-stalled
	array.MutateRange(0, length)
	hasExecutionFinished.Store(true)
	checkpointWriter.Wait()
	var violation error
	if count := store.GetStatistics().UndoLogWaitCount; count > 0 {
		violation = fmt.Errorf("UndoLogWaitCount is %d, expected 0", count)
	}
	knownbug.ExpectFailure(t, violation)
}
