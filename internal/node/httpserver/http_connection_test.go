package httpserver

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"log"
	"log/slog"
	"net"
	"net/http"
	"net/http/httputil"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func serveSampleRoute(writer http.ResponseWriter, request *http.Request) {
	switch controller := http.NewResponseController(writer); request.URL.Path {
	case "/echo":
		_ = request.Context().Err() // It starts the read that detects a disconnection.
		body, err := io.ReadAll(request.Body)
		_, _ = fmt.Fprint(writer, string(body), err)
	case "*":
		writer.WriteHeader(http.StatusBadRequest) // As http.ServeMux does.
	case "/large":
		_, _ = io.WriteString(writer, strings.Repeat("abc", maxBufferedBodySize))
	case "/sized":
		size, _ := strconv.Atoi(request.URL.RawQuery)
		writer.Header().Set("Content-Length", request.URL.RawQuery)
		writer.Header().Set("Content-Type", "text/csv")
		_, _ = io.WriteString(writer, strings.Repeat("abcdefg", size)[:size])
	case "/stream":
		_, _ = io.WriteString(writer, "a")
		_ = controller.Flush()
		_, _ = io.WriteString(writer, "b")
	case "/short":
		writer.Header().Set("Content-Length", "2")
		_, _ = io.WriteString(writer, "a")
	case "/unchanged":
		writer.Header().Set("Etag", "a\r\nb: c")
		writer.WriteHeader(http.StatusNotModified)
		_, _ = io.WriteString(writer, "a")
	case "/hijack":
		connection, _, _ := controller.Hijack()
		_, _ = io.WriteString(connection, "HTTP/1.1 202 Accepted\r\n\r\nraw")
		_ = connection.Close()
	case "/trailer":
		writer.Header().Set("Trailer", "checksum, Absent")
		_, _ = io.WriteString(writer, "a")
		writer.Header().Set("Checksum", "1")
	case "/undeclared":
		_ = controller.Flush()
		writer.Header().Set(http.TrailerPrefix+"Checksum", "1")
	case "/hint":
		writer.Header().Set("Etag", "a")
		writer.WriteHeader(http.StatusEarlyHints)
		_, _ = io.WriteString(writer, "a")
	case "/proxy":
		proxy := httputil.ReverseProxy{
			Rewrite: func(*httputil.ProxyRequest) {}, Transport: truncatingTransport{},
			ErrorLog: log.New(io.Discard, "", 0),
		}
		proxy.ServeHTTP(writer, request)
	case "/panic":
		panic("of the handler")
	}
}

// truncatingTransport returns responses whose bodies fail.
type truncatingTransport struct{}

func (truncatingTransport) RoundTrip(*http.Request) (*http.Response, error) {
	body := io.MultiReader(strings.NewReader("a"), iotest.ErrReader(io.ErrUnexpectedEOF))
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(body)}, nil
}

// exchangeText sends requests and closes its output. It describes each response.
func exchangeText(connection net.Conn, requests string) (responses []string) {
	go func() {
		_, _ = io.WriteString(connection, requests) // The server may refuse the rest.
		_ = connection.(*net.TCPConn).CloseWrite()
	}()
	method, _, _ := strings.Cut(requests, " ")
	for reader := bufio.NewReader(connection); ; method = http.MethodGet {
		response, err := http.ReadResponse(reader, &http.Request{Method: method})
		if err != nil {
			return responses
		}
		body, err := io.ReadAll(response.Body)
		_ = response.Body.Close()
		text := fmt.Sprintln(response.StatusCode, response.Close)
		if response.StatusCode < http.StatusBadRequest { // The errors of a Server are JSON.
			text += fmt.Sprintln(response.Proto, response.Header["Content-Type"], response.Header["Etag"],
				len(response.Header["Date"]), response.ContentLength, err, string(body), response.Trailer)
		}
		responses = append(responses, text)
	}
}

// runOnGoroutinesAndOnLoops calls test with each value of Options.IsNonBlocking.
func runOnGoroutinesAndOnLoops(t *testing.T, test func(*testing.T, Options)) {
	for name, isNonBlocking := range map[string]bool{"goroutine": false, "loop": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, Options{IsNonBlocking: func(*http.Request) bool { return isNonBlocking }})
		})
	}
}

func TestServerAnswersAsNetHTTPDoes(t *testing.T) {
	t.Parallel()
	runOnGoroutinesAndOnLoops(t, compareWithNetHTTP)
}

func compareWithNetHTTP(t *testing.T, options Options) {
	handler := http.HandlerFunc(serveSampleRoute)
	options.Handler = handler
	listener, dial := listenAndDial(t)
	defer StartServer(listener, options, unlimitedBudget{}, slog.New(slog.DiscardHandler)).Close()
	referenceListener, dialReference := listenAndDial(t)
	reference := &http.Server{Handler: handler, MaxHeaderBytes: maxHeaderSize, ErrorLog: log.New(io.Discard, "", 0)}
	go func() { _ = reference.Serve(referenceListener) }()
	defer reference.Close()

	const host, chunks = " HTTP/1.1\r\nHost: a\r\n", "Transfer-Encoding: chunked\r\n\r\n2\r\nab\r\n0\r\n\r\n"
	const echo, body = "POST /echo" + host, "Content-Length: 2\r\n\r\nab"
	for _, request := range []string{
		echo + body, echo + body + "\r\n", echo + chunks,
		echo + "Content-Length: 1\r\n" + body, echo + "Content-Length : 2\r\n\r\nab", echo + "Host: b\r\n" + body,
		echo + "Expect: 100-continue\r\n" + body, echo + "Expect: a\r\n" + body,
		echo + "Expect:\r\n" + body, echo + "Connection: close\r\n" + body, echo + "A: \x01\r\n" + body,
		echo + "A: " + strings.Repeat("a", maxHeaderSize-100) + "\r\n" + body,
		echo + "A: " + strings.Repeat("a", 2*maxHeaderSize) + "\r\n" + body,
		"POST /" + host + body, "POST /" + host + chunks, "POST /" + host + "Expect: 100-continue\r\n" + body,
		"POST /" + host + "Content-Length: 300000\r\n\r\n" + strings.Repeat("a", 300000),
		"GET /large" + host + "\r\n", "GET /stream" + host + "\r\n", "GET /short" + host + "\r\n",
		"GET /unchanged" + host + "\r\n", "GET /hijack" + host + "\r\n", "GET /panic" + host + "\r\n",
		"HEAD /" + host + "\r\n", "GET /echo HTTP/1.0\r\n\r\n", "GET /echo HTTP/1.0\r\nConnection: keep-alive\r\n\r\n",
		"GET /stream HTTP/1.0\r\nConnection: keep-alive\r\n\r\n", "GET / HTTP/1.1\r\n\r\n", "GET /%" + host + "\r\n",
		"GET / HTTP/2.0\r\nHost: a\r\n\r\n", "text\r\n\r\n", "OPTIONS *" + host + "\r\n",
		"GET /trailer" + host + "\r\n", "GET /trailer HTTP/1.0\r\n\r\n", "GET /undeclared" + host + "\r\n",
		"GET /sized?4096" + host + "\r\n", "GET /sized?16384" + host + "\r\n", "POST /sized?99999" + host + body,
		"HEAD /sized?4096" + host + "\r\n", "GET /hint" + host + "\r\n", "GET /proxy" + host + "\r\n",
	} {
		requests := request + "GET /echo" + host + "\r\n"
		actual, expected := exchangeText(dial(), requests), exchangeText(dialReference(), requests)
		if !slices.Equal(actual, expected) {
			t.Errorf("%.100q has the responses %.200q, expected %.200q", request, actual, expected)
		}
	}
	// RFC 9112, section 6.1, which net/http does not follow.
	for request, expectedBody := range map[string]string{
		echo + "Content-Length: 1\r\n" + chunks:                      "<nil> ab<nil>",
		"POST /echo HTTP/1.0\r\nConnection: keep-alive\r\n" + chunks: "<nil> <nil>",
	} {
		actual := exchangeText(dial(), request+"GET /echo"+host+"\r\n")
		if len(actual) != 1 || !strings.HasPrefix(actual[0], "200 true") || !strings.Contains(actual[0], expectedBody) {
			t.Errorf("%q has the responses %q, expected one that closes the connection", request, actual)
		}
	}
}

func TestDisconnectionCancelsTheRequest(t *testing.T) {
	listener, dial := listenAndDial(t)
	causes := make(chan error)
	handler := http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		ctx, cancel := context.WithTimeout(request.Context(), time.Minute)
		defer cancel()
		_, _ = io.Copy(io.Discard, request.Body)
		<-ctx.Done()
		causes <- ctx.Err()
	})
	defer StartServer(listener, Options{Handler: handler}, unlimitedBudget{}, slog.New(slog.DiscardHandler)).Close()
	connection := dial()
	_, err := io.WriteString(connection, "POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 1\r\n\r\na")
	require.NoError(t, err)
	require.NoError(t, connection.Close())
	require.ErrorText(t, <-causes, "canceled")
}

func TestResponseDoesNotWaitForALargeUnreadBody(t *testing.T) {
	listener, dial := listenAndDial(t)
	options := Options{Handler: http.NotFoundHandler()}
	defer StartServer(listener, options, unlimitedBudget{}, slog.New(slog.DiscardHandler)).Close()
	connection := dial()
	defer connection.Close()
	require.NoError(t, connection.SetDeadline(time.Now().Add(TransferTimeout-time.Second)))
	_, err := io.WriteString(connection, "POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 3000000\r\n\r\n")
	require.NoError(t, err)
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
}

func TestFilesOfAMultipartFormAreRemoved(t *testing.T) {
	directory := t.TempDir()
	t.Setenv("TMPDIR", directory)
	listener, dial := listenAndDial(t)
	handler := http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if err := request.ParseMultipartForm(0); err != nil {
			t.Error(err)
		}
	})
	defer StartServer(listener, Options{Handler: handler}, unlimitedBudget{}, slog.New(slog.DiscardHandler)).Close()
	const form = "--b\r\nContent-Disposition: form-data; name=a; filename=a\r\n\r\ntext\r\n--b--\r\n"
	responses := exchangeText(dial(), fmt.Sprintf("POST / HTTP/1.0\r\nContent-Length: %d\r\n"+
		"Content-Type: multipart/form-data; boundary=b\r\n\r\n%s", len(form), form))
	if files, err := os.ReadDir(directory); len(responses) != 1 || len(files) > 0 || err != nil {
		t.Errorf("the responses %q leave the files %v with error %v, expected none", responses, files, err)
	}
}

func TestResponseHasTheIDOfItsOwnRequest(t *testing.T) {
	listener, dial := listenAndDial(t)
	options := Options{Handler: http.NotFoundHandler()}
	defer StartServer(listener, options, unlimitedBudget{}, slog.New(slog.DiscardHandler)).Close()
	connection := dial()
	for _, header := range []string{"x-request-id: cart-17", "A: b", "X-Request-ID: 2"} {
		_, err := io.WriteString(connection, "GET / HTTP/1.1\r\nHost: a\r\n"+header+"\r\n\r\n")
		require.NoError(t, err)
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		_, expected, _ := strings.Cut(strings.ToLower(header), "x-request-id: ")
		if actual := response.Header.Get(requestIDHeader); actual != expected {
			t.Errorf("the response to %q has the ID %q, expected %q", header, actual, expected)
		}
	}
}
