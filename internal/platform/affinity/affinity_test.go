package affinity

import (
	"fmt"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestStartCommandConfinesOnlyTheChild(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	before, err := ListCPUs()
	require.NoError(t, err)
	var output strings.Builder
	command := exec.Command("grep", "Cpus_allowed_list", "/proc/self/status")
	command.Stdout = &output
	require.NoError(t, StartCommand(command, before[:1]))
	require.NoError(t, command.Wait())
	if expected := fmt.Sprintf("Cpus_allowed_list:\t%d\n", before[0]); output.String() != expected {
		t.Errorf("the child reports %q, expected %q", output.String(), expected)
	}
	after, err := ListCPUs()
	require.NoError(t, err)
	if !slices.Equal(after, before) {
		t.Errorf("the parent has CPUs %v, expected %v", after, before)
	}
}
