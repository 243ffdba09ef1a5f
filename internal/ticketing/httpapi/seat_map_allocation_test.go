// The race detector disables optimizations that this test depends on.
//go:build !race

package httpapi

import (
	"errors"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestSeatMapRequestAllocatesLittle(t *testing.T) {
	c := dialRawConnection(t)
	c.startCachedRun()
	request, response := []byte(c.formatRequest(seatMapLine, "Accept-Encoding: gzip\r\n")), make([]byte, 4096)
	count := testing.AllocsPerRun(1000, func() {
		_, writeError := c.Write(request)
		_, readError := c.Read(response) // The response is one TLS record.
		require.NoError(t, errors.Join(writeError, readError))
	})
	const maxCount = 15 // Most are those of TLS, the parser and http.ServeMux.
	if count > maxCount {
		t.Errorf("a request takes %v allocations, expected at most %d", count, maxCount)
	}
}
