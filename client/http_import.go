package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/historyheader"
	"github.com/palomar-seats/packlog/reservation"
)

// importTimeout exceeds the 5 minutes after which a node ends an import.
const importTimeout = 6 * time.Minute

// ErrBlockConflict means that an import is complete, except that some seats contradict the column blocked.
var ErrBlockConflict = errors.New("some seats contradict the manifest's column blocked; the report counts them")

// ErrValueConflict means that an import is complete, except that the show keeps capacities, classes or rankings that
// differ from the manifest. The error names them. The parameter "overwrite" replaces them.
var ErrValueConflict = errors.New("the show keeps values that differ from the manifest")

// ImportManifest loads a CSV manifest into a show. It needs the admin role and is safe to repeat. parameters are
// those of POST /v1/shows/{show}/manifest, such as "paused". The report is nil in a dry run, and with any error but
// [ErrBlockConflict] and [ErrValueConflict]. A dry run returns the latter if the import would have a conflict.
// After an error that another node might not return, the next call of the client uses another node.
func (c *HTTPClient) ImportManifest(
	ctx context.Context, show uint32, manifest io.Reader, parameters url.Values,
) (*reservation.ImportReport, error) {
	ctx, cancel := context.WithTimeout(ctx, importTimeout)
	defer cancel()
	addresses, index := c.selectAddress()
	address, path := addresses[index], fmt.Sprintf("/v1/shows/%d/manifest?%s", show, parameters.Encode())
	var response struct {
		Report    *reservation.ImportReport
		Conflicts json.RawMessage
		Outcome   string
	}
	statusCode, body, err := c.sendRequest(ctx, http.MethodPost, address+path, manifest)
	decodeError := json.Unmarshal(body, &response)
	isFinal := false
	switch {
	case err != nil:
	case statusCode == http.StatusOK && decodeError == nil:
		c.refreshGateways(ctx, address)
		if response.Conflicts != nil {
			return nil, &RequestError{Cause: fmt.Errorf("%w: %s", ErrValueConflict, response.Conflicts)}
		}
		return response.Report, nil
	case statusCode == http.StatusConflict && response.Report != nil:
		if response.Report.BlockConflictCount+response.Report.TakenBlockedSeatCount > 0 {
			err = ErrBlockConflict
		}
		if response.Report.ValueConflictCount > 0 {
			err = errors.Join(err, fmt.Errorf("%w: %s", ErrValueConflict, response.Conflicts))
		}
		return response.Report, &RequestError{IsOutcomeUnknown: true, Cause: err}
	default:
		isFinal, err = convertHTTPError(address, statusCode, body)
	}
	if !isFinal {
		c.addressIndex.Store(int64((index + 1) % len(addresses)))
	}
	if historyheader.IsRefusal(err) { // A read of any route moves to another history if no node serves the current one.
		_, _ = c.GetShowJSON(ctx, show)
	}
	isOutcomeUnknown := response.Outcome != "not_applied" && !historyheader.IsRefusal(err)
	if isOutcomeUnknown && GetRejectionStatus(err) != 0 {
		err = partialRejectionError{err}
	}
	return nil, &RequestError{IsOutcomeUnknown: isOutcomeUnknown, Cause: err}
}

// partialRejectionError is the rejection of one of several requests. It keeps the status for GetRejectionStatus, but
// does not match ErrNotApplied.
type partialRejectionError struct{ error }

func (e partialRejectionError) As(target any) bool { return errors.As(e.error, target) }
