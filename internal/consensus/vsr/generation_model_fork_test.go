package vsr

import (
	"fmt"
	"testing"
)

// Histories refuse each other, so a forced quorum only removes processes from the earlier history. The model of the
// fork differs from that of a bootstrap in its initial state. Every process that is no founder enters it as an empty
// disk does, so the model's moves also cover the processes and the disks from before the fork.

// getInitialState returns verified replicas or, with founderCount, the replicas at the call of ForceQuorum.
func (m *generationModel) getInitialState() modelState {
	s := modelState{remainingFaultCount: uint8(m.faultCount)}
	for index := range m.replicaCount {
		switch process := &s.replicas[index].active; {
		case m.founderCount == 0:
			process.status = modelVerified
		case index >= m.replicaCount-m.founderCount:
			process.status = modelFounding
		default:
			s.beginRecovery(index, 0)
			s.disturbedCount++
		}
	}
	if m.forkKeepsWatermarks {
		s.replicas[s.disturbedCount].former.status = modelUnconfirmed
		s.disturbedCount++
	}
	if m.founderKeepsGeneration {
		s.replicas[s.disturbedCount].active.generations[s.disturbedCount] = 2
		s.disturbedCount++
	}
	return s
}

// verifyFounder needs no message. A superseded founder becomes a resumed process like any other.
func (s *modelState) verifyFounder(index int) {
	if process := &s.replicas[index].active; process.isSuperseded {
		process.status = modelVerified
	} else {
		s.verifyProcess(index, false)
	}
}

func TestForkModel(t *testing.T) {
	for _, model := range []generationModel{
		{replicaCount: 3, founderCount: 2, faultCount: 3, disturbedCount: 3},
		{replicaCount: 3, founderCount: 3, faultCount: 3, disturbedCount: 3},
		{replicaCount: 4, founderCount: 3, faultCount: 2, disturbedCount: 3},
		{replicaCount: 5, founderCount: 4, faultCount: 2, disturbedCount: 2},
		{replicaCount: 6, founderCount: 6, faultCount: 2, disturbedCount: 1},
	} {
		t.Run(fmt.Sprintf("%d of %d", model.founderCount, model.replicaCount), func(t *testing.T) {
			t.Parallel()
			model.requireNoViolation(t)
		})
	}
}

func TestForkModelFindsTheViolationOfEachWeakening(t *testing.T) {
	for _, weakenings := range []modelWeakenings{
		{copyIsFounder: true}, {founderKeepsGeneration: true}, {staysFounderIfSuperseded: true},
		{forkKeepsWatermarks: true},
	} {
		model := generationModel{replicaCount: 3, founderCount: 2, faultCount: 2, disturbedCount: 3}
		model.modelWeakenings = weakenings
		if violation, _ := model.findViolation(); violation != violationStart && violation != violationMajority {
			t.Errorf("the result with %+v is %q, expected a violation", weakenings, violation)
		}
	}
}
