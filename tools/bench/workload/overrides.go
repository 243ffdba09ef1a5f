package workload

import (
	"fmt"
	"strconv"
	"time"
)

// Overrides replaces values of a workload. A nil field keeps the workload's value.
type Overrides struct {
	// RequestsPerS and PhaseDuration apply to every phase.
	RequestsPerS  *float64
	PhaseDuration *time.Duration
	ClientCount   *int
	ReplicaCount  *int
	ConsumerCount *int
	Seed          *uint64
}

// ApplyOverrides changes the workload and validates the result.
func (workload *Workload) ApplyOverrides(overrides Overrides) error {
	for index := range workload.Phases {
		assignIfSet(&workload.Phases[index].RequestsPerS, overrides.RequestsPerS)
		if overrides.PhaseDuration != nil {
			workload.Phases[index].DurationS = overrides.PhaseDuration.Seconds()
		}
	}
	assignIfSet(&workload.Clients.Count, overrides.ClientCount)
	assignIfSet(&workload.ReplicaCount, overrides.ReplicaCount)
	assignIfSet(&workload.Consumers.Count, overrides.ConsumerCount)
	assignIfSet(&workload.Seed, overrides.Seed)
	if err := workload.Validate(); err != nil {
		return fmt.Errorf("with the command-line overrides, %w", err)
	}
	return nil
}

func assignIfSet[T any](target, source *T) {
	if source != nil {
		*target = *source
	}
}

// NewDefault returns an on-sale that is scaled to cpuCount cores and lasts 12 seconds.
// With 32 cores or more it has the full 60,000 clients and 400,000 requests per second.
// Its criteria contain no timings, because they depend on the machine.
func NewDefault(cpuCount int) *Workload {
	const fullSizeCPUCount = 32
	cpuCount = min(cpuCount, fullSizeCPUCount)
	if cpuCount < fullSizeCPUCount {
		cpuCount = max(1, cpuCount*2/3) // A smaller machine is usually a workstation with other work.
	}
	requestsPerS := float64(12_500 * cpuCount)
	traffic := Traffic{
		EventsPerRequest:     map[string]float64{},
		OperationMix:         OperationMix{Hold: 0.45, Confirm: 0.01, Release: 0.44, Lookup: 0.1},
		Skew:                 Skew{ZipfExponent: 0.9, HotSectionFraction: 0.05},
		InvalidEventFraction: 0.005,
	}
	for eventCount := 1; eventCount <= 8; eventCount++ {
		traffic.EventsPerRequest[strconv.Itoa(eventCount)] = 1.0 / 8
	}
	return &Workload{
		Name:         "default",
		Seed:         1,
		ReplicaCount: defaultReplicaCount,
		Inventory: Inventory{ShowCount: 100 * cpuCount / fullSizeCPUCount, SectionsPerShow: 100,
			SeatsPerSection: 1000},
		Clients: Clients{
			Count:          1875 * cpuCount,
			QueueTimeoutMs: defaultQueueTimeoutMs,
			Groups: []Group{{Name: "clients", ClientFraction: 1, RequestFraction: 1, MaxInFlight: 8,
				Behavior: BehaviorNormal}},
		},
		Traffic: traffic,
		Phases: []Phase{
			{Name: "warmup", DurationS: 2, RequestsPerS: requestsPerS, Arrival: ArrivalPoisson, Traffic: traffic},
			{Name: "peak", DurationS: 10, RequestsPerS: requestsPerS, Arrival: ArrivalPoisson, Traffic: traffic},
		},
		PassCriteria: []Criterion{{Metric: MetricAcknowledgedFraction, Min: new(1.0)}},
	}
}
