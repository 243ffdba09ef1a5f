package simulator

import (
	"math/rand/v2"
	"testing"
	"time"
)

// workloadWithSetup gives runScript its first request.
type workloadWithSetup struct{ Workload }

func (w workloadWithSetup) Start(random *rand.Rand, counters *Counters) []byte {
	w.Workload.Start(random, counters)
	return w.GenerateRequest()
}

func TestCheckpointWaitsUntilAMajorityHasComputedItsResults(t *testing.T) {
	p, eventLog := newScriptedParameters(3, 1), drawParameters(rand.New(rand.NewPCG(1, 0)), drawEventLogWorkload)
	p.workload, p.application = workloadWithSetup{eventLog.workload}, eventLog.application
	p.gateway.Application, p.gateway.Admission = eventLog.gateway.Application, eventLog.gateway.Admission
	p.client.Application = eventLog.client.Application
	runScript(t, p, func(s *simulation) {
		const executionTime = time.Second
		primary := s.findPrimary()
		previousOp := primary.core.GetStatus().CheckpointOp
		s.getBackup(primary, 1).stallExecution(executionTime)
		s.getBackup(primary, 2).stallExecution(executionTime)
		startTime := s.now
		s.clients[0].submit(p.workload.GenerateRequest(), 0)
		s.runFor(50 * time.Millisecond)
		primary.core.RequestCheckpoint()
		s.waitUntil("the primary has a new checkpoint", func() bool {
			return primary.core.GetStatus().CheckpointOp > previousOp
		})
		if duration := s.now - startTime; duration < executionTime {
			failf("the checkpoint took %v, so no backup had computed its results", duration)
		}
	})
}
