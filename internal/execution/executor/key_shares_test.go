package executor_test

import (
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/reservation"
)

func TestFloodOfKeyedConfirmsRefusesNoWriteOfAnotherCredential(t *testing.T) {
	f := newReserveFixture(t)
	f.requireSuccess(newKeyedHold("hold", 1, 2))
	f.requireSuccess(newKeyedHold("other hold", 0, 1))
	f.floodWithKeys("repeated confirms", reservation.NewConfirm(newSeat(0), reservation.ID{1}))
	for _, batch := range []multibatch.Batch{
		newKeyedEvents("confirm", reservation.NewConfirm(newSeat(1), reservation.ID{2})), newKeyedHold("later", 2, 3),
	} {
		f.requireStatus(batch, multibatch.StatusTableFull)
		batch.Actor = 2
		f.requireDuplicate(batch, f.requireSuccess(batch))
	}
}

func TestKeyLimitOfACredentialRefusesOnlyNewKeys(t *testing.T) {
	f := newReserveFixture(t)
	first, second := newKeyedHold("first", 0, 1), newKeyedHold("second", 1, 2)
	first.Actor, first.Limits.MaxEntryCount = 7, 1
	second.Actor, second.Limits = first.Actor, first.Limits
	reply := f.requireSuccess(first)
	f.requireStatus(second, multibatch.StatusActorLimit)
	f.requireDuplicate(first, reply)
	f.advanceTime(2 * newSmallLimits().KeyWindow)
	f.requireSuccess(second)
}
