package httpapi

import (
	"bufio"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"reflect"
	"strings"
	"testing"

	"golang.org/x/sync/semaphore"

	"github.com/palomar-seats/packlog/internal/node/httpserver"
	"github.com/palomar-seats/packlog/internal/testsupport/fakecluster"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

const seatMapLine = "GET /v1/shows/1/seat-map"

// rawConnection is the only connection that its server admits.
type rawConnection struct {
	*tls.Conn
	t      *testing.T
	reader *bufio.Reader
	token  string
	server *httpserver.Server
	budget fixedBudget
}

func dialRawConnection(t *testing.T) *rawConnection {
	directory, node := fakecluster.NewCredentials(t)
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	credential := loadCredential(t, directory, "sales")
	c := &rawConnection{t: t, token: credential.Token, budget: fixedBudget{semaphore.NewWeighted(1)}}
	var replica fakeReplica
	handler := NewHandler(Options{Backend: fakecluster.New(t), Credentials: node, ReadState: replica.readState})
	options := httpserver.Options{Handler: handler, Credentials: node, IsNonBlocking: IsNonBlocking}
	c.server = httpserver.StartServer(listener, options, c.budget, slog.New(slog.DiscardHandler))
	t.Cleanup(c.server.Close)
	dialer := tls.Dialer{Config: credential.NewTLSConfig()}
	connection, err := dialer.DialContext(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	c.Conn, c.reader = connection.(*tls.Conn), bufio.NewReader(connection)
	return c
}

func (c *rawConnection) formatRequest(methodAndPath, headers string) string {
	return methodAndPath + " HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer " + c.token + "\r\n" +
		headers + "\r\n"
}

func (c *rawConnection) sendText(text string) {
	_, err := io.WriteString(c, text)
	require.NoError(c.t, err)
}

func (c *rawConnection) expectResponse(statusCode int) http.Header {
	c.t.Helper()
	response, err := http.ReadResponse(c.reader, nil)
	require.NoError(c.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != statusCode {
		c.t.Fatalf("response is %s %.200s with error %v, expected status %d", response.Status, body, err, statusCode)
	}
	return response.Header
}

func (c *rawConnection) startCachedRun() {
	for range 5 {
		c.sendText(c.formatRequest(seatMapLine, ""))
		c.expectResponse(http.StatusOK)
	}
}

func TestCachedConnectionSendsTheHeadersOfTheHandler(t *testing.T) {
	c := dialRawConnection(t)
	c.sendText(c.formatRequest(seatMapLine, ""))
	for headers, statusCode := range map[string]int{
		"": http.StatusOK, "accept-encoding: br, gzip\r\nconnection: Keep-Alive\r\n": http.StatusOK,
		"If-None-Match: " + c.expectResponse(http.StatusOK).Get("ETag") + "\r\n": http.StatusNotModified,
	} {
		c.sendText(c.formatRequest(seatMapLine, headers+"Content-Length: 0\r\n"))
		expected := c.expectResponse(statusCode)
		c.startCachedRun()
		c.sendText(c.formatRequest(seatMapLine, headers))
		actual := c.expectResponse(statusCode)
		for _, name := range []string{"Date", "Content-Length"} { // A refresh of the map changes their values.
			clear(expected[name])
			clear(actual[name])
		}
		if !reflect.DeepEqual(actual, expected) {
			t.Errorf("the response to %q has the headers %v, expected %v", headers, actual, expected)
		}
	}
}

func TestCachedConnectionReturnsOtherRequestsInOrder(t *testing.T) {
	c := dialRawConnection(t)
	seatMapRequest := c.formatRequest(seatMapLine, "")
	const body = `{"show":1}`
	for request, statusCode := range map[string]int{
		c.formatRequest("POST /v1/operations/hold", "Content-Length: 10\r\n") + body: http.StatusBadRequest,
		c.formatRequest(seatMapLine, "Content-Length: 10\r\n") + body:                http.StatusOK,
		c.formatRequest(seatMapLine, "Cookie: "+strings.Repeat("a", 9000)+"\r\n"):    http.StatusOK,
		c.formatRequest(seatMapLine+"?since=7", ""):                                  http.StatusBadRequest,
		c.formatRequest("GET /v1/shows/+1/seat-map", ""):                             http.StatusBadRequest,
		c.formatRequest("GET /v1/shows/9", ""):                                       http.StatusNotFound,
	} {
		for _, splitIndex := range []int{0, 1, len(request) / 2, len(request) - 1} {
			const followingCount = 50 // They exceed the read buffer.
			c.startCachedRun()
			c.sendText(seatMapRequest + request[:splitIndex])
			c.expectResponse(http.StatusOK)
			c.sendText(request[splitIndex:] + strings.Repeat(seatMapRequest, followingCount))
			c.expectResponse(statusCode)
			for range followingCount {
				if header := c.expectResponse(http.StatusOK); header.Get("ETag") == "" {
					t.Fatalf("a response has the headers %v, expected those of a seat map", header)
				}
			}
		}
	}
}

func TestCachedConnectionIsReleased(t *testing.T) {
	for name, endConnection := range map[string]func(*rawConnection){
		"shutdown":     func(c *rawConnection) { c.server.Close() },
		"end_of_input": func(c *rawConnection) { require.NoError(c.t, c.CloseWrite()) },
		"close_header": func(c *rawConnection) {
			c.sendText(c.formatRequest(seatMapLine, "Connection: close\r\n"))
			c.expectResponse(http.StatusOK)
		},
		"unknown_token": func(c *rawConnection) {
			c.token += "0"
			c.sendText(c.formatRequest(seatMapLine, ""))
			c.expectResponse(http.StatusUnauthorized)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := dialRawConnection(t)
			c.startCachedRun()
			endConnection(c)
			if _, err := c.reader.ReadByte(); !errors.Is(err, io.EOF) {
				t.Fatalf("the read returns %v, expected io.EOF", err)
			}
			require.NoError(t, c.budget.Acquire(t.Context(), 1))
		})
	}
}
