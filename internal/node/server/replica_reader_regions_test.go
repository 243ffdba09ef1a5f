package server

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/node/config"
)

func TestOnlyItsOwnRegionReadsFromAStandby(t *testing.T) {
	cluster := &config.Cluster{Replicas: []config.Node{{}, {}, {}, {Role: config.RoleLearner, Region: "west"}}}
	for index, expected := range map[int][]int{0: {0, 1, 2}, 3: {3, 0, 1, 2}} {
		reader := replicaReader{process: &process{id: config.NewReplicaID(index)}}
		reader.process.Cluster = cluster
		if actual := reader.orderReplicas(); !slices.Equal(actual, expected) {
			t.Errorf("replica %d reads from %v, expected %v", index, actual, expected)
		}
	}
}

func TestAtMostOneLearnerPrecedesTheVotersAndNoSilentOne(t *testing.T) {
	learner := config.Node{Role: config.RoleLearner}
	reader := replicaReader{process: &process{id: config.NewReplicaID(0), startTime: time.Now()}}
	reader.process.Cluster = &config.Cluster{Replicas: []config.Node{{}, {}, {}, learner, learner, learner}}
	if actual, expected := reader.orderReplicas(), []int{3, 0, 1, 2, 4, 5}; !slices.Equal(actual, expected) {
		t.Errorf("the order is %v, expected %v", actual, expected)
	}
	reader.learnerRetryTime.Store(math.MaxInt64)
	reader.preferredIndex.Store(4)
	reader.silentLearners.Store(4, true)
	if actual, expected := reader.orderReplicas(), []int{0, 1, 2, 4, 5, 3}; !slices.Equal(actual, expected) {
		t.Errorf("the order with a silent learner is %v, expected %v", actual, expected)
	}
}
