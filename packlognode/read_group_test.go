package packlognode_test

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/logclient"
)

// countOpsOfConcurrentReads returns the number of distinct ops at which 16 concurrent reads ran. Each read outlasts
// the duration of a group.
func countOpsOfConcurrentReads(ctx context.Context, state packlog.StateReader, _ json.RawMessage) (any, error) {
	var readers sync.WaitGroup
	ops, readErrors := make([]uint64, 16), make([]error, 16)
	for index := range ops {
		readers.Go(func() {
			var op atomic.Uint64 // It stays 0 if the read does not start.
			readErrors[index] = state.ReadState(ctx, func(_ packlog.StateMachine, head packlog.PrepareInfo) {
				op.Store(head.Op)
				time.Sleep(60 * time.Millisecond)
			})
			ops[index] = op.Load()
		})
	}
	readers.Wait()
	if slices.Max(ops) == 0 { // Only an error makes QueryState try another replica.
		return nil, errors.Join(readErrors...)
	}
	slices.Sort(ops)
	return len(slices.Compact(ops)), nil
}

func TestPreparesExecuteBetweenSlowStateReads(t *testing.T) {
	t.Parallel()
	application, nodes := newApplication(sumMachine{}), make(chan packlog.Node, 4)
	application.AnswerQuery = countOpsOfConcurrentReads
	collectNodes(application, nodes)
	client := newFixture(t, application).bootstrapAndConnect()
	var writer sync.WaitGroup
	t.Cleanup(writer.Wait)
	writer.Go(func() {
		for ticks := time.Tick(10 * time.Millisecond); t.Context().Err() == nil; <-ticks {
			if _, err := client.Submit(t.Context(), logclient.Event{1}); err != nil && t.Context().Err() == nil {
				t.Logf("a write has failed: %v", err) // Only the ops matter.
			}
		}
	})
	for range cap(nodes) { // The primary's node sends its first query to itself.
		node := <-nodes
		waitUntil(t, "concurrent reads run at 6 or more distinct ops", func() bool {
			var opCount int
			err := node.QueryState(t.Context(), packlog.StateQuery{}, &opCount)
			t.Logf("the query has %d distinct ops and error %v", opCount, err)
			return err == nil && opCount >= 6
		})
	}
}
