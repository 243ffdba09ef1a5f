package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/palomar-seats/packlog/internal/node/metrics"
	"github.com/palomar-seats/packlog/internal/testsupport/priority"
	"github.com/palomar-seats/packlog/ticketing"
	"github.com/palomar-seats/packlog/tools/bench/measure"
	"github.com/palomar-seats/packlog/tools/bench/report"
	"github.com/palomar-seats/packlog/tools/bench/worker"
	"github.com/palomar-seats/packlog/tools/bench/workload"
	"github.com/palomar-seats/packlog/tools/checker"
	"github.com/palomar-seats/packlog/tools/localcluster"
)

func TestMain(m *testing.M) {
	localcluster.RunChildIfRequested(ticketing.NewApplication())
	worker.RunChildIfRequested()
	os.Exit(m.Run())
}

// loadScaledWorkload multiplies the times of an example workload by scale and sets its rate. The
// queue timeout is so long that a slow machine drops no request.
func loadScaledWorkload(t *testing.T, name string, scale, rate float64) *workload.Workload {
	t.Helper()
	w, err := workload.Load(filepath.Join("..", "..", "workloads", name+".json"), workload.ProfileSingleMachine)
	if err != nil {
		t.Fatal(err)
	}
	w.Clients.Count, w.Clients.QueueTimeoutMs = 100, 60_000
	w.Inventory.ShowCount, w.Inventory.SectionsPerShow = 2, 5
	for index := range w.Phases {
		w.Phases[index].DurationS *= scale
		w.Phases[index].RequestsPerS = rate
	}
	for index := range w.Faults {
		w.Faults[index].AtS *= scale
	}
	w.PassCriteria = []workload.Criterion{{Metric: workload.MetricAcknowledgedFraction, Min: new(1.0)}}
	return w
}

func requirePass(t *testing.T, options Options) *report.Report {
	t.Helper()
	result, err := Run(t.Context(), options)
	if err != nil {
		t.Fatal(err)
	}
	if !result.IsPass() {
		var summary strings.Builder
		_ = result.WriteText(&summary)
		t.Fatal(summary.String())
	}
	return result
}

func requireEveryCheck(t *testing.T, result *report.Report) {
	t.Helper()
	if slices.ContainsFunc(result.Checks, func(check report.Check) bool { return check.Status != report.StatusPass }) {
		t.Errorf("the checks are %+v", result.Checks)
	}
	scheduledCount := result.Metrics.Get(measure.MetricScheduledCount)
	if !(scheduledCount > 0 && float64(result.CheckDetails.RequestCount) > scheduledCount) {
		t.Errorf("%d requests were checked, of %v and the final read", result.CheckDetails.RequestCount, scheduledCount)
	}
}

func requireProcessesOfRoles(t *testing.T, result *report.Report, roles ...measure.Role) {
	t.Helper()
	var processes []measure.Process
	for _, phase := range result.Phases {
		processes = append(processes, phase.Processes...)
	}
	for _, role := range roles {
		hasRole := func(process measure.Process) bool { return process.Role == role.String() }
		if !slices.ContainsFunc(processes, hasRole) {
			t.Errorf("the processes are %+v, expected one with the role %v", processes, role)
		}
	}
}

func TestSmokeSurvivesThePrimaryBeingKilled(t *testing.T) {
	for replicaCount := workload.MinReplicaCount; replicaCount <= workload.MaxReplicaCount; replicaCount++ {
		t.Run(fmt.Sprint(replicaCount, " replicas"), func(t *testing.T) {
			t.Parallel()
			w := loadScaledWorkload(t, "smoke", 0.25, 1000)
			w.ReplicaCount, w.Consumers.Count = replicaCount, 1
			requireEveryCheck(t, requirePass(t, Options{Workload: w, HasTLS: replicaCount == 5, ThreadCount: 2}))
		})
	}
}

func TestDiskAndNetworkFaultsAreInjected(t *testing.T) {
	t.Parallel()
	w := loadScaledWorkload(t, "quorum_faults", 0.1, 1000)
	// The schedule is too short to know that replicas have recovered before one is rolled back.
	w.Faults = slices.DeleteFunc(w.Faults, func(fault workload.Fault) bool {
		return fault.Action == workload.ActionRestoreDisk
	})
	requireEveryCheck(t, requirePass(t, Options{Workload: w}))
}

func TestSlowNodesLeaveACorrectHistory(t *testing.T) {
	t.Parallel()
	w := loadScaledWorkload(t, "slow_nodes", 0.1, 1000)
	w.Consumers.Count = 2
	result := requirePass(t, Options{Workload: w, HasTLS: true})
	requireEveryCheck(t, result)
	if len(result.Checks) != int(checker.CheckFeed) || result.CheckDetails.ChangeCount == 0 ||
		math.IsNaN(result.Metrics.Get(workload.MetricFeedLagP99Ms)) {
		t.Errorf("the checks are %+v with %+v, and the metrics are %v", result.Checks, result.CheckDetails,
			result.Metrics)
	}
}

// The fault precedes the load and affects every node that could answer, so it bounds every latency from below.
func TestDelaysReachTheClients(t *testing.T) {
	const delayMs = 30
	// The requests of a starved cluster count under cpu_wait instead of sync.
	if restorePriority, err := priority.RaisePriority(); err != nil {
		t.Logf("other load on this machine can fail this test: %v", err)
	} else {
		t.Cleanup(restorePriority)
	}
	for _, action := range []workload.Action{workload.ActionDelay, workload.ActionSlowDisk} {
		t.Run(string(action), func(t *testing.T) {
			t.Parallel()
			w := loadScaledWorkload(t, "trickle", 0.1, 100)
			w.Faults = []workload.Fault{{Action: action, Targets: []string{"r0", "r1", "r2"}, DelayMs: delayMs}}
			w.PassCriteria = []workload.Criterion{
				{Metric: workload.MetricLatencyP50Ms, IntervalS: []float64{0, 10}, Min: new(float64(delayMs))},
			}
			result := requirePass(t, Options{Workload: w})
			requireEveryCheck(t, result)
			if sync := result.Stages[metrics.StageSync]; sync.Over16MsCount == 0 || sync.MeanMs <= 16 {
				t.Errorf("the stages are %+v, expected slow requests and a mean above 16 ms under %s",
					result.Stages, sync.Name)
			}
		})
	}
}

func TestMisbehavingClientsLeaveACorrectHistory(t *testing.T) {
	t.Parallel()
	w := loadScaledWorkload(t, "misbehaving_clients", 0.2, 1000)
	w.Consumers.Count = 1
	for index := range w.Clients.Groups {
		w.Clients.Groups[index].BytesPerS = 30_000
	}
	w.PassCriteria = append(w.PassCriteria,
		workload.Criterion{Metric: workload.MetricAcknowledgedFraction, Group: "slow_readers", Min: new(1.0)},
		workload.Criterion{Metric: workload.MetricAcknowledgedFraction, Group: "slow_writers", Min: new(1.0)},
		workload.Criterion{Metric: workload.MetricAcknowledgedFraction, Group: "non_readers", Max: new(0.0)},
		workload.Criterion{Metric: workload.MetricAcknowledgedFraction, Group: "malformed", Max: new(0.0)})
	historyPath := filepath.Join(t.TempDir(), "history")
	result := requirePass(t, Options{Workload: w, WorkerCount: 2, ThreadCount: 2, HistoryPath: historyPath})
	requireEveryCheck(t, result)

	verdict, err := CheckHistoryFile(t.Context(), historyPath, time.Minute)
	if err != nil {
		t.Fatal(err)
	}
	if verdict.Checks.GetViolationCount() != 0 || verdict.Checks.RequestCount != result.CheckDetails.RequestCount ||
		verdict.Checks.UnknownOutcomeCount == 0 ||
		len(verdict.Linearizability.IllegalSeats) != 0 ||
		verdict.Linearizability.SeatCount != w.Inventory.GetSeatCount() {
		t.Errorf("the offline check gave %+v and %+v", verdict.Checks, verdict.Linearizability)
	}
}

func TestFaultThatCannotBeInjectedIsNotAPass(t *testing.T) {
	t.Parallel()
	result, err := Run(t.Context(), Options{Workload: loadScaledWorkload(t, "smoke", 0.05, 1000), IsNullServer: true})
	if err != nil {
		t.Fatal(err)
	}
	criterion := result.Criteria[0]
	if result.IsPass() || result.Faults[1].Status != report.StatusNotTested ||
		criterion.Status != report.StatusNotTested || criterion.Value != 1 {
		t.Errorf("the faults are %+v and the criteria are %+v", result.Faults, result.Criteria)
	}
}

// A null server's replies have valid checksums, so only the checker can tell that they are wrong.
func TestWrongAnswersFailTheRun(t *testing.T) {
	t.Parallel()
	cluster, err := localcluster.Start(t.Context(), localcluster.Options{IsNullServer: true})
	if err != nil {
		t.Fatal(err)
	}
	defer cluster.Close()
	w := loadScaledWorkload(t, "smoke", 0.05, 1000)
	w.Faults = nil
	result, err := Run(t.Context(), Options{Workload: w, Addresses: cluster.Config.GetClientAddresses()})
	if err != nil {
		t.Fatal(err)
	}
	if result.IsPass() || result.Checks[0].Status != report.StatusFail ||
		result.Checks[1].Status != report.StatusFail || result.Criteria[0].Status != report.StatusPass {
		t.Errorf("the checks are %+v and the criteria are %+v", result.Checks, result.Criteria)
	}
}

func TestSearchReportsItsBestStep(t *testing.T) {
	t.Parallel()
	// Four clients with one request in flight saturate at a low rate, so the search is cheap.
	w := loadScaledWorkload(t, "trickle", 1, 4000)
	w.Clients.Count = 4
	result, err := Run(t.Context(), Options{Workload: w, FindMaxRate: true, SearchStepDuration: 100 * time.Millisecond})
	if err != nil {
		t.Fatal(err)
	}
	highestRate := 0.0
	for _, step := range result.SearchSteps {
		if step.Status == report.StatusPass {
			highestRate = max(highestRate, step.RequestsPerS)
		}
	}
	if result.ViolationCount != 0 || len(result.SearchSteps) < 2 ||
		result.Metrics.Get(report.MetricMaxRequestsPerS) != highestRate {
		t.Errorf("the report has %d violations, the metrics %v and the steps %+v", result.ViolationCount,
			result.Metrics, result.SearchSteps)
	}
}

func TestRemoteWorkersDriveARunningClusterTwice(t *testing.T) {
	t.Parallel()
	const workerCount = 3
	cluster, err := localcluster.Start(t.Context(), localcluster.Options{GatewayCount: 1})
	if err != nil {
		t.Fatal(err)
	}
	defer cluster.Close()
	w := loadScaledWorkload(t, "smoke", 0.05, 1000)
	w.Faults = nil
	for range 2 {
		listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		var workers errgroup.Group
		for index := range workerCount {
			workers.Go(func() error {
				return worker.RunRemote(t.Context(), listener.Addr().String(), time.Minute,
					worker.Options{ThreadCount: 1 + index%2})
			})
		}
		result := requirePass(t, Options{Workload: w, RunningCluster: cluster.Config, IsExclusive: true,
			WorkerListener: listener, WorkerCount: workerCount})
		requireEveryCheck(t, result)
		requireProcessesOfRoles(t, result, measure.RoleReplica, measure.RoleGateway, measure.RoleCoordinator)
		if err := workers.Wait(); err != nil {
			t.Fatal(err)
		}
	}
}

func findChildProcesses(t *testing.T, argument string) (processIDs []int) {
	t.Helper()
	processes, err := procfs.AllProcs()
	if err != nil {
		t.Fatal(err)
	}
	for _, process := range processes {
		stat, err := process.Stat()
		arguments, _ := process.CmdLine()
		if err == nil && stat.PPID == os.Getpid() && strings.Contains(strings.Join(arguments, " "), argument) {
			processIDs = append(processIDs, process.PID)
		}
	}
	return processIDs
}

// progressTrigger calls action when the load reports its first second.
type progressTrigger struct{ action func() }

func (trigger progressTrigger) Write(line []byte) (int, error) {
	if strings.HasPrefix(strings.TrimSpace(string(line)), "1 s") {
		trigger.action()
	}
	return io.Discard.Write(line)
}

// The test is not parallel, because it inspects all child processes.
func TestFailedRunLeavesNothingBehind(t *testing.T) {
	directory := t.TempDir()
	t.Setenv("TMPDIR", directory)
	errInterrupted := errors.New("interrupted")
	for _, expectedText := range []string{errInterrupted.Error(), "worker 0 failed"} {
		ctx, cancel := context.WithCancelCause(t.Context())
		trigger := progressTrigger{func() { cancel(errInterrupted) }}
		if expectedText != errInterrupted.Error() {
			trigger.action = func() { _ = syscall.Kill(findChildProcesses(t, "bench-worker")[0], syscall.SIGKILL) }
		}
		result, err := Run(ctx, Options{Workload: loadScaledWorkload(t, "smoke", 10, 100), Progress: trigger})
		cancel(nil)
		if result != nil || err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("the run returned %v, %v; expected an error with %q", result, err, expectedText)
		}
		entries, err := os.ReadDir(directory)
		if children := findChildProcesses(t, ""); err != nil || len(entries) > 0 || len(children) > 0 {
			t.Fatalf("the run left the files %v and the processes %v (%v)", entries, children, err)
		}
	}
}
