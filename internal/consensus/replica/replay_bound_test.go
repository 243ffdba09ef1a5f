package replica

import (
	"testing"
	"time"
)

func TestMinCheckpointIntervalGrowsWithTheStoredBytes(t *testing.T) {
	limits := GetDefaultLimits()
	for storedBytes, expected := range map[int64]time.Duration{
		0: 4 * time.Second, 192 << 20: 4 * time.Second, 480 << 20: 10 * time.Second, 1 << 40: 12 * time.Second,
	} {
		if interval := computeMinInterval(&limits, storedBytes); interval != expected {
			t.Errorf("the interval after %d bytes is %v, expected %v", storedBytes, interval, expected)
		}
	}
}
