package httpapi

import (
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/node/httpjson"
	"github.com/palomar-seats/packlog/internal/node/httpserver"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/internal/ticketing/jsonapi"
	"github.com/palomar-seats/packlog/internal/ticketing/seatimport"
	"github.com/palomar-seats/packlog/reservation"
)

const (
	// importTimeout bounds the upload and the requests of one import together.
	importTimeout   = 5 * time.Minute
	maxManifestSize = 64 << 20
	// maxManifestSeatCount bounds the memory of an import in the node's process, at about 350 bytes per seat.
	maxManifestSeatCount = 1 << 20
)

var importParameters = []string{
	"dry_run", "paused", "unblock", "literal_labels", "customer_limit", "hold_limit_seconds", "encoding", "columns",
	"overwrite", "odd_even_up_to", "allow_anonymous",
}

// apiImport is the response to an import.
type apiImport struct {
	Sections       []seatimport.SectionSummary `json:"sections"`
	IgnoredColumns []string                    `json:"ignored_columns,omitempty"`
	// InferredAisleCount counts the jumps in seat names that are read as aisles.
	InferredAisleCount int `json:"inferred_aisle_count"`
	// Conflicts has the values that the show keeps, or in a dry run would keep.
	Conflicts []seatimport.Conflict `json:"conflicts,omitempty"`
	// Report is absent in a dry run.
	Report *reservation.ImportReport `json:"report,omitempty"`
}

type importQuery struct {
	parseOptions  seatimport.ParseOptions
	importOptions seatimport.ImportOptions
	isDryRun      bool
	key           importKey
}

func parseImportQuery(request *http.Request) (parsed importQuery, err error) {
	selector, query, err := parseSelector(request, importParameters...)
	if err != nil {
		return parsed, err
	}
	failures, options := []error{httpjson.CheckNoEmptyValue(query)}, &parsed.importOptions
	options.Show, parsed.parseOptions.Encoding = *selector.Show, query.Get("encoding")
	parsed.parseOptions.MaxSeatCount = maxManifestSeatCount
	for name, target := range map[string]*bool{
		"dry_run": &parsed.isDryRun, "paused": &options.IsPaused, "unblock": &options.Unblocks,
		"literal_labels": &parsed.parseOptions.HasLiteralLabels, "overwrite": &options.Overwrites,
	} {
		*target, err = httpjson.ParseBool(query, name, false)
		failures = append(failures, err)
	}
	var maxOddEvenNumber *uint32
	for name, target := range map[string]**uint32{
		"customer_limit": &options.CustomerLimit, "hold_limit_seconds": &options.HoldLimitSeconds,
		"odd_even_up_to": &maxOddEvenNumber,
	} {
		*target, err = parseNumber(name, query.Get(name), nil)
		failures = append(failures, err)
	}
	if maxOddEvenNumber != nil {
		parsed.parseOptions.MaxOddEvenNumber = *maxOddEvenNumber
	}
	if query.Has("allow_anonymous") {
		isAllowed, err := httpjson.ParseBool(query, "allow_anonymous", false)
		if options.AllowsAnonymous = &isAllowed; err == nil && options.CustomerLimit == nil {
			err = jsonapi.NewInputError("allow_anonymous needs customer_limit")
		}
		failures = append(failures, err)
	}
	parsed.parseOptions.Headers, err = parseColumns(query)
	return parsed, errors.Join(append(failures, err)...)
}

func parseColumns(query url.Values) (map[string]string, error) {
	headers := map[string]string{}
	if !query.Has("columns") {
		return headers, nil
	}
	for assignment := range strings.SplitSeq(query.Get("columns"), ",") {
		name, header, hasHeader := strings.Cut(assignment, "=")
		if _, isRepeated := headers[name]; isRepeated || !hasHeader {
			return nil, jsonapi.NewInputError("columns has %q, expected column=header, once per column", assignment)
		}
		headers[name] = header
	}
	return headers, nil
}

func (h *handler) postManifest(_ context.Context, request *http.Request, principal credentials.Principal) (any, error) {
	if !principal.Role.IsPrivileged() {
		return nil, httpjson.NewError(http.StatusForbidden, "forbidden", "role %v may not import a manifest",
			principal.Role)
	}
	key, err := httpjson.ParseIdempotencyKey(request.Header)
	if err != nil {
		return nil, err
	}
	query, err := parseImportQuery(request)
	query.key = importKey{options: &h.options, principal: principal, show: query.importOptions.Show, key: key}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		deadline, controller := time.Now().Add(importTimeout), http.NewResponseController(writer)
		// If these fail, the server's shorter deadlines stay.
		_ = controller.SetReadDeadline(deadline)
		_ = controller.SetWriteDeadline(deadline.Add(httpserver.TransferTimeout))
		// The request's context ends when the caller half-closes, although it still waits for the response.
		ctx, cancel := context.WithDeadline(context.WithoutCancel(request.Context()), deadline)
		defer cancel()
		httpserver.RequireConnectedCaller(ctx)
		body, err := h.importManifest(ctx, request, query)
		httpjson.WriteResponse(writer, body, convertRejection(err))
	}), err
}

func (h *handler) importManifest(ctx context.Context, request *http.Request, query importQuery) (any, error) {
	if err := httpserver.CheckRequestAge(ctx, h.options.RequestTimeout); err != nil {
		return nil, err
	}
	isOnlyImport := h.importMutex.TryLock()
	if !isOnlyImport {
		return nil, httpjson.NewError(http.StatusServiceUnavailable, "overloaded", "the node is running another import")
	}
	defer h.importMutex.Unlock()
	hash := sha256.New()
	hash.Write([]byte(request.URL.Path + "?" + request.URL.Query().Encode() + "\n"))
	input := io.TeeReader(http.MaxBytesReader(nil, request.Body, maxManifestSize), hash)
	parsed, err := seatimport.Parse(input, query.parseOptions)
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return nil, httpjson.ConvertDecodeError(err)
	}
	if err != nil {
		return nil, jsonapi.NewInputError("%v", err)
	}
	body := apiImport{
		Sections: parsed.SummarizeSections(), IgnoredColumns: parsed.IgnoredColumns,
		InferredAisleCount: len(parsed.InferredAisleLines),
	}
	findConflicts := func() ([]seatimport.Conflict, error) {
		return seatimport.FindConflicts(ctx, importSubmitter{&h.options}, parsed, query.importOptions)
	}
	if query.isDryRun {
		if body.Conflicts, err = findConflicts(); err != nil {
			failure := convertImportError(err)
			failure.Outcome = httpjson.OutcomeNotApplied
			return nil, failure
		}
		return body, nil
	}
	query.key.digest = [sha256.Size]byte(hash.Sum(nil))
	completion, err := query.key.recordStart(ctx)
	if err != nil {
		return nil, err
	}
	if completion != nil {
		if body.Report = query.key.decodeReport(completion); body.Report == nil {
			body.Report, err = h.buildRetryReport(ctx, query.importOptions.Show, parsed)
		}
		if err != nil {
			return nil, err
		}
		if body.Report.ValueConflictCount > 0 { // The record has no room for the conflicts, so these are today's.
			if body.Conflicts, err = findConflicts(); err != nil {
				return nil, convertImportError(err)
			}
			body.Conflicts = slices.DeleteFunc(body.Conflicts, seatimport.Conflict.IsAboutBlock)
			body.Report.ValueConflictCount = max(1, len(body.Conflicts))
		}
		return body.addStatusCode(), nil
	}
	report, err := seatimport.Import(ctx, importSubmitter{&h.options}, parsed, query.importOptions)
	if err != nil {
		return nil, convertImportError(err)
	}
	body.Report, body.Conflicts = &report.ImportReport, report.Conflicts
	if err := query.key.recordCompletion(ctx, body.Report); err != nil {
		return nil, convertImportError(err)
	}
	return body.addStatusCode(), nil
}

// addStatusCode returns the response to a complete import.
func (body apiImport) addStatusCode() httpjson.StatusBody {
	if hasBlockConflict(body.Report) || body.Report.ValueConflictCount > 0 {
		return httpjson.StatusBody{StatusCode: http.StatusConflict, Body: body}
	}
	return httpjson.StatusBody{StatusCode: http.StatusOK, Body: body}
}

// buildRetryReport returns the report of an import that has changed nothing.
func (h *handler) buildRetryReport(
	ctx context.Context, showID uint32, manifest *seatimport.Manifest,
) (*reservation.ImportReport, error) {
	results, err := importSubmitter{&h.options}.Submit(ctx, reservation.NewLookupShow(showID))
	if err != nil {
		return nil, convertImportError(err)
	}
	report := &reservation.ImportReport{IsSalePaused: results[0].GetShow().SaleState == reservation.SalePaused}
	for _, section := range manifest.Sections {
		report.ExistingSeatCount += len(section.Seats)
	}
	return report, nil
}

// convertImportError reports an unknown outcome, because the earlier requests of the import stay applied.
func convertImportError(err error) *httpjson.Error {
	converted := httpjson.NewError(http.StatusConflict, "manifest_conflict", "%v", err)
	if errors.Is(err, client.ErrNotApplied) || errors.Is(err, client.ErrOutcomeUnknown) ||
		errors.Is(err, context.DeadlineExceeded) {
		converted = httpjson.ConvertError(convertRejection(err))
	}
	converted.Outcome = httpjson.OutcomeUnknown
	return converted
}

// importSubmitter sends privileged requests. Each waits for the credential's rate and for room in the gateway's queue
// until the import's deadline, and then has Options.RequestTimeout.
type importSubmitter struct{ options *Options }

func (s importSubmitter) Submit(ctx context.Context, events ...reservation.Event) ([]reservation.Result, error) {
	batch := multibatch.Batch{Kind: multibatch.KindRequest, Privileged: true, Events: eventview.ViewEventBytes(events)}
	return s.submitBatch(ctx, batch)
}

func (s importSubmitter) submitBatch(ctx context.Context, batch multibatch.Batch) ([]reservation.Result, error) {
	for {
		attemptContext, cancel := context.WithTimeout(ctx, s.options.RequestTimeout)
		results, err := submitBatch(attemptContext, s.options.Backend, batch)
		if cancel(); !httpserver.WaitToResubmit(ctx, err) {
			return results, err
		}
	}
}
