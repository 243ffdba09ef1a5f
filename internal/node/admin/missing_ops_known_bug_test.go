package admin

import (
	"errors"
	"testing"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
)

// A replica of version 0.4 reports no MissingRanges, even if its OldestOp shows that it lacks the same ops.
func TestKnownBugStatusOmitsMissingOpsDuringAnUpgrade(t *testing.T) {
	var statuses []*replica.Status
	for index := range 3 {
		statuses = append(statuses, newHealthyNodeStatus(index).Replica)
		statuses[index].Feed.OldestOp = 20
	}
	statuses[0].Feed.MissingRanges = []catalog.OpRange{{FirstOp: 1, LastOp: 19}}
	var status ClusterStatus
	var violation error
	if status.checkMissingRanges(statuses); len(status.Problems) == 0 {
		violation = errors.New("the status has no problem, although no replica has ops 1 to 19")
	}
	knownbug.ExpectFailure(t, violation)
}
