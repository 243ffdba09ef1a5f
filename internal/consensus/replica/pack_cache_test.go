package replica

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

func TestUnreferencedPackDoesNotRetainTheLaterIDs(t *testing.T) {
	const maxPackCount = 8
	var cache packCache
	for sequence := range uint64(100) {
		id := multibatch.PackID{Gateway: 1, Sequence: sequence}
		cache.add(id, []byte{1}, maxPackCount*cachedPackOverheadBytes, nil)
		if sequence > 0 {
			cache.take(id)
		}
		if len(cache.order) > maxPackCount {
			t.Fatalf("cache orders %d IDs, expected at most %d", len(cache.order), maxPackCount)
		}
	}
	if cache.size != 0 {
		t.Errorf("cache has size %d, expected 0", cache.size)
	}
}

func TestPackIsExpectedWhileItsLinkDeliversEarlierOnes(t *testing.T) {
	var cache packCache
	cache.recordArrival(multibatch.PackID{Gateway: 1, Sequence: 5}, time.Second)
	for name, test := range map[string]struct {
		id       multibatch.PackID
		minTime  time.Duration
		expected bool
	}{
		"later sequence":   {multibatch.PackID{Gateway: 1, Sequence: 7}, time.Second, true},
		"skipped sequence": {multibatch.PackID{Gateway: 1, Sequence: 4}, time.Second, false},
		"silent link":      {multibatch.PackID{Gateway: 1, Sequence: 7}, 2 * time.Second, false},
		"unknown gateway":  {multibatch.PackID{Gateway: 2, Sequence: 7}, 0, false},
	} {
		if actual := cache.isExpected(test.id, test.minTime); actual != test.expected {
			t.Errorf("%s: isExpected is %t, expected %t", name, actual, test.expected)
		}
	}
}

func TestEvictedPacksAreReusedAndTakenOnesAreNot(t *testing.T) {
	const packSize, maxSize = 4096, 2 * (4096 + cachedPackOverheadBytes)
	var cache packCache
	var buffers wire.BufferPool
	pack, arrays := make([]byte, packSize), map[*byte]bool{}
	cache.add(multibatch.PackID{}, pack, maxSize, &buffers)
	taken := cache.take(multibatch.PackID{})
	for sequence := range uint64(100) {
		id := multibatch.PackID{Gateway: 1, Sequence: sequence}
		cache.add(id, pack, maxSize, &buffers)
		arrays[&cache.packs[id][0]] = true
	}
	if len(arrays) != 3 || arrays[&taken[0]] {
		t.Fatalf("100 packs use %d buffers, expected 3 that exclude the taken one", len(arrays))
	}
}
