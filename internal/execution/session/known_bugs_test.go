package session

import (
	"fmt"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/arraystore"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
)

// Each credential leaves a part of what is free, so enough of them leave nothing.
func TestKnownBugCredentialsInTurnExhaustTheKeys(t *testing.T) {
	limits := NewDefaultLimits()
	limits.KeyTableBytes = floodKeyCount * 2 * keyCellSize
	limits.CriticalKeyBytes, limits.OverflowKeyBytes = limits.KeyTableBytes, limits.KeyTableBytes
	store := arraystore.New(arraystore.Options{})
	t.Cleanup(store.Close)
	table := NewKeyTable(store, limits)
	table.BeginPrepare(1, wire.LatestRulesVersion)
	var violation error
	for name := 'A'; name <= 'z' && violation == nil; name++ {
		if recordHolds(table, string(name), 2*floodKeyCount, true) == 0 {
			violation = fmt.Errorf("credential %d has no key, and gets none", name-'A'+1)
		}
	}
	knownbug.ExpectFailure(t, violation)
}
