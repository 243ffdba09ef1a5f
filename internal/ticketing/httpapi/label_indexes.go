package httpapi

import (
	"context"
	"math"
	"time"

	"github.com/palomar-seats/packlog/internal/ticketing/jsonapi"
	"github.com/palomar-seats/packlog/internal/ticketing/labelindex"
	"github.com/palomar-seats/packlog/internal/ticketing/stateread"
)

const (
	// firstLabelLoadTimeout bounds the only load of a show's labels for which requests wait.
	firstLabelLoadTimeout = time.Second
	// An outdated index is replaced after minLabelRefreshAge. That doubles with each load that finds no new label.
	minLabelRefreshAge = time.Second
	maxLabelRefreshAge = 16 * time.Second
	// labelEvictionInterval spaces the loads of a full cache, because each costs as much as thousands of lookups.
	labelEvictionInterval = 250 * time.Millisecond
)

type cachedLabels struct {
	index       *labelindex.Index
	refreshAge  time.Duration
	refreshTime time.Time
}

func (h *handler) createLabelCache() {
	h.labels = &showCache[cachedLabels]{
		maxAge: math.MaxInt64 - 1, load: h.loadLabels, entries: map[uint32]*showEntry[cachedLabels]{},
		evictionInterval: labelEvictionInterval, firstValueTimeout: firstLabelLoadTimeout,
		isCurrent: func(labels *cachedLabels, now time.Time) bool {
			return !labels.index.IsOutdated() || now.Before(labels.refreshTime)
		},
	}
}

// loadLabels never fails, because a request without an index looks its labels up in the log.
func (h *handler) loadLabels(ctx context.Context, show uint32, previous *cachedLabels) (*cachedLabels, int, error) {
	if previous == nil {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, firstLabelLoadTimeout)
		defer cancel()
	}
	answer, err := h.options.ReadState(ctx, stateread.Query{Kind: stateread.KindShowLabels, Show: show})
	labels := &cachedLabels{refreshAge: minLabelRefreshAge}
	switch {
	case err == nil:
		labels.index = labelindex.New(show, answer.ShowLabels)
	case previous == nil:
		labels.index = labelindex.New(show, nil)
	default:
		labels.index = previous.index
	}
	if previous != nil && previous.index.Size == labels.index.Size {
		labels.refreshAge = min(2*previous.refreshAge, maxLabelRefreshAge)
	}
	labels.refreshTime = time.Now().Add(labels.refreshAge)
	return labels, labels.index.Size, nil
}

func (h *handler) canLoadLabels() bool {
	return h.options.ReadState != nil && h.options.GetHistoryID != nil
}

// prefetchLabels starts the load for which the first write would wait. Buyers view a show before its sale opens.
func (h *handler) prefetchLabels(show uint32) {
	if h.canLoadLabels() {
		_, _, _ = h.labels.pollEntry(show, time.Now()) // A full cache loads nothing.
	}
}

// findLabelIndex returns nil if the node has no usable index of show.
func (h *handler) findLabelIndex(ctx context.Context, show uint32) *labelindex.Index {
	if !h.canLoadLabels() {
		return nil
	}
	labels, err := h.labels.getValue(ctx, show)
	if err != nil || labels.index.IsDisabled() {
		return nil
	}
	if labels.index.HistoryID != h.options.GetHistoryID() { // Another history may have another show with this ID.
		labels.index.MarkOutdated()
		return nil
	}
	return labels.index
}

// beginShowRequest returns the service for a read of one show.
func (h *handler) beginShowRequest(ctx context.Context, show uint32) *jsonapi.Service {
	return h.service.BeginRequest().UseLabelIndex(h.findLabelIndex(ctx, show))
}
