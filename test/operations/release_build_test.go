package operations_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

const (
	// releaseCommit is the release from which a cluster must upgrade by rolling.
	releaseCommit = "2924e55"
	// releaseLinkName is a link to that release's binary. Commands in a directory with this link run it.
	releaseLinkName = "packlog-" + releaseCommit
)

func selectBinary(directory string) string {
	if target, err := os.Readlink(filepath.Join(directory, releaseLinkName)); err == nil {
		return target
	}
	return binaryPath
}

func getReleaseBuildPath(name string) string {
	return filepath.Join(filepath.Dir(binaryPath), releaseCommit, name)
}

// buildRelease builds packlog and release-client from the repository's history.
var buildRelease = sync.OnceValue(func() error {
	sourceDirectory, archivePath := getReleaseBuildPath("source"), getReleaseBuildPath("source.tar")
	err := os.CopyFS(filepath.Join(sourceDirectory, "cmd/release-client"), os.DirFS("testdata/release-client"))
	if err != nil {
		return err
	}
	for _, arguments := range [][]string{
		{"git", "-C", "../..", "archive", "--output", archivePath, releaseCommit},
		{"tar", "-C", sourceDirectory, "-xf", archivePath},
		{"go", "build", "-C", sourceDirectory, "-trimpath", "-o", getReleaseBuildPath(""), "./cmd/..."},
	} {
		command := exec.Command(arguments[0], arguments[1:]...)
		command.Env = append(os.Environ(), "CGO_ENABLED=0")
		if output, err := command.CombinedOutput(); err != nil {
			return fmt.Errorf("%v: %w\n%s", command, err, output)
		}
	}
	return nil
})

// installRelease makes later commands in directory run the release, and uninstallRelease this build.
func installRelease(t *testing.T, directory string) {
	require.NoError(t, os.Symlink(getReleaseBuildPath("packlog"), filepath.Join(directory, releaseLinkName)))
}

func uninstallRelease(t *testing.T, directory string) {
	require.NoError(t, os.Remove(filepath.Join(directory, releaseLinkName)))
}

// deployReleasedCluster is deployCluster with the release on every machine, the operator's included.
func deployReleasedCluster(t *testing.T, replicaCount, gatewayCount int, overrides ...string) *deployment {
	if err := exec.CommandContext(t.Context(), "git", "cat-file", "-e", releaseCommit).Run(); err != nil {
		t.Skipf("the test needs a clone whose history has commit %s: %v", releaseCommit, err)
	}
	require.NoError(t, buildRelease())
	directory := t.TempDir()
	installRelease(t, directory)
	d := initializeClusterIn(t, directory, replicaCount, gatewayCount, overrides...)
	for _, m := range d.machines {
		installRelease(t, m.directory)
	}
	d.startAllNodes()
	return d
}
