package admin

import (
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
)

func TestOnlyAGapInAllArchivesIsAProblem(t *testing.T) {
	for peerGap, expectedText := range map[catalog.OpRange]string{
		{FirstOp: 9, LastOp: 25}: "holds ops 9 to 19,", {FirstOp: 20, LastOp: 25}: "",
	} {
		var statuses []*replica.Status
		for index, gap := range []catalog.OpRange{{FirstOp: 5, LastOp: 19}, peerGap, {FirstOp: 7, LastOp: 19}} {
			statuses = append(statuses, newHealthyNodeStatus(index).Replica)
			statuses[index].Feed.MissingRanges = []catalog.OpRange{gap}
		}
		var status ClusterStatus
		status.checkMissingRanges(statuses)
		actual := strings.Join(status.Problems, "\n")
		if !strings.Contains(actual, expectedText) || (actual == "") != (expectedText == "") {
			t.Errorf("problems are %q, expected %q", actual, expectedText)
		}
	}
}
