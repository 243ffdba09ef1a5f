package httpapi

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/testsupport/fakecluster"
	"github.com/palomar-seats/packlog/internal/ticketing/stateread"
)

// delayedState counts its reads, each of which waits for delay.
type delayedState struct {
	*fakecluster.Cluster
	delay     time.Duration
	readCount atomic.Int64
}

func (s *delayedState) ReadState(ctx context.Context, read func(packlog.StateMachine, packlog.PrepareInfo)) error {
	s.readCount.Add(1)
	err := s.Cluster.ReadState(ctx, read)
	select {
	case <-time.After(s.delay):
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// newSource has at most eight queries in flight, as that of a node does.
func newSource(s packlog.StateReader) stateread.Source {
	slots := make(chan struct{}, 8)
	return stateread.NewRemoteSource(func(ctx context.Context, query packlog.StateQuery, answer any) error {
		slots <- struct{}{}
		defer func() { <-slots }()
		value, err := stateread.AnswerQuery(ctx, s, encodeBody(query.Body))
		if err != nil {
			return err
		}
		return json.Unmarshal(encodeBody(value), answer)
	})
}

func (s *delayedState) newCaller(t *testing.T) caller {
	return caller{t: t, handler: NewHandler(Options{Backend: s.Cluster, ReadState: newSource(s)})}
}

func TestAvailabilityHasTheCountsOfEachClass(t *testing.T) {
	state := &delayedState{Cluster: fakecluster.New(t)}
	synctest.Test(t, func(t *testing.T) {
		const path = "GET /v1/shows/1/availability"
		c := state.newCaller(t)
		c.expect(200, "POST /v1/operations/set_seat_class", "",
			`{"show":1,"section_id":0,"seat_index":20,"quantity":20,"price_level":"Gold"}`)
		entityTag := c.send(path, "", "").Header().Get("ETag")
		revalidate := func() int {
			time.Sleep(time.Second)
			request, response := httptest.NewRequest(http.MethodGet, path[4:], nil), httptest.NewRecorder()
			request.Header.Set("If-None-Match", entityTag)
			c.handler.ServeHTTP(response, request)
			return response.Code
		}
		c.expect(200, "POST /v1/operations/create_show", "", `{"show":2}`)
		if code := revalidate(); code != http.StatusNotModified {
			t.Errorf("the status after a change of another show is %d, expected 304", code)
		}
		var hold struct{ Sequence int }
		_ = json.Unmarshal([]byte(c.expect(200, holdPath, "",
			`{"show":1,"section_id":0,"seat_index":22,"quantity":2,"reservation_id":"`+orderID+`"}`)), &hold)
		if code := revalidate(); code != http.StatusOK {
			t.Errorf("the status after a hold is %d, expected 200", code)
		}
		const gold = `"price_level":"Gold","capacity":20,"free":18,"held":2,"sold":0,"blocked":0}]`
		c.expect(200, path, "", "", fmt.Sprintf(`"sequence":%d,`, hold.Sequence+1), `"price_levels":[{`+gold,
			`"section":"Stalls","capacity":200,"free":198,"held":2,`, `{"allocation":"public",`+gold,
			`[{"allocation":"public","capacity":180,"free":180,`,
			`"section":"Lawn","capacity":1000,"free":1000,"held":0,"sold":0,"blocked":0,"is_pool":true}`)
		c.expect(404, "GET /v1/shows/9/availability", "", "", "show_not_found")
		c.expect(400, path+"?since=1", "", "", "since")
	})
}

func TestSlowReplicaKeepsTheViewsOfManyShowsCurrent(t *testing.T) {
	const showCount = 52
	state := &delayedState{Cluster: fakecluster.New(t), delay: 200 * time.Millisecond}
	synctest.Test(t, func(t *testing.T) {
		c := state.newCaller(t)
		var readers sync.WaitGroup
		for index := range 2 * showCount {
			show, route := 2+index/2, []string{"seat-map", "availability"}[index%2]
			c.expect(200, "POST /v1/operations/create_show", "", fmt.Sprintf(`{"show":%d}`, show))
			readers.Go(func() {
				for range 30 {
					startTime := time.Now()
					c.expect(200, fmt.Sprintf("GET /v1/shows/%d/%s", show, route), "", "")
					if duration := time.Since(startTime); duration > 2*state.delay {
						t.Errorf("%s of show %d took %v, expected at most two reads", route, show, duration)
					}
					time.Sleep(100 * time.Millisecond)
				}
			})
		}
		readers.Wait()
		time.Sleep(2 * activeShowTimeout) // The last refreshes end.
	})
}

// speculativeState is ahead of the commit, so it is current until its read ends.
type speculativeState struct{ *delayedState }

func (s speculativeState) ReadDatedState(
	ctx context.Context, read func(packlog.StateMachine, packlog.PrepareInfo),
) (time.Time, error) {
	err := s.ReadState(ctx, read)
	return time.Now(), err
}

func TestReadsOfARarelyReadShowDoNotWaitForSlowCommits(t *testing.T) {
	state := speculativeState{&delayedState{Cluster: fakecluster.New(t), delay: 800 * time.Millisecond}}
	synctest.Test(t, func(t *testing.T) {
		c := caller{t: t, handler: NewHandler(Options{Backend: state.Cluster, ReadState: newSource(state)})}
		paths := []string{"GET /v1/shows/1/seat-map", "GET /v1/shows/1/availability"}
		for _, path := range paths {
			c.expect(200, path, "", "")
		}
		for index := range 20 {
			time.Sleep(time.Duration(index) * 97 * time.Millisecond)
			startTime := time.Now()
			if c.expect(200, paths[index%2], "", ""); time.Since(startTime) > 0 {
				t.Errorf("read %d took %v, expected no wait", index, time.Since(startTime))
			}
		}
		time.Sleep(activeShowTimeout + state.delay)
		readCount := state.readCount.Load()
		if time.Sleep(time.Minute); state.readCount.Load() != readCount {
			t.Errorf("an idle cache has made %d reads, expected 0", state.readCount.Load()-readCount)
		}
	})
}

func TestNodesShareOneReadOfAReplicaWithinTheAgeLimit(t *testing.T) {
	state := &delayedState{Cluster: fakecluster.New(t)}
	synctest.Test(t, func(t *testing.T) {
		const path = "GET /v1/shows/1/seat-map"
		first, second := state.newCaller(t), state.newCaller(t)
		first.expect(200, path, "", "")
		first.expect(200, "POST /v1/operations/set_sale_state", "", `{"show":1,"sale_state":"paused"}`)
		time.Sleep(150 * time.Millisecond)
		if second.expect(200, path, "", ""); state.readCount.Load() != 1 {
			t.Errorf("the replica has made %d reads, expected 1", state.readCount.Load())
		}
		time.Sleep(maxSeatMapAge - 149*time.Millisecond)
		second.expect(200, path, "", "", "paused")
	})
}
