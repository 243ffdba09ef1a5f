package vsr

import (
	"flag"
	"fmt"
	"math/bits"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// This is an exhaustive model of generation.go, seal.go and fork.go. A process or a disk is superseded once its
// replica has been verified elsewhere. Journal entries 166 and 266 list what the model omits.

const (
	violationStart    = "a superseded watermark or seal is accepted"
	violationMajority = "a majority counts a superseded process"
)

var modelBounds = flag.String("model-bounds", "",
	"a space-separated list of REPLICAS,FAULTS,DISTURBED[,FOUNDERS] for TestGenerationModel, instead of its own table")

type modelStatus uint8

const (
	modelAbsent modelStatus = iota
	modelVerified
	modelUnconfirmed
	modelSealed // It has not claimed a generation yet.
	modelUnsealing
	modelRecovering
	modelFounding // ForceQuorum has named it, and it has yet to sync the inherited log.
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
	// laterPrimaryMask has the replicas that knew this process's claim when they recovered. See hasPrimaryReply.
	laterPrimaryMask uint8
	// hasRecovered is Replica.hasRecovered. isOutranked says that the replica's other process has had that in a later
	// generation, so that this one is no longer a good disk.
	hasRecovered, isOutranked bool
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

// modelReplier says which process of a peer has sent a reply, if that incarnation still exists.
type modelReplier uint8

const (
	replierNone modelReplier = iota
	replierActive
	replierFormer
)

type modelRelation struct {
	role modelRole
	// replier and isCurrent are the inputs of findCurrentRepliers. They are set only if the model canStopResumed.
	replier   modelReplier
	isCurrent bool
	// isSealWitness refers to the process's own seal or, if it is unconfirmed, to that of its roleSealedReply.
	isSealWitness bool
}

type modelReplica struct {
	// former is paused on another machine. It can resume, or be restarted there.
	active, former modelProcess
	isFaulty       bool
	// recoveredGeneration is the claim of the latest recovery. It stays 0 unless the model needsPrimaryReply.
	recoveredGeneration uint8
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
	// isUnreduced disables the reductions of generation_model_reduction_test.go.
	isUnreduced bool
	// checksOnlyStarts disables violationMajority.
	checksOnlyStarts bool
	// founderCount, if not 0, is the size of the forced quorum that begins the history. The other replicas count in
	// disturbedCount.
	founderCount int

	modelWeakenings
}

type modelWeakenings struct {
	recoversWithoutPrimary, keepsPreviousGenerations                                        bool
	isOneConfirmationShort, countsSupersededPeers, pollsAllPeers, staysVerifiedIfSuperseded bool
	acceptsAnyWitness, acceptsUnverifiedWitness, ignoresPreviousGeneration                  bool
	keepsWatermarkAtSeal, countsSealWithoutWitnesses                                        bool
	copyIsFounder, founderKeepsGeneration, staysFounderIfSuperseded, forkKeepsWatermarks    bool
	recoversWithOneAbsent, countsAnyReplier, isOneCurrentReplierShort                       bool
}

func (m *generationModel) getMajority() int { return m.replicaCount/2 + 1 }

// getCurrentReplierQuorum is the method of Replica.
func (m *generationModel) getCurrentReplierQuorum() int {
	quorum := m.replicaCount - m.getMajority() + 1
	if m.replicaCount == wire.MaxReplicaCount {
		quorum = m.getMajority()
	}
	if m.isOneCurrentReplierShort {
		quorum--
	}
	return quorum
}

// needsPrimaryReply is true only for the cluster size that is unsafe without that condition of a recovery.
func (m *generationModel) needsPrimaryReply() bool {
	return m.replicaCount == 6 && !m.recoversWithoutPrimary
}

// hasPrimaryReply reports whether a reply to the process at index can be that of the primary. The model has no views,
// so it uses their consequence: of two recoveries, the one with the later reply of a primary learns the other's claim.
// That primary has recorded the claim, or was elected by a majority of which a member had.
func (s *modelState) hasPrimaryReply(index int) bool {
	process := &s.replicas[index].active
	for peer := range int(s.disturbedCount) {
		isClaimKnown := process.generations[peer] >= s.replicas[peer].recoveredGeneration
		if peer != index && !isClaimKnown && process.laterPrimaryMask>>peer&1 == 0 {
			return false
		}
	}
	return true
}

// recordRecovery sets the fields that hasPrimaryReply reads.
func (s *modelState) recordRecovery(index int) {
	recovered := &s.replicas[index]
	recovered.recoveredGeneration = recovered.active.generations[index]
	for peer := range int(s.disturbedCount) {
		for _, process := range [...]*modelProcess{&s.replicas[peer].active, &s.replicas[peer].former} {
			hasClaim := process.status == modelRecovering || process.status == modelUnsealing
			if peer != index && hasClaim && recovered.active.generations[peer] >= process.generations[peer] {
				process.laterPrimaryMask |= 1 << index
			}
		}
	}
}

// isMajorityViolated looks for a majority of verified processes of which one is superseded, although no
// member knows a later generation of another.
func (m *generationModel) isMajorityViolated(s *modelState) bool {
	var verifiedMask, supersededMask uint
	for index := range m.replicaCount {
		if process := &s.replicas[index].active; process.isVerified() {
			verifiedMask |= 1 << index
			if process.isSuperseded {
				supersededMask |= 1 << index
			}
		}
	}
	for mask := verifiedMask; mask != 0 && supersededMask != 0; mask = (mask - 1) & verifiedMask {
		isConsistent := bits.OnesCount(mask) == m.getMajority() && mask&supersededMask != 0
		for index := 0; index < m.replicaCount && isConsistent; index++ {
			isConsistent = mask>>index&1 == 0 ||
				s.getLatestGeneration(index, mask) == s.replicas[index].active.generations[index]
		}
		if isConsistent {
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

// verifyProcess returns violationStart or "". A process that was paused in its poll may finish after a later
// generation has been verified. If its own generation is lower, it is then a superseded process like any other.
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
	active.hasRecovered, active.isOutranked = false, false
	active.isSuperseded, replica.isFaulty, active.laterPrimaryMask = isEarlier, isEarlier, 0
	s.resetRelations(index)
	return ""
}

func (m *generationModel) requireNoViolation(t *testing.T) {
	t.Helper()
	violation, stateCount := m.findViolation()
	t.Logf("%d states", stateCount)
	if violation != "" {
		t.Error(violation)
	}
}

func (m *generationModel) requireViolation(t *testing.T) {
	t.Helper()
	violation, stateCount := m.findViolation()
	if violation != violationStart && violation != violationMajority {
		t.Errorf("the result of %d states is %q, expected a violation", stateCount, violation)
	}
}

// .ci/run passes larger bounds in -model-bounds.
func TestGenerationModel(t *testing.T) {
	table := []string{"3,3,3", "4,3,3", "5,2,2", "5,3,1", "6,2,2", "6,3,1"}
	if *modelBounds != "" {
		table = strings.Fields(*modelBounds)
	}
	for _, bounds := range table {
		t.Run(bounds, func(t *testing.T) {
			t.Parallel()
			var model generationModel
			_, err := fmt.Sscanf(bounds+",0", "%d,%d,%d,%d", &model.replicaCount, &model.faultCount,
				&model.disturbedCount, &model.founderCount)
			require.NoError(t, err)
			model.requireNoViolation(t)
			if model.needsPrimaryReply() {
				// Watermarks and seals must not depend on the argument of hasPrimaryReply.
				model.recoversWithoutPrimary, model.checksOnlyStarts = true, true
				model.requireNoViolation(t)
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
		"unfenced poll before the claim is synced": {5,
			modelWeakenings{pollsAllPeers: true, countsSupersededPeers: true},
			[]modelFault{{faultMoveEmpty, 0}, {faultMoveEmpty, 1}, {faultReturn, 0}}},
		"superseded peer confirms": {5, modelWeakenings{countsSupersededPeers: true},
			[]modelFault{{faultMove, 0}, {faultMove, 1}, {faultReturn, 0}, {faultReturn, 1}}},
		"superseded process stays verified": {3, modelWeakenings{staysVerifiedIfSuperseded: true},
			[]modelFault{{faultMoveEmpty, 0}, {faultResume, 0}}},
		"old process answers a recovery": {3, modelWeakenings{countsAnyReplier: true}, []modelFault{
			{faultMove, 0}, {faultResume, 0}, {faultSealAndCopy, 1}, {faultStopResumed, 0}, {faultReturn, 1}}},
		"recovery without the primary": {6, modelWeakenings{recoversWithoutPrimary: true},
			[]modelFault{{faultMove, 0}, {faultMoveEmpty, 1}, {faultResume, 0}}},
		"any peers are witnesses": {3, modelWeakenings{acceptsAnyWitness: true},
			[]modelFault{{faultSealAndCopy, 0}, {faultReturn, 0}}},
		"unverified witness accepts": {5, modelWeakenings{acceptsUnverifiedWitness: true},
			[]modelFault{{faultSealAndCopy, 0}, {faultMoveEmpty, 1}, {faultReturn, 0}}},
		"witness ignores its previous generation": {3, modelWeakenings{ignoresPreviousGeneration: true},
			[]modelFault{{faultSealAndCopy, 0}, {faultReturn, 0}}},
		"superseded witness keeps its previous generations": {5, modelWeakenings{keepsPreviousGenerations: true},
			[]modelFault{{faultMove, 0}, {faultSealAndCopy, 1}, {faultResume, 0}, {faultReturn, 1}}},
		"seal keeps the watermark": {3, modelWeakenings{keepsWatermarkAtSeal: true},
			[]modelFault{{faultSeal, 0}, {faultReturn, 0}}},
		"seal confirms without its witnesses": {5, modelWeakenings{countsSealWithoutWitnesses: true},
			[]modelFault{{faultSealAndCopy, 0}, {faultMove, 1}, {faultReturn, 0}, {faultReturn, 1}}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			model := generationModel{replicaCount: test.replicaCount, faultCount: len(test.faults), disturbedCount: 2}
			model.faults = test.faults
			if !test.weakenings.pollsAllPeers && !model.canStopResumed() {
				model.sequentialFaultCount = max(2, len(test.faults)-1)
			}
			model.requireNoViolation(t)
			model.modelWeakenings = test.weakenings
			model.requireViolation(t)
		})
	}
}

// Copies of two disks answer the recovery of a third replica and stop, and its former process returns.
func TestGenerationModelNeedsTwoCurrentRepliersOfFourVoters(t *testing.T) {
	t.Parallel()
	faults := []modelFault{
		{faultMove, 0}, {faultMove, 1}, {faultMove, 2}, {faultStopResumed, 0}, {faultStopResumed, 1}, {faultReturn, 2},
	}
	model := generationModel{replicaCount: 4, faultCount: len(faults), disturbedCount: 3, faults: faults}
	model.requireNoViolation(t)
	model.isOneCurrentReplierShort = true
	model.requireViolation(t)
}
