package inventory

import (
	"fmt"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
)

// Only the gateway's weights bound this work, so a gateway without a current hint admits all of it.
func TestKnownBugWindowOfOneSessionExceedsTheScanBound(t *testing.T) {
	var violation error
	for seed, steps := range buildCostCorpus() {
		if work := verifyRequestCost(t, wire.LatestRulesVersion, uint64(seed), steps); work > maxBurstScanWork {
			violation = fmt.Errorf("seed %d: scan work = %d, expected at most %d", seed, work, maxBurstScanWork)
			break
		}
	}
	knownbug.ExpectFailure(t, violation)
}
