package httpapi

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/fakecluster"
)

// net/http cancels the context of a request whose caller half-closes the connection.
func TestImportOutlastsTheContextOfItsRequest(t *testing.T) {
	c, response := newCaller(t, fakecluster.New(t)), httptest.NewRecorder()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	c.handler.ServeHTTP(response,
		httptest.NewRequestWithContext(ctx, http.MethodPost, "/v1/shows/5/manifest", strings.NewReader(lawnManifest)))
	if response.Code != http.StatusOK {
		t.Errorf("response is %d %s, expected 200", response.Code, response.Body)
	}
	c.expect(200, "GET /v1/shows/5", "", "", `"sale_state":"open"`, `"capacity":500`)
}
