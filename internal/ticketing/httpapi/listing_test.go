package httpapi

import (
	"fmt"
	"testing"

	"github.com/palomar-seats/packlog/internal/gateway"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/fakecluster"
)

func TestShowsAreListedInPages(t *testing.T) {
	c := newCaller(t, fakecluster.New(t))
	for index := range uint32(150) {
		c.expect(200, "POST /v1/operations/create_show", "", fmt.Sprintf(`{"show":%d}`, ^index))
	}
	c.expect(200, "GET /v1/shows", "", "", `{"shows":[{"show":1,"sale_state":"open"`, `"next_cursor":"4294967245"}`)
	c.expect(200, "GET /v1/shows?cursor=4294967245", "", "", `[{"show":4294967245,`, `"section_count":0}]}`)
	c.expect(400, "GET /v1/shows?limit=1001", "", "", "limit is 1001")
	c.expect(400, "GET /v1/shows?cursor=x", "", "", "cursor")
}

func TestReadOfAShowLogsNoLookupOfUnusedSectionIDs(t *testing.T) {
	const creation = `{"show":1,"section_id":65535,"capacity":5}`
	cluster, eventCount := fakecluster.New(t), 0
	newCaller(t, cluster).expect(200, "POST /v1/operations/create_pool", "", creation)
	newCaller(t, backendFunc(func(batch multibatch.Batch, complete func(multibatch.Reply, error)) {
		eventCount += batch.GetEventCount()
		cluster.Submit(gateway.Sender{}, batch, complete)
	})).expect(200, "GET /v1/shows/1", "", "", `"Stalls"`, `"Lawn"`, `"section_id":65535`)
	if eventCount > 20 {
		t.Errorf("the read logged %d events, expected at most 20", eventCount)
	}

	c := newCaller(t, fakecluster.NewWithRules(t, wire.RulesVersion1))
	c.expect(200, "POST /v1/operations/create_pool", "", creation)
	c.expect(200, "GET /v1/shows/1", "", "", `"Stalls"`, `"Lawn"`, `"section_id":65535`)
}
