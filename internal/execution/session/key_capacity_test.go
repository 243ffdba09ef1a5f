package session

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/arraystore"
)

// Half of 100,000 writes per second can be confirms. The rate and the sizes are divided by scale, because the
// full size takes 2 GiB.
func TestDefaultLimitsKeepTheKeysOf50000ConfirmsPerSecond(t *testing.T) {
	const scale, preparesPerSecond = 20, 100
	limits := NewDefaultLimits()
	limits.KeyTableBytes, limits.CriticalKeyBytes = limits.KeyTableBytes/scale, DefaultCriticalKeyBytes/scale
	store := arraystore.New(arraystore.Options{})
	defer store.Close()
	table, random := NewKeyTable(store, limits), rand.New(rand.NewPCG(1, 1))
	results := []byte{0: 1, 4: 1, 8: 1, 12: 1, multibatch.ResultSize - 1: 0} // The words that a sale can set.
	requireStatus := func(request *Request, expected multibatch.Status) {
		if status := table.Admit(request, results, packlog.KeyClassCritical, false); status != expected {
			t.Fatalf("a confirm at %v has status %v, expected %v", time.Duration(table.now), status, expected)
		}
	}
	var lastRequests []Request // Of each prepare.
	for now := time.Duration(0); now < 15*time.Minute; now += time.Second / preparesPerSecond {
		table.BeginPrepare(int64(now), wire.LatestRulesVersion)
		var request Request
		for range 50_000 / scale / preparesPerSecond {
			request = Request{Session: random.Uint64(), Sequence: random.Uint64()}
			requireStatus(&request, multibatch.StatusApplied)
			table.Record(&request, results, packlog.KeyClassCritical, true)
		}
		lastRequests = append(lastRequests, request)
		if now >= limits.KeyWindow {
			requireStatus(&lastRequests[0], multibatch.StatusDuplicate)
			lastRequests = lastRequests[1:]
		}
	}
}
