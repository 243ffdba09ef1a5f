package main

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"syscall"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/palomar-seats/packlog/internal/execution/executor"
	"github.com/palomar-seats/packlog/internal/execution/replay"
	"github.com/palomar-seats/packlog/internal/platform/workerpool"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/ticketing"
)

// pipelineDepth is that of a replica.
const pipelineDepth = 16

// job carries one prepare through the stages.
type job struct {
	prepare      *wire.Prepare
	task         executor.Task
	changes      executor.Changes
	resultBuffer []byte
}

// stageTimes has the elapsed time of each stage, without its waits for the other stages.
type stageTimes struct{ decode, admit, apply, finish, encode time.Duration }

// replayer runs the stages as the primary does.
type replayer struct {
	state         *replay.State
	checksDigests bool
	times         stageTimes
	// These belong to the last stage.
	failure                   error
	resultsHasher, feedHasher xxh3.Hasher
}

func (r *replayer) decodeAndAdmit(j *job) {
	start := time.Now()
	r.state.Executor.Decode(&j.task, j.prepare, true)
	decodeTime := time.Since(start)
	r.state.Executor.AdmitBatches(&j.task)
	r.times.decode += decodeTime
	r.times.admit += time.Since(start) - decodeTime
}

func (r *replayer) applyPrepare(j *job) {
	start := time.Now()
	r.state.Executor.ApplyRequests(&j.task)
	if *hasFeed {
		j.changes = r.state.Executor.SwapChanges(j.changes)
	}
	r.times.apply += time.Since(start)
}

func (r *replayer) finishAndEncode(j *job) {
	start := time.Now()
	if r.checksDigests && r.failure == nil {
		r.failure = r.state.CheckLoggedResults(&j.prepare.PrepareHeader)
	}
	r.state.Executor.FinishReplies(&j.task)
	r.state.Head = j.prepare.PrepareHeader
	finishTime := time.Since(start)
	packs := r.state.Executor.EncodeResults(&j.task, j.resultBuffer)
	r.times.finish += finishTime
	r.times.encode += time.Since(start) - finishTime
	for _, pack := range packs {
		_, _ = r.resultsHasher.Write(pack.Bytes) // It cannot fail.
	}
	_, _ = r.feedHasher.Write(j.changes.Records)
}

func newJob() *job {
	return &job{task: executor.Task{HasBacklog: *isPipelined}, resultBuffer: make([]byte, 0, wire.MaxPackSize)}
}

func (r *replayer) runSerially(prepares []*wire.Prepare) {
	j := newJob()
	for _, j.prepare = range prepares {
		r.decodeAndAdmit(j)
		r.applyPrepare(j)
		r.finishAndEncode(j)
	}
}

func (r *replayer) runPipeline(prepares []*wire.Prepare) {
	startStage := func(input <-chan *job, run func(*job)) <-chan *job {
		output := make(chan *job, pipelineDepth)
		go func() {
			defer close(output)
			for j := range input {
				run(j)
				output <- j
			}
		}()
		return output
	}
	input := make(chan *job, pipelineDepth)
	output := startStage(startStage(startStage(input, r.decodeAndAdmit), r.applyPrepare), r.finishAndEncode)
	for index, prepare := range prepares {
		var j *job
		if index < pipelineDepth {
			j = newJob()
		} else {
			j = <-output
		}
		j.prepare = prepare
		input <- j
	}
	close(input)
	for range min(len(prepares), pipelineDepth) {
		<-output
	}
}

func replayRecording(directory string) error {
	limits, err := readLimits(directory)
	if err != nil {
		return err
	}
	prepares, err := readPrepares(directory)
	if err != nil {
		return err
	}
	setup, sale := splitSetup(prepares)
	if *prepareSize != 0 {
		sale = mergePrepares(sale, *prepareSize)
	}
	state, err := replay.NewState(ticketing.NewApplication(), limits)
	if err != nil {
		return err
	}
	defer state.Close()
	state.Executor.UsePool(workerpool.New(*workerCount))
	state.Executor.SetChangeRecording(*hasFeed)
	r := &replayer{state: state, checksDigests: *prepareSize == 0}
	r.runSerially(setup)
	if err := r.timePrepares(sale); err != nil {
		return err
	}
	return r.checkHashes(directory)
}

// timePrepares prints one line.
func (r *replayer) timePrepares(prepares []*wire.Prepare) error {
	runtime.GC()
	if *profilePath != "" {
		file, err := os.Create(*profilePath)
		if err != nil {
			return err
		}
		defer file.Close()
		if err := pprof.StartCPUProfile(file); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	r.times = stageTimes{}
	start, startCPUTime := time.Now(), getCPUTime()
	if *isPipelined {
		r.runPipeline(prepares)
	} else {
		r.runSerially(prepares)
	}
	elapsed, cpuTime := time.Since(start), getCPUTime()-startCPUTime
	count := float64(countRequests(prepares...).requestCount)
	divide := func(total time.Duration) float64 { return float64(total) / count }
	fmt.Printf("%.0f requests, %.0f per prepare, %.0f%% evaluated; ", count, count/float64(len(prepares)),
		100*float64(r.state.Executor.GetStatistics().EvaluatedBatchCount)/count)
	fmt.Printf("ns per request: decode %.0f, admit %.0f, apply %.0f, finish %.0f, encode %.0f, CPU %.0f; ",
		divide(r.times.decode), divide(r.times.admit), divide(r.times.apply), divide(r.times.finish),
		divide(r.times.encode), divide(cpuTime))
	fmt.Printf("%.0f requests/s\n", count/elapsed.Seconds())
	return r.failure
}

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// checkHashes compares the replay with the first one that had the same -prepare-size and -feed, or records it as such.
func (r *replayer) checkHashes(directory string) error {
	stateHash, err := computeStateHash(r.state)
	if err != nil {
		return err
	}
	hashes := fmt.Sprintf("results %016x, feed %016x, digest %016x, state %016x", r.resultsHasher.Sum64(),
		r.feedHasher.Sum64(), r.state.Executor.GetResultsDigest(), stateHash)
	path := filepath.Join(directory, fmt.Sprintf("hashes-size-%d-feed-%t.txt", *prepareSize, *hasFeed))
	expected, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		fmt.Printf("saved the hashes in %s\n", path)
		return os.WriteFile(path, []byte(hashes), 0o644)
	}
	if err == nil && string(expected) != hashes {
		return fmt.Errorf("the hashes are %q, expected %q as in %s", hashes, expected, path)
	}
	return err
}

// computeStateHash skips the chunks of zeros, as a checkpoint does.
func computeStateHash(state *replay.State) (sum uint64, _ error) {
	snapshot := state.Store.BeginSnapshot()
	defer snapshot.Finish(false)
	err := snapshot.ForEachDirtyChunk(func(id uint64, data []byte) error {
		if len(bytes.TrimLeft(data, "\x00")) != 0 {
			sum += xxh3.HashSeed(data, id)
		}
		return nil
	})
	return sum, err
}
