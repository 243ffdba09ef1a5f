package vsr

import (
	"math/bits"
	"slices"
)

// These are the transitions of the model of generation_model_test.go.

type modelFaultKind uint8

const (
	faultRestart     modelFaultKind = iota // The process restarts in place.
	faultMove                              // It is paused, and a copy of its disk starts on a new machine.
	faultMoveEmpty                         // The same with an empty disk. Without a return, these reboot and erase.
	faultResume                            // It is paused, and the process on the former machine resumes.
	faultReturn                            // The same, but that process restarts.
	faultSeal                              // It stops gracefully with any witnesses, and starts.
	faultSealAndCopy                       // The same, and a copy of the sealed disk replaces the former machine.
	// faultStopResumed stops an old process that has not recovered. The current one continues as a good disk.
	faultStopResumed
)

type modelFault struct {
	kind  modelFaultKind
	index int
}

func (p *modelProcess) isVerified() bool { return p.status == modelVerified }

func (p *modelProcess) announcesCurrent() bool {
	return p.isVerified() || p.status == modelUnconfirmed || p.hasRecovered
}

// canStopResumed reports whether faultCount permits a move, a resumption and a stop, and another replica's move and
// return. Smaller searches omit that stop and count every replier as current, which keeps their state counts low.
func (m *generationModel) canStopResumed() bool { return m.faultCount >= 5 }

func (s *modelState) resetRelations(index int) {
	s.replicas[index].active.isPolling, s.replicas[index].active.hasRecovered = false, false
	for peer := range s.replicas {
		s.replicas[peer].relations[index] = modelRelation{}
	}
}

// beginRecovery draws the worst random bits: the claim is below every other generation above previous.
func (s *modelState) beginRecovery(index int, previous uint8) {
	active := &s.replicas[index].active
	*active = modelProcess{
		generations: active.generations, previousGenerations: active.previousGenerations, status: modelRecovering,
		isOutranked: active.isOutranked,
	}
	active.generations[index] = previous + 1
	s.resetRelations(index)
}

// deliverMessage is mergeGenerations, and the sync that precedes the receiver's next message.
func (m *generationModel) deliverMessage(s *modelState, from, to int) {
	receiver, isAbandoned := &s.replicas[to].active, false
	for index, generation := range s.replicas[from].active.generations {
		switch role := &s.replicas[index].relations[to].role; {
		case generation <= receiver.generations[index]:
		case index != to:
			receiver.previousGenerations[index] = generation
			if receiver.isVerified() || m.acceptsUnverifiedWitness {
				receiver.previousGenerations[index] = receiver.generations[index]
			}
			receiver.generations[index] = generation
			s.replicas[index].relations[to].isCurrent = false
			if !m.countsSupersededPeers &&
				(*role >= roleVerifiedReply || *role > rolePolled && receiver.status == modelUnconfirmed) {
				*role, s.replicas[index].relations[to].replier = roleNone, replierNone
			}
		case receiver.status == modelVerified && m.staysVerifiedIfSuperseded,
			receiver.status == modelFounding && m.staysFounderIfSuperseded:
			receiver.generations[to] = generation + 1
		default:
			s.beginRecovery(to, generation)
			isAbandoned = true
		}
	}
	if isAbandoned && !m.keepsPreviousGenerations {
		receiver.previousGenerations = receiver.generations
	}
}

// exchangeMessages is a round trip from the replica at index. It reports whether its generation stands.
func (m *generationModel) exchangeMessages(s *modelState, index, peer int) bool {
	generation := s.replicas[index].active.generations[index]
	m.deliverMessage(s, index, peer)
	m.deliverMessage(s, peer, index)
	return s.replicas[index].active.generations[index] == generation
}

// visitProtocolSteps visits the states after one step of the active process at index.
func (m *generationModel) visitProtocolSteps(state *modelState, index int, visit func(modelState)) {
	process := &state.replicas[index].active
	if process.status == modelFounding {
		s := *state
		s.verifyFounder(index)
		visit(s)
	}
	if process.status == modelSealed {
		// The claim is the lowest or the highest of those that follow the sealed generation.
		for _, claim := range []uint8{process.sealedGeneration + 1, 63} {
			s := *state
			s.replicas[index].active.status, s.replicas[index].active.generations[index] = modelUnsealing, claim
			visit(s)
		}
	}
	for peer := range m.replicaCount {
		switch {
		case peer == index:
		case process.status != modelVerified && process.status != modelSealed && process.status != modelFounding:
			m.visitPollSteps(state, index, peer, visit)
		case state.replicas[peer].active.generations[index] > process.generations[index]:
			s := *state
			m.deliverMessage(&s, peer, index)
			visit(s)
		}
	}
}

// visitPollSteps visits the states after one message or round trip from the unverified process at index to peer.
func (m *generationModel) visitPollSteps(state *modelState, index, peer int, visit func(modelState)) {
	s := *state
	process, relation := &s.replicas[index].active, &s.replicas[peer].relations[index]
	if relation.replier == replierActive && !relation.isCurrent && s.replicas[peer].active.announcesCurrent() {
		m.deliverMessage(&s, peer, index)
		s.observeReplier(index, peer)
		visit(s)
		s = *state
	}
	if process.status != modelUnconfirmed && !process.isPolling {
		m.deliverMessage(&s, index, peer)
		if !m.isRoundTripEquivalent(&s, index, peer) {
			visit(s)
		}
		if m.exchangeMessages(&s, index, peer) {
			relation.role = rolePolled
		}
		visit(s)
		s = *state
	}
	// The latest instant for the nonce is just before the first reply.
	if !process.isPolling && (process.status == modelUnconfirmed || m.pollsAllPeers) {
		for member := range m.replicaCount {
			if member != index {
				s.replicas[member].relations[index].role = rolePolled
			}
		}
	}
	process.isPolling = true
	if relation.role != rolePolled {
		return
	}
	if m.exchangeMessages(&s, index, peer) {
		m.recordReply(&s, index, peer)
		if m.canStopResumed() && process.status != modelUnconfirmed {
			relation.replier = replierActive
			s.observeReplier(index, peer)
		}
	}
	visit(s)
}

// observeReplier evaluates findCurrentRepliers at index for the state of the active process of peer.
func (s *modelState) observeReplier(index, peer int) {
	relation, replier := &s.replicas[peer].relations[index], &s.replicas[peer].active
	relation.isCurrent = relation.replier == replierActive && replier.announcesCurrent() &&
		replier.generations[peer] >= s.replicas[index].active.generations[peer]
}

// mapRepliers changes the replier of each reply of the replica at index.
func (s *modelState) mapRepliers(index int, ofActive, ofFormer modelReplier) {
	replica, replacements := &s.replicas[index], [...]modelReplier{replierNone, ofActive, ofFormer}
	for peer := range s.replicas {
		for _, relation := range [...]*modelRelation{&replica.relations[peer], &replica.formerRelations[peer]} {
			relation.replier = replacements[relation.replier]
		}
	}
}

func (m *generationModel) recordReply(s *modelState, index, peer int) {
	process, replier, role := &s.replicas[index].active, &s.replicas[peer].active,
		&s.replicas[peer].relations[index].role
	isDirectSuccessor := replier.previousGenerations[index] <= process.sealedGeneration || m.ignoresPreviousGeneration
	switch {
	case process.status == modelUnsealing && isDirectSuccessor &&
		(replier.isVerified() || m.acceptsUnverifiedWitness):
		*role = roleAcceptingReply
	case replier.isVerified():
		*role = roleVerifiedReply
	case process.status != modelUnconfirmed || replier.status == modelUnconfirmed:
		*role = roleUnverifiedReply
	case replier.status == modelSealed:
		// One sealed peer and its witnesses are a majority, so this reply replaces any other sealed one.
		for member := range m.replicaCount {
			relations := &s.replicas[member].relations
			relations[index].isSealWitness = relations[peer].isSealWitness && member != index
			if relations[index].role == roleSealedReply {
				relations[index].role = roleNone
			}
		}
		*role = roleSealedReply
	}
}

// hasQuorum also reports whether it is that of a recovery, which does not rely on the disk. It updates hasRecovered.
func (m *generationModel) hasQuorum(s *modelState, index int) (hasQuorum, isRecovery bool) {
	if s.replicas[index].active.status == modelVerified {
		return false, false
	}
	var counts [roleAcceptingReply + 1]int
	haveWitnessesReplied, haveWitnessesAccepted, currentCount := true, true, 0
	for peer := range m.replicaCount {
		relation := s.replicas[peer].relations[index]
		counts[relation.role]++
		if relation.isCurrent {
			currentCount++
		}
		haveWitnessesReplied = haveWitnessesReplied && (!relation.isSealWitness || relation.role >= roleUnverifiedReply)
		haveWitnessesAccepted = haveWitnessesAccepted &&
			(!relation.isSealWitness || relation.role == roleAcceptingReply)
	}
	verifiedCount := counts[roleVerifiedReply] + counts[roleAcceptingReply]
	replyCount := verifiedCount + counts[roleUnverifiedReply]
	switch s.replicas[index].active.status {
	case modelUnconfirmed:
		if m.isOneConfirmationShort ||
			counts[roleSealedReply] > 0 && (haveWitnessesReplied || m.countsSealWithoutWitnesses) {
			replyCount++
		}
		return 1+replyCount >= m.getMajority(), false
	case modelUnsealing:
		if haveWitnessesAccepted || m.acceptsAnyWitness && 1+counts[roleAcceptingReply] >= m.getMajority() {
			return true, false
		}
	case modelRecovering:
	default:
		return false, false
	}
	hasVerifiedQuorum := verifiedCount > m.replicaCount-m.getMajority() && s.hasPrimaryReply(index)
	requiredCount := m.replicaCount - 1
	if m.recoversWithOneAbsent {
		requiredCount--
	}
	hasReplies := replyCount >= requiredCount
	if !m.canStopResumed() {
		return hasReplies || hasVerifiedQuorum, true
	}
	active, former := &s.replicas[index].active, &s.replicas[index].former
	active.hasRecovered = hasReplies
	if hasReplies && former.status != modelAbsent && active.generations[index] > former.generations[index] {
		former.isOutranked = true
	}
	areRepliersCurrent := currentCount >= min(m.getCurrentReplierQuorum(), requiredCount) || m.countsAnyReplier
	return hasReplies && areRepliersCurrent || hasVerifiedQuorum, true
}

// swapProcesses pauses the active process at index, and resumes the former one.
func (s *modelState) swapProcesses(index int) {
	replica := &s.replicas[index]
	replica.active, replica.former = replica.former, replica.active
	s.mapRepliers(index, replierFormer, replierActive)
	for peer := range s.replicas {
		other := &s.replicas[peer]
		other.relations[index], other.formerRelations[index] = other.formerRelations[index], other.relations[index]
	}
}

// copyToFormerMachine leaves the active process at index, as it is now, on the former machine.
func (s *modelState) copyToFormerMachine(index int) {
	s.replicas[index].former = s.replicas[index].active
	s.mapRepliers(index, replierFormer, replierNone)
	for peer := range s.replicas {
		s.replicas[peer].formerRelations[index] = s.replicas[peer].relations[index]
	}
}

func (s *modelState) discardFormerProcess(index int) {
	s.replicas[index].former = modelProcess{}
	s.mapRepliers(index, replierActive, replierNone)
	for peer := range s.replicas {
		s.replicas[peer].formerRelations[index] = modelRelation{}
	}
}

// restartProcess starts a new process at index from the disk of the active one.
func (s *modelState) restartProcess(index int, keepsWatermark bool) {
	active := &s.replicas[index].active
	active.previousGenerations, active.overlappingGeneration = active.generations, 0
	s.mapRepliers(index, replierNone, replierFormer)
	switch {
	case active.status == modelSealed:
	case keepsWatermark && active.status == modelUnsealing: // Host.StoreSeal has kept the seal and the claim.
		active.isPolling, active.hasRecovered = false, false
		for peer := range s.replicas {
			relation := &s.replicas[peer].relations[index]
			*relation = modelRelation{isSealWitness: relation.isSealWitness}
		}
	case keepsWatermark && (active.status == modelVerified || active.status == modelUnconfirmed):
		active.status = modelUnconfirmed
		s.resetRelations(index)
	default:
		s.beginRecovery(index, active.generations[index])
	}
}

// visitFaults visits the states after the active process at index is stopped or paused.
func (m *generationModel) visitFaults(state modelState, index int, visit func(modelState)) {
	if first := int(state.disturbedCount); index >= first {
		if first == m.disturbedCount {
			return
		}
		state.replicas[first], state.replicas[index] = state.replicas[index], state.replicas[first]
		index = first
		state.disturbedCount++
	}
	isUnverified := func(replica modelReplica) bool { return !replica.active.isVerified() }
	if m.faultCount-int(state.remainingFaultCount) < m.sequentialFaultCount &&
		slices.ContainsFunc(state.replicas[:m.replicaCount], isUnverified) {
		return
	}
	state.remainingFaultCount--
	for peer := range m.replicaCount {
		replica := &state.replicas[index]
		for _, relation := range [...]*modelRelation{&replica.relations[peer], &replica.formerRelations[peer]} {
			if relation.role == rolePolled {
				relation.role = roleNone
			}
		}
	}
	visitIfPermitted := func(s modelState, kind modelFaultKind) {
		if m.faults != nil && m.faults[m.faultCount-int(s.remainingFaultCount)-1] != (modelFault{kind, index}) {
			return
		}
		faultyCount := 0
		for peer := range m.replicaCount {
			if s.replicas[peer].isFaulty {
				faultyCount++
			}
		}
		if faultyCount <= m.replicaCount-m.getMajority() {
			visit(s)
		}
	}
	m.visitMoves(&state, index, visitIfPermitted)
	m.visitSeals(&state, index, visitIfPermitted)
}

func (m *generationModel) visitMoves(state *modelState, index int, visit func(modelState, modelFaultKind)) {
	s := *state
	replica := &s.replicas[index]
	s.restartProcess(index, true)
	visit(s, faultRestart)
	for _, kind := range []modelFaultKind{faultMove, faultMoveEmpty} {
		s = *state
		if replica.active.status != modelRecovering || replica.active.isPolling {
			s.copyToFormerMachine(index)
		}
		if kind == faultMoveEmpty {
			replica.active, replica.isFaulty = modelProcess{}, true
		}
		if replica.active.status != modelFounding || !m.copyIsFounder {
			s.restartProcess(index, false)
		}
		visit(s, kind)
	}
	s = *state
	if replica.former.status != modelAbsent {
		s.swapProcesses(index)
		replica.isFaulty = true
		visit(s, faultResume)
		s.restartProcess(index, true)
		visit(s, faultReturn)
	}
	s = *state
	if former := &replica.former; m.canStopResumed() && former.isVerified() && !former.isSuperseded &&
		!former.isOutranked {
		s.swapProcesses(index)
		s.discardFormerProcess(index)
		replica.isFaulty = false
		visit(s, faultStopResumed)
	}
}

func (m *generationModel) visitSeals(state *modelState, index int, visit func(modelState, modelFaultKind)) {
	if state.replicas[index].active.status != modelVerified {
		return
	}
	for mask := range uint(1) << m.replicaCount {
		if mask>>index&1 != 0 || bits.OnesCount(mask) != m.getMajority()-1 {
			continue
		}
		s := *state
		if m.keepsWatermarkAtSeal {
			s.restartProcess(index, true)
			s.copyToFormerMachine(index)
		}
		s.mapRepliers(index, replierNone, replierFormer)
		active := &s.replicas[index].active
		active.status, active.sealedGeneration = modelSealed, active.generations[index]
		active.previousGenerations = active.generations
		for peer := range m.replicaCount {
			s.replicas[peer].relations[index].isSealWitness = mask>>peer&1 != 0
		}
		visit(s, faultSeal)
		s.copyToFormerMachine(index)
		visit(s, faultSealAndCopy)
	}
}
