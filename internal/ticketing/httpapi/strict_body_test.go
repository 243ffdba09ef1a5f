package httpapi

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palomar-seats/packlog/internal/gateway"
	"github.com/palomar-seats/packlog/internal/node/httpserver"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/testsupport/fakecluster"
)

func TestNullOrEmptyFieldNeverWidensARequest(t *testing.T) {
	c := newCaller(t, fakecluster.New(t))
	c.expect(200, holdPath, "", seatsBody)
	c.expect(200, "POST /v1/operations/confirm", "", seatsBody)
	for _, field := range []string{
		`"show":null`, "\"SHOW\" :\n null", `"customer_id":null`, `"operation_id":null`, `"seat_index":null`,
		`"linked":null`, `"sections":null`, `"section":""`, `"\u0073eat": ""`, `"row":""`,
	} {
		body := `{"operation":"refund_reservation",` + field + `,"reservation_id":"` + orderID + `"}`
		c.expect(400, "POST /v1/operations/refund_reservation", "", body, "invalid_request")
		c.expect(400, "POST /v1/requests", "", `{"events":[`+body+`]}`, "invalid_request")
	}
	c.expect(200, "GET /v1/shows/1/sections/Stalls", "", "", `"sold":2`)
	c.expect(404, holdPath, "", strings.Replace(seatsBody, `"B"`, `""`, 1), "label_not_found")
	c.expect(404, holdPath, "", strings.Replace(seatsBody, `"B"`, `"\":null"`, 1), "label_not_found")
}

func TestLongArrayIsRefusedBeforeItIsDecoded(t *testing.T) {
	c := newCaller(t, fakecluster.New(t))
	body := `{"events":[` + strings.Repeat("{},", 43_000) + "{}]}"
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	c.expect(400, "POST /v1/requests", "", body, "64")
	runtime.ReadMemStats(&after)
	if size := after.TotalAlloc - before.TotalAlloc; size > uint64(32*len(body)) {
		t.Errorf("a body of %d bytes allocated %d bytes, expected at most 32 times its size", len(body), size)
	}
}

// delayedReader sleeps before its first read.
type delayedReader struct {
	io.Reader
	delay time.Duration
}

func (r *delayedReader) Read(buffer []byte) (int, error) {
	time.Sleep(r.delay)
	r.delay = 0
	return r.Reader.Read(buffer)
}

func TestRequestTimeoutStartsAfterTheBodyAndSurvivesAHalfClose(t *testing.T) {
	cluster := fakecluster.New(t)
	for name, test := range map[string]struct {
		bodyDelay, commitDelay time.Duration
		isHalfClosed           bool
		expectedCode           int
	}{
		"slow body":             {httpserver.DefaultRequestTimeout + time.Second, time.Millisecond, false, 200},
		"half close":            {0, time.Millisecond, true, 200},
		"half close, no commit": {0, time.Hour, true, 504},
	} {
		synctest.Test(t, func(t *testing.T) {
			c := newCaller(t, backendFunc(func(batch multibatch.Batch, complete func(multibatch.Reply, error)) {
				time.AfterFunc(test.commitDelay, func() { cluster.Submit(gateway.Sender{}, batch, complete) })
			}))
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			if test.isHalfClosed {
				cancel() // As net/http does at the end of the connection's input.
			}
			response := httptest.NewRecorder()
			c.handler.ServeHTTP(response, httptest.NewRequestWithContext(ctx, http.MethodPost, "/v1/operations/hold",
				&delayedReader{strings.NewReader(seatsBody), test.bodyDelay}))
			if response.Code != test.expectedCode {
				t.Errorf("%s: response is %d %s, expected %d", name, response.Code, response.Body, test.expectedCode)
			}
		})
	}
}
