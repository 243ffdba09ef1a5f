package eventview

import "github.com/palomar-seats/packlog/reservation"

// DecodeLabel returns the label in the first reservation.LabelPartCount results, or the zero label and the status of
// a rejected part. The parts may come from separate requests, between which the label was set or its seat removed.
func DecodeLabel(results []reservation.Result) (reservation.Label, reservation.Status) {
	for _, part := range results[:reservation.LabelPartCount] {
		if !part.Status.IsSuccess() {
			return reservation.Label{}, part.Status
		}
	}
	return reservation.JoinLabel(results), reservation.StatusOK
}
