package httpserver

import (
	"bufio"
	"bytes"
	"io"
	"net/http"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func FuzzSimpleRequestAgreesWithNetHTTP(f *testing.F) {
	for _, headers := range []string{
		"", "authorization: Bearer a\r\nIf-None-Match:  b \r\nAccept-Encoding:gzip\r\n", "Host: b\r\n",
		"Transfer-Encoding: chunked\r\n", "Content-Length : 1\r\n", "A: b\r\n c: d\r\n", "A: b\nContent-Length: 1\r\n",
		"Connection: keep-alive, close\r\n", "Authorization: a\r\nAuthorization: b\r\n", "Authorization:\r\n",
	} {
		f.Add([]byte(headers + "\r\nGET"))
	}
	f.Fuzz(func(t *testing.T, headers []byte) {
		input := append([]byte("GET / HTTP/1.1\r\nHost: a\r\n"), headers...)
		actual, size := parseSimpleRequest(input)
		if size == 0 {
			return
		}
		reader := bufio.NewReader(bytes.NewReader(input))
		expected, err := http.ReadRequest(reader)
		require.NoError(t, err)
		rest, _ := io.ReadAll(reader)
		if size != len(input)-len(rest) || expected.Body != http.NoBody || expected.Close ||
			string(actual.Host) != expected.Host ||
			string(actual.Authorization) != expected.Header.Get("Authorization") ||
			string(actual.AcceptEncoding) != expected.Header.Get("Accept-Encoding") ||
			string(actual.IfNoneMatch) != expected.Header.Get("If-None-Match") {
			t.Fatalf("%q is parsed as %q with size %d, expected %+v", input, actual, size, expected)
		}
	})
}
