package metrics

import "time"

// Stage is a part of a request's time between its arrival at a gateway's socket and its reply.
type Stage int

// The stages, in the order of a request's path.
const (
	// StageSocket is the wait in the socket for the gateway's event loop, and for a turn in an overload.
	StageSocket Stage = iota
	// StagePackWait ends when the request's pack is first sent.
	StagePackWait
	// StageLink is the round trip between gateway and primary, resends included, without the next three.
	StageLink
	// StagePrepareWait runs from the arrival at the primary to the prepare.
	StagePrepareWait
	// StageSync runs from the prepare until the primary knows that a majority has synced it.
	StageSync
	// StageExecution is the part of the execution that follows the commit.
	StageExecution
	// StageReply is the wait of a reply for the gateway's event loop to write it.
	StageReply
	// StageCPUWait is the time for which threads on the path were runnable and had no CPU. It overlaps
	// the other stages.
	StageCPUWait

	// StageCount is the number of stages.
	StageCount
)

// String returns the name of the stage in snake case.
func (s Stage) String() string {
	return [StageCount]string{"socket", "pack_wait", "link", "prepare_wait", "sync", "execution", "reply",
		"cpu_wait"}[s]
}

// StageDurations describes one request.
type StageDurations [StageCount]time.Duration

// StageStatistics attributes the latency of requests to stages. The zero value is empty.
type StageStatistics struct {
	// SumSeconds is the time that all requests have spent in each stage.
	SumSeconds [StageCount]float64 `json:"sum_seconds"`
	// Latencies holds each request's whole latency under its longest stage, or under StageCPUWait if
	// that is at least half of it.
	Latencies [StageCount]Histogram `json:"latencies"`
}

// ObserveMany records requestCount requests with the same durations.
func (s *StageStatistics) ObserveMany(durations *StageDurations, requestCount uint64) {
	var latency time.Duration
	cause := StageSocket
	for stage := range StageCPUWait {
		latency += durations[stage]
		if durations[stage] > durations[cause] {
			cause = stage
		}
	}
	if 2*durations[StageCPUWait] >= latency {
		cause = StageCPUWait
	}
	s.Latencies[cause].ObserveMany(latency, requestCount)
	for stage, duration := range durations {
		s.SumSeconds[stage] += duration.Seconds() * float64(requestCount)
	}
}

// Add merges other into s.
func (s *StageStatistics) Add(other *StageStatistics) {
	for stage := range StageCount {
		s.SumSeconds[stage] += other.SumSeconds[stage]
		s.Latencies[stage].Add(&other.Latencies[stage])
	}
}

// Subtract removes an earlier value of s from s.
func (s *StageStatistics) Subtract(earlier *StageStatistics) {
	for stage := range StageCount {
		s.SumSeconds[stage] -= earlier.SumSeconds[stage]
		s.Latencies[stage].SumSeconds -= earlier.Latencies[stage].SumSeconds
		for index, count := range earlier.Latencies[stage].Counts {
			s.Latencies[stage].Counts[index] -= count
		}
	}
}

// LoopDelays describes how far an event loop is behind.
type LoopDelays struct {
	// Input bounds the time for which the input of the current iteration has waited in its sockets.
	Input time.Duration
	// Output is the time that the current or else the last backlog of output has taken to write.
	Output time.Duration
	// CPUWait is the total time for which the loop has been runnable without a CPU.
	CPUWait time.Duration
}
