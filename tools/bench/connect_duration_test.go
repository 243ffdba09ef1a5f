package bench

import (
	"testing"

	"github.com/palomar-seats/packlog/tools/bench/measure"
	"github.com/palomar-seats/packlog/tools/bench/workload"
)

func TestClientsConnectDuringTheLoad(t *testing.T) {
	t.Parallel()
	const requestsPerS = 1000
	w := loadScaledWorkload(t, "stalls", 0.1, requestsPerS)
	w.Faults, w.Clients.ConnectDurationS = nil, w.GetDuration().Seconds()
	w.PassCriteria = append(w.PassCriteria,
		workload.Criterion{Metric: workload.MetricClientPacketsPerRequest, Min: new(0.1)},
		workload.Criterion{Metric: workload.MetricReplicaMessagesPerS, Min: new(1.0)},
		workload.Criterion{Metric: workload.MetricStealCPUS, Min: new(0.0)})
	result := requirePass(t, Options{Workload: w, HasTLS: true})
	requireEveryCheck(t, result)
	// On average a client sends during half of the run.
	fraction := result.Metrics.Get(measure.MetricScheduledCount) / (requestsPerS * w.Clients.ConnectDurationS)
	if fraction < 0.3 || fraction > 0.7 {
		t.Errorf("%.2f of the full rate was scheduled, expected about 0.5", fraction)
	}
}

func TestSetupCountsClientsWithoutAStandby(t *testing.T) {
	t.Parallel()
	w := loadScaledWorkload(t, "trickle", 0.02, 100)
	for gatewayCount, expected := range map[int]int{1: w.Clients.Count, 2: 0} {
		result := requirePass(t, Options{Workload: w, GatewayCount: &gatewayCount})
		if count := result.Setup.MissingStandbyCount; count != expected {
			t.Errorf("with %d gateways %d clients have no standby, expected %d", gatewayCount, count, expected)
		}
	}
}
