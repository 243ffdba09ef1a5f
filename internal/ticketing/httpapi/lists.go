package httpapi

import (
	"context"
	"errors"
	"net/http"
	"strings"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/node/httpjson"
	"github.com/palomar-seats/packlog/internal/ticketing/inventory"
	"github.com/palomar-seats/packlog/internal/ticketing/jsonapi"
	"github.com/palomar-seats/packlog/internal/ticketing/stateread"
	"github.com/palomar-seats/packlog/reservation"
)

const defaultListPageSize = 100

// parsePage reads the query of a list. If allowsSnapshot is set, it returns the cursor of a snapshot as snapshotCursor.
func parsePage(request *http.Request, allowsSnapshot bool) (cursor, limit uint32, snapshotCursor string, err error) {
	query, err := httpjson.ParseQuery(request, "cursor", "limit")
	cursorText := query.Get("cursor")
	switch prefix, _, _ := strings.Cut(cursorText, "."); {
	case !allowsSnapshot:
	case cursorText == "":
		snapshotCursor = reservation.SnapshotCursor
	case prefix == reservation.SnapshotCursor:
		snapshotCursor, cursorText = cursorText, ""
	case cursorText == reservation.LiveCursor:
		cursorText = ""
	}
	parsedCursor, cursorError := parseNumber("cursor", cursorText, new(uint32(0)))
	parsedLimit, limitError := parseNumber("limit", query.Get("limit"), new(uint32(defaultListPageSize)))
	if err := errors.Join(err, cursorError, limitError); err != nil {
		return 0, 0, "", err
	}
	return *parsedCursor, *parsedLimit, snapshotCursor, jsonapi.CheckPageSize(*parsedLimit, jsonapi.MaxListPageSize)
}

func (h *handler) listShows(ctx context.Context, request *http.Request, principal credentials.Principal) (any, error) {
	cursor, limit, _, err := parsePage(request, false)
	if err != nil {
		return nil, err
	}
	page, err := h.service.BeginRequest().ListShows(ctx, cursor, limit)
	page.Shows = filterByShow(principal, page.Shows, func(show reservation.ListedShow) uint32 { return show.ID })
	page.NextCursor = restrictShowCursor(principal, page.NextCursor)
	return page, err
}

func (h *handler) listReservations(
	ctx context.Context, request *http.Request, principal credentials.Principal,
) (any, error) {
	if !principal.Role.CanReadLog() {
		return nil, httpjson.NewError(http.StatusForbidden, "forbidden",
			"role %v may not list the reservations of a show", principal.Role)
	}
	show, err := parseNumber("show", request.PathValue("show"), nil)
	if err != nil {
		return nil, err
	}
	return h.scanReservations(ctx, request, inventory.ReservationScan{Show: show})
}

func (h *handler) listTickets(
	ctx context.Context, request *http.Request, principal credentials.Principal,
) (any, error) {
	if principal.GetPolicy().IsOwnerOnly {
		return nil, principal.NewScopeRefusal(errors.New("a customer's tickets may be outside its own reservations"))
	}
	customerID, err := reservation.ParseID(request.PathValue("customer_id"))
	if err != nil {
		return nil, jsonapi.NewInputError("customer_id: %v", err)
	}
	if customerID.IsZero() {
		return nil, jsonapi.NewInputError("customer_id is zero, which names no customer")
	}
	scan := inventory.ReservationScan{CustomerID: customerID}
	if !principal.Role.CanReadLog() {
		scan.Channel = &principal.Channel
	}
	page, err := h.scanReservations(ctx, request, scan)
	if err != nil {
		return nil, err
	}
	return filterReservationPage(principal, *page), nil
}

// scanReservations reads a state that includes a new lookup, and so every write that was acknowledged before. A later
// page of a snapshot has the state of its first.
func (h *handler) scanReservations(
	ctx context.Context, request *http.Request, scan inventory.ReservationScan,
) (*reservation.Page, error) {
	cursor, limit, snapshotCursor, err := parsePage(request, true)
	if err != nil {
		return nil, err
	}
	scan.Cursor, scan.Limit = cursor, int(limit)
	query := stateread.Query{Kind: stateread.KindSnapshotPage, Scan: scan, Cursor: snapshotCursor}
	if snapshotCursor != "" && snapshotCursor != reservation.SnapshotCursor {
		return h.options.ReadState.ReadSnapshotPage(ctx, query)
	}
	lookup := reservation.NewLookupShow(0)
	if scan.Show != nil {
		lookup.Show = *scan.Show
	}
	result, err := client.NewOperations(NewQuerySubmitter(h.options.Backend)).Apply(ctx, lookup)
	if err != nil && (scan.Show != nil || result.Status == 0) {
		return nil, err
	}
	if query.Sequence = &result.Sequence; snapshotCursor != "" {
		return h.options.ReadState.ReadSnapshotPage(ctx, query)
	}
	query.Kind = stateread.KindReservations
	answer, err := h.options.ReadState(ctx, query)
	return answer.Page, err
}
