package generator

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/palomar-seats/packlog/tools/bench/workload"
)

const never = time.Duration(math.MaxInt64)

// arrivalProcess yields the times of one stream's share of the arrivals of one phase.
type arrivalProcess struct {
	// next is the time of the next arrival, or never.
	next time.Duration

	random      *rand.Rand
	kind        workload.Arrival
	start       time.Duration
	duration    float64 // nanoseconds
	meanGap     float64 // nanoseconds
	burstPeriod float64 // nanoseconds
	elapsed     float64 // nanoseconds from start to the next arrival, before grouping into bursts
}

// newArrivalProcess returns arrivals at ratePerS during phase. stagger, from 0 to 1, shifts evenly
// spaced arrivals by that fraction of a gap, so that those of several streams interleave.
func newArrivalProcess(
	random *rand.Rand, kind workload.Arrival, phase *workload.Phase, start time.Duration, ratePerS, stagger float64,
) arrivalProcess {
	if ratePerS <= 0 {
		return arrivalProcess{next: never}
	}
	process := arrivalProcess{
		random: random, kind: kind, start: start,
		duration:    float64(workload.ConvertSeconds(phase.DurationS)),
		meanGap:     float64(time.Second) / ratePerS,
		burstPeriod: float64(workload.ConvertMilliseconds(phase.BurstPeriodMs)),
	}
	if kind != workload.ArrivalPoisson {
		process.elapsed = (stagger - 1) * process.meanGap
	}
	process.advance()
	return process
}

func (process *arrivalProcess) advance() {
	if process.kind == workload.ArrivalPoisson {
		process.elapsed += process.meanGap * process.random.ExpFloat64()
	} else {
		process.elapsed += process.meanGap
	}
	offset := process.elapsed
	if offset >= process.duration {
		process.next = never
		return
	}
	if process.kind == workload.ArrivalBurst {
		offset -= math.Mod(offset, process.burstPeriod)
	}
	process.next = process.start + time.Duration(max(offset, 0))
}
