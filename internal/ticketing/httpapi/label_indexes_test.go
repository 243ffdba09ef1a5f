package httpapi

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palomar-seats/packlog/internal/gateway"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/fakecluster"
	"github.com/palomar-seats/packlog/internal/ticketing/labelindex"
)

// countingCaller uses a node with label indexes, and counts the requests that it logs.
type countingCaller struct {
	caller
	state        *delayedState
	historyID    [16]byte
	requestCount atomic.Int64
}

func newCountingCaller(t *testing.T, cluster *fakecluster.Cluster) *countingCaller {
	c := &countingCaller{state: &delayedState{Cluster: cluster}}
	c.caller = caller{t: t, handler: NewHandler(Options{
		Backend: backendFunc(func(batch multibatch.Batch, complete func(multibatch.Reply, error)) {
			c.requestCount.Add(1)
			cluster.Submit(gateway.Sender{}, batch, complete)
		}),
		ReadState: newSource(c.state), GetHistoryID: func() [16]byte { return c.historyID },
	})}
	return c
}

func (c *countingCaller) expectOneRequest(statusCode int, methodAndPath, key, body string, parts ...string) {
	c.t.Helper()
	c.requestCount.Store(0)
	if c.expect(statusCode, methodAndPath, key, body, parts...); c.requestCount.Load() != 1 {
		c.t.Errorf("%s %s logged %d requests, expected 1", methodAndPath, body, c.requestCount.Load())
	}
}

func TestWriteWithLabelsIsOneRequest(t *testing.T) {
	c := newCountingCaller(t, fakecluster.New(t))
	c.expectOneRequest(200, holdPath, "1", seatsBody, `"seat_index":22`, `{"row":"B","seat":"4"}`)
	c.expectOneRequest(200, "POST /v1/operations/confirm", "", seatsBody, `"section":"Stalls"`)
	c.expectOneRequest(200, "POST /v1/requests", "2", `{"events":[{"operation":"hold_best_available","show":1,`+
		`"section":"Stalls","reservation_id":"`+nextOrderID+`","linked":true},`+
		`{"operation":"extend_reservation","timeout_seconds":1000,"reservation_id":"`+nextOrderID+`"}]}`,
		`"seats":[{"row":"A","seat":"1"}]`)
	c.expectOneRequest(200, holdPath, "",
		`{"show":1,"section":"Lawn","seat_index":0,"reservation_id":"`+nextOrderID+`"}`, `"section":"Lawn"`)
	c.expectOneRequest(200, "GET /v1/shows/1/sections/Lawn", "", "", `"held":1`)
	c.expect(404, holdPath, "", strings.Replace(seatsBody, `"3"`, `"20"`, 1), "end of row", "not_applied")
	c.expect(404, holdPath, "", strings.Replace(seatsBody, `"B"`, `"Z"`, 1), "label_not_found")
}

func TestLabelsThatTheIndexLacksWorkAtOnce(t *testing.T) {
	cluster := fakecluster.New(t)
	synctest.Test(t, func(t *testing.T) {
		c, body := newCountingCaller(t, cluster), strings.Replace(seatsBody, "Stalls", "Box", 1)
		c.expect(404, holdPath, "", body, "label_not_found")
		newCaller(t, cluster).expect(200, "POST /v1/shows/1/manifest", "", "section,row,seat\nBox,B,3\nBox,B,4\n")
		for range 2 { // The first request marks the index, and the second starts its refresh.
			c.expect(200, holdPath, "", body, `"section_id":2,"section":"Box","seat_index":0`)
			time.Sleep(2 * minLabelRefreshAge)
		}
		c.expectOneRequest(200, "POST /v1/operations/confirm", "", body, `{"row":"B","seat":"4"}`)
	})
}

func TestIndexedLabelOfADeletedShowOrARemovedSeatFailsTheRequest(t *testing.T) {
	request := `{"events":[` + strings.Replace(seatsBody, "{", `{"operation":"hold",`, 1)
	for status, removal := range map[string]string{
		"show_not_found": `{"operation":"set_sale_state","show":1,"sale_state":"closed"},` +
			`{"operation":"delete_show","show":1}`,
		"seat_not_found": `{"operation":"set_capacity","show":1,"section_id":0,"capacity":20}`,
	} {
		for key, outcome := range map[string]string{"": "unknown", "key": "not_applied"} {
			c := newCountingCaller(t, fakecluster.New(t))
			c.expectOneRequest(200, "GET /v1/shows/1/sections/Stalls", "", "")
			c.expect(200, "POST /v1/requests", "", `{"events":[`+removal+`]}`, `"ok"`)
			if status == "show_not_found" {
				c.expect(404, "POST /v1/requests", key+key, request+`,{"operation":"create_show","show":2}]}`, status)
				c.expect(404, "GET /v1/shows/2", "", "")
			}
			for range 2 {
				c.expect(404, "POST /v1/requests", key, request+"]}", `"error":"`+status, `"outcome":"`+outcome)
			}
		}
	}
}

func TestRecreatedShowIsNotResolvedWithItsEarlierLabels(t *testing.T) {
	cluster := fakecluster.NewWithRules(t, wire.RulesVersion1) // Later rules retire the ID of a deleted show.
	c, operator := newCountingCaller(t, cluster), newCaller(t, cluster)
	c.expect(200, holdPath, "", seatsBody, `"seat_index":22`)
	operator.expect(200, "POST /v1/operations/delete_show", "", `{"show":1,"force":true}`)
	cluster.UpgradeRules()
	operator.expect(200, "POST /v1/shows/1/manifest", "", "section,row,seat\nStalls,B,3\nStalls,B,4\n")
	c.expect(200, holdPath, "", strings.Replace(seatsBody, orderID, nextOrderID, 1), `"seat_index":0`)
}

func TestWriteNeedsNoIndex(t *testing.T) {
	for name, change := range map[string]func(*countingCaller){
		"another history": func(c *countingCaller) { c.historyID[0] = 1 },
		"paused replica":  func(c *countingCaller) { c.state.delay = time.Minute },
	} {
		cluster := fakecluster.New(t)
		synctest.Test(t, func(t *testing.T) {
			c, startTime := newCountingCaller(t, cluster), time.Now()
			change(c)
			c.expect(200, holdPath, "", seatsBody)
			c.expect(200, holdPath, "", seatsBody)
			duration, count := time.Since(startTime), c.requestCount.Load()
			if duration > firstLabelLoadTimeout || count <= 2 {
				t.Errorf("%s: %d requests in %v, expected lookups after one timeout", name, count, duration)
			}
		})
	}
}

func TestShowOfManySectionsIsReadWithOneLookup(t *testing.T) {
	cluster, manifest := fakecluster.New(t), []string{"section,row,seat,price_level"}
	for section := range 70 {
		manifest = append(manifest, fmt.Sprintf("S%d,A,1,P%d", section, section%2))
	}
	c, reference := newCountingCaller(t, cluster), (&delayedState{Cluster: cluster}).newCaller(t)
	c.expect(200, "POST /v1/shows/2/manifest?customer_limit=3", "", strings.Join(manifest, "\n"))
	for _, event := range []string{
		`"set_limit_scope","limit_group":5`,
		`"hold","section":"S9","seat_index":0,"timeout_seconds":1,"reservation_id":"` + orderID +
			`","customer_id":"` + orderID + `"`,
		`"set_seat_class","section":"S3","seat_index":0,"allocation":"fans"`,
	} {
		cluster.AdvanceTime(time.Minute)
		c.expect(200, "POST /v1/requests", "", `{"events":[{"show":2,"operation":`+event+`}]}`, `"ok"`)
		c.expectOneRequest(200, "GET /v1/shows/2", "", "", reference.expect(200, "GET /v1/shows/2", "", ""))
	}
}

func TestFirstWriteOfAViewedShowDoesNotWaitForItsLabels(t *testing.T) {
	cluster := fakecluster.New(t)
	synctest.Test(t, func(t *testing.T) {
		c := newCountingCaller(t, cluster)
		c.state.delay = time.Millisecond
		c.expect(200, "GET /v1/shows/1/availability", "", "")
		time.Sleep(time.Second)
		startTime := time.Now()
		if c.expectOneRequest(200, holdPath, "", seatsBody); time.Since(startTime) != 0 {
			t.Errorf("the write took %v, expected no read of a replica", time.Since(startTime))
		}
	})
}

func TestFullLabelCacheDoesNotLoadAShowForEachWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := &handler{options: Options{
			ReadState: new(fakeReplica).readState, GetHistoryID: func() [16]byte { return [16]byte{} },
		}}
		h.createLabelCache()
		loadCount := 0
		h.labels.load = func(_ context.Context, show uint32, _ *cachedLabels) (*cachedLabels, int, error) {
			loadCount++
			return &cachedLabels{index: labelindex.New(show, &labelindex.ShowLabels{})}, maxShowCacheSize / 10, nil
		}
		for request := range uint32(1000) {
			h.findLabelIndex(t.Context(), request%100)
			time.Sleep(labelEvictionInterval / 100)
		}
		if loadCount < 11 || loadCount > 20 {
			t.Errorf("%d loads, expected 10 that fill the cache and one per interval", loadCount)
		}
	})
}
