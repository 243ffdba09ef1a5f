// Command replaybench measures the executor alone. It records the log of a workload, and replays it at full speed
// with the time of each stage. A replay fails unless it reproduces the recorded results and state.
//
//	replaybench -record workloads/tour.json -packlog ./packlog DIRECTORY
//	replaybench DIRECTORY
package main

import (
	"errors"
	"flag"
	"log"
	"time"

	"github.com/palomar-seats/packlog/internal/platform/workerpool"
)

var (
	workloadPath = flag.String("record", "", "record this workload file in the directory, instead of a replay")
	binaryPath   = flag.String("packlog", "packlog", "with -record: the binary that runs the cluster and the load")
	maxDuration  = flag.Duration("max-duration", time.Hour, "with -record: the limit of each phase's duration")
	maxRate      = flag.Float64("max-rate", 1e9, "with -record: the limit of each phase's requests per second")

	prepareSize = flag.Int("prepare-size", 0,
		"merge prepares up to this number of requests, as a primary with a backlog does; 0 keeps the recorded ones")
	workerCount = flag.Int("workers", workerpool.GetDefault().GetWorkerCount(), "size of the pool of workers")
	isPipelined = flag.Bool("pipeline", true, "give the stages their own threads, as a replica with a backlog does")
	hasFeed     = flag.Bool("feed", false, "record the changes, as a replica with a consumer does")
	profilePath = flag.String("cpu-profile", "", "file for a CPU profile of the timed prepares")
)

func main() {
	flag.Parse()
	log.SetFlags(0)
	var err error
	switch {
	case flag.NArg() != 1:
		err = errors.New("expected the directory of a recording as the only argument after the flags")
	case *workloadPath != "":
		err = recordWorkload(*workloadPath, flag.Arg(0))
	default:
		err = replayRecording(flag.Arg(0))
	}
	if err != nil {
		log.Fatal(err)
	}
}
