package stateread

import (
	"context"
	"slices"
	"sync"
	"time"
)

const (
	// MaxViewQueryCount bounds the queries that a ViewLoader has in flight.
	MaxViewQueryCount = 4
	// viewBatchDelay precedes each query, so that the loads which start together share it.
	viewBatchDelay = time.Millisecond
)

// ViewLoader reads the views of one kind. Each query names all shows that are waiting, and does not wait for the end
// of the previous one. So a replica that answers slowly in an overload still refreshes every show as often.
type ViewLoader struct {
	Source Source
	Kind   Kind

	mutex sync.Mutex
	queue []*viewRequest
	// queryCount includes a scheduled query.
	queryCount       int
	isQueryScheduled bool
}

type viewRequest struct {
	show     uint32
	deadline time.Time
	finished chan struct{}
	view     View
	readTime time.Time
	err      error
}

// LoadView returns a view that was current at readTime. It is safe for concurrent use.
func (l *ViewLoader) LoadView(show uint32, timeout time.Duration) (view View, readTime time.Time, err error) {
	request := &viewRequest{show: show, deadline: time.Now().Add(timeout), finished: make(chan struct{})}
	l.mutex.Lock()
	l.queue = append(l.queue, request)
	l.scheduleQuery()
	l.mutex.Unlock()
	<-request.finished
	return request.view, request.readTime, request.err
}

// scheduleQuery needs mutex.
func (l *ViewLoader) scheduleQuery() {
	if len(l.queue) > 0 && !l.isQueryScheduled && l.queryCount < MaxViewQueryCount {
		l.isQueryScheduled = true
		l.queryCount++
		time.AfterFunc(viewBatchDelay, l.runQuery)
	}
}

func (l *ViewLoader) runQuery() {
	l.mutex.Lock()
	requests := slices.Clone(l.queue[:min(len(l.queue), MaxViewCount)])
	l.queue, l.isQueryScheduled = slices.Delete(l.queue, 0, len(requests)), false
	l.scheduleQuery()
	l.mutex.Unlock()

	answeredCount := l.answerRequests(requests)

	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.queue = slices.Insert(l.queue, 0, requests[answeredCount:]...)
	l.queryCount--
	l.scheduleQuery()
}

// answerRequests finishes at least the first of requests, and returns how many.
func (l *ViewLoader) answerRequests(requests []*viewRequest) int {
	ctx, cancel := context.WithDeadline(context.Background(), requests[0].deadline)
	defer cancel()
	query, startTime := Query{Kind: l.Kind, Show: requests[0].show}, time.Now()
	for _, request := range requests {
		query.Shows = append(query.Shows, request.show)
	}
	answer, err := l.Source(ctx, query)
	views := answer.Views[:min(len(answer.Views), len(requests))]
	switch {
	case err != nil:
		views = make([]View, len(requests))
	case answer.SeatMap != nil: // A replica of version 0.4 reads only Query.Show.
		views = []View{encodeSeatMap(answer.SeatMap, maxUpgradeStaleness)}
	case len(views) == 0:
		views = []View{{Status: answer.Status}}
	}
	duration := time.Since(startTime)
	for index, view := range views {
		request := requests[index]
		request.view, request.readTime, request.err = view, startTime.Add(min(-view.Age, duration)), err
		close(request.finished)
	}
	return len(views)
}
