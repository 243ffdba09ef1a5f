package httpapi

import (
	"net/http"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/node/httpjson"
	"github.com/palomar-seats/packlog/reservation"
)

// getStatusCode maps the status of an event to an HTTP status code.
func getStatusCode(status reservation.Status) int {
	switch {
	case status.IsSuccess(), status == reservation.StatusAlreadyApplied:
		return http.StatusOK
	case status == reservation.StatusShowNotFound, status == reservation.StatusSectionNotFound,
		status == reservation.StatusSeatNotFound, status == reservation.StatusLabelNotFound,
		status == reservation.StatusReservationNotFound, status == reservation.StatusClassNotFound:
		return http.StatusNotFound
	case status == reservation.StatusHeldSeatLimitExceeded:
		return http.StatusTooManyRequests
	case status.IsValidationError():
		return http.StatusBadRequest
	default:
		return http.StatusConflict
	}
}

// convertRejection gives a *client.RejectionError the status code and the name of its status. Other errors pass.
func convertRejection(err error) error {
	if status := client.GetRejectionStatus(err); status != 0 && !httpjson.IsInputError(err) {
		return httpjson.NewError(getStatusCode(status), status.String(), "%v", err)
	}
	return err
}
