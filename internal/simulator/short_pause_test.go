package simulator

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/node/defaults"
)

func TestPauseJustBelowTheMinFailureTimeoutCausesNoViewChange(t *testing.T) {
	t.Parallel()
	for replicaCount := 3; replicaCount <= 5; replicaCount++ {
		// The pause begins at each millisecond between two heartbeats.
		for phase := range time.Duration(10) {
			runScript(t, newScriptedParameters(replicaCount, 1), func(s *simulation) {
				s.runFor(time.Second + phase*time.Millisecond)
				primary := s.findPrimary()
				expected := primary.role.View
				primary.pause()
				s.runFor(defaults.MinFailureTimeout - 500*time.Microsecond)
				primary.resume()
				s.runFor(200 * time.Millisecond)
				if actual := primary.role.View; actual != expected {
					t.Errorf("%d replicas, phase %d ms: view is %d, expected %d", replicaCount, phase, actual, expected)
				}
			})
		}
	}
}
