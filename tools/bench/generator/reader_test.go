package generator

import (
	"strings"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/tools/checker/history"
)

const mapResponse = "HTTP/1.1 200 OK\r\nEtag: W/\"7\"\r\nContent-Length: 18\r\n\r\n" + `{"offset":"a-2-0"}`

func TestHTTPResponseIsParsedOnlyWhenComplete(t *testing.T) {
	for prefixSize := range len(mapResponse) {
		if _, size, err := parseHTTPResponse([]byte(mapResponse[:prefixSize])); size != 0 || err != nil {
			t.Fatalf("the first %d bytes gave the size %d and the error %v", prefixSize, size, err)
		}
	}
	for _, head := range []string{"SSH-2.0", "HTTP/1.1 200 OK", "HTTP/1.1 200 OK\r\nContent-Length: -1"} {
		if _, _, err := parseHTTPResponse([]byte(head + "\r\n\r\n")); err == nil {
			t.Errorf("the response %q was accepted", head)
		}
	}
}

func TestReaderRequestsChangesWithoutAllocation(t *testing.T) {
	s := newTourStream(t, 1, sectionMix)
	s.assignment.Readers.SeatMapsPerS, s.now = 1, 4*time.Second
	s.run.traffic.sections = newAliasTable([]float64{1})
	s.createReaders()
	r, chunk := s.readers.all[0], s.recorder.chunk
	runRead := func(data []byte) {
		chunk.Clear()
		r.buildRead(time.Second)
		response, _, err := parseHTTPResponse(data)
		require.NoError(t, err)
		r.handleResponse(response)
	}
	data := []byte(mapResponse)
	if allocationCount := testing.AllocsPerRun(100, func() { runRead(data) }); allocationCount != 0 {
		t.Errorf("a read makes %v allocations", allocationCount)
	}
	for head, expectedKind := range map[string]history.IncidentKind{
		"HTTP/1.1 304 Not Modified":                             history.IncidentRead,
		"HTTP/1.1 503 Service Unavailable\r\nContent-Length: 0": history.IncidentFailedRead,
	} {
		runRead([]byte(head + "\r\n\r\n"))
		request, incident := string(s.frame), chunk.Incidents[0]
		if !strings.Contains(request, "/1/seat-map?since=a-2-0 ") || !strings.Contains(request, `None-Match: W/"7"`) {
			t.Errorf("the request is %q, expected the offset and the entity tag of the last map", request)
		}
		if incident.Kind != expectedKind ||
			expectedKind == history.IncidentRead && incident.GetReadLatency() != 3*time.Second {
			t.Errorf("the response %q is recorded as %+v", head, incident)
		}
	}
}

func TestBusyReadersOpenFurtherConnections(t *testing.T) {
	s := newTourStream(t, 1, sectionMix)
	s.assignment.Readers.SeatMapsPerS, s.assignment.HTTPAddresses = 7*80, []string{"127.0.0.1:1"}
	s.createReaders()
	for _, test := range []struct{ waitingCount, expectedCount int }{{3, 3 + spareReaderCount}, {100, 80 / 4}} {
		for int(s.readers.scheduledTimes.length) < test.waitingCount {
			s.readers.scheduledTimes.push(0)
		}
		for range 100 {
			s.openExtraReader()
		}
		if extraCount := len(s.readers.all) - minReaderCount; extraCount != test.expectedCount {
			t.Errorf("%d waiting reads have %d extra readers, expected %d", test.waitingCount, extraCount,
				test.expectedCount)
		}
	}
}
