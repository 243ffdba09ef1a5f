package config

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestSavedFileSetsOnlyChangedTuningAndChangesArePending(t *testing.T) {
	path := filepath.Join(t.TempDir(), FileName)
	edited, err := Parse([]byte(minimalFile), "gateway.loop_count=3")
	require.NoError(t, err)
	require.NoError(t, edited.Save(path))
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	for _, expected := range []string{"\nloop_count = 3\n", "\n# failure_timeout = ", "\nmax_seat_count = "} {
		if !strings.Contains(string(content), expected) {
			t.Errorf("the file lacks %q:\n%s", expected, content)
		}
	}

	running, err := Load(path, "retention_bytes=1GiB")
	require.NoError(t, err)
	overrides := []string{"gateway.loop_count=0", "retention_bytes=2GiB", "owner_only=true"}
	require.NoError(t, edited.ApplyOverrides(overrides))
	edited.Replicas[1].AdminAddress = "elsewhere:9000"
	require.NoError(t, edited.Save(path))
	_, err = running.ReloadAddresses()
	require.NoError(t, err)
	for index, expected := range [][]string{
		{"gateway.loop_count", "owner_only"}, {"addresses", "gateway.loop_count", "owner_only"},
	} {
		if keys := running.GetPendingChanges(NewReplicaID(index)); !slices.Equal(keys, expected) {
			t.Errorf("pending changes of replica %d = %q, expected %q", index, keys, expected)
		}
	}
}
