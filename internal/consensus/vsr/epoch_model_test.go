package vsr

import (
	"cmp"
	"flag"
	"fmt"
	"hash/maphash"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// This is an exhaustive model of epoch.go: one change of the voters, and one op of the next epoch. Each quorum acts at
// one instant. generationModel has the races within a poll, which never spans two epochs: for it, a process that the
// change has not named is one that has moved.

var epochModelBounds = flag.String("epoch-model-bounds", "",
	"a space-separated list of PREVIOUS,NEXT,FAULTS for TestEpochModel, with binary masks of the voters")

// The logs of the model, in ascending order.
const (
	logBeforeChange = iota
	logWithChange
	logOfNextEpoch
)

// epochDisturbedCount bounds the replicas with faults.
const epochDisturbedCount = 2

type epochProcess struct {
	// status is modelAbsent, modelVerified, modelSealed or modelRecovering. A watermark acts like modelVerified.
	status     modelStatus
	epoch, log uint8
	// generations is indexed by the rank in epochModel.disturbed.
	generations [epochDisturbedCount]uint8
	witnesses   wire.MemberSet
}

type epochState struct {
	// former is paused on another machine, or is an old copy of the disk.
	active, former [wire.MaxReplicaCount]epochProcess
	// faulty has the replicas that have not been verified since they lost data.
	faulty                       wire.MemberSet
	named, highestGenerations    [epochDisturbedCount]uint8
	isProposed                   bool
	committedLog, usedFaultCount uint8
}

type epochWeakenings struct {
	keepsUnnamedVerified, keepsSeal, countsOtherEpochs, reportsEachRecovery, ignoresMissedChange bool
	growsBeforeAllRecord, recoversWithoutAllVoters                                               bool
}

type epochModel struct {
	memberships [2]wire.Membership
	disturbed   wire.MemberSet
	faultCount  int
	epochWeakenings

	seed      maphash.Seed
	visited   map[uint64]struct{}
	pending   []epochState
	violation string
}

// visit hashes every order of the undisturbed replicas with the same roles alike.
func (m *epochModel) visit(s epochState) {
	if int(s.usedFaultCount) == m.faultCount {
		clear(s.former[:]) // Only a fault activates them.
	}
	rest, hash := s, uint64(0)
	for index := range s.active {
		if !m.disturbed.Contains(index) {
			roles := m.memberships[0].Voters>>index&1 | m.memberships[1].Voters>>index&1<<1
			hash += maphash.Comparable(m.seed, s.active[index]) * (2*uint64(roles)<<32 + 1)
			rest.active[index] = epochProcess{}
		}
	}
	hash += maphash.Comparable(m.seed, rest)
	if _, exists := m.visited[hash]; !exists && m.isAssumed(&s) {
		m.visited[hash], m.pending = struct{}{}, append(m.pending, s)
	}
}

// isAssumed is the assumption of docs/reference/guarantees.md.
func (m *epochModel) isAssumed(s *epochState) bool {
	previous, next := &m.memberships[0], &m.memberships[1]
	var current wire.MemberSet
	for index := range (next.Voters &^ s.faulty).IterateSlots {
		if s.active[index].epoch == 1 || m.ignoresMissedChange || m.isGrowthFromFour() {
			current |= 1 << index
		}
	}
	hasGrown := s.committedLog == logOfNextEpoch && previous.HasAllVoters(next.Voters) && next.HasMajority(current)
	return (!s.isProposed || next.HasMajority(^s.faulty)) && (previous.HasMajority(^s.faulty) || hasGrown)
}

func (m *epochModel) isGrowthFromFour() bool {
	return m.memberships[0].Voters.GetCount() == 4 && m.memberships[1].Voters.GetCount() == 5
}

// proposeChange is Replica.PrepareMembership at index.
func (m *epochModel) proposeChange(s epochState, index int) {
	if voters := m.memberships[0].Voters; m.isGrowthFromFour() && !m.growsBeforeAllRecord {
		if _, isValid := m.exchangeMessages(&s, voters, 0); !isValid || voters&^s.findVerified() != 0 {
			return
		}
	}
	s.isProposed, s.named, s.active[index].log = true, s.active[index].generations, logWithChange
	m.visit(s)
}

// exchangeMessages merges the generations of set. It fails if set is of several epochs, or counts a superseded process.
func (m *epochModel) exchangeMessages(s *epochState, set wire.MemberSet, epoch uint8) (latestLog uint8, isValid bool) {
	var merged [epochDisturbedCount]uint8
	for index := range set.IterateSlots {
		for rank, generation := range s.active[index].generations {
			merged[rank] = max(merged[rank], generation)
		}
	}
	for index := range set.IterateSlots {
		process, rank := &s.active[index], m.disturbed.GetRank(index)
		isSuperseded := m.disturbed.Contains(index) && process.generations[rank] < merged[rank]
		if process.epoch != epoch && !m.countsOtherEpochs || isSuperseded && process.status == modelVerified {
			return 0, false
		} else if isSuperseded {
			process.status, process.witnesses = modelRecovering, 0
		}
		process.generations, latestLog = merged, max(latestLog, process.log)
	}
	return latestLog, true
}

func (s *epochState) findVerified() (set wire.MemberSet) {
	for index := range s.active {
		if s.active[index].status == modelVerified {
			set |= 1 << index
		}
	}
	return set
}

func iterateSubsets(set wire.MemberSet) func(func(wire.MemberSet) bool) {
	return func(yield func(wire.MemberSet) bool) {
		for subset := set; subset != 0 && yield(subset); {
			subset = (subset - 1) & set
		}
	}
}

func (m *epochModel) enterEpoch(s *epochState, index int) {
	process := &s.active[index]
	isUnnamed := m.disturbed.Contains(index) &&
		process.generations[m.disturbed.GetRank(index)] != s.named[m.disturbed.GetRank(index)]
	if isUnnamed && !m.keepsUnnamedVerified || process.status == modelSealed && !m.keepsSeal {
		process.status, process.witnesses = modelRecovering, 0
	}
	for rank, named := range s.named {
		process.generations[rank] = max(process.generations[rank], named)
	}
	process.epoch = 1
}

// visitCommits lets each majority start a view and commit the latest of its logs, or the op of the next epoch.
func (m *epochModel) visitCommits(state *epochState, epoch uint8) {
	membership := &m.memberships[epoch]
	for quorum := range iterateSubsets(membership.Voters & state.findVerified()) {
		s := *state
		latestLog, isValid := m.exchangeMessages(&s, quorum, epoch)
		switch {
		case !isValid || quorum.GetCount() != membership.GetMajority() || s.committedLog < epoch:
			continue
		case epoch == 0 && latestLog == logBeforeChange && s.committedLog > logBeforeChange:
			m.violation = "the previous epoch commits after its end"
		case epoch == 1 && latestLog < logOfNextEpoch && s.committedLog == logOfNextEpoch:
			m.violation = "the next epoch loses its op"
		case epoch == 0 && latestLog == logBeforeChange:
			m.visit(s)
			continue
		}
		s.committedLog = max(s.committedLog, logWithChange+epoch)
		for index := range quorum.IterateSlots {
			s.active[index].log = max(s.active[index].log, logWithChange+epoch)
		}
		m.visit(s)
	}
}

// visitRecoveries verifies the process at index, a voter or a learner, by each quorum of its epoch or by its seal.
func (m *epochModel) visitRecoveries(state *epochState, index int) {
	before, rank := &state.active[index], m.disturbed.GetRank(index)
	membership, verified := &m.memberships[before.epoch], state.findVerified()
	for peers := range iterateSubsets(membership.Voters &^ (1 << index)) {
		isSealAccepted := before.status == modelSealed && peers == before.witnesses && peers&^verified == 0
		for peer := range peers.IterateSlots {
			isSealAccepted = isSealAccepted && state.active[peer].generations[rank] <= before.generations[rank]
		}
		if !isSealAccepted && !membership.IntersectsEveryMajority(peers&verified) &&
			!membership.HasAllVoters(peers|1<<index) {
			continue
		}
		s := *state
		process := &s.active[index]
		s.highestGenerations[rank]++
		process.generations[rank] = s.highestGenerations[rank]
		if latestLog, isValid := m.exchangeMessages(&s, peers|1<<index, before.epoch); isValid {
			if !isSealAccepted && before.epoch == 0 && latestLog > logBeforeChange && m.isGrowthFromFour() &&
				!membership.HasAllVoters(peers|1<<index) && !m.recoversWithoutAllVoters {
				continue
			}
			if !isSealAccepted {
				process.log = latestLog
			}
			process.status, process.witnesses = modelVerified, 0
			m.visitVerified(s, index, latestLog)
		}
	}
}

// visitConfirmations lets each majority confirm the watermark of the process at index.
func (m *epochModel) visitConfirmations(state *epochState, index int) {
	epoch := state.active[index].epoch
	for quorum := range iterateSubsets(m.memberships[epoch].Voters & state.findVerified()) {
		s := *state
		latestLog, isValid := m.exchangeMessages(&s, quorum|1<<index, epoch)
		if isValid && quorum.GetCount() == m.memberships[epoch].GetMajority() {
			m.visitVerified(s, index, latestLog)
		}
	}
}

// visitVerified ends the fault at index if Replica.IsVerified.
func (m *epochModel) visitVerified(s epochState, index int, latestLog uint8) {
	if s.active[index].epoch == 1 || latestLog == logBeforeChange || m.reportsEachRecovery {
		s.faulty &^= 1 << index
	}
	m.visit(s)
}

func (m *epochModel) visitFaults(state epochState, index int) {
	state.usedFaultCount++
	active, former := state.active[index], state.former[index]
	visitProcesses := func(active, former epochProcess, isFaulty bool) {
		s := state
		s.active[index], s.former[index] = active, former
		if isFaulty {
			s.faulty |= 1 << index
		}
		m.visit(s)
	}
	reboot := func(process epochProcess) epochProcess {
		process.status, process.witnesses = modelRecovering, 0
		return process
	}
	visitProcesses(reboot(active), former, false)
	visitProcesses(reboot(active), active, false)
	visitProcesses(epochProcess{status: modelRecovering}, active, true) // A disk from before the change.
	if former.status != modelAbsent {
		visitProcesses(former, active, true)
		visitProcesses(reboot(former), active, true)
	}
	membership := &m.memberships[active.epoch]
	for witnesses := range iterateSubsets(membership.Voters &^ (1 << index)) {
		if active.status == modelVerified && membership.Voters.Contains(index) &&
			witnesses.GetCount() == membership.GetMajority()-1 {
			sealed := active
			sealed.status, sealed.witnesses = modelSealed, witnesses
			visitProcesses(sealed, sealed, false)
		}
	}
}

func (m *epochModel) visitSteps(state *epochState) {
	m.visitCommits(state, 0)
	m.visitCommits(state, 1)
	for index := range (m.memberships[0].Voters | m.memberships[1].Voters).IterateSlots {
		s := *state
		switch process := &s.active[index]; {
		case !s.isProposed && process.status == modelVerified && m.memberships[0].Voters.Contains(index):
			m.proposeChange(s, index)
		case s.committedLog >= logWithChange && process.epoch == 0:
			m.enterEpoch(&s, index)
		}
		m.visit(s)
		if state.active[index].status != modelVerified {
			m.visitRecoveries(state, index)
		} else if state.faulty.Contains(index) {
			m.visitConfirmations(state, index)
		}
		if m.disturbed.Contains(index) && int(state.usedFaultCount) < m.faultCount {
			m.visitFaults(*state, index)
		}
	}
}

// findViolation searches every state, or until the first violation.
func (m *epochModel) findViolation() string {
	var initial epochState
	for index := range (m.memberships[0].Voters | m.memberships[1].Voters).IterateSlots {
		initial.active[index].status = modelVerified
	}
	m.seed, m.visited, m.pending, m.violation = maphash.MakeSeed(), map[uint64]struct{}{}, []epochState{initial}, ""
	for len(m.pending) > 0 && m.violation == "" {
		state := m.pending[len(m.pending)-1]
		m.pending = m.pending[:len(m.pending)-1]
		m.visitSteps(&state)
	}
	return m.violation
}

func newEpochModel(previous, next, disturbed wire.MemberSet, faultCount int) *epochModel {
	return &epochModel{
		memberships: [2]wire.Membership{{Voters: previous}, {Voters: next}}, disturbed: disturbed,
		faultCount: faultCount,
	}
}

func TestEpochModel(t *testing.T) {
	table := cmp.Or(*epochModelBounds, "111,111,3 111,1111,2 1111,11111,2 1111,111,2 111,1110,2 111,111000,2")
	for bounds := range strings.FieldsSeq(table) {
		t.Run(bounds, func(t *testing.T) {
			t.Parallel()
			var voters [2]wire.MemberSet
			var faultCount int
			_, err := fmt.Sscanf(bounds, "%b,%b,%d", &voters[0], &voters[1], &faultCount)
			require.NoError(t, err)
			isSearched, stateCount := map[[2]int]bool{}, 0
			for disturbed := range iterateSubsets(voters[0] | voters[1]) {
				// Replicas with the same roles in both epochs are interchangeable.
				roles := [2]int{(disturbed &^ voters[0]).GetCount(), (disturbed &^ voters[1]).GetCount()}
				if disturbed.GetCount() != epochDisturbedCount || isSearched[roles] {
					continue
				}
				model := newEpochModel(voters[0], voters[1], disturbed, faultCount)
				if violation := model.findViolation(); violation != "" {
					t.Errorf("faults at %b: %s", disturbed, violation)
				}
				isSearched[roles], stateCount = true, stateCount+len(model.visited)
			}
			t.Logf("%d states", stateCount)
		})
	}
}

func TestEpochModelNeedsBothRulesOfTheGrowthToFive(t *testing.T) {
	for name, weakenings := range map[string]epochWeakenings{
		"both rules":             {},
		"an unrecorded recovery": {growsBeforeAllRecord: true},
		"a partial recovery":     {recoversWithoutAllVoters: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			model := newEpochModel(0b1111, 0b11111, 0b11, 3)
			model.epochWeakenings = weakenings
			if violation := model.findViolation(); (violation == "") != (weakenings == epochWeakenings{}) {
				t.Errorf("%d states have the violation %q, expected one only with a weakening", len(model.visited),
					violation)
			}
		})
	}
}

func TestEpochModelFindsTheViolationOfEachWeakening(t *testing.T) {
	for name, test := range map[string]struct {
		previous, next, disturbed wire.MemberSet
		weaken                    func(*epochModel)
	}{
		"a recovery of the previous epoch counts": {0b111, 0b11100, 0b100,
			func(m *epochModel) { m.keepsUnnamedVerified = true }},
		"a learner's recovery counts": {0b111, 0b111000, 0b1000, func(m *epochModel) { m.keepsUnnamedVerified = true }},
		"a seal outlasts its epoch":   {0b111, 0b11111, 0b1, func(m *epochModel) { m.keepsSeal = true }},
		"a quorum spans two epochs":   {0b111, 0b1110, 0b10, func(m *epochModel) { m.countsOtherEpochs = true }},
		"a recovery in an ended epoch repairs the disk": {0b111, 0b1110, 0b1100,
			func(m *epochModel) { m.reportsEachRecovery = true }},
		"a voter misses the growth": {0b111, 0b11111, 0b11, func(m *epochModel) { m.ignoresMissedChange = true }},
	} {
		model := newEpochModel(test.previous, test.next, test.disturbed, 2)
		if violation := model.findViolation(); violation != "" {
			t.Errorf("%s: without the weakening %s", name, violation)
		}
		if test.weaken(model); model.findViolation() == "" {
			t.Errorf("%s: %d states have no violation, expected one", name, len(model.visited))
		}
	}
}
