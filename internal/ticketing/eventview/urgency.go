package eventview

import "github.com/palomar-seats/packlog/reservation"

// IsUrgent reports whether a request confirms, extends or releases holds, and begins none. An overload serves such
// requests first.
func IsUrgent(events []reservation.Event) (changesHold bool) {
	for index := range events {
		if events[index].Operation.IsHold() {
			return false
		}
		operation := events[index].Operation.GetSeatOperation()
		changesHold = changesHold || operation == reservation.OperationConfirm ||
			operation == reservation.OperationExtend || operation == reservation.OperationRelease
	}
	return changesHold
}

// IsLookup reports whether a request only reads. An overload refuses such requests first.
func IsLookup(events []reservation.Event) bool {
	for index := range events {
		if !events[index].Operation.IsReadOnly() {
			return false
		}
	}
	return true
}

// SharesReservation reports whether the events of two requests name the same reservation, also as a transfer's target.
func SharesReservation(firstBytes, secondBytes []byte) bool {
	first, second := ViewEvents(firstBytes), ViewEvents(secondBytes)
	for index := range second {
		if namesReservation(first, second[index].ReservationID) ||
			namesReservation(first, second[index].TargetReservationID) {
			return true
		}
	}
	return false
}

func namesReservation(events []reservation.Event, id reservation.ID) bool {
	if id == (reservation.ID{}) {
		return false
	}
	for index := range events {
		if events[index].ReservationID == id || events[index].TargetReservationID == id {
			return true
		}
	}
	return false
}
