package server

import (
	"slices"
	"testing"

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
