package main

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/logclient"
	"github.com/palomar-seats/packlog/packlogtest"
)

func TestEachAdditionCountsOnceAcrossAFailover(t *testing.T) {
	const requestCount = 60
	cluster := packlogtest.StartCluster(t, application, packlogtest.ClusterOptions{})
	client, primary := cluster.Connect(), cluster.GetPrimary()
	var calls []*logclient.Call
	for index := range requestCount {
		if index == requestCount/2 {
			cluster.KillReplica(primary) // Some requests are in flight.
		}
		calls = append(calls, client.SubmitAsync(t.Context(), encodeEvent(7, 1), encodeEvent(counterCount, 1)))
	}
	for index, call := range calls {
		results, err := call.Wait()
		if err != nil {
			t.Fatal(err)
		}
		if value := binary.LittleEndian.Uint64(results[0][valueOffset:]); value != uint64(index+1) {
			t.Fatalf("request %d has the value %d, expected %d", index, value, index+1)
		}
		if status := results[1][statusOffset]; status != statusUnknownCounter {
			t.Fatalf("the invalid event has status %d, expected %d", status, statusUnknownCounter)
		}
	}
	cluster.RestartReplica(primary)
	cluster.CompareStates()
}

// newModel checks each result against a map.
func newModel() packlogtest.Model {
	values := map[uint64]uint64{}
	return func(_ packlog.PrepareInfo, batch packlog.Batch, results []byte) error {
		for eventIndex := range batch.GetEventCount() {
			event, expected := batch.GetEvent(eventIndex), logclient.Result{statusOffset: statusUnknownCounter}
			if index := binary.LittleEndian.Uint64(event[indexOffset:]); index < counterCount {
				values[index] += binary.LittleEndian.Uint64(event[amountOffset:])
				expected[statusOffset] = statusOK
				binary.LittleEndian.PutUint64(expected[valueOffset:], values[index])
			}
			if actual := logclient.Result(packlog.GetResult(results, eventIndex)); actual != expected {
				return fmt.Errorf("result %d is %x, expected %x", eventIndex, actual, expected)
			}
		}
		return nil
	}
}

func TestSimulation(t *testing.T) {
	packlogtest.Simulate(t, application, packlogtest.SimulationOptions{
		NewModel: newModel,
		GenerateEvent: func(random *rand.Rand, event []byte) {
			generated := encodeEvent(counterCount-random.Uint64N(8), random.Uint64()) // One index is invalid.
			copy(event, generated[:])
		},
	})
}
