package client

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/reservation"
)

func TestPartlyAppliedImportMatchesOnlyOutcomeUnknown(t *testing.T) {
	for body, expectedStatus := range map[string]reservation.Status{
		`{"error":"state_full","outcome":"unknown"}`: reservation.StatusStateFull,
		`{"report":{"block_conflict_count":1}}`:      0,
	} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.WriteHeader(http.StatusConflict)
			_, _ = io.WriteString(writer, body)
		}))
		t.Cleanup(server.Close)
		httpClient, err := NewHTTPClient(Config{Addresses: []string{server.Listener.Addr().String()}})
		if err != nil {
			t.Fatal(err)
		}
		_, err = httpClient.ImportManifest(t.Context(), 1, strings.NewReader("section,seat\nS,1\n"), nil)
		if !errors.Is(err, ErrOutcomeUnknown) || errors.Is(err, ErrNotApplied) ||
			GetRejectionStatus(err) != expectedStatus {
			t.Errorf("%s: error = %v, expected only an unknown outcome, with status %v", body, err, expectedStatus)
		}
	}
}

func TestImportStaysAtANodeThatRejectsTheManifest(t *testing.T) {
	for _, statusCode := range []int{400, 409, 413, 422} {
		t.Run(http.StatusText(statusCode), func(t *testing.T) { checkImportStaysAfterStatus(t, statusCode) })
	}
}

func checkImportStaysAfterStatus(t *testing.T, statusCode int) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(statusCode)
		_, _ = io.WriteString(writer, `{"error":"invalid_request","outcome":"not_applied"}`)
	}))
	t.Cleanup(server.Close)
	stopped := httptest.NewServer(nil)
	stopped.Close()
	httpClient, err := NewHTTPClient(Config{
		Addresses: []string{server.Listener.Addr().String(), stopped.Listener.Addr().String()},
	})
	if err != nil {
		t.Fatal(err)
	}
	httpClient.addressIndex.Store(0)
	for range 2 {
		_, err = httpClient.ImportManifest(t.Context(), 1, strings.NewReader("section\n"), nil)
		if !errors.Is(err, ErrNotApplied) {
			t.Errorf("error = %v, expected the rejection of the running node", err)
		}
	}
}
