package httpapi

import (
	"context"
	"runtime"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/ticketing/stateread"
)

func measureLiveHeapSize() int {
	runtime.GC()
	runtime.GC() // The second collection empties gzipWriters.
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

func TestChargedSizeOfASeatMapCoversItsMemory(t *testing.T) {
	const showCount = 100
	for _, seatCount := range []uint32{40, 4000} {
		var replica fakeReplica
		h := &handler{}
		h.options.ReadState = func(ctx context.Context, query stateread.Query) (stateread.Answer, error) {
			answer, err := replica.readState(ctx, query)
			section := &answer.SeatMap.Sections[0]
			section.Capacity, section.States = seatCount, make([]byte, seatCount/4)
			return answer, err
		}
		h.createShowCaches()
		versions, chargedSize, initialSize := make([]*seatMapVersion, showCount), 0, measureLiveHeapSize()
		for show := range versions {
			var size int
			for range maxEarlierMapCount + 1 {
				version, _, err := h.loadSeatMap(t.Context(), uint32(show), nil)
				require.NoError(t, err)
				versions[show], size = version, linkSeatMap(version, versions[show])
			}
			for _, earlier := range versions[show].history {
				versions[show].getChanges(earlier.offset)
			}
			chargedSize += size + showEntrySize
		}
		if actualSize := measureLiveHeapSize() - initialSize; actualSize > chargedSize {
			t.Errorf("a map of %d seats takes %d bytes, but is charged %d",
				seatCount, actualSize/showCount, chargedSize/showCount)
		}
		runtime.KeepAlive(versions)
	}
}
