package httpapi

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/fakecluster"
)

func TestCrossOriginWriteIsRefused(t *testing.T) {
	for _, test := range []struct {
		header, value      string
		expectedStatusCode int
		expectedSaleState  string
	}{
		{"Sec-Fetch-Site", "cross-site", http.StatusForbidden, "open"},
		{"Sec-Fetch-Site", "same-site", http.StatusForbidden, "open"},
		{"Origin", "http://other.test", http.StatusForbidden, "open"},
		{"Origin", "null", http.StatusForbidden, "open"},
		{"Sec-Fetch-Site", "same-origin", http.StatusOK, "paused"},
		{"Origin", "http://localhost:7403", http.StatusOK, "paused"},
		{"User-Agent", "curl", http.StatusOK, "paused"},
	} {
		c := newCaller(t, fakecluster.New(t))
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPost,
			"http://localhost:7403/v1/operations/set_sale_state", strings.NewReader(`{"show":1,"sale_state":"paused"}`))
		request.Header.Set("Content-Type", "text/plain")
		request.Header.Set(test.header, test.value)
		response := httptest.NewRecorder()
		c.handler.ServeHTTP(response, request)
		if response.Code != test.expectedStatusCode {
			t.Errorf("%s: %s: status code = %d, expected %d", test.header, test.value, response.Code,
				test.expectedStatusCode)
		}
		c.expect(http.StatusOK, "GET /v1/shows/1", "", "", `"sale_state":"`+test.expectedSaleState)
	}
}
