package httpapi

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/testsupport/fakecluster"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/ticketing/jsonapi"
)

func TestShowCursorNamesNoShowOutsideTheScope(t *testing.T) {
	cluster := fakecluster.New(t)
	for _, show := range []string{"5", "9", "12"} {
		newCaller(t, cluster).expect(200, "POST /v1/operations/create_show", "", `{"show":`+show+`}`)
	}
	principal := credentials.Principal{Role: credentials.RoleSales}.
		WithPolicy(credentials.Policy{Scope: credentials.Scope{Shows: []uint32{9, 1}}})
	h := &handler{service: jsonapi.NewService(NewQuerySubmitter(cluster))}
	for cursor, expected := range map[string]uint32{"1": 9, "9": 0} {
		request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/v1/shows?limit=1&cursor="+cursor, nil)
		page, err := h.listShows(t.Context(), request, principal)
		require.NoError(t, err)
		if actual := page.(jsonapi.ShowPage).NextCursor; actual != expected {
			t.Errorf("next_cursor after cursor %s is %d, expected %d", cursor, actual, expected)
		}
	}
}
