package executor_test

import (
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

func TestChannelIsMalformedUnderRulesVersion1(t *testing.T) {
	f := newFixture(t, newSmallLimits(), newInventory)
	batch := multibatch.Batch{Kind: multibatch.KindQuery, Channel: 1, Events: newEvents(1, 1)}
	f.rulesVersion = wire.RulesVersion1
	status := f.executePacks(buildPacks([]multibatch.Batch{batch}, 1))[0].Status
	if status != multibatch.StatusMalformed {
		t.Fatalf("status = %v, expected malformed, as on release 0.2", status)
	}
	f.rulesVersion = wire.RulesVersion2
	f.requireStatus(batch, multibatch.StatusApplied)
}
