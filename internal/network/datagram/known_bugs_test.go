package datagram

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
)

func checkP99(p99, limit time.Duration) error {
	if p99 > limit {
		return fmt.Errorf("simulated p99 is %v, expected at most %v", p99, limit)
	}
	return nil
}

func TestKnownBugRandomLossCostsMoreThanOneRoundTrip(t *testing.T) {
	runFleets(t, fleetModel{cpu: newBusyCPU(), lossProbability: 0.01}, func(t *testing.T, m *fleetModel) {
		p99 := m.runPhase(5*time.Second, fleetRate).getP99()
		knownbug.ExpectFailure(t, checkP99(p99, 2*(2*m.delay+m.clusterLatency)))
	})
}

func TestKnownBugProbeJitterDelaysRecoveryAtABusyServer(t *testing.T) {
	exchanges := lossyExchanges{lossProbability: 0.01, serviceTime: 2 * time.Millisecond, serverDelay: lagDelay,
		random: rand.New(rand.NewPCG(1, 0))}
	p99 := exchanges.measureP99(t, 20_000)
	knownbug.ExpectFailure(t, checkP99(p99, maxAcknowledgementDelay+exchanges.serviceTime))
}
