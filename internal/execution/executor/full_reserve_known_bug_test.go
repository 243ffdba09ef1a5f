package executor_test

import (
	"errors"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/reservation"
)

func TestKnownBugFloodOfKeyedConfirmsRefusesAnotherConfirm(t *testing.T) {
	f := newReserveFixture(t)
	f.requireSuccess(newKeyedHold("hold", 1, 2))
	f.requireSuccess(newKeyedHold("other hold", 0, 1))
	f.floodWithKeys("repeated confirms", reservation.NewConfirm(newSeat(0), reservation.ID{1}))
	confirm := newKeyedEvents("confirm", reservation.NewConfirm(newSeat(1), reservation.ID{2}))
	var violation error
	if f.executeBatches(confirm)[0].Status == multibatch.StatusTableFull {
		violation = errors.New("a keyed confirm is refused after another credential has filled critical_key_bytes")
	}
	knownbug.ExpectFailure(t, violation)
}
