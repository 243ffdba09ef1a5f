package generator

import (
	"bytes"
	"errors"
	"net/http"
	"strconv"
	"time"
)

var errInvalidResponse = errors.New("expected an HTTP/1.1 response with Content-Length or the status 304")

// httpResponse refers to the input of parseHTTPResponse.
type httpResponse struct {
	statusCode      int
	entityTag, body []byte
	retryAfter      time.Duration
}

// parseHTTPResponse returns the first response in data and its size, which is 0 while it is incomplete. Unlike
// http.ReadResponse it neither blocks nor allocates.
func parseHTTPResponse(data []byte) (response httpResponse, size int, err error) {
	head, rest, isComplete := bytes.Cut(data, []byte("\r\n\r\n"))
	if !isComplete {
		return response, 0, nil
	}
	statusText, _, _ := bytes.Cut(bytes.TrimPrefix(head, []byte("HTTP/1.1 ")), []byte(" "))
	if response.statusCode, err = strconv.Atoi(string(statusText)); err != nil {
		return response, 0, errInvalidResponse
	}
	bodySize := -1
	for line := range bytes.Lines(head) {
		switch name, value, _ := bytes.Cut(line, []byte(":")); {
		case bytes.EqualFold(name, []byte("Content-Length")):
			bodySize, err = strconv.Atoi(string(bytes.TrimSpace(value)))
		case bytes.EqualFold(name, []byte("ETag")):
			response.entityTag = bytes.TrimSpace(value)
		case bytes.EqualFold(name, []byte("Retry-After")):
			seconds, _ := strconv.Atoi(string(bytes.TrimSpace(value))) // A date counts as 0.
			response.retryAfter = time.Duration(seconds) * time.Second
		}
	}
	switch {
	case response.statusCode == http.StatusNotModified:
		bodySize = 0
	case err != nil || bodySize < 0:
		return response, 0, errInvalidResponse
	case len(rest) < bodySize:
		return response, 0, nil
	}
	response.body = rest[:bodySize]
	return response, len(data) - len(rest) + bodySize, nil
}
