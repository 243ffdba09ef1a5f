package replica

import (
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

func TestCheckpointsBeforeTheUpgradeDoNotDelayLaterOnes(t *testing.T) {
	coordinator := checkpointCoordinator{coreContext: &coreContext{}}
	for range 10 {
		coordinator.recordMark(&wire.PrepareHeader{RulesVersion: wire.RulesVersion3})
	}
	coordinator.recordMark(&wire.PrepareHeader{RulesVersion: wire.RulesVersion4})
	if coordinator.retryTicks != minCheckpointRetryTicks {
		t.Errorf("retryTicks is %d, expected %d", coordinator.retryTicks, minCheckpointRetryTicks)
	}
}
