package commands

import (
	"testing"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/node/config"
)

func TestRepeatedAdditionIsRecognizedBesideAnotherNodeOfItsHost(t *testing.T) {
	cluster := config.NewDefault()
	for _, host := range []string{"db1", "db2", "db3", "db1"} {
		cluster.Replicas = append(cluster.Replicas, cluster.NewNode(host, config.DefaultBasePort))
	}
	e := memberEditor{
		cluster:    cluster,
		membership: replica.MembershipStatus{Voters: []int{0, 1, 2}, Learners: []int{3}, NextIndex: 4},
	}
	if !e.isLastLearnerAt("db1", config.DefaultBasePort) {
		t.Error("the repetition would add a second learner")
	}
	if e.isLastLearnerAt("db1", 8000) || e.isLastLearnerAt("db2", config.DefaultBasePort) {
		t.Error("another address counts as a repetition")
	}
}
