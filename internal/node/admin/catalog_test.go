package admin

import (
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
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

func TestStatusNamesMissingOpsDuringAnUpgrade(t *testing.T) {
	for upgradedCount := 1; upgradedCount <= 3; upgradedCount++ {
		var statuses []*replica.Status
		for index := range 3 {
			statuses = append(statuses,
				&replica.Status{MaxRulesVersion: wire.RulesVersion3, OldestReplayableOp: 1, HeadOp: 50})
			if index < upgradedCount {
				statuses[index].MaxRulesVersion = wire.RulesVersion4
				statuses[index].Feed.MissingRanges = []catalog.OpRange{{FirstOp: 1, LastOp: 19}}
			}
		}
		var status ClusterStatus
		status.checkMissingRanges(statuses)
		lines, otherLines := status.Notices, status.Problems
		if upgradedCount == len(statuses) {
			lines, otherLines = otherLines, lines
		}
		if len(lines) != 1 || !strings.Contains(lines[0], "ops 1 to 19,") || len(otherLines) != 0 {
			t.Errorf("with %d upgraded replicas, problems are %q and notices %q", upgradedCount, status.Problems,
				status.Notices)
		}
	}
}
