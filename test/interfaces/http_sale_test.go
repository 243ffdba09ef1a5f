package interfaces

import (
	"context"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/tools/localcluster"
)

var (
	saleDuration        = flag.Duration("sale-duration", 10*time.Second, "duration of BenchmarkHTTPSale")
	saleRate            = flag.Int("sale-rate", 100_000, "its writes per second")
	saleConnectionCount = flag.Int("sale-connections", 10_000, "its number of connections")
	saleGatewayCount    = flag.Int("sale-gateways", 2, "its number of gateways")
	saleConfirmPercent  = flag.Int("sale-confirm-percent", 60, "its share of holds that are confirmed, not released")
)

const (
	saleSectionsPerShow = 100
	// latencySampleInterval is odd, so that both writes of a cart are sampled.
	latencySampleInterval = 7
)

// saleConnection holds the seats of its own section in order, and confirms or releases each hold.
type saleConnection struct {
	*httpConnection
	index     int
	soldCount uint32
	latencies []time.Duration
}

func (c *saleConnection) locateSection() (show, section uint32) {
	return uint32(1 + c.index/saleSectionsPerShow), uint32(c.index % saleSectionsPerShow)
}

// sendWrites sends one write per interval from startTime. Latency counts from the scheduled time.
func (c *saleConnection) sendWrites(ctx context.Context, startTime time.Time, interval time.Duration, count int) error {
	const format = `{"events":[{"operation":%q,"show":%d,"section_id":%d,"seat_index":%d,"reservation_id":%q}]}`
	show, section := c.locateSection()
	var id string
	for index := 0; index < count && ctx.Err() == nil; index++ {
		scheduledTime := startTime.Add(time.Duration(index) * interval)
		time.Sleep(time.Until(scheduledTime))
		operation, key := "release", ""
		if index%2 == 0 {
			operation, id = "hold", reservation.NewID().String()
		} else if (c.index+index/2)%100 < *saleConfirmPercent {
			operation, key = "confirm", id
		}
		if err := c.post(key, fmt.Sprintf(format, operation, show, section, c.soldCount, id), 1); err != nil {
			return fmt.Errorf("write %d of connection %d, a %s: %w", index, c.index, operation, err)
		}
		if key != "" {
			c.soldCount++
		}
		if (c.index+index)%latencySampleInterval == 0 {
			c.latencies = append(c.latencies, time.Since(scheduledTime))
		}
	}
	return nil
}

// BenchmarkHTTPSale offers writes at a fixed rate to an encrypted cluster with default settings. Only the confirms
// have an Idempotency-Key. Any refusal or rejection fails it.
func BenchmarkHTTPSale(b *testing.B) {
	cluster, err := localcluster.Start(b.Context(), localcluster.Options{GatewayCount: *saleGatewayCount, HasTLS: true})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, cluster.Close()) })
	session, err := client.Connect(b.Context(), cluster.GetClientConfig())
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, session.Close()) })

	interval := time.Duration(*saleConnectionCount) * time.Second / time.Duration(*saleRate)
	cartCount := int(*saleDuration / interval / 2)
	seatCount := uint32((cartCount/100+1)**saleConfirmPercent + 1)
	connections := make([]*saleConnection, *saleConnectionCount)
	var events []reservation.Event
	for index := range connections {
		connections[index] = &saleConnection{index: index}
		show, section := connections[index].locateSection()
		if section == 0 {
			events = append(events, reservation.NewCreateShow(show, 0))
		}
		events = append(events, reservation.NewCreateSection(show, section, seatCount))
	}
	for request := range slices.Chunk(events, client.MaxEventCount) {
		_, err := session.ApplyAll(b.Context(), request...)
		require.NoError(b, err)
	}
	var lookups errgroup.Group
	for index, connection := range connections {
		connection.httpConnection = dialHTTP(b, cluster, index%*saleGatewayCount)
		// A node closes a connection whose first request takes more than 5 s.
		const lookup = `{"events":[{"operation":"lookup","show":1,"section_id":0,"seat_index":0}]}`
		lookups.Go(func() error { return connection.post("", lookup, 1) })
	}
	require.NoError(b, lookups.Wait())

	getGatewayCPUTime := func() (cpuTime time.Duration) {
		for index := range *saleGatewayCount {
			cpuTime += cluster.GetUsage(config.NewGatewayID(index)).CPUTime
		}
		return cpuTime
	}
	group, ctx := errgroup.WithContext(b.Context())
	startTime, startCPUTime := time.Now(), getGatewayCPUTime()
	for index, connection := range connections {
		offset := interval * time.Duration(index) / time.Duration(len(connections))
		group.Go(func() error { return connection.sendWrites(ctx, startTime.Add(offset), interval, 2*cartCount) })
	}
	require.NoError(b, group.Wait())
	writeCount := float64(2 * cartCount * len(connections))
	b.ReportMetric(float64((getGatewayCPUTime()-startCPUTime).Microseconds())/writeCount, "gateway-cpu-us/write")
	b.ReportMetric(writeCount/time.Since(startTime).Seconds(), "writes/s")

	var latencies []time.Duration
	for _, connection := range connections {
		latencies = append(latencies, connection.latencies...)
		show, section := connection.locateSection()
		availability, err := session.GetAvailability(b.Context(), show, section)
		require.NoError(b, err)
		if availability.Sold != connection.soldCount || availability.Held != 0 {
			b.Fatalf("connection %d sold %d seats, but has %+v", connection.index, connection.soldCount, availability)
		}
	}
	slices.Sort(latencies)
	b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, "p99-ms")
	b.ReportMetric(float64(cluster.GetUsage(config.NewReplicaID(0)).RSSBytes>>20), "replica-rss-MiB")
}
