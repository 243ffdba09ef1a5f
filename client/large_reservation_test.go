package client_test

import (
	"context"
	"sync"
	"testing"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/testsupport/fakecluster"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

// reorderingSubmitter has a reservation of seats 0 to 127. Before each of its next reorderCount requests it holds one
// half again, so that the request finds seats of the lower half.
type reorderingSubmitter struct {
	mutex        sync.Mutex
	cluster      *fakecluster.Cluster
	id           reservation.ID
	reorderCount int
}

func (s *reorderingSubmitter) executeEvents(events ...reservation.Event) []reservation.Result {
	batch := multibatch.Batch{Kind: multibatch.KindQuery, Events: eventview.ViewEventBytes(events)}
	return eventview.ViewResults(s.cluster.Execute(batch).Results)
}

func (s *reorderingSubmitter) renewHold(firstSeat uint32) {
	seats := reservation.Seats{Show: fakecluster.Show, Seat: firstSeat, Quantity: 64}
	s.executeEvents(fakecluster.BuildHoldMove(s.id, seats, seats)...)
}

func (s *reorderingSubmitter) Submit(_ context.Context, events ...reservation.Event) ([]reservation.Result, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.reorderCount > 0 {
		s.reorderCount--
		s.renewHold(64 - events[0].Value)
	}
	return s.executeEvents(events...), nil
}

func TestLargeReservationIsReadFromOneState(t *testing.T) {
	submitter := &reorderingSubmitter{cluster: fakecluster.New(t), id: reservation.ID{1}, reorderCount: 21}
	submitter.renewHold(0)
	seats, err := client.NewOperations(submitter).GetReservation(t.Context(), submitter.id)
	require.NoError(t, err)
	isListed := map[uint32]bool{}
	for _, seat := range seats {
		isListed[seat.Seat] = true
	}
	if len(seats) != 128 || len(isListed) != 128 {
		t.Errorf("the reservation lists %d seats, %d of them distinct, expected 128", len(seats), len(isListed))
	}
}
