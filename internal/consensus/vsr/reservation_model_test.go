package vsr

import (
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// This is an exhaustive model of reservation.go. The processes of one replica run in turn, each with an empty disk and
// any clock. The messages of the stopped ones may arrive at any time. The generation model covers the fencing, for
// any order of the claims.

const (
	modelProcessCount = 3
	// maxModelNumber bounds the generations, of which each is drawn at most once.
	maxModelNumber = 4
)

type reservationModel struct {
	peerCount, quorum int
	// The weakenings: a peer forgets a reservation at a restart, or a higher one counts for the process's own.
	isVolatile, countsHigherReservation bool
}

type reservationState struct {
	// highest is the maximum of each peer's reservation and generation for the replica.
	highest [wire.MaxReplicaCount - 1]uint8
	// drawnMask has a bit for each number that has been announced.
	drawnMask    uint8
	highestClaim uint8
	processCount uint8
	reserved     uint8
	recordedMask wire.MemberSet
}

// visitSuccessors reports whether the running process can claim a number below the claim of a stopped one.
func (m reservationModel) visitSuccessors(s reservationState, visit func(reservationState)) (isViolated bool) {
	for number := uint8(1); number <= maxModelNumber; number++ {
		if next := s; number > s.reserved && s.drawnMask>>number&1 == 0 {
			next.reserved, next.recordedMask, next.drawnMask = number, 0, s.drawnMask|1<<number
			visit(next)
		}
		for peer := range m.peerCount {
			if next := s; s.drawnMask>>number&1 != 0 {
				next.highest[peer] = max(s.highest[peer], number)
				visit(next)
			}
		}
	}
	for peer := range m.peerCount {
		if next := s; s.reserved > 0 &&
			(s.highest[peer] == s.reserved || m.countsHigherReservation && s.highest[peer] > s.reserved) {
			next.recordedMask |= 1 << peer
			visit(next)
		}
		if next := s; m.isVolatile {
			next.highest[peer] = 0
			visit(next)
		}
	}
	stopped := s
	stopped.processCount, stopped.reserved, stopped.recordedMask = s.processCount+1, 0, 0
	canClaim := s.recordedMask.GetCount() >= m.quorum
	if stopped.processCount < modelProcessCount {
		visit(stopped)
		if canClaim {
			stopped.highestClaim = s.reserved
			visit(stopped)
		}
	}
	return canClaim && s.reserved < s.highestClaim
}

func (m reservationModel) hasViolation() bool {
	pending, visited := []reservationState{{}}, map[reservationState]bool{}
	for len(pending) > 0 {
		state := pending[len(pending)-1]
		pending = pending[:len(pending)-1]
		if m.visitSuccessors(state, func(next reservationState) {
			if !visited[next] {
				visited[next], pending = true, append(pending, next)
			}
		}) {
			return true
		}
	}
	return false
}

func TestReservationModelOrdersTheClaimsAndRefutesEachWeakening(t *testing.T) {
	t.Parallel()
	for voterCount := 3; voterCount <= wire.MaxReplicaCount; voterCount++ {
		membership := wire.NewMembership(voterCount)
		peerCount, quorum := voterCount-1, membership.GetMinority()+1
		for model, expected := range map[reservationModel]bool{
			{peerCount: peerCount, quorum: quorum}:                                false,
			{peerCount: peerCount, quorum: quorum - 1}:                            true,
			{peerCount: peerCount, quorum: quorum, isVolatile: true}:              true,
			{peerCount: peerCount, quorum: quorum, countsHigherReservation: true}: true,
		} {
			if actual := model.hasViolation(); actual != expected {
				t.Errorf("hasViolation is %t for %+v, expected %t", actual, model, expected)
			}
		}
	}
}
