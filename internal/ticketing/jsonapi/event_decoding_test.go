package jsonapi

import (
	"fmt"
	"reflect"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/node/httpjson"
)

// These have no methods, so only encoding/json decodes them.
type (
	reflectedEvent   Event
	reflectedRequest Request
)

const sampleBody = `{"show":1, "section": "Block 7","row":"A","seat":"12","quantity":2,` +
	`"reservation_id":"3f6a1c0e8b7d4925a4c2e9d05b1f7386"}`

func compareDecoders(t *testing.T, body string) {
	compareTargets(t, body, func(event *Event) any { return (*reflectedEvent)(event) })
	for _, form := range []string{
		"B", `{"events":[B]}`, ` { "events" : [ B , {"operation":"hold"} ] }`, `{"events":[B,]}`, `{"event":[B]}`,
		`{"events":[B],"events":[B]}`, `{"events":[B]`, `{"events":[B]}]`, `{"events":[{"row":"{"},B]}`,
	} {
		compareTargets(t, strings.ReplaceAll(form, "B", body),
			func(request *Request) any { return (*reflectedRequest)(request) })
	}
}

func compareTargets[T any](t *testing.T, body string, removeMethods func(*T) any) {
	var actual, expected T
	actualError := httpjson.DecodeJSON(strings.NewReader(body), &actual, CheckFieldValues)
	expectedError := httpjson.DecodeJSON(strings.NewReader(body), removeMethods(&expected), CheckFieldValues)
	if fmt.Sprint(actualError) != fmt.Sprint(expectedError) ||
		expectedError == nil && !reflect.DeepEqual(actual, expected) {
		t.Fatalf("%q gives %+v and error %v, expected %+v and %v", body, actual, actualError, expected, expectedError)
	}
}

func TestEachFieldDecodesAsWithEncodingJSON(t *testing.T) {
	values := strings.Fields(`0 7 07 -1 1.0 1e1 65535 65536 999999999 4294967295 4294967297 null true [] {} "" "7" ` +
		`"ab" "hold" "a\u0062" "é" "3f6a1c0e8b7d4925a4c2e9d05b1f7386" "` + " \"\xff\" \"\x01\"")
	for field := range reflect.TypeFor[Event]().Fields() {
		name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		for _, value := range values {
			for _, form := range []string{"{F}", " {\nF\t} ", "{F,F}", "{F,}", "{F}}", "{F", "{F F}", ",F}"} {
				compareDecoders(t, strings.ReplaceAll(form, "F", `"`+name+`": `+value))
			}
		}
	}
}

func FuzzEventDecodesAsWithEncodingJSON(f *testing.F) {
	f.Add(sampleBody)
	f.Add(`{"row":"","row":"A","Show":1,"show":2,"price_level":"Gold","user_data":"00"}`)
	f.Fuzz(compareDecoders)
}

func BenchmarkDecodeEvent(b *testing.B) {
	var event Event
	for name, target := range map[string]any{"flat": &event, "reflection": (*reflectedEvent)(&event)} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				event = Event{}
				if err := httpjson.DecodeJSON(strings.NewReader(sampleBody), target, CheckFieldValues); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
