package packlogtest

import (
	"bytes"
	"cmp"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/simulator"
)

// DefaultSeedCount is the default of [SimulationOptions.SeedCount].
const DefaultSeedCount = 50

var (
	firstSeedFlag = flag.Uint64("packlog.seed", 0, "first seed of packlogtest.Simulate, from 1")
	seedCountFlag = flag.Int("packlog.seed-count", 0, "number of seeds; 1 if only -packlog.seed is given")
	traceFileFlag = flag.String("packlog.trace-file", "", "file that receives the trace of the first seed")
)

// SimulationOptions configures [Simulate]. Only GenerateEvent is required.
//
// Different seeds call the functions concurrently. A seed repeats its run only if they are deterministic.
type SimulationOptions struct {
	// GenerateEvent fills event, which is [packlog.EventSize] zero bytes, with values from random. A seed sends
	// several hundred events, in requests of 1 to 8. Draw keys from a small range, so that events interact, and
	// include invalid events. A run lasts a few seconds of [packlog.PrepareInfo.Time], so use short timeouts.
	GenerateEvent func(random *rand.Rand, event []byte)

	// CheckState tests invariants after each committed prepare. machine is a result of
	// [packlog.Application.NewStateMachine], and must not be changed.
	CheckState func(machine packlog.StateMachine) error

	// NewModel is called once for each seed, and returns a model with an empty state.
	NewModel func() Model

	// Limits replaces values of [packlog.Application.DefaultLimits]. Small capacities make a seed faster, and let
	// it reach full tables.
	Limits packlog.Limits

	// SeedCount selects the seeds from 1 to SeedCount. The -packlog flags take precedence.
	SeedCount int
}

// Model is an independent implementation of the application's rules, usually a closure over Go maps. It gets each
// committed request once, in log order, and returns an error if results are not the expected ones. Some requests
// are not privileged, and some of those have a Channel of 1.
type Model func(prepare packlog.PrepareInfo, batch packlog.Batch, results []byte) error

// Simulate runs application in one simulated cluster for each seed, on all cores, and ends the test with Fatal at
// the first failure. The message has the seed and the command that repeats it. A seed takes about 0.2 s of CPU
// time, and uses neither sockets nor files. Do not call it inside synctest.Test.
//
// A seed determines 3 to 6 replicas, their gateways and clients, and the faults: lost and reordered messages,
// partitions, crashes, power losses, corrupt and empty disks, and wrong clocks. Every acknowledged request must be
// applied exactly once and in its client's order, and all replicas, change feeds and restored backups must agree.
//
// Simulate then replays the committed log on new state machines, changing one condition at a time, and compares
// the results, arrays, deadlines and change records after every op. The first condition that makes a difference
// gives the likely cause:
//
//   - None: the iteration order of a map, a random number, or a package variable.
//   - Only what Mutate has returned is saved: a write through GetRange.
//   - The results do not start as zeros: a [packlog.BatchCompiler] that leaves bytes unwritten.
//   - Change recording is off: a [packlog.ChangeRecorder] whose recording has an effect.
//   - Batches are evaluated: a [packlog.BatchEvaluator] that omits a key, or whose answer is wrong.
//   - A restart from a checkpoint: state outside the Store, which ReloadState does not rebuild.
//   - A rollback to a checkpoint: a derived field that ReloadState does not reset.
//   - A later wall clock: a call of time.Now or time.Since.
func Simulate(t *testing.T, application *packlog.Application, options SimulationOptions) {
	t.Helper()
	if err := simulateSeeds(t, application, options); err != nil {
		t.Fatalf("packlogtest: %v", err)
	}
}

func simulateSeeds(t *testing.T, application *packlog.Application, options SimulationOptions) error {
	application, err := applyLimits(application, options.Limits)
	if err != nil {
		return err
	}
	if options.GenerateEvent == nil {
		return errors.New("SimulationOptions.GenerateEvent is nil")
	}
	firstSeed, seedCount := uint64(1), cmp.Or(*seedCountFlag, options.SeedCount, DefaultSeedCount)
	if *firstSeedFlag != 0 {
		firstSeed, seedCount = *firstSeedFlag, cmp.Or(*seedCountFlag, 1)
	}
	if count := min(seedCount, options.SeedCount); count < 0 {
		return fmt.Errorf("the seed count is %d, expected at least 1", count)
	}
	runOptions := simulator.Options{
		DrawWorkload: func(*rand.Rand) simulator.Workload {
			return &workload{application: application, options: options}
		},
		AdvanceWallClock: time.Sleep,
	}
	// The first seed runs alone, so that a map which the state machines share is diagnosed before concurrent
	// writes to it end the process.
	if err := runTracedSeed(t, firstSeed, runOptions); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(t.Context())
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := 1; index < seedCount && ctx.Err() == nil; index++ {
		group.Go(func() error { return runSeed(t, firstSeed+uint64(index), runOptions) })
	}
	return group.Wait()
}

// runTracedSeed is runSeed with the -packlog.trace-file flag.
func runTracedSeed(t *testing.T, seed uint64, options simulator.Options) error {
	if *traceFileFlag == "" {
		return runSeed(t, seed, options)
	}
	var trace bytes.Buffer
	options.Trace = &trace
	err := runSeed(t, seed, options)
	return errors.Join(err, os.WriteFile(*traceFileFlag, trace.Bytes(), 0o644))
}

// runSeed runs under the fake clock of synctest, which only time.Sleep advances.
func runSeed(t *testing.T, seed uint64, options simulator.Options) (err error) {
	synctest.Test(t, func(*testing.T) { _, err = simulator.Run(seed, options) })
	if err != nil {
		return fmt.Errorf("%w\nreplay: go test -run '^%s$' -packlog.seed %d [-packlog.trace-file FILE]",
			err, t.Name(), seed)
	}
	return nil
}
