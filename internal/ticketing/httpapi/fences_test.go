package httpapi

import (
	"net/http"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/fakecluster"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func (c caller) withFencingToken(token string) caller {
	handler := c.handler
	c.handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		request.Header.Set("Packlog-Fencing-Token", token)
		handler.ServeHTTP(writer, request)
	})
	return c
}

func TestFencedWriteIsNotAppliedAndLeavesItsKeyUnused(t *testing.T) {
	c := newCaller(t, fakecluster.New(t))
	for range 2 {
		c.expect(200, "POST /v1/fences", "", `{"token":"old"}`, `"fenced":true`)
	}
	c.withFencingToken("old").expect(409, holdPath, "key", seatsBody, `"error":"fenced"`, "not_applied")
	require.NoError(t, c.checkNoSeatIsHeld("the fenced hold applied"))
	c.withFencingToken("new").expect(200, holdPath, "key", seatsBody, `"status":"ok"`)
}

func TestInvalidFencingTokenIsRefused(t *testing.T) {
	c := newCaller(t, fakecluster.New(t))
	c.expect(400, "POST /v1/fences", "", `{}`, "fencing token")
	c.withFencingToken(strings.Repeat("a", 256)).expect(400, holdPath, "", seatsBody, "fencing token")
}
