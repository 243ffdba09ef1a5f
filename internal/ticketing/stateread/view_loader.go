package stateread

import (
	"context"
	"slices"
	"sync"
	"time"
)

// ViewLoader reads the views of one kind. It has one query in flight, and the next one names all shows that have waited
// meanwhile. So a replica that answers slowly in an overload still refreshes every show in each round trip.
type ViewLoader struct {
	Source Source
	Kind   Kind

	mutex     sync.Mutex
	queue     []*viewRequest
	isRunning bool
}

type viewRequest struct {
	show     uint32
	deadline time.Time
	finished chan struct{}
	view     View
	readTime time.Time
	err      error
}

// LoadView returns a view whose read began no earlier than readTime. It is safe for concurrent use.
func (l *ViewLoader) LoadView(show uint32, timeout time.Duration) (view View, readTime time.Time, err error) {
	request := &viewRequest{show: show, deadline: time.Now().Add(timeout), finished: make(chan struct{})}
	l.mutex.Lock()
	if l.queue = append(l.queue, request); !l.isRunning {
		l.isRunning = true
		go l.runQueries()
	}
	l.mutex.Unlock()
	<-request.finished
	return request.view, request.readTime, request.err
}

func (l *ViewLoader) runQueries() {
	for answeredCount := 0; ; {
		l.mutex.Lock()
		l.queue = slices.Delete(l.queue, 0, answeredCount)
		requests := slices.Clone(l.queue[:min(len(l.queue), MaxViewCount)])
		l.isRunning = len(requests) > 0
		l.mutex.Unlock()
		if len(requests) == 0 {
			return
		}
		answeredCount = l.answerRequests(requests)
	}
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
	for index, view := range views {
		request := requests[index]
		request.view, request.readTime, request.err = view, startTime.Add(-view.Age), err
		close(request.finished)
	}
	return len(views)
}
