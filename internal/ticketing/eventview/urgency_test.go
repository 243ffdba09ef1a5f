package eventview

import (
	"testing"

	"github.com/palomar-seats/packlog/reservation"
)

func TestWholeReservationHasTheUrgencyOfItsSeats(t *testing.T) {
	for operation, expected := range map[reservation.Operation]bool{
		reservation.OperationConfirmReservation: true,
		reservation.OperationExtendReservation:  true,
		reservation.OperationReleaseReservation: true,
		reservation.OperationRefundReservation:  false,
	} {
		if isUrgent := IsUrgent([]reservation.Event{{Operation: operation}}); isUrgent != expected {
			t.Errorf("IsUrgent is %t for %v, expected %t", isUrgent, operation, expected)
		}
	}
}
