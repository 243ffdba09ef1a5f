package vsr

import (
	"bytes"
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

// This is an exhaustive model of generation.go. The property: no watermark is confirmed after its
// replica has been verified on another machine. journal/114-generations-review.md lists what it omits.

var modelBounds = flag.String("model-bounds", "", "REPLICAS,FAULTS,DISTURBED for TestGenerationModel, instead of its own table")

type modelStatus uint8

const (
	modelVerified modelStatus = iota
	modelUnconfirmed
	modelRecovering
	modelDeferred // verified, without a watermark
)

// modelRole is the part of a peer in one replica's poll.
type modelRole uint8

const (
	roleNone    modelRole = iota
	roleWitness           // Its present incarnation may reply.
	roleUnverifiedReply
	roleVerifiedReply
)

// modelDisk is a data directory on one machine. Only the order of generations matters, so they are
// renumbered 0, 2, 4 and so on after each step.
type modelDisk struct {
	generations  [wire.MaxReplicaCount]uint8
	hasWatermark bool
	// isSuperseded says that the replica has been verified elsewhere since it left this disk.
	isSuperseded bool
}

type modelReplica struct {
	disk, formerDisk    modelDisk
	status              modelStatus
	isFaulty, isPolling bool
	// roles[i] is this replica's role in the poll of replica i.
	roles [wire.MaxReplicaCount]modelRole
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

	isOneConfirmationShort, countsSupersededPeers, pollsAllPeers, defersNoWatermark bool
}

func (m *generationModel) getMajority() int { return m.replicaCount/2 + 1 }

func (s *modelState) closePoll(index int) {
	s.replicas[index].isPolling = false
	for peer := range s.replicas {
		s.replicas[peer].roles[index] = roleNone
	}
}

// claimGeneration draws the worst random bits: the claim is below every other generation above previous.
func (s *modelState) claimGeneration(index int, previous uint8) {
	s.replicas[index].disk.generations[index] = previous + 1
	s.closePoll(index)
}

// deliverMessage is mergeGenerations, and the sync that precedes the receiver's next message.
func (m *generationModel) deliverMessage(s *modelState, from, to int) {
	receiver := &s.replicas[to]
	for index, generation := range s.replicas[from].disk.generations {
		switch role := &s.replicas[index].roles[to]; {
		case generation <= receiver.disk.generations[index]:
		case index != to:
			receiver.disk.generations[index] = generation
			if !m.countsSupersededPeers && (receiver.status == modelDeferred || receiver.status == modelUnconfirmed && *role == roleUnverifiedReply) {
				*role = roleNone // isLatestGeneration
			}
		case receiver.status == modelUnconfirmed || receiver.status == modelRecovering:
			receiver.status, receiver.disk.hasWatermark, receiver.disk.isSuperseded = modelRecovering, false, false
			s.claimGeneration(to, generation)
		default:
			if !m.defersNoWatermark {
				receiver.status, receiver.disk.hasWatermark = modelDeferred, false
			}
			s.claimGeneration(to, generation)
		}
	}
}

// exchangeMessages is a round trip from the replica at index. It reports whether its generation stands.
func (m *generationModel) exchangeMessages(s *modelState, index, peer int) bool {
	generation := s.replicas[index].disk.generations[index]
	m.deliverMessage(s, index, peer)
	m.deliverMessage(s, peer, index)
	return s.replicas[index].disk.generations[index] == generation
}

// visitProtocolSteps visits the states after one message or round trip between index and peer.
func (m *generationModel) visitProtocolSteps(state *modelState, index, peer int, visit func(*modelState)) {
	s := *state
	replica, other := &s.replicas[index], &s.replicas[peer]
	if replica.status == modelVerified {
		if other.disk.generations[index] > replica.disk.generations[index] {
			m.deliverMessage(&s, peer, index)
			visit(&s)
		}
		return
	}
	isVerified := other.status == modelVerified || other.status == modelDeferred
	if replica.status != modelUnconfirmed && !replica.isPolling {
		m.deliverMessage(&s, index, peer)
		visit(&s)
		if m.exchangeMessages(&s, index, peer) {
			if replica.status == modelRecovering {
				other.roles[index] = roleWitness
			} else if isVerified && other.status != modelRecovering {
				other.roles[index] = roleVerifiedReply // createDeferredWatermark needs no poll.
			}
		}
		visit(&s)
		s = *state
	}
	if replica.status == modelDeferred {
		return
	}
	// The latest instant for the nonce is just before the first reply.
	if !replica.isPolling && (replica.status == modelUnconfirmed || m.pollsAllPeers) {
		for member := range m.replicaCount {
			if member != index {
				s.replicas[member].roles[index] = roleWitness
			}
		}
	}
	if replica.isPolling = true; other.roles[index] != roleWitness {
		return
	}
	if m.exchangeMessages(&s, index, peer) {
		switch {
		case isVerified:
			other.roles[index] = roleVerifiedReply
		case replica.status == modelRecovering || other.disk.hasWatermark:
			other.roles[index] = roleUnverifiedReply
		}
	}
	visit(&s)
}

func (m *generationModel) hasQuorum(s *modelState, index int) bool {
	var counts [roleVerifiedReply + 1]int
	for peer := range m.replicaCount {
		counts[s.replicas[peer].roles[index]]++
	}
	replyCount := counts[roleUnverifiedReply] + counts[roleVerifiedReply]
	switch {
	case s.replicas[index].status == modelRecovering:
		return replyCount == m.replicaCount-1 || counts[roleVerifiedReply] > m.replicaCount-m.getMajority()
	case m.isOneConfirmationShort:
		replyCount++
	}
	return 1+replyCount >= m.getMajority()
}

// visitFaults visits the states after the replica at index restarts on a new machine with its own or
// an empty disk, or on its former machine. A reboot or an erasure is a move without a return.
func (m *generationModel) visitFaults(state modelState, index int, visit func(*modelState)) {
	if first := int(state.disturbedCount); index >= first {
		if first == m.disturbedCount {
			return
		}
		state.replicas[first], state.replicas[index] = state.replicas[index], state.replicas[first]
		index = first
		state.disturbedCount++
	}
	state.remainingFaultCount--
	state.closePoll(index)
	previous := state.replicas[index]
	for kind, disk := range []modelDisk{{generations: previous.disk.generations}, {}, previous.formerDisk} {
		s := state
		replica := &s.replicas[index]
		replica.disk, replica.status, replica.isFaulty = disk, modelUnconfirmed, previous.isFaulty || kind > 0
		if disk.hasWatermark {
			replica.formerDisk = modelDisk{}
		} else {
			replica.status = modelRecovering
			s.claimGeneration(index, disk.generations[index])
		}
		if previous.disk.hasWatermark {
			replica.formerDisk = previous.disk
		}
		faultyCount := 0
		for peer := range m.replicaCount {
			if replica.roles[peer] == roleWitness {
				replica.roles[peer] = roleNone
			}
			if s.replicas[peer].isFaulty {
				faultyCount++
			}
		}
		if faultyCount <= m.replicaCount-m.getMajority() {
			visit(&s)
		}
	}
}

// canReachViolation reports whether the remaining faults suffice for a move and a return.
func (s *modelState) canReachViolation() bool {
	return s.remainingFaultCount >= 2 || slices.ContainsFunc(s.replicas[:], func(replica modelReplica) bool {
		return replica.disk.isSuperseded || s.remainingFaultCount == 1 && replica.formerDisk.hasWatermark
	})
}

// normalizeState renumbers the generations and sorts the interchangeable replicas.
func (m *generationModel) normalizeState(s *modelState) {
	replicas := s.replicas[:m.replicaCount]
	for column := range s.disturbedCount {
		usedMask := uint64(1)
		for index := range replicas {
			usedMask |= 1<<replicas[index].disk.generations[column] | 1<<replicas[index].formerDisk.generations[column]
		}
		for index := range replicas {
			for _, generation := range [...]*uint8{&replicas[index].disk.generations[column], &replicas[index].formerDisk.generations[column]} {
				*generation = 2 * uint8(bits.OnesCount64(usedMask&(1<<*generation-1)))
			}
		}
	}
	slices.SortFunc(replicas[s.disturbedCount:], func(a, b modelReplica) int {
		return cmp.Or(bytes.Compare(a.disk.generations[:], b.disk.generations[:]), slices.Compare(a.roles[:], b.roles[:]))
	})
}

// findViolation searches every state, depth first. A replica is verified as soon as it has its quorum.
func (m *generationModel) findViolation() (isViolated bool, stateCount int) {
	visited, seed := map[uint64]struct{}{}, maphash.MakeSeed()
	var pending []modelState
	visit := func(state *modelState) {
		s := *state
		for index := range m.replicaCount {
			if replica := &s.replicas[index]; replica.status != modelVerified && m.hasQuorum(&s, index) {
				isViolated = isViolated || replica.disk.isSuperseded
				replica.status, replica.isFaulty, replica.disk.hasWatermark = modelVerified, false, true
				replica.formerDisk.isSuperseded = replica.formerDisk.hasWatermark
				s.closePoll(index)
			}
		}
		if !s.canReachViolation() {
			return
		}
		m.normalizeState(&s)
		hash := maphash.Comparable(seed, s)
		if _, exists := visited[hash]; !exists {
			visited[hash], pending = struct{}{}, append(pending, s)
		}
	}
	initial := modelState{remainingFaultCount: uint8(m.faultCount)}
	for index := range m.replicaCount {
		initial.replicas[index].disk.hasWatermark = true
	}
	for visit(&initial); len(pending) > 0 && !isViolated; {
		state := pending[len(pending)-1]
		pending = pending[:len(pending)-1]
		for index := range m.replicaCount {
			if state.remainingFaultCount > 0 {
				m.visitFaults(state, index, visit)
			}
			for peer := range m.replicaCount {
				if peer != index {
					m.visitProtocolSteps(&state, index, peer, visit)
				}
			}
		}
	}
	return isViolated, len(visited)
}

func TestGenerationModel(t *testing.T) {
	table := []string{"3,4,3", "4,4,2", "5,3,3", "6,3,3"}
	if *modelBounds != "" {
		table = []string{*modelBounds}
	}
	for _, bounds := range table {
		t.Run(bounds, func(t *testing.T) {
			t.Parallel()
			var model generationModel
			_, err := fmt.Sscanf(bounds, "%d,%d,%d", &model.replicaCount, &model.faultCount, &model.disturbedCount)
			require.NoError(t, err)
			isViolated, stateCount := model.findViolation()
			if t.Logf("%d states", stateCount); isViolated {
				t.Error("a superseded watermark is confirmed")
			}
		})
	}
}

func TestGenerationModelFindsTheViolationOfEachWeakening(t *testing.T) {
	for name, model := range map[string]generationModel{
		"one confirmation fewer":           {replicaCount: 3, faultCount: 2, disturbedCount: 1, isOneConfirmationShort: true},
		"poll before the claim is synced":  {replicaCount: 5, faultCount: 3, disturbedCount: 2, pollsAllPeers: true},
		"new generation without witnesses": {replicaCount: 5, faultCount: 4, disturbedCount: 1, defersNoWatermark: true},
		"superseded peer confirms":         {replicaCount: 5, faultCount: 4, disturbedCount: 2, countsSupersededPeers: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if isViolated, stateCount := model.findViolation(); !isViolated {
				t.Errorf("%d states have no violation, expected one", stateCount)
			}
		})
	}
}
