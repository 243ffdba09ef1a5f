package bench

import (
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/internal/node/config"
)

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
		{"each replica has its own CPUs", 10, 10, 3, 400_000, []int{20, 21, 22}},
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
			actual := assignCPUs(cpus, p, test.replicaCount, test.peakRate)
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
		actual := assignCPUs(cpus, p, test.replicaCount, 300_000)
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
