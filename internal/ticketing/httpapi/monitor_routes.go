package httpapi

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/node/httpjson"
	"github.com/palomar-seats/packlog/internal/ticketing/jsonapi"
	"github.com/palomar-seats/packlog/internal/ticketing/stateread"
	"github.com/palomar-seats/packlog/reservation"
)

const monitorReadTimeout = 3 * time.Second

// NewMonitorRoutes is packlog.Application.NewMonitorRoutes. The status page calls them.
func NewMonitorRoutes(node packlog.Node) map[string]http.HandlerFunc {
	readState := stateread.NewRemoteSource(node.QueryState)
	return map[string]http.HandlerFunc{
		"GET /v1/shows": func(writer http.ResponseWriter, request *http.Request) {
			serveShowList(readState, writer, request)
		},
		"GET /v1/shows/{show}/sections": func(writer http.ResponseWriter, request *http.Request) {
			serveSections(readState, writer, request)
		},
	}
}

// serveShowList returns one page of shows. It adds nothing to the log.
func serveShowList(readState stateread.Source, writer http.ResponseWriter, request *http.Request) {
	cursor, err := parseNumber("cursor", request.URL.Query().Get("cursor"), new(uint32(0)))
	if err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	ctx, cancel := context.WithTimeout(request.Context(), monitorReadTimeout)
	defer cancel()
	shows, err := readState.ListShows(ctx, *cursor)
	if err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	page := jsonapi.ShowPage{Shows: append([]reservation.ListedShow{}, shows...)}
	if len(shows) > reservation.MaxListPosition {
		page.Shows, page.NextCursor = shows[:reservation.MaxListPosition], shows[reservation.MaxListPosition].ID
	}
	httpjson.WriteResponse(writer, page, nil)
}

// serveSections returns a seat map without the states of its seats. It adds nothing to the log.
func serveSections(readState stateread.Source, writer http.ResponseWriter, request *http.Request) {
	show, err := strconv.ParseUint(request.PathValue("show"), 10, 32)
	if err != nil {
		http.Error(writer, fmt.Sprintf("show is %q, expected a 32-bit number", request.PathValue("show")),
			http.StatusBadRequest)
		return
	}
	ctx, cancel := context.WithTimeout(request.Context(), monitorReadTimeout)
	defer cancel()
	answer, err := readState(ctx, stateread.Query{Kind: stateread.KindSectionCounts, Show: uint32(show)})
	switch {
	case err != nil:
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
	case answer.Status != reservation.StatusOK:
		http.Error(writer, fmt.Sprintf("show %d does not exist", show), http.StatusNotFound)
	default:
		httpjson.WriteResponse(writer, answer.SeatMap, nil)
	}
}
