package httpapi

import (
	"bytes"
	"encoding/json"
	"flag"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/node/httpjson"
	"github.com/palomar-seats/packlog/internal/protocol/gatewaylist"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/ticketing/jsonapi"
	"github.com/palomar-seats/packlog/reservation"
)

var shouldRewrite = flag.Bool("rewrite", false, "generate openapi.json from the Go types")

// parameterValues has a value of the type of each parameter that is not a string.
var parameterValues = map[string]any{
	"show": uint32(0), "section_id": uint32(0), "seat_index": uint32(0), "first_seat_index": uint32(0),
	"limit": uint32(0), "reservation_id": reservation.ID{}, "customer_id": reservation.ID{},
	"follow": false, "labels": false, "dry_run": false, "paused": false, "unblock": false, "literal_labels": false,
	"overwrite": false, "odd_even_up_to": uint32(0),
	"customer_limit": uint32(0), "hold_limit_seconds": uint32(0), "accessible": false,
	"allow_anonymous": false, "Packlog-Timeout-Ms": uint32(0),
}

// documentBuilder generates the OpenAPI document.
type documentBuilder struct {
	schemaSet
	paths map[string]object
}

func (b documentBuilder) addReads() {
	const show = "/v1/shows/{show}"
	b.addRoute("GET /v1/reservations/{reservation_id}", "getReservation", jsonapi.Reservation{})
	b.addRoute("GET /v1/gateways", "listGateways", gatewaylist.GatewayList{})
	b.addRoute("GET /v1/lineage", "getLineage", apiLineage{})
	b.addRoute("GET /v1/shows", "listShows", jsonapi.ShowPage{}, "cursor", "limit")
	b.addRoute("GET "+show, "getShow", jsonapi.Show{})
	b.addRoute("GET "+show+"/seat-map", "getSeatMap", reservation.SeatMap{}, "since")
	b.addRoute("GET "+show+"/availability", "getShowAvailability", reservation.ShowAvailability{})
	b.addRoute("GET "+show+"/layout", "getLayout", reservation.Layout{})
	b.addRoute("GET "+show+"/reservations", "listReservations", reservation.Page{}, "cursor", "limit")
	b.addRoute("GET /v1/customers/{customer_id}/tickets", "listTickets", reservation.Page{}, "cursor", "limit")
	b.addRoute("GET "+show+"/section-ids/{section_id}/seat-map", "getSectionSeats", reservation.SectionSeats{})
	for suffix, section := range map[string]string{"": "/sections/{section}", "ByID": "/section-ids/{section_id}"} {
		prefix := "GET " + show + section
		b.addRoute(prefix, "getSection"+suffix, jsonapi.Section{}, "allocation", "price_level", "accessible")
		b.addRoute(prefix+"/seats", "getSeatPage"+suffix, jsonapi.SeatPage{}, "first_seat_index", "limit")
		b.addRoute(prefix+"/seat", "getSeat"+suffix, jsonapi.SeatDetail{}, "row", "seat", "seat_index")
	}
}

// addTextRoutes adds the routes with a body that is not one JSON value.
func (b documentBuilder) addTextRoutes() {
	text := object{"schema": object{"type": "string"}}
	call := b.addRoute("POST /v1/shows/{show}/manifest", "importManifest", apiImport{}, importParameters...)
	call["parameters"] = append(call["parameters"].([]object), b.describeParameter("Idempotency-Key", "header"))
	call["requestBody"] = object{"required": true, "content": object{"text/csv": text}}
	call = b.addRoute("GET /v1/changes", "getChanges", "", "from", "after", "follow", "labels", "consumer",
		"operation", "partition")
	call["parameters"] = append(call["parameters"].([]object),
		object{"in": "query", "name": "show", "required": false, "schema": text["schema"]})
	call["responses"].(object)["200"] = object{
		"description": "Each line with an operation is a Change. See docs/reference/change-feed.md.",
		"content":     object{"application/jsonl": text, httpjson.EventStreamType: text},
	}
	b.describeValue(apiChange{})
}

func (b documentBuilder) addWrites() {
	var events []object
	for number := range 256 {
		operation := reservation.Operation(number)
		if !jsonapi.IsSupported(operation) {
			continue
		}
		fields, name := b.describeFields(operation), operation.String()
		call := b.addWrite("/v1/operations/"+name, "submit"+formatPascalCase(name), jsonapi.Result{},
			object{"allOf": []object{fields}, "unevaluatedProperties": false})
		call["responses"].(object)["4XX"] = describeBody("The event is rejected, or the request is invalid.",
			object{"oneOf": []object{b.describeValue(jsonapi.Result{}), b.describeValue(httpjson.Error{})}})
		events = append(events, b.addSchema(formatPascalCase(name)+"Event", object{
			"allOf":                 []object{wrapSchema("operation", object{"type": "string", "const": name}), fields},
			"unevaluatedProperties": false,
		}))
	}
	b.addWrite("/v1/fences", "createFence", httpjson.Fence{},
		b.describeValue(httpjson.FenceRequest{}))["parameters"] = []object{}
	b.addWrite("/v1/requests", "submitRequest", apiResults{}, wrapSchema("events", object{
		"type": "array", "items": b.addSchema("Event", object{"oneOf": events}),
		"minItems": 1, "maxItems": client.MaxEventCount,
	}))
}

func (b documentBuilder) addWrite(path, operationID string, response any, bodySchema object) object {
	call := b.addRoute("POST "+path, operationID, response)
	call["parameters"] = []object{
		b.describeParameter("Idempotency-Key", "header"), b.describeParameter("Packlog-Fencing-Token", "header"),
		b.describeParameter("Packlog-Timeout-Ms", "header"),
	}
	call["requestBody"] = object{"required": true, "content": object{"application/json": object{"schema": bodySchema}}}
	return call
}

// addRoute returns the OpenAPI operation that it adds.
func (b documentBuilder) addRoute(methodAndPath, operationID string, response any, queryNames ...string) object {
	method, path, _ := strings.Cut(methodAndPath, " ")
	parameters := []object{}
	for _, match := range regexp.MustCompile(`{(\w+)}`).FindAllStringSubmatch(path, -1) {
		parameters = append(parameters, b.describeParameter(match[1], "path"))
	}
	for _, name := range queryNames {
		parameters = append(parameters, b.describeParameter(name, "query"))
	}
	call := object{"operationId": operationID, "parameters": parameters, "responses": object{
		"200":     describeBody("Success.", b.describeValue(response)),
		"default": describeBody("The request has no result.", b.describeValue(httpjson.Error{})),
	}}
	b.paths[path] = object{strings.ToLower(method): call}
	return call
}

func (b documentBuilder) describeParameter(name, location string) object {
	value, exists := parameterValues[name]
	if !exists {
		value = ""
	}
	schema := annotateSchema(b.describeValue(value), name)
	return object{"name": name, "in": location, "required": location == "path", "schema": schema}
}

func describeBody(description string, schema object) object {
	return object{"description": description, "content": object{"application/json": object{"schema": schema}}}
}

// wrapSchema returns the schema of an object with one required field.
func wrapSchema(name string, schema object) object {
	return object{"type": "object", "required": []string{name}, "properties": object{name: schema}}
}

// formatDocument puts each object that contains no other object on one line.
func formatDocument(t *testing.T, document object) []byte {
	text, err := json.MarshalIndent(document, "", " ")
	require.NoError(t, err)
	lineBreak := regexp.MustCompile(`\n *`)
	return regexp.MustCompile(`\{\n[^{}]*\n *\}`).ReplaceAllFunc(append(text, '\n'), func(leaf []byte) []byte {
		return lineBreak.ReplaceAll(leaf, []byte(" "))
	})
}

func TestOpenAPIDocumentMatchesTheCode(t *testing.T) {
	b := documentBuilder{schemaSet{}, map[string]object{}}
	b.addReads()
	b.addWrites()
	b.addTextRoutes()
	for _, route := range new(handler).getRoutes() {
		if b.paths[strings.Replace(route.pattern, "{operation}", "hold", 1)][strings.ToLower(route.method)] == nil {
			t.Errorf("document lacks %s %s", route.method, route.pattern)
		}
	}
	expected := formatDocument(t, object{
		"openapi": "3.1.0",
		"info": object{"title": "packlog HTTP API", "version": "1",
			"description": "See docs/reference/http-api.md. A request may have the header Packlog-Cluster with a " +
				"cluster ID. A node of another cluster answers it with status 421 and the error wrong_cluster. " +
				"A response names its history in the header Packlog-History. If a request repeats that value, a node " +
				"that serves neither that history nor a later fork of it answers with status 421 and wrong_history."},
		"security": []object{{"bearer": []string{}}},
		"paths":    b.paths,
		"components": object{
			"schemas": b.schemaSet, "securitySchemes": object{"bearer": object{"type": "http", "scheme": "bearer"}},
		},
	})
	if *shouldRewrite {
		require.NoError(t, os.WriteFile("openapi.json", expected, 0o644))
	} else if !bytes.Equal(openAPIDocument, expected) {
		t.Error("openapi.json is outdated; run go test ./internal/ticketing/httpapi -run OpenAPI -rewrite")
	}
}
