package simulator

import (
	"bufio"
	"errors"
	"flag"
	"io"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

var (
	firstSeed       = flag.Uint64("seed", 0, "first seed of TestSeedRange, and the seed of the scripted tests")
	seedCount       = flag.Uint64("seed-count", 0, "number of seeds of TestSeedRange; 1 if only -seed is given")
	applicationName = flag.String("application", "ticketing", "for TestSeedRange: a key of optionsByApplication")
	traceFile       = flag.String("trace-file", "", "file that receives the trace of -seed")
)

const (
	fixedSeedCount = 1000
	// maxFailureCount ends a run of many seeds early.
	maxFailureCount = 20
	replayCommand   = "go test ./internal/simulator -run TestSeedRange -application %s -seed %d [-trace-file FILE]"
)

var optionsByApplication = map[string]Options{
	"ticketing": ticketingOptions,
	"eventlog":  {DrawWorkload: drawEventLogWorkload},

	"ticketing-credentials": {DrawWorkload: drawTicketingWorkload, HasCredentials: true},
	"eventlog-credentials":  {DrawWorkload: drawEventLogWorkload, HasCredentials: true},

	"ticketing-diverging": {DrawWorkload: drawTicketingWorkload, DamagesMemory: true},
	"eventlog-diverging":  {DrawWorkload: drawEventLogWorkload, DamagesMemory: true},

	"ticketing-overload": {DrawWorkload: drawTicketingWorkload, Overloads: true},
	"eventlog-overload":  {DrawWorkload: drawEventLogWorkload, Overloads: true},

	"ticketing-forks": {DrawWorkload: drawTicketingWorkload, LosesOps: true},
	"eventlog-forks":  {DrawWorkload: drawEventLogWorkload, LosesOps: true},

	"ticketing-promotions": {
		DrawWorkload: drawTicketingWorkload, ChangesMembers: true, HasRegions: true, LosesOps: true,
	},

	"ticketing-members": {DrawWorkload: drawTicketingWorkload, ChangesMembers: true},
	"eventlog-members":  {DrawWorkload: drawEventLogWorkload, ChangesMembers: true},

	"ticketing-regions": {DrawWorkload: drawTicketingWorkload, ChangesMembers: true, HasRegions: true},
	"eventlog-regions":  {DrawWorkload: drawEventLogWorkload, ChangesMembers: true, HasRegions: true},

	"ticketing-gateways": {
		DrawWorkload: drawTicketingWorkload, ChangesMembers: true, HasRegions: true, RegistersGateways: true,
	},
	"eventlog-gateways": {DrawWorkload: drawEventLogWorkload, ChangesMembers: true, RegistersGateways: true},
}

// runSeeds runs count seeds from first on, on all cores, and returns the sum of their counters.
func runSeeds(t *testing.T, application string, first, count uint64) (total Counters) {
	// The live heap of a run is a few megabytes, so the default would collect all the time.
	defer debug.SetGCPercent(debug.SetGCPercent(800))
	var nextIndex, failureCount atomic.Uint64
	var mutex sync.Mutex
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for index := nextIndex.Add(1) - 1; index < count &&
				failureCount.Load() < maxFailureCount; index = nextIndex.Add(1) - 1 {
				result, err := Run(first+index, optionsByApplication[application])
				if err != nil {
					failureCount.Add(1)
					t.Errorf("%v\nreplay: "+replayCommand, err, application, first+index)
				}
				mutex.Lock()
				total.Add(&result.Counters)
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
	return total
}

func TestFixedSeeds(t *testing.T) {
	counters := runSeeds(t, "ticketing", 1, fixedSeedCount)
	t.Logf("%d seeds:\n%s", fixedSeedCount, &counters)
	for counter, count := range counters {
		if count == 0 && Counter(counter) < CounterRequestUnderEarlierRules {
			t.Errorf("no seed reached %s", Counter(counter))
		}
	}
	if count := counters[CounterRequestUnderEarlierRules]; count > 0 {
		t.Errorf("%d requests have executed under earlier rules, whose rejections are not modeled; expected 0", count)
	}
}

func TestDatagramSeeds(t *testing.T) { runSeeds(t, "ticketing", firstDatagramSeed, fixedSeedCount/4) }

func TestOverloadSeeds(t *testing.T) {
	counters := runSeeds(t, "ticketing-overload", 1, 20)
	counters.Add(new(runSeeds(t, "eventlog-overload", firstDatagramSeed, 20)))
	for _, counter := range []Counter{CounterShedCall, CounterShedRequest, CounterDroppedRequest} {
		if counters[counter] == 0 {
			t.Errorf("no seed reached %s", counter)
		}
	}
}

func TestMembershipSeeds(t *testing.T) {
	counters := runSeeds(t, "ticketing-members", 1, fixedSeedCount/20)
	counters.Add(new(runSeeds(t, "eventlog-members", 1, fixedSeedCount/50)))
	for _, counter := range []Counter{CounterVoterChange, CounterReusedSlot} {
		if counters[counter] == 0 {
			t.Errorf("no seed reached %s", counter)
		}
	}
}

func TestRegionSeeds(t *testing.T) {
	counters := runSeeds(t, "ticketing-regions", 1, fixedSeedCount/40)
	counters.Add(new(runSeeds(t, "eventlog-regions", 1, fixedSeedCount/100)))
	for _, counter := range []Counter{CounterRelayedPrepare, CounterPromotion} {
		if counters[counter] == 0 {
			t.Errorf("no seed reached %s", counter)
		}
	}
}

func TestLossyForkSeeds(t *testing.T) {
	counters := runSeeds(t, "ticketing-forks", 1, 60)
	counters.Add(new(runSeeds(t, "eventlog-forks", firstDatagramSeed, 20)))
	counters.Add(new(runSeeds(t, "ticketing-promotions", 1, 10)))
	for _, counter := range []Counter{
		CounterLossyFork, CounterRefusedCommand, CounterInterruptedCommand, CounterAbandonedLog, CounterRewoundConsumer,
		CounterRestore, CounterPromotion,
	} {
		if counters[counter] == 0 {
			t.Errorf("no seed reached %s", counter)
		}
	}
}

func TestRegistrationSeeds(t *testing.T) {
	counters := runSeeds(t, "ticketing-gateways", firstDatagramSeed-5, 10)
	counters.Add(new(runSeeds(t, "eventlog-gateways", firstDatagramSeed-5, 10)))
	for _, counter := range []Counter{CounterRegisteredConnection, CounterDrainedGateway, CounterVoterChange} {
		if counters[counter] == 0 {
			t.Errorf("no seed reached %s", counter)
		}
	}
}

func TestEventLogSeeds(t *testing.T) {
	counters := runSeeds(t, "eventlog", firstDatagramSeed-fixedSeedCount/8, fixedSeedCount/4)
	for _, counter := range []Counter{
		CounterKeyedRequest, CounterKeylessRequest, CounterDuplicate, CounterRollback, CounterStateTransfer,
		CounterRestore, CounterDeliveredChange, CounterLostOffset,
	} {
		if counters[counter] == 0 {
			t.Errorf("no seed reached %s", counter)
		}
	}
}

func TestBuiltInApplicationsAreDeterministic(t *testing.T) {
	for name, options := range optionsByApplication {
		if options.DamagesMemory || options.ChangesMembers || options.LosesOps {
			continue
		}
		options.AdvanceWallClock = time.Sleep
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(20) {
				synctest.Test(t, func(t *testing.T) {
					_, err := Run(seed, options)
					require.NoError(t, err)
				})
			}
		})
	}
}

func TestSameSeedGivesSameRun(t *testing.T) {
	t.Parallel()
	tracedOptions := ticketingOptions
	tracedOptions.Trace = io.Discard
	hashes := map[uint64]bool{}
	for seed := range uint64(20) {
		first, _ := Run(seed, ticketingOptions)
		if second, _ := Run(seed, tracedOptions); first != second {
			t.Errorf("seed %d gave %+v, and with a trace %+v", seed, first, second)
		}
		if hashes[first.TraceHash] {
			t.Errorf("seed %d has the trace hash of another seed", seed)
		}
		hashes[first.TraceHash] = true
	}
}

func TestSeedRange(t *testing.T) {
	switch {
	case *firstSeed == 0 && *seedCount == 0:
		t.Skip("needs -seed or -seed-count")
	case optionsByApplication[*applicationName].DrawWorkload == nil:
		t.Fatalf("-application is %q, expected one of %v",
			*applicationName, slices.Sorted(maps.Keys(optionsByApplication)))
	case *traceFile != "":
		runTracedSeed(t)
	default:
		counters := runSeeds(t, *applicationName, *firstSeed, max(*seedCount, 1))
		t.Logf("%d seeds from %d:\n%s", max(*seedCount, 1), *firstSeed, &counters)
	}
}

func runTracedSeed(t *testing.T) {
	file, err := os.Create(*traceFile)
	if err != nil {
		t.Fatal(err)
	}
	trace := bufio.NewWriter(file)
	options := optionsByApplication[*applicationName]
	options.Trace = trace
	_, runError := Run(*firstSeed, options)
	if err := errors.Join(runError, trace.Flush(), file.Close()); err != nil {
		t.Fatal(err)
	}
}
