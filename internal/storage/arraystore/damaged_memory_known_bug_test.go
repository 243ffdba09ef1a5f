package arraystore

import (
	"errors"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
)

// The state hash of a checkpoint is updated only from the chunks of its snapshot.
func TestKnownBugCheckpointMissesDamageOfAnUnwrittenChunk(t *testing.T) {
	state := newTestState(t, Options{}, 100)
	state.large.Mutate(0).values[0] = 1
	state.store.BeginSnapshot().Finish(true)
	state.large.memory[0] ^= 2
	snapshot := state.store.BeginSnapshot()
	defer snapshot.Finish(true)
	var violation error
	if snapshot.GetChunkCount() == 0 {
		violation = errors.New("the snapshot omits the chunk with the flipped bit")
	}
	knownbug.ExpectFailure(t, violation)
}
