package vsr

import (
	"cmp"
	"flag"
	"fmt"
	"hash/maphash"
	"math/bits"
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/internal/require"
	"github.com/palomar-seats/packlog/internal/wire"
)

// This is an exhaustive model of generation.go and seal.go. A process or a disk is superseded once its
// replica has been verified elsewhere. journal/166-fencing.md lists what the model omits.

const (
	violationStart    = "a superseded watermark or seal is accepted"
	violationMajority = "a majority counts a superseded process"
)

var modelBounds = flag.String("model-bounds", "",
	"REPLICAS,FAULTS,DISTURBED for TestGenerationModel, instead of its own table")

var checksSlowWeakenings = flag.Bool("slow-weakenings", false,
	"also check the weakenings of the seal that need 5 replicas")

type modelStatus uint8

const (
	modelAbsent modelStatus = iota
	modelVerified
	modelUnconfirmed
	modelSealed // It has not claimed a generation yet.
	modelUnsealing
	modelRecovering
)

// modelProcess is a process with its disk. Only the order of generations matters, so they are
// renumbered 0, 2, 4 and so on after each step.
type modelProcess struct {
	generations, previousGenerations [wire.MaxReplicaCount]uint8
	sealedGeneration                 uint8
	status                           modelStatus
	isPolling, isSuperseded          bool
	// overlappingGeneration is that in which the replica's other process was verified during this one's poll, or 0.
	overlappingGeneration uint8
}

// modelRole is the part of a peer in one process's poll.
type modelRole uint8

const (
	roleNone   modelRole = iota
	rolePolled           // Its present incarnation may reply.
	roleSealedReply
	roleUnverifiedReply
	roleVerifiedReply
	roleAcceptingReply // verified, and it accepts the seal
)

type modelRelation struct {
	role modelRole
	// isSealWitness refers to the process's own seal or, if it is unconfirmed, to that of its roleSealedReply.
	isSealWitness bool
}

type modelReplica struct {
	// former is paused on another machine. It can resume, or be restarted there.
	active, former modelProcess
	isFaulty       bool
	// relations[i] and formerRelations[i] are what this replica is to the processes of replica i.
	relations, formerRelations [wire.MaxReplicaCount]modelRelation
}

type modelState struct {
	replicas [wire.MaxReplicaCount]modelReplica
	// The replicas from disturbedCount on have had no fault, so they are interchangeable.
	disturbedCount, remainingFaultCount uint8
}

// generationModel is a cluster size, a bound on the faults, and weakenings of the rule.
type generationModel struct {
	// The faults hit at most disturbedCount different replicas.
	replicaCount, faultCount, disturbedCount int
	// faults, if not nil, is the only sequence of faults. They still occur at any time.
	faults []modelFault
	// sequentialFaultCount is the number of first faults that wait until every replica is verified.
	sequentialFaultCount int

	modelWeakenings
}

type modelWeakenings struct {
	isOneConfirmationShort, countsSupersededPeers, pollsAllPeers, staysVerifiedIfSuperseded bool
	acceptsAnyWitness, acceptsUnverifiedWitness, ignoresPreviousGeneration                  bool
	keepsWatermarkAtSeal, countsSealWithoutWitnesses                                        bool
}

func (m *generationModel) getMajority() int { return m.replicaCount/2 + 1 }

// isMajorityViolated looks for a majority of verified processes of which one is superseded, although no
// member knows a later generation of another.
func (m *generationModel) isMajorityViolated(s *modelState) bool {
	for mask := range uint(1) << m.replicaCount {
		isConsistent, hasSuperseded := bits.OnesCount(mask) == m.getMajority(), false
		for index := 0; index < m.replicaCount && isConsistent; index++ {
			if member := &s.replicas[index].active; mask>>index&1 != 0 {
				isConsistent = member.status == modelVerified && s.getLatestGeneration(index, mask) == member.generations[index]
				hasSuperseded = hasSuperseded || member.isSuperseded
			}
		}
		if isConsistent && hasSuperseded {
			return true
		}
	}
	return false
}

// getLatestGeneration returns the latest generation of the replica at index that any member of mask knows.
func (s *modelState) getLatestGeneration(index int, mask uint) (generation uint8) {
	for member := range s.replicas {
		if mask>>member&1 != 0 {
			generation = max(generation, s.replicas[member].active.generations[index])
		}
	}
	return generation
}

// verifyProcess returns violationStart or "". A process that was paused in its poll may finish it after a
// later generation has been verified. It is then a superseded process like any other.
func (s *modelState) verifyProcess(index int, isRecovery bool) string {
	replica := &s.replicas[index]
	active, former := &replica.active, &replica.former
	isEarlier := active.generations[index] < active.overlappingGeneration
	if active.isSuperseded && !isRecovery && !isEarlier {
		return violationStart
	}
	if !isEarlier && former.status != modelAbsent {
		former.isSuperseded = former.status != modelRecovering
		if former.isPolling {
			former.overlappingGeneration = active.generations[index]
		}
	}
	active.status, active.sealedGeneration, active.overlappingGeneration = modelVerified, 0, 0
	active.isSuperseded, replica.isFaulty = isEarlier, isEarlier
	s.resetRelations(index)
	return ""
}

// canReachViolation reports whether the remaining faults suffice for a move and a return.
func (s *modelState) canReachViolation() bool {
	return s.remainingFaultCount >= 2 || slices.ContainsFunc(s.replicas[:], func(replica modelReplica) bool {
		return replica.active.isSuperseded || replica.active.overlappingGeneration > 0 ||
			s.remainingFaultCount == 1 && replica.former.status != modelAbsent
	})
}

// normalizeState renumbers the generations and sorts the interchangeable replicas.
func (m *generationModel) normalizeState(s *modelState, seed maphash.Seed) {
	replicas := s.replicas[:m.replicaCount]
	for column := range s.disturbedCount {
		owner := &replicas[column]
		generations := append(make([]*uint8, 0, 32), &owner.active.sealedGeneration, &owner.former.sealedGeneration,
			&owner.active.overlappingGeneration, &owner.former.overlappingGeneration)
		for index := range replicas {
			for _, process := range [...]*modelProcess{&replicas[index].active, &replicas[index].former} {
				if !owner.active.hasSeal() && !owner.former.hasSeal() || index == int(column) {
					process.previousGenerations[column] = 0 // The claim after a later seal sets it anew.
				}
				generations = append(generations, &process.generations[column], &process.previousGenerations[column])
			}
		}
		usedMask := uint64(1)
		for _, generation := range generations {
			usedMask |= 1 << *generation
		}
		for _, generation := range generations {
			*generation = 2 * uint8(bits.OnesCount64(usedMask&(1<<*generation-1)))
		}
	}
	slices.SortFunc(replicas[s.disturbedCount:], func(a, b modelReplica) int {
		return cmp.Compare(maphash.Comparable(seed, a), maphash.Comparable(seed, b))
	})
}

// findViolation searches every state, depth first. A process is verified as soon as it has its quorum.
func (m *generationModel) findViolation() (violation string, stateCount int) {
	visited, seed := map[uint64]struct{}{}, maphash.MakeSeed()
	var pending []modelState
	visit := func(state *modelState) {
		s := *state
		for index := range int(s.disturbedCount) {
			if hasQuorum, isRecovery := m.hasQuorum(&s, index); hasQuorum {
				violation = cmp.Or(violation, s.verifyProcess(index, isRecovery))
			}
		}
		if !s.canReachViolation() {
			return
		}
		m.normalizeState(&s, seed)
		hash := maphash.Comparable(seed, s)
		if _, exists := visited[hash]; !exists {
			visited[hash], pending = struct{}{}, append(pending, s)
		}
	}
	initial := modelState{remainingFaultCount: uint8(m.faultCount)}
	for index := range m.replicaCount {
		initial.replicas[index].active.status = modelVerified
	}
	for visit(&initial); len(pending) > 0 && violation == ""; {
		state := pending[len(pending)-1]
		pending = pending[:len(pending)-1]
		if m.isMajorityViolated(&state) {
			violation = violationMajority
		}
		for index := range m.replicaCount {
			if state.remainingFaultCount > 0 {
				m.visitFaults(state, index, visit)
			}
			m.visitProtocolSteps(&state, index, visit)
		}
	}
	return violation, len(visited)
}

func TestGenerationModel(t *testing.T) {
	table := []string{"3,3,3", "4,3,1", "5,2,2", "6,2,2"}
	if *modelBounds != "" {
		table = []string{*modelBounds}
	}
	for _, bounds := range table {
		t.Run(bounds, func(t *testing.T) {
			t.Parallel()
			var model generationModel
			_, err := fmt.Sscanf(bounds, "%d,%d,%d", &model.replicaCount, &model.faultCount, &model.disturbedCount)
			require.NoError(t, err)
			violation, stateCount := model.findViolation()
			if t.Logf("%d states", stateCount); violation != "" {
				t.Error(violation)
			}
		})
	}
}

// Each sequence of faults must be safe under the rule, and unsafe under its weakening.
func TestGenerationModelFindsTheViolationOfEachWeakening(t *testing.T) {
	for name, test := range map[string]struct {
		replicaCount int
		weakenings   modelWeakenings
		faults       []modelFault
	}{
		"one confirmation fewer": {3, modelWeakenings{isOneConfirmationShort: true},
			[]modelFault{{faultMove, 0}, {faultReturn, 0}}},
		"unfenced poll before the claim is synced": {5, modelWeakenings{pollsAllPeers: true, countsSupersededPeers: true},
			[]modelFault{{faultMoveEmpty, 0}, {faultMoveEmpty, 1}, {faultReturn, 0}}},
		"superseded peer confirms": {5, modelWeakenings{countsSupersededPeers: true},
			[]modelFault{{faultMove, 0}, {faultMove, 1}, {faultReturn, 0}, {faultReturn, 1}}},
		"superseded process stays verified": {3, modelWeakenings{staysVerifiedIfSuperseded: true},
			[]modelFault{{faultMoveEmpty, 0}, {faultResume, 0}}},
		"any peers are witnesses": {3, modelWeakenings{acceptsAnyWitness: true},
			[]modelFault{{faultSealAndCopy, 0}, {faultReturn, 0}}},
		"unverified witness accepts": {5, modelWeakenings{acceptsUnverifiedWitness: true},
			[]modelFault{{faultSealAndCopy, 0}, {faultMoveEmpty, 1}, {faultReturn, 0}}},
		"witness ignores its previous generation": {3, modelWeakenings{ignoresPreviousGeneration: true},
			[]modelFault{{faultSealAndCopy, 0}, {faultReturn, 0}}},
		"seal keeps the watermark": {3, modelWeakenings{keepsWatermarkAtSeal: true},
			[]modelFault{{faultSeal, 0}, {faultReturn, 0}}},
		"seal confirms without its witnesses": {5, modelWeakenings{countsSealWithoutWitnesses: true},
			[]modelFault{{faultSealAndCopy, 0}, {faultMove, 1}, {faultReturn, 0}, {faultReturn, 1}}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			model := generationModel{replicaCount: test.replicaCount, faultCount: len(test.faults), disturbedCount: 2}
			model.faults = test.faults
			if !test.weakenings.pollsAllPeers {
				model.sequentialFaultCount = max(2, len(test.faults)-1)
			}
			if test.replicaCount > 3 && test.faults[0].kind == faultSealAndCopy && !*checksSlowWeakenings {
				t.Skip("needs -slow-weakenings")
			}
			violation, stateCount := model.findViolation()
			if t.Logf("%d states", stateCount); violation != "" {
				t.Errorf("without the weakening, %s", violation)
			}
			model.modelWeakenings = test.weakenings
			if violation, stateCount = model.findViolation(); violation == "" {
				t.Errorf("%d states have no violation, expected one", stateCount)
			}
		})
	}
}
