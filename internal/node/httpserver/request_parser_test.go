package httpserver

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"net/textproto"
	"regexp"
	"strings"
	"testing"
	"testing/iotest"

	"golang.org/x/net/http/httpguts"
)

var sampleRequests = []string{
	"GET /v1/shows/1/seat-map?since=a HTTP/1.1\r\nHost: a\r\naccept-encoding: gzip \r\nA:\t1\r\nA: 2\r\n\r\n",
	"POST /a%20b HTTP/1.1\r\nHost: a\r\nContent-Length: 2\r\nContent-Length: 2\r\nConnection: close\r\n\r\nab",
	"POST http://b/ HTTP/1.1\r\nHost: a\r\nContent-Length: 1\r\nTransfer-Encoding: Chunked\r\nTrailer: a, B\r\n\r\n" +
		"2\r\nab\r\n0\r\nA: 1\r\n\r\n",
	"PUT / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n",
	"PUT / HTTP/1.1\r\nTransfer-Encoding: chun\u212aed\r\n\r\n0\r\n\r\n",
	"PUT / HTTP/1.1\r\nTransfer-Encoding: chunked\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n",
	"PUT / HTTP/1.1\r\nTransfer-Encoding: chunked\r\nTrailer: trailer\r\n\r\n0\r\n\r\n",
	"PUT / HTTP/1.0\nTransfer-Encoding: chunked\nConnection: keep-alive\nPragma: no-cache\n\n",
	"CONNECT a:1 HTTP/1.1\r\nHost: a\r\nHost: a\r\n\r\n",
	"OPTIONS * HTTP/1.1\r\nA:\r\nB:\r\nC:\r\nD:\r\nE:\r\nF:\r\nG:\r\nH:\r\nI: 1\r\nA: 2\r\n\r\n",
}

// describeParse returns "" unless the request is valid. The description includes the input that follows it.
func describeParse(parse func(*bufio.Reader) (*http.Request, error), reader *bufio.Reader) string {
	r, err := parse(reader)
	if err != nil || r.ProtoMajor != 1 {
		return ""
	}
	body, err := io.ReadAll(r.Body)
	if err != nil {
		return ""
	}
	for _, header := range []http.Header{r.Header, r.Trailer} {
		for name := range header {
			if !httpguts.ValidHeaderFieldName(name) {
				return ""
			}
		}
	}
	delete(r.Header, "Cache-Control") // net/http derives it from Pragma.
	rest, _ := io.ReadAll(reader)
	address := *r.URL
	address.User = nil
	return fmt.Sprintf("%q %#v %v", []any{r.Method, r.RequestURI, r.Proto, r.Host, r.Header, r.TransferEncoding,
		r.Trailer, body, rest, r.URL.User.String()}, address, []any{r.ProtoMinor, r.Close, r.ContentLength})
}

// readRequest parses as a connection does. reader has text.
func readRequest(reader *bufio.Reader, text string) (*parsedRequest, error) {
	headSize, _ := reader.Discard(findHeadSize([]byte(text)))
	return parseRequest(text[:headSize], reader)
}

// obsoleteFormPattern matches a folded line, and a bare LF in a chunked request.
var obsoleteFormPattern = regexp.MustCompile(`\n[ \t]|(?is:chunked.*\n0.*[^\r]\n)`)

func compareParsers(t *testing.T, text string) {
	if len(text) > readBufferSize { // TestServerAnswersAsNetHTTPDoes covers the limits.
		t.Skip()
	}
	expected := describeParse(func(reader *bufio.Reader) (*http.Request, error) {
		request, err := http.ReadRequest(reader)
		if err == nil { // Unlike net/http, the server closes the connection after an ambiguous framing.
			_, fields := cutLine(text)
			header, _ := textproto.NewReader(bufio.NewReader(strings.NewReader(fields))).ReadMIMEHeader()
			request.Close = request.Close || header["Transfer-Encoding"] != nil &&
				(header["Content-Length"] != nil || !request.ProtoAtLeast(1, 1))
		}
		return request, err
	}, bufio.NewReader(strings.NewReader(text)))
	readers := []*bufio.Reader{
		bufio.NewReader(strings.NewReader(text)), bufio.NewReader(iotest.OneByteReader(strings.NewReader(text))),
	}
	if !strings.Contains(strings.ToLower(text), "chunked") { // The line of a chunk must fit the buffer.
		readers = append(readers, bufio.NewReaderSize(strings.NewReader(text), 16+len(text)%7))
	}
	for _, reader := range readers {
		var parsed *parsedRequest
		actual := describeParse(func(reader *bufio.Reader) (_ *http.Request, err error) {
			parsed, err = readRequest(reader, text)
			return &parsed.request, err
		}, reader)
		parsed.releaseRequest() // Nothing of it may appear in the next request.
		if actual != expected && (actual != "" || !obsoleteFormPattern.MatchString(text)) {
			t.Fatalf("%q is parsed as\n%s, expected\n%s", text, actual, expected)
		}
	}
}

func TestEachEditOfARequestParsesAsWithNetHTTP(t *testing.T) {
	for _, request := range sampleRequests {
		for index := range len(request) {
			compareParsers(t, request[:index])
			for _, insertion := range append(strings.Split(" \t\r\n:,0+?#%/\x00é", ""), "", "\r\n") {
				compareParsers(t, request[:index]+insertion+request[index:]+"GET")
				compareParsers(t, request[:index]+insertion+request[index+1:]+"GET")
			}
		}
	}
}

func FuzzRequestParsesAsWithNetHTTP(f *testing.F) {
	for _, request := range sampleRequests {
		f.Add(request)
	}
	f.Fuzz(compareParsers)
}

func BenchmarkParseRequest(b *testing.B) {
	text := "GET /v1/shows/1/seat-map HTTP/1.1\r\nHost: localhost\r\nUser-Agent: benchmark\r\n" +
		"Accept-Encoding: gzip\r\nAuthorization: Bearer " + strings.Repeat("a", 64) + "\r\n\r\n"
	for name, parse := range map[string]func(*bufio.Reader) (*http.Request, error){
		"net_http": http.ReadRequest,
		"own": func(reader *bufio.Reader) (*http.Request, error) {
			parsed, err := readRequest(reader, text)
			parsed.releaseRequest()
			return nil, err
		},
	} {
		b.Run(name, func(b *testing.B) {
			source := strings.NewReader("")
			for reader := bufio.NewReader(source); b.Loop(); {
				source.Reset(text)
				if _, err := parse(reader); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
