package bench

import (
	"os"
	"path/filepath"
	"regexp"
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
	requireEveryCheck(t, requirePass(t, Options{Workload: w, HasTLS: true, Progress: progress}))
	output, err := os.ReadFile(progress.Name())
	require.NoError(t, err)
	if !regexp.MustCompile(`Read a snapshot of [1-9]`).Match(output) {
		t.Errorf("the progress names no snapshot with changes:\n%s", output)
	}
}
