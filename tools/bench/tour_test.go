package bench

import (
	"encoding/json"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/tools/bench/measure"
	"github.com/palomar-seats/packlog/tools/bench/report"
	"github.com/palomar-seats/packlog/tools/bench/workload"
	"github.com/palomar-seats/packlog/tools/checker"
	"github.com/palomar-seats/packlog/tools/localcluster"
)

func TestTourFieldsSurviveAFailover(t *testing.T) {
	t.Parallel()
	w := loadScaledWorkload(t, "smoke", 0.25, 2000)
	w.HasArchive, w.Consumers.Count, w.Readers.SeatMapsPerS = true, 1, 200
	w.Inventory = workload.Inventory{ShowCount: 3, SectionsPerShow: 8, SeatsPerSection: 490, SeatsPerRow: 25,
		PriceLevelCount: 6, PriceLevelsPerSection: 3, CustomerLimit: 3, InitialSoldFraction: 0.05}
	w.Clients.Groups = []workload.Group{
		{Name: "fans", ClientFraction: 0.5, RequestFraction: 1, MaxInFlight: 8, Behavior: workload.BehaviorNormal},
		{Name: "bots", ClientFraction: 0.5, MaxInFlight: 1, Behavior: workload.BehaviorNormal, Credential: "partner"},
	}
	for index := range w.Phases {
		phase := &w.Phases[index]
		phase.RequestFractions = map[string]float64{"fans": 0.5, "bots": 0.5}
		phase.Traffic.Skew.ShowZipfExponent = new(1.0)
		phase.Traffic.HoldTimeoutS = 1
		phase.Traffic.OperationMix = workload.OperationMix{Hold: 0.3, HoldBestAvailable: 0.3, Lookup: 0.1,
			LookupAvailability: 0.3}
		phase.Traffic.Checkout = &workload.Checkout{ConfirmFraction: 0.4, ReleaseFraction: 0.4, MaxDelayS: 2,
			RedeliveryFraction: 1}
	}
	w.PassCriteria = append(w.PassCriteria,
		workload.Criterion{Metric: workload.MetricReadLatencyP99Ms, Min: new(0.0)},
		workload.Criterion{Metric: workload.MetricArchiveLagMaxS, Min: new(0.0)},
		workload.Criterion{Metric: workload.MetricAcknowledgedFraction, Group: "bots", Operation: "confirm",
			Min: new(1.0)})
	historyPath := filepath.Join(t.TempDir(), "history")
	result := requirePass(t, Options{Workload: w, HasTLS: true, HistoryPath: historyPath})
	details := result.CheckDetails
	if min(details.SearchCount, details.AvailabilityCount, details.LimitRejectionCount, details.RedeliveryCount) == 0 {
		t.Errorf("the run has %+v, expected searches, counts, exceeded limits and redeliveries", details)
	}
	verdict, err := CheckHistoryFile(t.Context(), historyPath, time.Minute)
	if err != nil || verdict.Checks.GetViolationCount()+len(verdict.Linearizability.IllegalSeats) > 0 {
		t.Errorf("the offline check returned %+v, %+v, %v", verdict.Checks, verdict.Linearizability, err)
	}
	requireEveryCheck(t, result)
	if len(result.Checks) != checker.CheckCount {
		t.Errorf("the checks are %+v, expected %d", result.Checks, checker.CheckCount)
	}
}

// loadShortTour returns a tour of about 3 s in which holds also end.
func loadShortTour(t *testing.T) *workload.Workload {
	w := loadScaledWorkload(t, "tour", 0.07, 1000)
	w.Inventory.SeatsPerSection, w.Consumers.Count = 100, 1
	w.Readers = workload.Readers{SeatMapsPerS: 50, ShowReadsPerS: 50}
	for index := range w.Phases {
		phase := &w.Phases[index]
		phase.RequestFractions = map[string]float64{"services": 0.1, "http": 0.5}
		phase.Traffic.HoldTimeoutS, phase.Traffic.InvalidEventFraction = 1, 0.05
		phase.Traffic.Checkout = &workload.Checkout{ConfirmFraction: 0.2, ReleaseFraction: 0.5, MaxDelayS: 1,
			RedeliveryFraction: 1}
	}
	return w
}

func TestHTTPClientsOfATourSurviveAKilledGateway(t *testing.T) {
	t.Parallel()
	w := loadShortTour(t)
	w.Faults = []workload.Fault{{AtS: 1, Action: workload.ActionKillGateway, Targets: []string{"g0"}}}
	w.Phases[len(w.Phases)-1].Traffic.ReconnectFractionPerS = 2
	result := requirePass(t, Options{Workload: w, HasTLS: true})
	requireEveryCheck(t, result)
	if details := result.CheckDetails; min(details.SearchCount, details.SeatMapCount, details.ShowReadCount) == 0 {
		t.Errorf("the run has %+v, expected checked searches, maps and counts", details)
	}
}

func TestPacksLoadTheReplicasDirectly(t *testing.T) {
	t.Parallel()
	result := requirePass(t, Options{Workload: loadShortTour(t), HasTLS: true, SendsPacks: true, ThreadCount: 2})
	requireEveryCheck(t, result)
	if result.CheckDetails.SearchCount == 0 {
		t.Errorf("the run has %+v, expected checked searches", result.CheckDetails)
	}
}

func TestPackLinksOutlastAnIdlePhase(t *testing.T) {
	t.Parallel()
	w := loadShortTour(t)
	w.Phases[0].DurationS, w.Phases[0].RequestsPerS = 4, 0.01
	requirePass(t, Options{Workload: w, HasTLS: true, SendsPacks: true, ThreadCount: 2})
}

func TestGroupCredentialNeedsTLS(t *testing.T) {
	t.Parallel()
	w := loadScaledWorkload(t, "trickle", 0.1, 100)
	w.Clients.Groups[0].Credential = "partner"
	if _, err := Run(t.Context(), Options{Workload: w}); err == nil || !strings.Contains(err.Error(), "with TLS") {
		t.Errorf("Run returned %v, expected an error that asks for TLS", err)
	}
}

func TestReadersGetEveryMap(t *testing.T) {
	t.Parallel()
	w := loadScaledWorkload(t, "trickle", 0.1, 500)
	w.Readers.SeatMapsPerS = 200
	w.PassCriteria = []workload.Criterion{{Metric: workload.MetricReadLatencyP99Ms, Max: new(math.MaxFloat64)}}
	if result := requirePass(t, Options{Workload: w, HasTLS: true}); result.CheckDetails.SeatMapCount == 0 {
		t.Errorf("the run has %+v, expected checked seat maps", result.CheckDetails)
	}
}

func TestGroupPresentsItsOwnCredential(t *testing.T) {
	t.Parallel()
	cluster, err := localcluster.Start(t.Context(), localcluster.Options{HasTLS: true})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Close()) })
	encoded, err := json.Marshal(credentials.Client{Name: "partner", Role: credentials.RoleSales, Token: "unregistered",
		Authority: cluster.Credential.Authority})
	require.NoError(t, err)
	path := credentials.GetClientPath(cluster.Config.CredentialsDirectory, "partner")
	require.NoError(t, os.WriteFile(path, encoded, 0o600))
	w := loadScaledWorkload(t, "trickle", 0.1, 100)
	w.Clients.Groups[0].Credential = "partner"
	_, err = Run(t.Context(), Options{Workload: w, RunningCluster: cluster.Config})
	if err == nil || !strings.Contains(err.Error(), "was refused") {
		t.Errorf("Run returned %v, expected a refusal of the group's token", err)
	}
}

func TestIdleHTTPClientsKeepTheirConnections(t *testing.T) {
	t.Parallel()
	w := loadScaledWorkload(t, "tour", 3, 1) // The first phase then outlasts a node's wait for a first request.
	w.Phases, w.Readers, w.Consumers.Count, w.HasArchive = w.Phases[:1], workload.Readers{}, 0, false
	w.PassCriteria = []workload.Criterion{{Metric: workload.MetricForcedDisconnectCount, Max: new(0.0)}}
	requirePass(t, Options{Workload: w, HasTLS: true})
}

// The pause outlasts all attempts of the first calls. Later ones are repeated, and their earlier attempts applied.
func TestCallsTimeOutAndAreRepeated(t *testing.T) {
	t.Parallel()
	w := loadShortTour(t)
	w.Clients.CallTimeoutMs, w.Clients.CallRetryCount, w.Clients.Groups[0].ClientFraction = 300, 2, 0.25
	w.Clients.Groups[1].ClientFraction, w.Readers = 0.6, workload.Readers{}
	w.Phases[2].DurationS = 3
	replicas := []string{"r0", "r1", "r2"}
	w.Faults = []workload.Fault{{AtS: 1, Action: workload.ActionPause, Targets: replicas},
		{AtS: 3, Action: workload.ActionResume, Targets: replicas}}
	w.PassCriteria = []workload.Criterion{
		{Metric: workload.MetricAcknowledgedFraction, Group: "http", Max: new(0.999)},
		{Metric: workload.MetricAcknowledgedFraction, Group: "kiosks", Max: new(0.999)},
		{Metric: workload.MetricLateExecutionFraction, Min: new(0.0), Max: new(1.0)},
	}
	result := requirePass(t, Options{Workload: w, HasTLS: true})
	if slices.ContainsFunc(result.Checks, func(check report.Check) bool { return check.Status != report.StatusPass }) {
		t.Errorf("the checks are %+v", result.Checks)
	}
}

func TestCatalogStandsBesideOrdersInTwoShows(t *testing.T) {
	t.Parallel()
	w := loadShortTour(t)
	w.Inventory.ShowCount, w.Inventory.LimitGroupSize, w.Readers.CustomerListsPerS = 3, 2, 50
	w.Inventory.Catalog = workload.Catalog{ShowCount: 7, SectionsPerShow: 3, SeatsPerSection: 64, SoldFraction: 0.5}
	for index := range w.Phases {
		w.Phases[index].Traffic.Checkout.SecondShowFraction = 0.5
	}
	result := requirePass(t, Options{Workload: w, HasTLS: true})
	requireEveryCheck(t, result)
	requireProcessesOfRoles(t, result, measure.RoleReplica, measure.RoleGateway, measure.RoleGenerator,
		measure.RoleConsumer)
	if details := result.CheckDetails; details.CatalogSeatCount != w.Inventory.Catalog.GetSeatCount() ||
		min(details.CustomerListCount, details.SecondHoldCount) == 0 {
		t.Errorf("the run has %+v, expected every seat of the catalog, lists and second holds", details)
	}
}
