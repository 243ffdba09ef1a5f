package logclient

import (
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/changestream"
)

func TestSubscriptionPrefersEveryOtherReplicaToAStandby(t *testing.T) {
	monitor := replicaMonitor{replicas: []replicaHealth{
		{status: changestream.Status{IsLearner: true, IsStandby: true}},
		{status: changestream.Status{IsPrimary: true}},
		{},
		{status: changestream.Status{IsLearner: true}},
	}}
	if actual, expected := monitor.getCandidates(), []int{3, 2, 1, 0}; !slices.Equal(actual, expected) {
		t.Errorf("the candidates are %v, expected %v", actual, expected)
	}
}
