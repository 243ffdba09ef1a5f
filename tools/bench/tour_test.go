package bench

import (
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/tools/bench/workload"
	"github.com/palomar-seats/packlog/tools/checker"
)

func TestTourFieldsSurviveAFailover(t *testing.T) {
	t.Parallel()
	w := loadScaledWorkload(t, "smoke", 0.25, 2000)
	w.HasArchive, w.Consumers.Count = true, 1
	w.Clients.Groups = []workload.Group{
		{Name: "fans", ClientFraction: 0.5, RequestFraction: 1, MaxInFlight: 8, Behavior: workload.BehaviorNormal},
		{Name: "bots", ClientFraction: 0.5, MaxInFlight: 1, Behavior: workload.BehaviorNormal, Credential: "partner"},
	}
	for index := range w.Phases {
		phase := &w.Phases[index]
		phase.RequestFractions = map[string]float64{"fans": 0.5, "bots": 0.5}
		phase.Traffic.Skew.ShowZipfExponent = new(1.0)
	}
	w.PassCriteria = append(w.PassCriteria,
		workload.Criterion{Metric: workload.MetricArchiveLagMaxS, Min: new(0.0)},
		workload.Criterion{Metric: workload.MetricAcknowledgedFraction, Group: "bots", Operation: "confirm",
			Min: new(1.0)})
	result := requirePass(t, Options{Workload: w, HasTLS: true})
	requireEveryCheck(t, result)
	if len(result.Checks) != checker.CheckCount {
		t.Errorf("the checks are %+v, expected %d", result.Checks, checker.CheckCount)
	}
}

func TestGroupCredentialNeedsTLS(t *testing.T) {
	t.Parallel()
	w := loadScaledWorkload(t, "trickle", 0.1, 100)
	w.Clients.Groups[0].Credential = "partner"
	if _, err := Run(t.Context(), Options{Workload: w}); err == nil || !strings.Contains(err.Error(), "with TLS") {
		t.Errorf("Run returned %v, expected an error that asks for TLS", err)
	}
}
