package simulator

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// A primary reports no logged time before it has committed an op of wire.RulesVersion2 or later. No backup receives a
// prepare here, so the primary of a new cluster stays in that state.
func TestWriteBeforeTheFirstCommitHasADeadline(t *testing.T) {
	for seed := range uint64(20) {
		verifyDeadlineOfFirstWrite(t, seed)
	}
}

func verifyDeadlineOfFirstWrite(t *testing.T, seed uint64) {
	s := newSimulation(newScriptedParameters(3, 1), rand.New(rand.NewPCG(seed, 0)), nil)
	var violation error
	var isWriteLogged bool
	inspectPrepare := func(prepare *wire.Prepare) {
		for header, pack := range prepare.Packs() {
			_, batches, err := new(multibatch.PackDecoder).Decode(pack)
			require.NoError(t, err)
			for _, batch := range batches {
				if batch.Kind != multibatch.KindKeyedRequest {
					continue
				}
				isWriteLogged = true
				if header.Deadline == 0 && prepare.RulesVersion >= wire.RulesVersion2 {
					violation = fmt.Errorf("the write in op %d of rules version %d has no deadline", prepare.Op,
						prepare.RulesVersion)
				}
			}
		}
	}
	require.NoError(t, s.catchFailure(func() {
		dropsPrepares := true
		s.network.filters = []messageFilter{func(_ int, message *wire.PeerMessage) (time.Duration, bool) {
			for _, prepare := range message.Prepares {
				inspectPrepare(prepare)
			}
			return 0, dropsPrepares && len(message.Prepares) > 0
		}}
		s.startServers()
		s.runFor(time.Second)
		s.submitKeyedRequest()
		s.runFor(time.Second)
		dropsPrepares = false
		s.waitUntil("the write is logged", func() bool { return isWriteLogged })
	}))
	require.NoError(t, violation)
}
