package interfaces

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/ticketing/jsonapi"
	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/tools/localcluster"
)

// The load in this file is closed loop: it measures capacity and unloaded latency.

const (
	// Section 0 of arenaShow is "Arena", whose seat i is in row "A" and has the name i.
	arenaShow         = 2
	arenaSeatCount    = 65536
	arenaSectionCount = 10_000
)

func startArena(b *testing.B, hasTLS bool) (*localcluster.Cluster, *client.Client) {
	cluster, err := localcluster.Start(b.Context(), localcluster.Options{GatewayCount: 1, HasTLS: hasTLS})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, cluster.Close()) })
	session, err := client.Connect(b.Context(), cluster.GetClientConfig())
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, session.Close()) })

	events := []reservation.Event{reservation.NewCreateShow(arenaShow, 0),
		reservation.NewCreateSection(arenaShow, 0, arenaSeatCount)}
	label, _ := reservation.NewSectionLabel("Arena")
	events = append(events, reservation.NewSetSectionLabel(arenaShow, 0, label))
	for seat := range uint32(arenaSeatCount) {
		label, _ := reservation.NewSeatLabel("A", fmt.Sprint(seat))
		events = append(events, reservation.NewSetSeatLabel(arenaShow, 0, seat, label, false))
	}
	for section := uint32(1); section < arenaSectionCount; section++ {
		events = append(events, reservation.NewCreateSection(arenaShow, section, 10))
	}
	for request := range slices.Chunk(events, client.MaxEventCount) {
		_, err := session.ApplyAll(b.Context(), request...)
		require.NoError(b, err)
	}
	return cluster, session
}

// runWorkers makes about b.N calls, in pairs, from workerCount goroutines. Each worker has its own
// seats, which it holds in the first call of a pair and releases in the second.
func runWorkers(
	b *testing.B, workerCount int, call func(worker int, operation reservation.Operation, id reservation.ID) error,
) {
	var callCount atomic.Int64
	var group errgroup.Group
	latencies := make([][]time.Duration, workerCount)
	b.ResetTimer()
	for worker := range workerCount {
		group.Go(func() error {
			for callCount.Add(2) <= int64(b.N)+1 {
				id := reservation.NewID()
				for _, operation := range []reservation.Operation{reservation.OperationHold,
					reservation.OperationRelease} {
					start := time.Now()
					if err := call(worker, operation, id); err != nil {
						return err
					}
					latencies[worker] = append(latencies[worker], time.Since(start))
				}
			}
			return nil
		})
	}
	require.NoError(b, group.Wait())
	b.StopTimer()
	sorted := slices.Sorted(slices.Values(slices.Concat(latencies...)))
	b.ReportMetric(float64(len(sorted))/b.Elapsed().Seconds(), "requests/s")
	b.ReportMetric(sorted[len(sorted)/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(sorted[len(sorted)*99/100].Seconds()*1000, "p99-ms")
}

func BenchmarkGoClient(b *testing.B) {
	_, session := startArena(b, false)
	for _, shape := range []struct{ callerCount, eventCount int }{{1, 1}, {1, 64}, {256, 1}, {256, 64}} {
		b.Run(fmt.Sprintf("callers=%d/events=%d", shape.callerCount, shape.eventCount), func(b *testing.B) {
			b.ReportAllocs()
			runWorkers(b, shape.callerCount,
				func(worker int, operation reservation.Operation, id reservation.ID) error {
					events := make([]reservation.Event, shape.eventCount)
					for index := range events {
						events[index] = reservation.NewHold(reservation.Seats{Show: arenaShow,
							Seat: uint32(worker*len(events) + index), Quantity: 1}, id, id, 0)
						events[index].Operation = operation
					}
					results, err := session.Submit(b.Context(), events...)
					if slices.ContainsFunc(results, func(result reservation.Result) bool {
						return result.Status != reservation.StatusOK
					}) {
						return fmt.Errorf("%v has results %v", operation, results)
					}
					return err
				})
		})
	}
}

// httpConnection is a minimal HTTP/1.1 client, so that the server gets most of the machine.
type httpConnection struct {
	socket  net.Conn
	reader  *bufio.Reader
	token   string
	request []byte
}

func dialHTTP(b *testing.B, cluster *localcluster.Cluster, gatewayIndex int) *httpConnection {
	socket, err := new(net.Dialer).DialContext(b.Context(), "tcp", cluster.Config.Gateways[gatewayIndex].HTTPAddress)
	require.NoError(b, err)
	if tlsConfig := cluster.Credential.NewTLSConfig(); tlsConfig != nil {
		tlsSocket := tls.Client(socket, tlsConfig)
		require.NoError(b, tlsSocket.HandshakeContext(b.Context()))
		socket = tlsSocket
	}
	b.Cleanup(func() { socket.Close() })
	return &httpConnection{socket: socket, reader: bufio.NewReader(socket), token: cluster.Credential.GetToken()}
}

// post sends no Idempotency-Key if key is empty. It fails unless the response has expectedCount results with status ok.
func (c *httpConnection) post(key, body string, expectedCount int) error {
	c.request = fmt.Appendf(c.request[:0],
		"POST /v1/requests HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\n", c.token)
	if key != "" {
		c.request = fmt.Appendf(c.request, "Idempotency-Key: %s\r\n", key)
	}
	c.request = fmt.Appendf(c.request, "Content-Length: %d\r\n\r\n%s", len(body), body)
	if _, err := c.socket.Write(c.request); err != nil {
		return err
	}
	response, err := http.ReadResponse(c.reader, nil)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if err == nil && bytes.Count(content, []byte(`"status":"ok"`)) != expectedCount {
		return fmt.Errorf("response is %s: %s", response.Status, content)
	}
	return err
}

func BenchmarkHTTP(b *testing.B) {
	const byIndex, byLabel = `"section_id":0,"seat_index":%d`, `"section":"Arena","row":"A","seat":"%d"`
	for _, hasTLS := range []bool{false, true} {
		b.Run(fmt.Sprintf("tls=%v", hasTLS), func(b *testing.B) {
			cluster, _ := startArena(b, hasTLS)
			for _, shape := range []struct {
				connectionCount, eventCount int
				seatFormat                  string
				hasKeys                     bool
			}{
				{1, 1, byIndex, true}, {1, 64, byIndex, true}, {512, 1, byIndex, true}, {512, 1, byLabel, true},
				{64, 64, byIndex, true}, {512, 1, byIndex, false}, {10_000, 1, byIndex, false},
			} {
				name := fmt.Sprintf("connections=%d/events=%d/labels=%v/keys=%v",
					shape.connectionCount, shape.eventCount, shape.seatFormat == byLabel, shape.hasKeys)
				b.Run(name, func(b *testing.B) {
					runHTTPLoad(b, cluster, shape.connectionCount, shape.eventCount, shape.seatFormat, shape.hasKeys)
				})
			}
		})
	}
}

func runHTTPLoad(
	b *testing.B, cluster *localcluster.Cluster, connectionCount, eventCount int, seatFormat string, hasKeys bool,
) {
	connections := make([]*httpConnection, connectionCount)
	for index := range connections {
		connections[index] = dialHTTP(b, cluster, 0)
	}
	eventFormat := `{"operation":"%v","show":%d,"reservation_id":"%s",` + seatFormat + `}`
	gatewayID := config.NewGatewayID(0)
	startCPUTime := cluster.GetUsage(gatewayID).CPUTime
	runWorkers(b, connectionCount, func(worker int, operation reservation.Operation, id reservation.ID) error {
		events, idText := make([]string, eventCount), id.String()
		for index := range events {
			events[index] = fmt.Sprintf(eventFormat, operation, arenaShow, idText, worker*eventCount+index)
		}
		var key string
		if hasKeys {
			key = operation.String() + idText
		}
		return connections[worker].post(key, `{"events":[`+strings.Join(events, ",")+`]}`, eventCount)
	})
	b.ReportMetric(float64((cluster.GetUsage(gatewayID).CPUTime-startCPUTime).Microseconds())/float64(b.N),
		"gateway-cpu-us/op")
}

// BenchmarkLookups times the lookups of the command line and the HTTP API with an empty label cache.
func BenchmarkLookups(b *testing.B) {
	_, session := startArena(b, false)
	smallID, largeID := reservation.NewID(), reservation.NewID()
	for index, id := range []reservation.ID{largeID, largeID, largeID, largeID} {
		_, err := session.Hold(b.Context(),
			reservation.Seats{Show: arenaShow, Seat: uint32(1 + 64*index), Quantity: 64}, id, id, 0)
		require.NoError(b, err)
	}
	_, err := session.Hold(b.Context(), reservation.Seats{Show: arenaShow, Quantity: 1}, smallID, smallID, 0)
	require.NoError(b, err)

	section := jsonapi.Event{Show: new(uint32(arenaShow)), Section: "Arena"}
	for _, lookup := range []struct {
		name string
		run  func(context.Context, *jsonapi.Service) (any, error)
	}{
		{"reservation/seats=1", func(ctx context.Context, s *jsonapi.Service) (any, error) {
			return s.GetReservation(ctx, smallID)
		}},
		{"reservation/seats=256", func(ctx context.Context, s *jsonapi.Service) (any, error) {
			return s.GetReservation(ctx, largeID)
		}},
		{"seat_page/seats=1", func(ctx context.Context, s *jsonapi.Service) (any, error) {
			return s.GetSeatPage(ctx, section, 0, 1)
		}},
		{"seat_page/seats=4096", func(ctx context.Context, s *jsonapi.Service) (any, error) {
			return s.GetSeatPage(ctx, section, 0, 4096)
		}},
		{"show/sections=10000", func(ctx context.Context, s *jsonapi.Service) (any, error) {
			return s.GetShow(ctx, arenaShow)
		}},
	} {
		b.Run(lookup.name, func(b *testing.B) {
			for b.Loop() {
				_, err := lookup.run(b.Context(), jsonapi.NewService(session))
				require.NoError(b, err)
			}
		})
	}
}
