package httpapi

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/gateway"
	"github.com/palomar-seats/packlog/internal/ticketing/jsonapi"
	"github.com/palomar-seats/packlog/reservation"
)

const (
	outcomeNotApplied = "not_applied"
	outcomeUnknown    = "unknown"
)

var (
	jsonContentType = []string{"application/json"}
	// noStore keeps a cache from answering a linearizable read with an earlier state.
	noStore = []string{"no-store"}
)

// statusBody is a response body with its own status code.
type statusBody struct {
	statusCode int
	body       any
}

// apiError is the body of every response that has no result.
type apiError struct {
	statusCode int

	Code    string `json:"error"`
	Message string `json:"message"`
	// Outcome describes this attempt only, not earlier ones with the same Idempotency-Key.
	Outcome string `json:"outcome"`
}

func (e *apiError) Error() string { return e.Message }

func newAPIError(statusCode int, code, format string, arguments ...any) *apiError {
	return &apiError{statusCode: statusCode, Code: code, Message: fmt.Sprintf(format, arguments...),
		Outcome: outcomeNotApplied}
}

func convertError(err error) *apiError {
	if converted, ok := errors.AsType[*apiError](err); ok {
		return converted
	}
	statusCode, code := http.StatusServiceUnavailable, "unavailable"
	_, isInputError := errors.AsType[*jsonapi.InputError](err)
	switch status := client.GetRejectionStatus(err); {
	case isInputError:
		statusCode, code = http.StatusBadRequest, "invalid_request"
	case status != 0:
		statusCode, code = getStatusCode(status), status.String()
	case errors.Is(err, errKeyConflict):
		statusCode, code = http.StatusUnprocessableEntity, "idempotency_key_conflict"
	case errors.Is(err, client.ErrSnapshotInterrupted):
		statusCode, code = http.StatusGone, "snapshot_interrupted"
	case errors.Is(err, client.ErrOffsetNotRetained):
		statusCode, code = http.StatusGone, "offset_not_retained"
	case errors.Is(err, gateway.ErrOverloaded):
		code = "overloaded"
	case errors.Is(err, context.DeadlineExceeded):
		statusCode, code = http.StatusGatewayTimeout, "timeout"
	}
	converted := newAPIError(statusCode, code, "%v", err)
	if errors.Is(err, client.ErrOutcomeUnknown) {
		converted.Outcome = outcomeUnknown
		converted.Message += "; repeat the request, with the same Idempotency-Key if it had one"
	}
	return converted
}

// getStatusCode maps the status of an event to an HTTP status code.
func getStatusCode(status reservation.Status) int {
	switch {
	case status.IsSuccess():
		return http.StatusOK
	case status == reservation.StatusShowNotFound, status == reservation.StatusSectionNotFound,
		status == reservation.StatusSeatNotFound, status == reservation.StatusLabelNotFound,
		status == reservation.StatusReservationNotFound, status == reservation.StatusClassNotFound:
		return http.StatusNotFound
	case status.IsValidationError():
		return http.StatusBadRequest
	default:
		return http.StatusConflict
	}
}

func writeResponse(writer http.ResponseWriter, body any, err error) {
	statusCode := http.StatusOK
	if err != nil {
		converted := convertError(err)
		statusCode, body = converted.statusCode, converted
	} else if withStatus, ok := body.(statusBody); ok {
		statusCode, body = withStatus.statusCode, withStatus.body
	}
	writer.Header()["Content-Type"] = jsonContentType
	writer.Header()["Cache-Control"] = noStore
	if statusCode >= http.StatusInternalServerError {
		writer.Header().Set("Retry-After", "1")
	}
	writer.WriteHeader(statusCode)
	encoder := json.NewEncoder(writer)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(body) // The bodies always encode, so an error means that the caller has left.
}
