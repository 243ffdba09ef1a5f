package httpapi

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/node/httpjson"
	"github.com/palomar-seats/packlog/internal/ticketing/jsonapi"
	"github.com/palomar-seats/packlog/internal/ticketing/stateread"
	"github.com/palomar-seats/packlog/reservation"
)

const (
	// These two also apply to the counts. maxSeatMapAge is a part of stateread.MaxViewStaleness.
	seatMapRefreshAge = 250 * time.Millisecond
	maxSeatMapAge     = 700 * time.Millisecond
	layoutRefreshAge  = 5 * time.Second
	maxLayoutAge      = 8 * time.Second

	// maxEarlierMapCount and maxEarlierMapSize, in bytes, bound seatMapVersion.history.
	maxEarlierMapCount = 24
	maxEarlierMapSize  = 2 << 20
)

// cachedView is a stateread.View.
type cachedView struct {
	body     *cachedBody
	readTime time.Time
}

// seatMapVersion is the cached map of a show.
type seatMapVersion struct {
	cachedView
	// history ends with this version's map.
	history []earlierMap
	// changes has those since each map of history.
	changes []lazyBody
}

type lazyBody struct {
	once sync.Once
	body *cachedBody
}

// earlierMap is split when a request first needs its changes.
type earlierMap struct {
	offset   string
	getParts func() *encodedSeatMap
}

func (h *handler) createShowCaches() {
	h.seatMapLoader = &stateread.ViewLoader{Source: h.options.ReadState, Kind: stateread.KindSeatMap}
	h.seatMaps = &showCache[seatMapVersion]{
		refreshAge: seatMapRefreshAge, maxAge: maxSeatMapAge, load: h.loadSeatMap, linkValue: linkSeatMap,
		maxActiveCount: stateread.MaxViewCount, maxLoadCount: stateread.MaxViewQueryCount,
		getReadTime: func(version *seatMapVersion) time.Time { return version.readTime },
		entries:     map[uint32]*showEntry[seatMapVersion]{},
	}
	h.countLoader = &stateread.ViewLoader{Source: h.options.ReadState, Kind: stateread.KindAvailability}
	h.counts = &showCache[cachedView]{
		refreshAge: seatMapRefreshAge, maxAge: maxSeatMapAge, load: h.loadCounts,
		maxActiveCount: stateread.MaxViewCount, maxLoadCount: stateread.MaxViewQueryCount,
		getReadTime: func(view *cachedView) time.Time { return view.readTime },
		entries:     map[uint32]*showEntry[cachedView]{},
	}
	h.layouts = &showCache[cachedBody]{
		refreshAge: layoutRefreshAge, maxAge: maxLayoutAge, load: h.loadLayout,
		entries: map[uint32]*showEntry[cachedBody]{},
	}
}

func (h *handler) getSeatMap(ctx context.Context, request *http.Request, _ credentials.Principal) (any, error) {
	since, hasSince, err := httpjson.ParseOnlyParameter(request, "since")
	if err != nil {
		return nil, err
	}
	show, err := parseNumber("show", request.PathValue("show"), nil)
	if err != nil {
		return nil, err
	}
	if hasSince {
		if _, err := client.ParseOffset(since); err != nil {
			return nil, jsonapi.NewInputError("since: %v", err)
		}
	}
	version, err := h.seatMaps.getValue(ctx, *show)
	if err != nil {
		return nil, err
	}
	if hasSince && !version.body.matchesRequest(request) {
		return version.getChanges(since), nil
	}
	return version.body, nil
}

func (h *handler) getAvailability(ctx context.Context, request *http.Request, _ credentials.Principal) (any, error) {
	selector, _, err := parseSelector(request)
	if err != nil {
		return nil, err
	}
	view, err := h.counts.getValue(ctx, *selector.Show)
	if err != nil {
		return nil, err
	}
	return view.body, nil
}

func (h *handler) getLayout(ctx context.Context, request *http.Request, _ credentials.Principal) (any, error) {
	selector, _, err := parseSelector(request)
	if err != nil {
		return nil, err
	}
	return h.layouts.getValue(ctx, *selector.Show)
}

// checkShowRead returns the error of a read of a replica's state, or its status at readTime as a *showRejection.
func checkShowRead(show uint32, status reservation.Status, readTime time.Time, err error) error {
	switch {
	case err != nil:
		return fmt.Errorf("read show %d: %w", show, err)
	case status == reservation.StatusWorkLimitExceeded:
		err = httpjson.NewError(http.StatusConflict, status.String(),
			"show %d has more than %d seats; read its sections in pages", show, reservation.MaxSeatMapSeatCount)
	case status != reservation.StatusOK:
		err = httpjson.NewError(getStatusCode(status), status.String(), "show %d: %s", show, status.GetDescription())
	default:
		return nil
	}
	return &showRejection{err, readTime}
}

func (h *handler) loadLayout(ctx context.Context, show uint32, _ *cachedBody) (*cachedBody, int, error) {
	readTime := time.Now()
	answer, err := h.options.ReadState(ctx, stateread.Query{Kind: stateread.KindLayout, Show: show})
	if err := checkShowRead(show, answer.Status, readTime, err); err != nil {
		return nil, 0, err
	}
	plain := encodeBody(answer.Layout)
	body := newPlainBody(plain, formatEntityTag(xxh3.Hash(plain)))
	return body, body.size, nil
}

func (h *handler) loadCounts(_ context.Context, show uint32, _ *cachedView) (*cachedView, int, error) {
	view, readTime, err := h.countLoader.LoadView(show, loadTimeout)
	if err := checkShowRead(show, view.Status, readTime, err); err != nil {
		return nil, 0, err
	}
	h.prefetchLabels(show)
	body := newViewBody(view)
	return &cachedView{body, readTime}, body.size, nil
}

func (h *handler) loadSeatMap(_ context.Context, show uint32, _ *seatMapVersion) (*seatMapVersion, int, error) {
	view, readTime, err := h.seatMapLoader.LoadView(show, loadTimeout)
	if err := checkShowRead(show, view.Status, readTime, err); err != nil {
		return nil, 0, err
	}
	h.prefetchLabels(show)
	whole := newViewBody(view)
	getParts := sync.OnceValue(func() *encodedSeatMap { return splitSeatMap(whole.getPlain().data) })
	history := []earlierMap{{view.Offset, getParts}}
	return &seatMapVersion{cachedView: cachedView{whole, readTime}, history: history}, whole.size, nil
}

// linkSeatMap adds the history of previous to that of version.
func linkSeatMap(version, previous *seatMapVersion) (size int) {
	whole := version.body
	if previous != nil {
		keptCount := min(len(previous.history), maxEarlierMapCount, maxEarlierMapSize/whole.plainSize)
		version.history = slices.Concat(previous.history[len(previous.history)-keptCount:], version.history)
	}
	version.changes = make([]lazyBody, len(version.history))
	// An earlier map takes the size of whole, and its parts and its changes each about the plain size.
	return (whole.size + 2*whole.plainSize + cachedBodyOverhead) * (1 + len(version.history))
}

var changeBuffers = sync.Pool{New: func() any { return new([]byte) }}

// getChanges returns the whole map if the history lacks the offset since, or if the changes save little.
func (v *seatMapVersion) getChanges(since string) *cachedBody {
	index := slices.IndexFunc(v.history, func(earlier earlierMap) bool { return earlier.offset == since })
	if index < 0 {
		return v.body
	}
	changes := &v.changes[index]
	changes.once.Do(func() {
		buffer, maxSize := changeBuffers.Get().(*[]byte), max(v.body.plainSize/2, showEntrySize/maxEarlierMapCount)
		defer changeBuffers.Put(buffer)
		current := v.history[len(v.history)-1].getParts()
		*buffer = current.appendChanges((*buffer)[:0], v.history[index].getParts(), since, maxSize)
		if changes.body = v.body; len(*buffer) <= maxSize {
			changes.body = newPlainBody(bytes.Clone(*buffer), v.body.entityTag)
		}
	})
	return changes.body
}
