package admin

import (
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/storage"
)

func TestOnlyAGapInAllArchivesIsAProblem(t *testing.T) {
	for peerLastOp, expectedText := range map[uint64]string{8: "No replica's archive holds ops 9 to 19.", 19: ""} {
		status := &ClusterStatus{Replicas: []NodeReport{{Status: newHealthyNodeStatus(3)}}} // It has no archive.
		for index, lastOp := range []uint64{4, peerLastOp, 6} {
			node := newHealthyNodeStatus(index)
			node.Replica.ArchiveRanges = []storage.OpRange{{FirstOp: 1, LastOp: lastOp}, {FirstOp: 20, LastOp: 30}}
			status.Replicas = append(status.Replicas, NodeReport{Status: node})
		}
		status.checkArchiveGaps()
		actual := strings.Join(status.Problems, "\n")
		if !strings.HasPrefix(actual, expectedText) || (actual == "") != (expectedText == "") {
			t.Errorf("problems are %q, expected %q", actual, expectedText)
		}
	}
}
