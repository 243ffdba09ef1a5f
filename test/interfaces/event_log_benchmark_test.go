package interfaces

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/eventlog"
	"github.com/palomar-seats/packlog/eventlog/eventlogapp"
	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/logclient"
	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/tools/localcluster"
)

func startEventLog(b *testing.B) (*localcluster.Cluster, *eventlog.Client) {
	options := localcluster.Options{Application: eventlogapp.NewApplication(), GatewayCount: 1}
	cluster, err := localcluster.Start(b.Context(), options)
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, cluster.Close()) })
	client, err := eventlog.Connect(b.Context(), cluster.GetClientConfig())
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, client.Close()) })
	return cluster, client
}

// drawEvents returns random events and the HTTP body that appends them.
func drawEvents(count int) (events []eventlog.Event, body string) {
	events, random := make([]eventlog.Event, count), rand.NewChaCha8([32]byte{})
	objects := make([]string, count)
	for index := range events {
		_, _ = random.Read(events[index][:]) // It never fails.
		objects[index] = `{"base64":"` + base64.StdEncoding.EncodeToString(events[index][:]) + `"}`
	}
	return events, `{"events":[` + strings.Join(objects, ",") + "]}"
}

func postEvents(client *http.Client, url, body string, eventCount int) error {
	response, err := client.Post(url, "application/json", strings.NewReader(body))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if err == nil && bytes.Count(content, []byte(`"offset"`)) != eventCount {
		return fmt.Errorf("the response is %s, expected %d offsets", content, eventCount)
	}
	return err
}

func BenchmarkEventLogAppend(b *testing.B) {
	cluster, client := startEventLog(b)
	httpClient := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 256}}
	defer httpClient.CloseIdleConnections()
	url := "http://" + cluster.Config.Gateways[0].HTTPAddress + "/v1/events"
	for _, shape := range []struct{ callerCount, eventCount int }{{1, 1}, {256, 1}, {256, 64}} {
		name := fmt.Sprintf("callers=%d/events=%d", shape.callerCount, shape.eventCount)
		events, body := drawEvents(shape.eventCount)
		b.Run("go/"+name, func(b *testing.B) {
			runWorkers(b, shape.callerCount, func(int, reservation.Operation, reservation.ID) error {
				_, err := client.Append(b.Context(), events...)
				return err
			})
		})
		b.Run("http/"+name, func(b *testing.B) {
			runWorkers(b, shape.callerCount, func(int, reservation.Operation, reservation.ID) error {
				return postEvents(httpClient, url, body, len(events))
			})
		})
	}
}

// BenchmarkEventLogRead reads b.N appends that no replica has recorded, so one replays its log.
func BenchmarkEventLogRead(b *testing.B) {
	cluster, client := startEventLog(b)
	events, _ := drawEvents(logclient.MaxEventCount)
	calls := make([]*eventlog.Call, b.N)
	for index := range calls {
		calls[index] = client.AppendAsync(b.Context(), events...)
	}
	for _, call := range calls {
		_, err := call.Wait()
		require.NoError(b, err)
	}
	b.ResetTimer()
	subscription, err := eventlog.Subscribe(b.Context(), admin.NewSubscribeConfig(cluster.Config, cluster.Credential))
	require.NoError(b, err)
	defer subscription.Close()
	for readCount := 0; readCount < b.N*len(events); {
		batch, err := subscription.Receive(b.Context())
		require.NoError(b, err)
		for index := range batch.Changes {
			if batch.Changes[index].Event != events[(readCount+index)%len(events)] {
				b.Fatalf("event %d differs from the appended one", readCount+index)
			}
		}
		readCount += len(batch.Changes)
		subscription.Release(batch)
	}
	b.ReportMetric(float64(b.N*len(events))/b.Elapsed().Seconds(), "events/s")
}
