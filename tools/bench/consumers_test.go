package bench

import (
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/tools/bench/workload"
)

func TestSnapshotIsReadDuringTheLoad(t *testing.T) {
	t.Parallel()
	progress, err := os.Create(filepath.Join(t.TempDir(), "progress"))
	require.NoError(t, err)
	defer progress.Close()
	w := loadScaledWorkload(t, "trickle", 0.1, 100)
	w.Consumers, w.PassCriteria = workload.Consumers{SnapshotAtS: 0.1}, nil
	w.Inventory.InitialSoldFraction = 0.5
	// The seed selects about half of the seats. The load is too short to hold a tenth.
	minChangeCount := w.Inventory.GetSeatCount() * 45 / 100
	requireEveryCheck(t, requirePass(t, Options{Workload: w, HasTLS: true, Progress: progress}))
	output, err := os.ReadFile(progress.Name())
	require.NoError(t, err)
	matches := regexp.MustCompile(`Read a snapshot of (\d+) changes`).FindAllSubmatch(output, -1)
	if len(matches) != 1 {
		t.Fatalf("the progress names %d snapshots, expected 1:\n%s", len(matches), output)
	}
	changeCount, err := strconv.Atoi(string(matches[0][1]))
	require.NoError(t, err)
	if changeCount < minChangeCount {
		t.Errorf("the snapshot has %d changes, expected at least %d", changeCount, minChangeCount)
	}
}
