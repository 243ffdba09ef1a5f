package eventview

import "github.com/palomar-seats/packlog/reservation"

// IsUrgent reports whether a request loses seats if it is delayed: it confirms or extends holds, and begins none.
// Queues reserve capacity for such requests.
func IsUrgent(events []reservation.Event) (isUrgent bool) {
	for index := range events {
		switch events[index].Operation.GetSeatOperation() {
		case reservation.OperationHold, reservation.OperationHoldBestAvailable, reservation.OperationHoldInShow:
			return false
		case reservation.OperationConfirm, reservation.OperationExtend:
			isUrgent = true
		default:
		}
	}
	return isUrgent
}
