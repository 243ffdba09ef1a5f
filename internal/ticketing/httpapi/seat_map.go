package httpapi

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/node/httpjson"
	"github.com/palomar-seats/packlog/internal/node/httpserver"
	"github.com/palomar-seats/packlog/internal/ticketing/jsonapi"
	"github.com/palomar-seats/packlog/internal/ticketing/stateread"
	"github.com/palomar-seats/packlog/reservation"
)

const (
	seatMapRefreshAge = 250 * time.Millisecond
	maxSeatMapAge     = time.Second
	// maxSeatMapStaleness adds replica.MaxReadLag and the time in which a deposed primary notices it.
	maxSeatMapStaleness = 2 * time.Second
	layoutRefreshAge    = 5 * time.Second
	maxLayoutAge        = 8 * time.Second

	// maxEarlierMapCount and maxEarlierMapSize, in bytes, bound seatMapVersion.history.
	maxEarlierMapCount = 24
	maxEarlierMapSize  = 2 << 20
)

// seatMapVersion is the cached map of a show.
type seatMapVersion struct {
	body *cachedBody
	// history ends with this version's map.
	history []*reservation.SeatMap
	// changeBodies has a function for each offset of history, which computes its body once.
	changeBodies map[string]func() *cachedBody
}

func (h *handler) createShowCaches() {
	h.seatMaps = &showCache[seatMapVersion]{
		refreshAge: seatMapRefreshAge, maxAge: maxSeatMapAge, load: h.loadSeatMap,
		entries: map[uint32]*showEntry[seatMapVersion]{},
	}
	h.layouts = &showCache[cachedBody]{
		refreshAge: layoutRefreshAge, maxAge: maxLayoutAge, load: h.loadLayout,
		entries: map[uint32]*showEntry[cachedBody]{},
	}
}

func (h *handler) getSeatMap(ctx context.Context, request *http.Request, _ credentials.Principal) (any, error) {
	selector, query, err := parseSelector(request, "since")
	if err != nil {
		return nil, err
	}
	if query.Has("since") {
		if _, err := client.ParseOffset(query.Get("since")); err != nil {
			return nil, jsonapi.NewInputError("since: %v", err)
		}
	}
	version, err := h.seatMaps.getValue(ctx, *selector.Show)
	if err != nil {
		return nil, err
	}
	body := version.body
	if getBody, isKnown := version.changeBodies[query.Get("since")]; isKnown {
		body = getBody()
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body.ServeHTTP(writer, request)
		httpserver.ServeCachedRequests(writer, request, h.findCachedSeatMap)
	}), nil
}

// findCachedSeatMap is an httpserver.ResponseCache for the requests that getSeatMap would answer at once.
func (h *handler) findCachedSeatMap(request httpserver.SimpleRequest) []byte {
	path, since, hasSince := bytes.Cut(request.Target, []byte("?since="))
	path, hasPrefix := bytes.CutPrefix(path, []byte("/v1/shows/"))
	showText, hasSuffix := bytes.CutSuffix(path, []byte("/seat-map"))
	token, hasToken := bytes.CutPrefix(request.Authorization, []byte("Bearer "))
	if !hasPrefix || !hasSuffix || !hasToken && request.Authorization != nil {
		return nil
	}
	show, showError := strconv.ParseUint(string(showText), 10, 32)
	principal, tokenError := h.options.Credentials.Authenticate(token)
	if showError != nil || tokenError != nil || !principal.Role.CanLookUp() {
		return nil
	}
	version, _, _ := h.seatMaps.pollEntry(uint32(show), time.Now())
	if version == nil {
		return nil
	}
	body := version.body
	if hasSince {
		getBody, isKnown := version.changeBodies[string(since)]
		if !isKnown {
			return nil
		}
		body = getBody()
	}
	return body.selectResponse(request.IfNoneMatch, request.AcceptEncoding).message
}

func (h *handler) getLayout(ctx context.Context, request *http.Request, _ credentials.Principal) (any, error) {
	selector, _, err := parseSelector(request)
	if err != nil {
		return nil, err
	}
	return h.layouts.getValue(ctx, *selector.Show)
}

// readShowState returns a rejection as an error.
func (h *handler) readShowState(ctx context.Context, kind stateread.Kind, show uint32) (stateread.Answer, error) {
	answer, err := h.options.ReadState(ctx, stateread.Query{Kind: kind, Show: show})
	switch {
	case err != nil:
		return answer, fmt.Errorf("read show %d: %w", show, err)
	case answer.Status == reservation.StatusWorkLimitExceeded:
		return answer, httpjson.NewError(http.StatusConflict, answer.Status.String(),
			"show %d has more than %d seats; read its sections in pages", show, reservation.MaxSeatMapSeatCount)
	case answer.Status != reservation.StatusOK:
		return answer, httpjson.NewError(getStatusCode(answer.Status), answer.Status.String(),
			"show %d: %s", show, answer.Status.GetDescription())
	}
	return answer, nil
}

func (h *handler) loadLayout(ctx context.Context, show uint32, _ *cachedBody) (*cachedBody, int, error) {
	answer, err := h.readShowState(ctx, stateread.KindLayout, show)
	if err != nil {
		return nil, 0, err
	}
	body := newCachedBody(answer.Layout, computeEntityTag(answer.Layout))
	return body, body.getSize(), nil
}

func (h *handler) loadSeatMap(
	ctx context.Context, show uint32, previous *seatMapVersion,
) (*seatMapVersion, int, error) {
	answer, err := h.readShowState(ctx, stateread.KindSeatMap, show)
	if err != nil {
		return nil, 0, err
	}
	seatMap := answer.SeatMap
	seatMap.MaxStalenessMs = uint32(maxSeatMapStaleness.Milliseconds())
	content := *seatMap
	content.Offset = "" // It advances with the changes of every show.
	entityTag := computeEntityTag(content)

	version := &seatMapVersion{body: newCachedBody(seatMap, entityTag), changeBodies: map[string]func() *cachedBody{}}
	if previous != nil {
		keptCount := min(len(previous.history), maxEarlierMapCount, maxEarlierMapSize/len(version.body.plain.content))
		version.history = slices.Clone(previous.history[len(previous.history)-keptCount:])
	}
	version.history = append(version.history, seatMap)
	for _, earlier := range version.history {
		version.changeBodies[earlier.Offset] = sync.OnceValue(func() *cachedBody {
			body := newCachedBody(seatMap.ComputeChanges(earlier), entityTag)
			if 2*body.getSize() > version.body.getSize() && len(body.plain.content) > showEntrySize/maxEarlierMapCount {
				return version.body
			}
			return body
		})
	}
	// An earlier map and its changes each take about half the size of body.
	return version, (version.body.getSize() + cachedBodyOverhead) * (1 + len(version.history)), nil
}
