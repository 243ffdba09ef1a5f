package httpapi

import (
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/fakecluster"
)

func TestBestAvailableTakesListsOfSectionsAndPriceLevels(t *testing.T) {
	c := newCaller(t, fakecluster.New(t))
	c.expect(200, "POST /v1/requests", "", `{"events":[
		{"operation":"create_section","show":1,"section_id":5,"capacity":10,"linked":true},
		{"operation":"set_seat_class","show":1,"section_id":5,"seat_index":0,"price_level":"Gold","linked":true},
		{"operation":"set_seat_class","show":1,"section":"Stalls","row":"B","seat":"1","quantity":4,
			"allocation":"fans","price_level":"Silver","linked":true},
		{"operation":"set_allocation_state","show":1,"allocation":"fans","sale_state":"open"}]}`, `"status":"ok"`)
	const path = "POST /v1/operations/hold_best_available"
	body := `{"show":1,"quantity":2,"allocation":"fans","reservation_id":"` + orderID + `",`
	misspelled := body + `"operation":"hold_best_available","section_id":0,"price_levels":["Silver","gold"]}`
	c.expect(404, path, "", misspelled, "class_not_found", `\"gold\"`, "not_applied")
	c.expect(404, "POST /v1/requests", "404", `{"events":[{"operation":"lookup_availability","show":1,"section_id":0},`+
		misspelled+"]}", "class_not_found", "events[1]")
	for _, status := range []string{`"status":"ok"`, `"status":"repeated"`} {
		c.expect(200, path, "", body+`"section_ids":[5,0],"price_levels":["Gold","Silver"]}`,
			status, `"section_id":0`, `"seat_index":20`)
	}
	for range 2 {
		c.expect(200, path, "key", `{"show":1,"section_id":5,"price_levels":["Silver","Gold"],"reservation_id":"`+
			strings.Repeat("7", 32)+`"}`, `"status":"ok"`)
	}
	for _, invalidFields := range []string{
		`"sections":[]}`, `"section_ids":[null]}`, `"sections":["Stalls"],"section_id":5}`,
		`"section_id":0,"price_levels":[null]}`, `"section_id":0,"price_level":"17 bytes of name."}`,
		`"sections":["Stalls"],"linked":true}`,
	} {
		c.expect(400, path, "", body+invalidFields)
	}
	c.expect(409, holdPath, "", seatsBody, "class_mismatch")
	c.expect(200, "GET /v1/shows/1", "", "", `{"allocation":"fans","sale_state":"open"}`, `["Gold","Silver"]`)
	c.expect(200, "GET /v1/shows/1/sections/Stalls?allocation=fans", "", "", `"capacity":4,"free":2,"held":2`)
	c.expect(404, "GET /v1/shows/1/sections/Stalls?allocation=band", "", "", "class_not_found")
	c.expect(200, "GET /v1/shows/1/sections/Stalls/seat?seat_index=23", "", "", `"price_level":"Silver"`)
}

func TestAccessibleFalseIsRefusedWhereItHasNoEffect(t *testing.T) {
	c := newCaller(t, fakecluster.New(t))
	body := `{"show":1,"section_id":0,"accessible":false,"reservation_id":"` + orderID + `"`
	c.expect(400, holdPath, "", body+`,"seat_index":0}`, "accessible")
	c.expect(400, "GET /v1/shows/1/sections/Stalls?accessible=false", "", "", "accessible")
	c.expect(200, "POST /v1/operations/hold_best_available", "", body+"}")
}

func TestAdministrativeResultNamesItsSeats(t *testing.T) {
	c := newCaller(t, fakecluster.New(t))
	const seats = `{"show":1,"section":"Stalls","row":"B","seat":"3","quantity":2`
	extraFields := map[string]string{"block": "", "unblock": "", "set_seat_class": `,"accessible":true`}
	for operation, fields := range extraFields {
		c.expect(200, "POST /v1/operations/"+operation, "", seats+fields+"}",
			`"seat_index":22,"quantity":2,"seats":[{"row":"B","seat":"3"},{"row":"B","seat":"4"}]`)
	}
}

func TestSearchContinuesBeyondTheWorkBudgetOfOneRequest(t *testing.T) {
	c := newCaller(t, fakecluster.New(t))
	c.expect(200, "POST /v1/operations/create_section", "", `{"show":1,"section_id":5,"capacity":60000,"row_length":2}`)
	c.expect(200, "POST /v1/operations/set_seat_class", "",
		`{"show":1,"section_id":5,"seat_index":0,"accessible":true}`)
	sectionIDs := strings.Repeat("5,", 63) + "0"
	body := `{"show":1,"quantity":4,"reservation_id":"` + orderID + `","section_ids":[` + sectionIDs + "]}"
	for _, attempt := range []struct{ key, status string }{{"k1", "ok"}, {"k1", "ok"}, {"", "repeated"}} {
		c.expect(200, "POST /v1/operations/hold_best_available", attempt.key, body,
			`"status":"`+attempt.status+`"`, `"section_id":0`)
	}
}
