package httpserver

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/textproto"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/net/http/httpguts"
)

// usualHeaderCount is the number of header values for which a parsedRequest has room.
const usualHeaderCount = 8

// parsedRequest is a request with the objects to which it points, so that they take one allocation.
type parsedRequest struct {
	request http.Request
	url     url.URL
	// header is request.Header, unless a handler has replaced that.
	header       http.Header
	headerValues [usualHeaderCount]string
	sizedBody    sizedBody
	// chunkReader is nil unless the body is chunked. It may have buffered a part of the next request.
	chunkReader *bufio.Reader
}

var parsedRequests = sync.Pool{New: func() any {
	return &parsedRequest{header: make(http.Header, usualHeaderCount)}
}}

// findHeadSize returns the size of the lines up to and including the first empty one, or 0 if input has none.
func findHeadSize(input []byte) int {
	for size := 0; ; {
		lineSize := bytes.IndexByte(input[size:], '\n') + 1
		if lineSize == 0 {
			return 0
		}
		if lineSize == 1 || lineSize == 2 && input[size] == '\r' {
			return size + lineSize
		}
		size += lineSize
	}
}

// parseRequest is http.ReadRequest with fewer allocations (journal/4111-http-allocations.md). It also
// validates the names of headers, and refuses folded ones (RFC 9112, section 5.2). head ends as findHeadSize says.
// Only the request's body reads from input.
func parseRequest(head string, input io.Reader) (*parsedRequest, error) {
	parsed := parsedRequests.Get().(*parsedRequest)
	return parsed, parsed.parseHead(head, input)
}

// releaseRequest lets parseRequest reuse p. Nothing may point to it any more.
func (p *parsedRequest) releaseRequest() {
	if header := p.header; len(header) <= 2*usualHeaderCount {
		clear(header)
		*p = parsedRequest{header: header}
		parsedRequests.Put(p)
	}
}

func (p *parsedRequest) parseHead(head string, input io.Reader) error {
	line, fields := cutLine(head)
	if err := p.parseRequestLine(line); err != nil {
		return err
	}
	request, values, hasHost := &p.request, p.headerValues[:], false
	request.Header = p.header
	for line, fields = cutLine(fields); line != ""; line, fields = cutLine(fields) {
		switch name, value, err := parseField(line); {
		case err != nil:
			return err
		case name == "Host" && hasHost:
			return errors.New("the request has several Host headers")
		case name == "Host":
			request.Host, hasHost = value, true
		case len(values) == 0 || request.Header[name] != nil:
			request.Header[name] = append(request.Header[name], value)
		default:
			values[0] = value
			request.Header[name], values = values[:1:1], values[1:]
		}
	}
	if request.URL.Host != "" {
		request.Host = request.URL.Host
	}
	options := request.Header["Connection"]
	request.Close = httpguts.HeaderValuesContainsToken(options, "close") ||
		!request.ProtoAtLeast(1, 1) && !httpguts.HeaderValuesContainsToken(options, "keep-alive")
	return p.setBody(input)
}

func convertEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}

func cutLine(text string) (line, rest string) {
	line, rest, _ = strings.Cut(text, "\n")
	return strings.TrimSuffix(line, "\r"), rest
}

func parseField(line string) (canonicalName, value string, err error) {
	name, value, hasColon := strings.Cut(line, ":")
	if !hasColon || !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value) {
		return "", "", fmt.Errorf("the header line that begins with %.40q is malformed", name)
	}
	return textproto.CanonicalMIMEHeaderKey(name), textproto.TrimString(value), nil
}

func (p *parsedRequest) parseRequestLine(line string) (err error) {
	request := &p.request
	var rest string
	var isValid bool
	request.Method, rest, _ = strings.Cut(line, " ")
	request.RequestURI, request.Proto, _ = strings.Cut(rest, " ")
	request.ProtoMajor, request.ProtoMinor, isValid = http.ParseHTTPVersion(request.Proto)
	if !isValid || !httpguts.ValidHeaderFieldName(request.Method) { // Both are tokens.
		return fmt.Errorf("the request line %.100q is malformed", line)
	}
	if path, query, hasQuery := strings.Cut(request.RequestURI, "?"); isPlainPath(path) &&
		(!hasQuery || query != "" && !strings.ContainsFunc(query, isQuerySpecial)) {
		p.url.Path, p.url.RawQuery, request.URL = path, query, &p.url
	} else if request.Method != http.MethodConnect || strings.HasPrefix(request.RequestURI, "/") {
		request.URL, err = url.ParseRequestURI(request.RequestURI)
	} else if request.URL, err = url.ParseRequestURI("http://" + request.RequestURI); err == nil {
		request.URL.Scheme = ""
	}
	return err
}

// isPlainPath reports whether path is absolute and needs no escaping.
func isPlainPath(path string) bool {
	return strings.HasPrefix(path, "/") && !strings.ContainsFunc(path, func(character rune) bool {
		return (character < '-' || character > '9') && (character < 'a' || character > 'z') && character != '_'
	})
}

func isQuerySpecial(character rune) bool { return character <= ' ' || character > '~' }

// setBody follows RFC 9112, section 6.3.
func (p *parsedRequest) setBody(input io.Reader) error {
	request := &p.request
	request.Body = http.NoBody
	if values := request.Header["Content-Length"]; values != nil {
		size, err := strconv.ParseUint(values[0], 10, 63)
		if err != nil || slices.ContainsFunc(values, func(value string) bool { return value != values[0] }) {
			return fmt.Errorf("Content-Length is %.40q, expected one number", values)
		}
		if request.Header["Content-Length"], request.ContentLength = values[:1], int64(size); size > 0 {
			p.sizedBody, request.Body = sizedBody{input, int64(size)}, &p.sizedBody
		}
	}
	encodings := request.Header["Transfer-Encoding"]
	if encodings == nil {
		return nil
	}
	// A proxy may disagree about the end of such a request (section 6.1).
	request.Close = request.Close || request.Header["Content-Length"] != nil || !request.ProtoAtLeast(1, 1)
	if delete(request.Header, "Transfer-Encoding"); !request.ProtoAtLeast(1, 1) {
		return nil
	}
	if len(encodings) > 1 || len(encodings[0]) != len("chunked") || !strings.EqualFold(encodings[0], "chunked") {
		return fmt.Errorf("Transfer-Encoding is %.40q, expected chunked", encodings)
	}
	p.chunkReader = bufio.NewReaderSize(input, readBufferSize)
	return setChunkedBody(request, p.chunkReader)
}
