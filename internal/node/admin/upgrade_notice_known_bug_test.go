package admin

import (
	"errors"
	"testing"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
)

func TestKnownBugMissingOpsAreNoProblemDuringAnUpgrade(t *testing.T) {
	statuses := []*replica.Status{
		{MaxRulesVersion: wire.LatestRulesVersion}, {MaxRulesVersion: wire.LatestRulesVersion},
		{MaxRulesVersion: wire.RulesVersion3},
	}
	for _, upgraded := range statuses[:2] {
		upgraded.Feed.MissingRanges = []catalog.OpRange{{FirstOp: 1, LastOp: 19}}
	}
	var status ClusterStatus
	var violation error
	if status.checkMissingRanges(statuses); len(status.Problems) == 0 {
		violation = errors.New("status has no problem, although no replica may have ops 1 to 19")
	}
	knownbug.ExpectFailure(t, violation)
}
