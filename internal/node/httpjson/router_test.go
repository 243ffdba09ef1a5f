package httpjson

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// Without the header, an HTTP/1.0 caller may wait for the end of a connection that net/http keeps open.
func TestRouterConfirmsKeepAliveOfHTTP10(t *testing.T) {
	router := &Router[int]{Authenticate: func(*http.Request) (int, error) { return 0, nil }}
	router.AddRoute(http.MethodGet, "/", func(context.Context, *http.Request, int) (any, error) { return "ok", nil })
	server := httptest.NewServer(router)
	defer server.Close()
	connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", server.Listener.Addr().String())
	require.NoError(t, err)
	defer connection.Close()
	_, err = io.WriteString(connection, "GET / HTTP/1.0\r\nConnection: keep-alive\r\n\r\n")
	require.NoError(t, err)
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	if value := response.Header.Get("Connection"); value != "keep-alive" {
		t.Errorf("the Connection header is %q, expected keep-alive", value)
	}
}
