package workload

import (
	"fmt"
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

// NewDefault returns a tour that is scaled to cpuCount cores, and whose times are compressed into 10 seconds.
// With 48 cores or more it has the full 52 shows, 60,000 clients and 400,000 requests per second.
// Its criteria contain no timings, because they depend on the machine.
func NewDefault(cpuCount int) *Workload {
	const fullSizeCPUCount = 32
	cpuCount = min(max(1, cpuCount*2/3), fullSizeCPUCount) // The machine usually has other work.
	requestsPerS := float64(12_500 * cpuCount)
	traffic := Traffic{
		EventsPerRequest: map[string]float64{"1": 0.1, "2": 0.4, "3": 0.1, "4": 0.3, "6": 0.05, "8": 0.05},
		OperationMix:     OperationMix{HoldInShow: 0.45, Hold: 0.1, LookupAvailability: 0.25, Lookup: 0.2},
		Checkout: &Checkout{
			ConfirmFraction: 0.5, ReleaseFraction: 0.1, MinDelayS: 0.5, MaxDelayS: 3, RedeliveryFraction: 0.02,
		},
		Skew:                 Skew{ShowZipfExponent: new(1.0), ZipfExponent: 0.9},
		InvalidEventFraction: 0.005,
		HoldTimeoutS:         4,
	}
	workload := &Workload{
		Name:         "default",
		Seed:         1,
		ReplicaCount: defaultReplicaCount,
		HasArchive:   true,
		Inventory: Inventory{
			ShowCount: 52 * cpuCount / fullSizeCPUCount, SectionsPerShow: 100, SeatsPerSection: 500, SeatsPerRow: 25,
			PriceLevelCount: 6, PriceLevelsPerSection: 2, CustomerLimit: 8,
		},
		Clients: Clients{Count: 1875 * cpuCount, QueueTimeoutMs: defaultQueueTimeoutMs, Groups: []Group{
			{Name: "services", ClientFraction: 0.03, RequestFraction: 0.55, MaxInFlight: 64},
			{Name: "kiosks", ClientFraction: 0.82, RequestFraction: 0.4, MaxInFlight: 8},
			{Name: "http", ClientFraction: 0.15, RequestFraction: 0.05, MaxInFlight: 1, Protocol: ProtocolHTTP},
		}},
		Traffic:   traffic,
		Consumers: Consumers{Count: 1},
		Readers:   Readers{SeatMapsPerS: requestsPerS / 40, ShowReadsPerS: requestsPerS / 40},
		Phases: []Phase{
			{Name: "warmup", DurationS: 2, RequestsPerS: requestsPerS, Traffic: traffic},
			{Name: "peak", DurationS: 8, RequestsPerS: requestsPerS, Traffic: traffic},
		},
		PassCriteria: []Criterion{{Metric: MetricAcknowledgedFraction, Min: new(1.0)}},
	}
	workload.applyDefaults()
	return workload
}
