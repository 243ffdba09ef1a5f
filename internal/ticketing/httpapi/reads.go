package httpapi

import (
	"context"
	"errors"
	"math"
	"net/http"
	"net/url"
	"strconv"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/node/httpjson"
	"github.com/palomar-seats/packlog/internal/ticketing/jsonapi"
	"github.com/palomar-seats/packlog/internal/ticketing/stateread"
	"github.com/palomar-seats/packlog/reservation"
)

const defaultSeatPageSize = 1024

func (h *handler) getReservation(
	ctx context.Context, request *http.Request, principal credentials.Principal,
) (any, error) {
	reservationID, err := reservation.ParseID(request.PathValue("reservation_id"))
	if err != nil {
		return nil, jsonapi.NewInputError("reservation_id: %v", err)
	}
	if _, err := httpjson.ParseQuery(request); err != nil {
		return nil, err
	}
	found, err := h.service.BeginRequest().GetReservation(ctx, reservationID)
	found.Seats = filterByShow(principal, found.Seats, func(seat jsonapi.LocatedSeat) uint32 { return seat.Show })
	if err == nil && len(found.Seats) == 0 && len(principal.GetPolicy().Shows) > 0 {
		err = &client.RejectionError{
			Operation: reservation.OperationLookupReservation, Status: reservation.StatusReservationNotFound,
		}
	}
	return found, err
}

func (h *handler) getSection(ctx context.Context, request *http.Request, _ credentials.Principal) (any, error) {
	selector, query, err := parseSelector(request, "allocation", "price_level", "accessible")
	allocation, allocationError := parseClassName(query, "allocation")
	priceLevel, priceLevelError := parseClassName(query, "price_level")
	isAccessible, accessibleError := httpjson.ParseBool(query, "accessible", false)
	if err := errors.Join(err, allocationError, priceLevelError, accessibleError); err != nil {
		return nil, err
	}
	selector.Allocation, selector.PriceLevel = allocation, priceLevel
	if query.Has("accessible") {
		selector.IsAccessible = &isAccessible
	}
	return h.beginShowRequest(ctx, *selector.Show).GetSection(ctx, selector)
}

// parseClassName returns an empty name for an absent parameter.
func parseClassName(query url.Values, parameterName string) (*reservation.ClassName, error) {
	name, err := reservation.NewClassName(query.Get(parameterName))
	if err != nil && query.Has(parameterName) {
		return nil, jsonapi.NewInputError("%s: %v", parameterName, err)
	}
	return &name, nil
}

func (h *handler) getSeatPage(ctx context.Context, request *http.Request, _ credentials.Principal) (any, error) {
	selector, query, err := parseSelector(request, "first_seat_index", "limit")
	firstIndex, firstIndexError := parseNumber("first_seat_index", query.Get("first_seat_index"), new(uint32(0)))
	limit, limitError := parseNumber("limit", query.Get("limit"), new(uint32(defaultSeatPageSize)))
	if err := errors.Join(err, firstIndexError, limitError); err != nil {
		return nil, err
	}
	return h.beginShowRequest(ctx, *selector.Show).GetSeatPage(ctx, selector, *firstIndex, *limit)
}

// getSectionSeats reads a state that includes a new lookup, and so every write that was acknowledged before.
func (h *handler) getSectionSeats(ctx context.Context, request *http.Request, _ credentials.Principal) (any, error) {
	selector, _, err := parseSelector(request)
	if err != nil {
		return nil, err
	}
	lookup := reservation.NewLookupAvailability(*selector.Show, *selector.SectionID)
	result, err := client.NewOperations(NewQuerySubmitter(h.options.Backend)).Apply(ctx, lookup)
	if err != nil {
		return nil, err
	}
	answer, err := h.options.ReadState(ctx, stateread.Query{
		Kind: stateread.KindSectionSeats, Show: lookup.Show, Section: lookup.Section, Sequence: &result.Sequence,
	})
	if err == nil && answer.Status != reservation.StatusOK {
		err = &client.RejectionError{Operation: reservation.OperationScanSeats, Status: answer.Status}
	}
	return answer.Seats, err
}

func (h *handler) getSeat(ctx context.Context, request *http.Request, _ credentials.Principal) (any, error) {
	selector, query, err := parseSelector(request, "row", "seat", "seat_index")
	if err != nil {
		return nil, err
	}
	selector.Row, selector.Seat = query.Get("row"), query.Get("seat")
	if selector.SeatIndex, err = parseNumber("seat_index", query.Get("seat_index"), nil); err != nil {
		return nil, err
	}
	return h.beginShowRequest(ctx, *selector.Show).GetSeat(ctx, selector)
}

// parseSelector reads the show and the section from the path, and the query as httpjson.ParseQuery does.
func parseSelector(request *http.Request, parameterNames ...string) (jsonapi.Event, url.Values, error) {
	query, err := httpjson.ParseQuery(request, parameterNames...)
	if err != nil {
		return jsonapi.Event{}, nil, err
	}
	show, showError := parseNumber("show", request.PathValue("show"), nil)
	sectionID, sectionError := parseNumber("section_id", request.PathValue("section_id"), nil)
	return jsonapi.Event{Show: show, Section: request.PathValue("section"), SectionID: sectionID}, query,
		errors.Join(showError, sectionError)
}

// parseNumber returns defaultValue for empty text.
func parseNumber(name, text string, defaultValue *uint32) (*uint32, error) {
	if text == "" {
		return defaultValue, nil
	}
	number, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		return nil, jsonapi.NewInputError("%s is %q, expected an integer from 0 to %d", name, text,
			uint32(math.MaxUint32))
	}
	return new(uint32(number)), nil
}
