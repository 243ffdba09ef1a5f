package bench

import (
	"maps"
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/tools/bench/workload"
)

func newSizedWorkload(replicaCount int, peakRate float64) *workload.Workload {
	return &workload.Workload{ReplicaCount: replicaCount, Phases: []workload.Phase{{RequestsPerS: peakRate}}}
}

// placeWorkload plans an example workload for 32 CPUs.
func placeWorkload(t *testing.T, name, profile string, overrides workload.Overrides) plan {
	w, err := workload.Load("../../workloads/"+name+".json", profile)
	require.NoError(t, err)
	require.NoError(t, w.ApplyOverrides(overrides))
	cpus := make([]int, 32)
	for cpu := range cpus {
		cpus[cpu] = cpu
	}
	p := (&Options{Workload: w}).planProcesses(len(cpus), 19_600)
	p.placement = assignCPUs(cpus, p, w)
	return p
}

func TestCPUCountsConfineTheNodes(t *testing.T) {
	for profile, expected := range map[string]workload.CPUCounts{
		workload.ProfileSingleMachine: {Replica: 3, Gateways: 2}, "replica_bound": {Replica: 1, Gateways: 10},
	} {
		p := placeWorkload(t, "surge", profile, workload.Overrides{})
		cpus, gatewayCPUCount := slices.Concat(slices.Collect(maps.Values(p.workerCPUs))...), 0
		for id, nodeCPUs := range p.nodeCPUs {
			if cpus = append(cpus, nodeCPUs...); id.Kind == config.KindGateway {
				gatewayCPUCount += len(nodeCPUs)
			} else if len(nodeCPUs) != expected.Replica {
				t.Errorf("%s: %v has the CPUs %v, expected %d", profile, id, nodeCPUs, expected.Replica)
			}
		}
		cpus = slices.Sorted(slices.Values(append(cpus, p.sharedCPUs...)))
		if gatewayCPUCount != expected.Gateways || len(cpus) != 32 || len(slices.Compact(cpus)) != 32 ||
			len(p.sharedCPUs) > coordinatorCPUCount+1 {
			t.Errorf("%s has the placement %+v, expected %+v and one role for each CPU", profile, p.placement, expected)
		}
	}
}

func TestCPUCountsMustFitTheMachine(t *testing.T) {
	w := loadScaledWorkload(t, "surge", 1, 100)
	w.CPUCounts.Replica = 1024
	_, err := (&Options{Workload: w}).makePlan()
	require.ErrorText(t, err, "too few for cpu_counts")
	_, err = (&Options{Workload: w, SharesCPUs: true}).makePlan()
	require.NoError(t, err)
}

func TestLoopsFollowTheCostOfTheTraffic(t *testing.T) {
	overrides := workload.Overrides{RequestsPerS: new(160_000.0)}
	binary := placeWorkload(t, "on_sale", workload.ProfileSingleMachine, overrides)
	http := placeWorkload(t, "storefront", workload.ProfileSingleMachine, overrides)
	if threadCount := binary.workerCount * binary.threadsPerWorker; threadCount < 6 {
		t.Errorf("160,000 requests/s have %d generator threads, expected at least 6", threadCount)
	}
	if http.gatewayCount*http.loopsPerGateway < 2*binary.gatewayCount*binary.loopsPerGateway {
		t.Errorf("the plans are %+v and %+v, expected twice the gateway loops for HTTP", binary, http)
	}
}

func TestFewBusyClientsLeaveTheReplicasMoreCPUs(t *testing.T) {
	p := placeWorkload(t, "season", workload.ProfileSingleMachine, workload.Overrides{})
	if ownCount := (32 - p.workerCount*p.threadsPerWorker - p.gatewayCount*p.loopsPerGateway -
		len(p.sharedCPUs)) / 3; ownCount < 5 {
		t.Errorf("each replica has %d CPUs of its own in %+v, expected at least 5", ownCount, p)
	}
}

func TestThreadCountIsNotRoundedToTheDefaultWorkers(t *testing.T) {
	w, err := workload.Load("../../workloads/on_sale.json", workload.ProfileSingleMachine)
	require.NoError(t, err)
	if p := (&Options{Workload: w, ThreadCount: 10}).planProcesses(32, 19_600); p.workerCount*p.threadsPerWorker != 10 {
		t.Errorf("the plan is %+v, expected 10 threads", p)
	}
}

func TestAssignCPUs(t *testing.T) {
	cpus := make([]int, 32)
	for cpu := range cpus {
		cpus[cpu] = cpu
	}
	for _, test := range []struct {
		name                                    string
		workerCount, gatewayCount, replicaCount int
		peakRate                                float64
		expectedReplicaCPUs                     []int
	}{
		{"each replica has its own CPUs", 10, 10, 3, 400_000, []int{20, 21, 22, 29, 30}},
		{"execution has its own CPU", 12, 10, 3, 400_000, slices.Concat(cpus[22:23], cpus[25:])},
		{"replicas share the remaining CPUs", 12, 12, 6, 400_000, cpus[24:]},
		{"too few CPUs remain", 13, 16, 3, 400_000, cpus},
		{"too few remain for the rate", 12, 12, 3, 2_000_000, cpus},
		{"more loops than CPUs", 16, 17, 3, 400_000, nil},
		{"few loops", 4, 4, 3, 400_000, nil},
	} {
		t.Run(test.name, func(t *testing.T) {
			p := plan{workerCount: test.workerCount, threadsPerWorker: 1, gatewayCount: test.gatewayCount,
				loopsPerGateway: 1}
			actual := assignCPUs(cpus, p, newSizedWorkload(test.replicaCount, test.peakRate))
			replicaCPUs := actual.nodeCPUs[config.NewReplicaID(0)]
			if !slices.Equal(replicaCPUs, test.expectedReplicaCPUs) {
				t.Errorf("replica 0 has the CPUs %v, expected %v", replicaCPUs, test.expectedReplicaCPUs)
			}
			var loopCPUs, expectedLoopCPUs []int
			for index := range test.gatewayCount {
				loopCPUs = append(loopCPUs, actual.nodeCPUs[config.NewGatewayID(index)]...)
			}
			for index := range test.workerCount {
				loopCPUs = append(loopCPUs, actual.workerCPUs[index]...)
			}
			if test.expectedReplicaCPUs != nil {
				expectedLoopCPUs = cpus[:test.gatewayCount+test.workerCount]
			}
			if !slices.Equal(loopCPUs, expectedLoopCPUs) {
				t.Errorf("the loops have the CPUs %v, expected %v", loopCPUs, expectedLoopCPUs)
			}
		})
	}
}

func TestGatewaysShareCPUsIfTheReplicasNeedThem(t *testing.T) {
	cpus := make([]int, 32)
	for cpu := range cpus {
		cpus[cpu] = cpu
	}
	p := plan{workerCount: 5, threadsPerWorker: 2, gatewayCount: 6, loopsPerGateway: 2, neededLoopCount: 8}
	for _, test := range []struct {
		replicaCount                             int
		expectedGatewayCPUs, expectedReplicaCPUs []int
	}{{3, cpus[10:12], slices.Concat(cpus[22:23], cpus[25:])}, {5, cpus[:8], cpus[18:]}} {
		actual := assignCPUs(cpus, p, newSizedWorkload(test.replicaCount, 300_000))
		gatewayCPUs, replicaCPUs := actual.nodeCPUs[config.NewGatewayID(5)], actual.nodeCPUs[config.NewReplicaID(0)]
		if !slices.Equal(gatewayCPUs, test.expectedGatewayCPUs) ||
			!slices.Equal(replicaCPUs, test.expectedReplicaCPUs) {
			t.Errorf("%d replicas: gateway 5 has the CPUs %v and replica 0 has %v, expected %v and %v",
				test.replicaCount, gatewayCPUs, replicaCPUs, test.expectedGatewayCPUs, test.expectedReplicaCPUs)
		}
	}
}

func TestRoundUpProcessCount(t *testing.T) {
	for _, test := range []struct {
		minCount, threadCount, expected int
	}{{4, 12, 4}, {5, 12, 6}, {7, 12, 12}, {13, 12, 13}, {2, 3, 2}} {
		if actual := roundUpProcessCount(test.minCount, test.threadCount); actual != test.expected {
			t.Errorf("roundUpProcessCount(%d, %d) is %d, expected %d", test.minCount, test.threadCount, actual,
				test.expected)
		}
	}
}
