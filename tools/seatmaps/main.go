// Command seatmaps requests whole seat maps from one node at a fixed rate, beside a sale or "packlog bench".
// Latency runs from the scheduled time of each request.
package main

import (
	"bufio"
	"crypto/tls"
	"flag"
	"fmt"
	"io"
	"log"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/credentials"
)

var (
	configPath      = flag.String("config", "packlog-data/cluster.toml", "file of a cluster with TLS")
	show            = flag.Uint("show", 1, "show ID")
	rate            = flag.Int("rate", 20_000, "maps per second")
	duration        = flag.Duration("duration", 20*time.Second, "length of the run")
	connectionCount = flag.Int("connections", 200, "number of connections")
)

type connectionResult struct {
	latencies []time.Duration
	byteCount int64
}

func main() {
	flag.Parse()
	if err := runLoad(); err != nil {
		log.Fatal(err)
	}
}

func runLoad() error {
	if *rate < 1 || *connectionCount < 1 || *duration < time.Second {
		return fmt.Errorf("-rate is %d, -connections %d and -duration %v; expected at least 1, 1 and 1s",
			*rate, *connectionCount, *duration)
	}
	cluster, err := config.Load(*configPath)
	if err != nil {
		return err
	}
	credential, err := credentials.LoadClientForCluster(cluster, "")
	if err != nil {
		return err
	}
	address := slices.Concat(cluster.Gateways, cluster.Replicas)[0].HTTPAddress
	results, startTime := make([]connectionResult, *connectionCount), time.Now().Add(time.Second)
	var group errgroup.Group
	for index := range results {
		group.Go(func() error { return runConnection(address, credential, startTime, index, &results[index]) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	var total connectionResult
	for _, result := range results {
		total = connectionResult{append(total.latencies, result.latencies...), total.byteCount + result.byteCount}
	}
	count, elapsed := len(total.latencies), time.Since(startTime)
	slices.Sort(total.latencies)
	fmt.Printf("%.0f maps/s of %d bytes, p50 %v, p99 %v\n", float64(count)/elapsed.Seconds(),
		total.byteCount/int64(count), total.latencies[count/2], total.latencies[count*99/100])
	return nil
}

// runConnection sends every connectionCount-th request of the schedule, from the one at firstIndex.
func runConnection(
	address string, credential *credentials.Client, startTime time.Time, firstIndex int, result *connectionResult,
) error {
	connection, err := tls.Dial("tcp", address, credential.NewTLSConfig())
	if err != nil {
		return err
	}
	defer connection.Close()
	if err := connection.SetDeadline(startTime.Add(3 * *duration)); err != nil {
		return err
	}
	reader := bufio.NewReaderSize(connection, 64<<10)
	request := fmt.Appendf(nil, "GET /v1/shows/%d/seat-map HTTP/1.1\r\nHost: %s\r\nAuthorization: Bearer %s\r\n"+
		"Accept-Encoding: gzip\r\n\r\n", *show, address, credential.GetToken())
	for index := firstIndex; float64(index) < duration.Seconds()*float64(*rate); index += *connectionCount {
		scheduledTime := startTime.Add(time.Duration(index) * time.Second / time.Duration(*rate))
		time.Sleep(time.Until(scheduledTime))
		if _, err := connection.Write(request); err != nil {
			return err
		}
		byteCount, err := discardResponse(reader)
		if err != nil {
			return err
		}
		result.latencies = append(result.latencies, time.Since(scheduledTime))
		result.byteCount += byteCount
	}
	return nil
}

func discardResponse(reader *bufio.Reader) (byteCount int64, err error) {
	response, err := http.ReadResponse(reader, nil)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return 0, fmt.Errorf("the response has status %s, expected 200", response.Status)
	}
	return io.Copy(io.Discard, response.Body)
}
