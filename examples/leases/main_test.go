package main

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/packlogtest"
)

// leaseCount is below the number of names, so that the maps become full.
const leaseCount, nameCount = 12, 16

var limits = packlog.Limits{"lease_count": leaseCount}

func generateEvent(random *rand.Rand, output []byte) {
	request := event{[32]byte{byte(random.IntN(nameCount))}, random.Uint64N(3), 150 * random.Uint32N(4)}
	_, _ = binary.Encode(output, binary.LittleEndian, request)
}

func newModel() packlogtest.Model {
	leases, lastToken := map[[32]byte]lease{}, uint64(0)
	computeResult := func(now time.Time, request event) lease {
		maps.DeleteFunc(leases, func(_ [32]byte, held lease) bool { return held.Deadline <= now.UnixNano() })
		deadline := now.Add(time.Duration(request.DurationMilliseconds) * time.Millisecond).UnixNano()
		switch held, isHeld := leases[request.Name]; {
		case request.DurationMilliseconds == 0:
		case !isHeld:
			lastToken++
			if len(leases) < leaseCount {
				leases[request.Name] = lease{request.Owner, lastToken, deadline}
			}
		case held.Owner == request.Owner:
			leases[request.Name] = lease{held.Owner, held.FencingToken, deadline}
		}
		return leases[request.Name]
	}
	return func(prepare packlog.PrepareInfo, batch packlog.Batch, results []byte) error {
		for index := range batch.GetEventCount() {
			var request event
			var actual lease
			_, _ = binary.Decode(batch.GetEvent(index), binary.LittleEndian, &request)
			_, _ = binary.Decode(packlog.GetResult(results, index), binary.LittleEndian, &actual)
			if expected := computeResult(prepare.Time, request); actual != expected {
				return fmt.Errorf("result %d is %+v, expected %+v", index, actual, expected)
			}
		}
		return nil
	}
}

func TestSimulation(t *testing.T) {
	packlogtest.Simulate(t, application, packlogtest.SimulationOptions{
		GenerateEvent: generateEvent, NewModel: newModel, Limits: limits, SeedCount: 20,
	})
}

func TestRecordedLog(t *testing.T) {
	packlogtest.CheckRecordedLog(t, application, packlogtest.RecordingOptions{
		GenerateEvent: generateEvent, Limits: limits, PrepareCount: 60,
	})
}
