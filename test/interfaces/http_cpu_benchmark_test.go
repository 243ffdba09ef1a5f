package interfaces

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"runtime"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/tools/localcluster"
)

const (
	httpGatewayCPUCount   = 3
	loadedConnectionCount = 500
	venueRowLength        = 25
	venuePriceLevelCount  = 2
)

type venue struct {
	name                   string
	sectionCount, rowCount int
}

func (v venue) formatManifest() string {
	lines := []string{"section,row,first_seat,last_seat,price_level"}
	for row := range v.sectionCount * v.rowCount {
		lines = append(lines, fmt.Sprintf("Block %d,%d,1,%d,P%d", row/v.rowCount, row%v.rowCount, venueRowLength,
			row%venuePriceLevelCount))
	}
	return strings.Join(lines, "\n")
}

// call accepts a rejected hold, but no other error. It returns the ETag.
func (c *httpConnection) call(methodAndPath, headers, body string) (string, error) {
	c.request = fmt.Appendf(c.request[:0], "%s HTTP/1.1\r\nHost: localhost\r\nUser-Agent: benchmark\r\n"+
		"Accept-Encoding: gzip\r\nAuthorization: Bearer %s\r\n%s", methodAndPath, c.token, headers)
	if body != "" {
		c.request = fmt.Appendf(c.request, "Content-Type: application/json\r\nContent-Length: %d\r\n", len(body))
	}
	c.request = append(append(c.request, "\r\n"...), body...)
	if _, err := c.socket.Write(c.request); err != nil {
		return "", err
	}
	response, err := http.ReadResponse(c.reader, nil)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	if response.StatusCode >= http.StatusBadRequest && response.StatusCode != http.StatusConflict {
		content, _ := io.ReadAll(response.Body)
		return "", fmt.Errorf("%s has the response %s: %s", methodAndPath, response.Status, content)
	}
	_, err = io.Copy(io.Discard, response.Body)
	return response.Header.Get("ETag"), err
}

// venueCall returns the request of a worker of runWorkers.
type venueCall struct {
	name   string
	format func(worker int, isHold bool, id reservation.ID) (methodAndPath, headers, body string)
}

func (v venue) listCalls(show int, entityTags []string) []venueCall {
	formatRead := func(route string, isConditional bool) func(int, bool, reservation.ID) (string, string, string) {
		return func(worker int, _ bool, _ reservation.ID) (methodAndPath, headers, body string) {
			if isConditional {
				headers = "If-None-Match: " + entityTags[worker] + "\r\n"
			}
			return fmt.Sprint("GET /v1/shows/", show, route), headers, ""
		}
	}
	formatWrite := func(operation string, id reservation.ID, fields string) (methodAndPath, headers, body string) {
		return "POST /v1/operations/" + operation, fmt.Sprintf("Idempotency-Key: %s-%v\r\n", operation, id),
			fmt.Sprintf(`{"show":%d,"reservation_id":"%v"%s}`, show, id, fields)
	}
	return []venueCall{
		{"labelled_write", func(worker int, isHold bool, id reservation.ID) (string, string, string) {
			row := worker / venueRowLength * v.sectionCount * v.rowCount / (loadedConnectionCount / venueRowLength)
			return formatWrite(map[bool]string{true: "hold", false: "release"}[isHold], id, fmt.Sprintf(
				`,"section":"Block %d","row":"%d","seat":"%d"`,
				row/v.rowCount, row%v.rowCount, 1+worker%venueRowLength))
		}},
		{"hold_in_show", func(_ int, isHold bool, id reservation.ID) (string, string, string) {
			if !isHold { // With an operation ID it also succeeds after a rejected hold.
				return formatWrite("release_reservation", id, fmt.Sprintf(`,"operation_id":"%v"`, id))
			}
			return formatWrite("hold_in_show", id,
				fmt.Sprintf(`,"quantity":2,"price_level":"P%d"`, rand.IntN(venuePriceLevelCount)))
		}},
		{"counts", formatRead("/availability", false)},
		{"seat_map", formatRead("/seat-map", false)},
		{"unchanged_map", formatRead("/seat-map", true)},
		{"linearizable_counts", formatRead("", false)},
	}
}

// BenchmarkHTTPCPU reports the latency of each call, and the CPU time that it takes on an encrypted gateway.
func BenchmarkHTTPCPU(b *testing.B) {
	gatewayID, gatewayCPUs := config.NewGatewayID(0), []int{}
	for index := range min(httpGatewayCPUCount, runtime.NumCPU()) {
		gatewayCPUs = append(gatewayCPUs, runtime.NumCPU()-1-index)
	}
	cluster, err := localcluster.Start(b.Context(), localcluster.Options{
		GatewayCount: 1, HasTLS: true, CPUs: map[config.NodeID][]int{gatewayID: gatewayCPUs},
	})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, cluster.Close()) })
	connections, entityTags := make([]*httpConnection, loadedConnectionCount), make([]string, loadedConnectionCount)
	var firstCalls errgroup.Group // The node closes a connection that sends no request.
	for index := range connections {
		connections[index] = dialHTTP(b, cluster, 0)
		firstCalls.Go(func() error {
			_, err := connections[index].call("GET /v1/shows", "", "")
			return err
		})
	}
	require.NoError(b, firstCalls.Wait())
	runCall := func(b *testing.B, call venueCall, connectionCount int) {
		startCPUTime := cluster.GetUsage(gatewayID).CPUTime
		runWorkers(b, connectionCount, func(worker int, operation reservation.Operation, id reservation.ID) error {
			var err error
			entityTags[worker], err = connections[worker].call(
				call.format(worker, operation == reservation.OperationHold, id))
			return err
		})
		cpuTime := cluster.GetUsage(gatewayID).CPUTime - startCPUTime
		b.ReportMetric(float64(cpuTime)/float64(time.Microsecond)/float64(b.N), "gateway-us")
	}
	for show, v := range []venue{{"theatre", 2, 10}, {"stadium", 100, 20}, {"small_sections", 4000, 1}} {
		b.Run(v.name, func(b *testing.B) {
			_, err := connections[0].call(fmt.Sprintf("POST /v1/shows/%d/manifest", show), "", v.formatManifest())
			require.NoError(b, err)
			for _, call := range v.listCalls(show, entityTags) {
				b.Run(call.name+"/idle", func(b *testing.B) { runCall(b, call, 1) })
				b.Run(call.name+"/loaded", func(b *testing.B) { runCall(b, call, loadedConnectionCount) })
			}
		})
	}
}
