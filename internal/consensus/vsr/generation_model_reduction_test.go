package vsr

import (
	"hash/maphash"
	"math/bits"
	"testing"
)

// These reductions map states of the generation model that have the same future to one state.

// canReachViolation reports whether the remaining faults suffice for a move and a return.
func (s *modelState) canReachViolation() bool {
	for index := range s.disturbedCount {
		replica := &s.replicas[index]
		if replica.active.isSuperseded || replica.active.overlappingGeneration > 0 ||
			s.remainingFaultCount == 1 && replica.former.status != modelAbsent {
			return true
		}
	}
	return s.remainingFaultCount >= 2
}

// isRoundTripEquivalent reports whether a message from peer would teach the process at index nothing. The round
// trip then differs from the one-way message only by rolePolled, which permits a step and forces none.
func (m *generationModel) isRoundTripEquivalent(s *modelState, index, peer int) bool {
	for column, generation := range s.replicas[peer].active.generations {
		if generation > s.replicas[index].active.generations[column] {
			return false
		}
	}
	return !m.isUnreduced
}

// clearDeadFields gives one value to each field that no later step reads, or whose values no step tells apart.
func (m *generationModel) clearDeadFields(s *modelState) {
	for index := range int(s.disturbedCount) {
		if s.remainingFaultCount == 0 {
			s.discardFormerProcess(index) // Only a fault activates it.
		}
		m.clearDeadPollFields(s, index)
		if s.replicas[index].former.overlappingGeneration <= s.replicas[index].former.generations[index] {
			s.replicas[index].former.overlappingGeneration = 0
		}
		m.clearDeadPreviousGenerations(s, index)
	}
}

func (m *generationModel) clearDeadPreviousGenerations(s *modelState, index int) {
	owner := &s.replicas[index]
	for peer := range m.replicaCount {
		replica := &s.replicas[peer]
		isWitness := replica.relations[index].isSealWitness || m.acceptsAnyWitness
		isFormerWitness := replica.formerRelations[index].isSealWitness || m.acceptsAnyWitness
		for _, process := range [...]*modelProcess{&replica.active, &replica.former} {
			isRefusal := isWitness && process.refusesSeal(&owner.active, index) ||
				isFormerWitness && process.refusesSeal(&owner.former, index)
			process.previousGenerations[index] = 0
			if isRefusal {
				process.previousGenerations[index] = process.generations[index]
			}
		}
	}
}

// refusesSeal reports whether p has recorded the claim of owner, the process of the replica at index, but not as
// the direct successor of its seal. Only then is previousGenerations read: recording a claim sets it anew.
func (p *modelProcess) refusesSeal(owner *modelProcess, index int) bool {
	return owner.status == modelUnsealing && p.generations[index] == owner.generations[index] &&
		p.previousGenerations[index] > owner.sealedGeneration
}

func (m *generationModel) clearDeadPollFields(s *modelState, index int) {
	process := &s.replicas[index].active
	if process.overlappingGeneration <= process.generations[index] {
		process.overlappingGeneration = 0
	}
	isSealRefused := false
	for peer := range m.replicaCount {
		switch relation := &s.replicas[peer].relations[index]; {
		case process.status == modelUnconfirmed && relation.role == roleUnverifiedReply:
			relation.role = roleVerifiedReply // A confirmation counts both alike.
		case process.status != modelUnsealing || m.acceptsAnyWitness:
		case !relation.isSealWitness && relation.role == roleAcceptingReply:
			relation.role = roleVerifiedReply
		case relation.isSealWitness && process.isPolling:
			isSealRefused = isSealRefused || relation.role != rolePolled && relation.role != roleAcceptingReply
		}
	}
	if !isSealRefused {
		return
	}
	// A witness can no longer accept the seal, so only the quorum of a recovery verifies the process.
	process.status, process.sealedGeneration, process.isSuperseded = modelRecovering, 0, false
	for peer := range m.replicaCount {
		relation := &s.replicas[peer].relations[index]
		relation.role, relation.isSealWitness = min(relation.role, roleVerifiedReply), false
	}
}

// renumberGenerations keeps only the order of each replica's generations.
func (m *generationModel) renumberGenerations(s *modelState) {
	replicas := s.replicas[:m.replicaCount]
	for column := range s.disturbedCount {
		owner := &replicas[column]
		usedMask := owner.active.getOwnGenerationMask() | owner.former.getOwnGenerationMask()
		usedMask |= 1 | 1<<owner.recoveredGeneration
		for index := range replicas {
			usedMask |= replicas[index].active.getGenerationMask(column)
			usedMask |= replicas[index].former.getGenerationMask(column)
		}
		const evenBits = 0x5555555555555555
		if usedMask == evenBits&(1<<bits.Len64(usedMask)-1) {
			continue
		}
		renumber := func(generations ...*uint8) {
			for _, generation := range generations {
				*generation = 2 * uint8(bits.OnesCount64(usedMask&(1<<*generation-1)))
			}
		}
		renumber(&owner.active.sealedGeneration, &owner.active.overlappingGeneration,
			&owner.former.sealedGeneration, &owner.former.overlappingGeneration, &owner.recoveredGeneration)
		for index := range replicas {
			active, former := &replicas[index].active, &replicas[index].former
			renumber(&active.generations[column], &active.previousGenerations[column],
				&former.generations[column], &former.previousGenerations[column])
		}
	}
}

func (p *modelProcess) getOwnGenerationMask() uint64 {
	return 1<<p.sealedGeneration | 1<<p.overlappingGeneration
}

func (p *modelProcess) getGenerationMask(column uint8) uint64 {
	return 1<<p.generations[column] | 1<<p.previousGenerations[column]
}

// hashState returns the same hash for every order of the interchangeable replicas.
func (m *generationModel) hashState(s *modelState, seed maphash.Seed) uint64 {
	var hashes [len(s.replicas) + 2]uint64
	for index := range m.replicaCount {
		hashes[min(index, int(s.disturbedCount))] += maphash.Comparable(seed, s.replicas[index])
	}
	hashes[len(hashes)-1] = uint64(s.disturbedCount)<<8 | uint64(s.remainingFaultCount)
	return maphash.Comparable(seed, hashes)
}

// Every sequence of three faults of one replica must have the same verdict with and without the reductions.
func TestGenerationModelReductionsKeepEachVerdict(t *testing.T) {
	const kindCount = int(faultSealAndCopy) + 1
	for _, weakenings := range []modelWeakenings{
		{isOneConfirmationShort: true}, {staysVerifiedIfSuperseded: true}, {acceptsAnyWitness: true},
		{ignoresPreviousGeneration: true}, {keepsWatermarkAtSeal: true}, {copyIsFounder: true},
	} {
		violationCount := 0
		for sequence := range kindCount * kindCount * kindCount {
			model := generationModel{replicaCount: 3, faultCount: 3, disturbedCount: 1, modelWeakenings: weakenings}
			if weakenings.copyIsFounder {
				model.founderCount = model.replicaCount
			}
			for _, divisor := range []int{1, kindCount, kindCount * kindCount} {
				model.faults = append(model.faults, modelFault{kind: modelFaultKind(sequence / divisor % kindCount)})
			}
			actual, _ := model.findViolation()
			model.isUnreduced = true
			expected, _ := model.findViolation()
			if (actual == "") != (expected == "") {
				t.Errorf("faults %v with %+v give %q, expected %q", model.faults, weakenings, actual, expected)
			}
			if expected != "" {
				violationCount++
			}
		}
		if violationCount == 0 {
			t.Errorf("%+v has no violation, expected at least one", weakenings)
		}
	}
}
