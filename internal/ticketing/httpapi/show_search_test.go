package httpapi

import (
	"fmt"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/fakecluster"
)

const showSearchPath = "POST /v1/operations/hold_in_show"

func formatShowSearch(order int, fields string) string {
	return fmt.Sprintf(`{"show":2,%s"reservation_id":"%032x"}`, fields, order)
}

func newRankedShow(t *testing.T) *fakecluster.Cluster {
	cluster := fakecluster.New(t)
	c := newCaller(t, cluster)
	c.expect(200, "POST /v1/shows/2/manifest", "", "section,row,seat,price_level\n"+
		"Left,A,1,Gold\nLeft,A,2,Gold\nCenter,B,1,Gold\nCenter,B,2,Gold\nRight,C,1,Silver\nTop,D,1,Bronze\n")
	c.expect(200, "POST /v1/operations/set_section_ranking", "",
		`{"show":2,"section":"Center","rank":1,"group":"Floor"}`)
	c.expect(200, "POST /v1/operations/lookup_section_ranking", "", `{"show":2,"section_id":1}`,
		`"ranking":{"rank":1,"group":"Floor"}`)
	return cluster
}

func TestHoldInShowNamesItsSeats(t *testing.T) {
	for _, hasIndex := range []bool{true, false} {
		cluster := newRankedShow(t)
		expect := newCountingCaller(t, cluster).expectOneRequest
		if c := newCaller(t, cluster); !hasIndex {
			expect = func(code int, path, key, body string, parts ...string) {
				c.expect(code, path, key, body, parts...)
			}
		}
		for _, status := range []string{`"ok"`, `"repeated"`} {
			expect(200, showSearchPath, "", formatShowSearch(1, `"quantity":2,"price_levels":["Gold"],`), status,
				`"section_id":1,"section":"Center","seat_index":0,"quantity":2,"seats":[{"row":"B","seat":"1"},`)
		}
		expect(409, showSearchPath, "", formatShowSearch(2, `"section_group":"Floor",`), "temporarily_held")
		expect(200, showSearchPath, "key", formatShowSearch(3, `"price_levels":["Bronze","Silver"],`), `"Right"`)
		expect(200, showSearchPath, "", formatShowSearch(4, `"first_section":"Center","last_section_id":3,`), `"Top"`)
		expect(200, showSearchPath, "", formatShowSearch(5, ""), `"Left"`)
	}
}

func TestHoldInAShowWithoutLabelsIsOneRequest(t *testing.T) {
	c := newCountingCaller(t, fakecluster.New(t))
	c.expect(200, "POST /v1/operations/create_show", "", `{"show":2}`)
	c.expect(200, "POST /v1/operations/create_section", "", `{"show":2,"section_id":7,"capacity":9}`)
	c.expectOneRequest(200, showSearchPath, "", formatShowSearch(1, ""), `"section_id":7,"seat_index":`)
}

func TestInvalidHoldInShowHoldsNothing(t *testing.T) {
	c := newCountingCaller(t, newRankedShow(t))
	for fields, statusCode := range map[string]int{
		`"price_levels":[],`: 400, `"price_levels":["Gold"],"price_level":"Gold",`: 400, `"section":"Left",`: 400,
		`"sections":["Left"],`: 400, `"first_section":"Left",`: 400, `"first_section":"","last_section":"",`: 400,
		`"first_section_id":2,"last_section_id":1,`: 400, `"section_group":"",`: 400,
		`"first_section_id":0,"last_section_id":1,"section_group":"Floor",`: 400,
		`"price_level":"Iron",`: 404, `"price_levels":["Gold","Iron"],`: 404, `"section_group":"Roof",`: 404,
		`"first_section":"Left","last_section":"Roof",`: 404,
	} {
		c.expect(statusCode, showSearchPath, "", formatShowSearch(1, fields))
	}
	c.expect(404, fmt.Sprintf("GET /v1/reservations/%032x", 1), "", "")
}

func TestLabelsOfResultsInSeveralShowsNeedNoLookup(t *testing.T) {
	c := newCountingCaller(t, newRankedShow(t))
	const event = `{"operation":"hold_in_show","reservation_id":"` + orderID + `","show":`
	c.expectOneRequest(200, "POST /v1/requests", "", `{"events":[`+event+"1},"+event+"2}]}", "Stalls", "Center")
	c.expectOneRequest(200, "GET /v1/reservations/"+orderID, "", "", "Stalls", "Center")
}
