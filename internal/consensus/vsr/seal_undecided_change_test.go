package vsr

import (
	"fmt"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// sealDuringOp restarts the backup of a bare majority from a seal that precedes the commit of the primary's last op.
func sealDuringOp(t *testing.T, isChange bool) error {
	c := newClusterWithLearners(t, 3, 1)
	primary, backup := c.waitForPrimary(), c.nodes[0]
	c.nodes[2].kill()
	c.advance(200)
	primary.isDiskPaused = true
	if isChange {
		require.NoError(t, primary.prepareChange(change{Remove: []int{3}}))
	} else {
		primary.prepare()
	}
	c.advance(2)
	sealed := backup.stopGracefully()
	if sealed.metadata.Seal.WitnessMask == 0 {
		t.Fatal("the backup has no seal")
	}
	primary.isDiskPaused = false
	c.advance(2)
	backup.reboot(sealed)
	c.advance(2000)
	var violation error
	if backup.status == wire.StatusRecovering || c.findPrimary() == nil {
		violation = fmt.Errorf("2 of 3 voters do not serve: %s", backup.DescribeWait())
	}
	c.nodes[2].start()
	c.waitForVerification(backup.index)
	c.waitForPrimary()
	return violation
}

func TestKnownBugSealDuringAChangeOfTheMembersNeedsAllVoters(t *testing.T) {
	require.NoError(t, sealDuringOp(t, false))
	knownbug.ExpectFailure(t, sealDuringOp(t, true))
}
