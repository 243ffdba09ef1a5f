package operations_test

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"testing/fstest"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

const (
	// These are versions 0.1 to 0.6.
	firstReleaseCommit  = "2d8a5a7"
	secondReleaseCommit = "2924e55"
	thirdReleaseCommit  = "2c04144"
	fourthReleaseCommit = "c11c07fd"
	fifthReleaseCommit  = "7491e622"
	sixthReleaseCommit  = "ad0ee9df"
	// releaseLinkName is a link to a release's binary. Commands in a directory with this link run it.
	releaseLinkName = "packlog-release"
)

func selectBinary(directory string) string {
	if target, err := os.Readlink(filepath.Join(directory, releaseLinkName)); err == nil {
		return target
	}
	return binaryPath
}

func getReleaseBuildPath(commit, name string) string {
	return filepath.Join(filepath.Dir(binaryPath), commit, name)
}

var releaseBuilders = map[string]func() error{
	firstReleaseCommit:  sync.OnceValue(func() error { return buildRelease(firstReleaseCommit) }),
	secondReleaseCommit: sync.OnceValue(func() error { return buildRelease(secondReleaseCommit) }),
	thirdReleaseCommit:  sync.OnceValue(func() error { return buildRelease(thirdReleaseCommit) }),
	fourthReleaseCommit: sync.OnceValue(func() error { return buildRelease(fourthReleaseCommit) }),
	fifthReleaseCommit:  sync.OnceValue(func() error { return buildRelease(fifthReleaseCommit) }),
	sixthReleaseCommit:  sync.OnceValue(func() error { return buildRelease(sixthReleaseCommit) }),
}

func requireReleaseBuild(t *testing.T, commit string) {
	err := exec.CommandContext(t.Context(), "git", "cat-file", "-e", commit).Run()
	require.Prerequisite(t, "a clone whose history has commit "+commit, err)
	require.NoError(t, releaseBuilders[commit]())
}

// buildRelease builds packlog and release-client from the repository's history.
func buildRelease(commit string) error {
	sourceDirectory, archivePath := getReleaseBuildPath(commit, "source"), getReleaseBuildPath(commit, "source.tar")
	source, err := os.ReadFile("testdata/release-client/main.go")
	if err != nil {
		return err
	}
	if commit != firstReleaseCommit && commit != secondReleaseCommit {
		source = bytes.ReplaceAll(source, []byte("internal/credentials"), []byte("internal/node/credentials"))
	}
	err = os.CopyFS(filepath.Join(sourceDirectory, "cmd/release-client"), fstest.MapFS{"main.go": {Data: source}})
	if err != nil {
		return err
	}
	for _, arguments := range [][]string{
		{"git", "-C", "../..", "archive", "--output", archivePath, commit},
		{"tar", "-C", sourceDirectory, "-xf", archivePath},
		{"go", "build", "-C", sourceDirectory, "-trimpath", "-o", getReleaseBuildPath(commit, ""), "./cmd/..."},
	} {
		command := exec.Command(arguments[0], arguments[1:]...)
		command.Env = append(os.Environ(), "CGO_ENABLED=0")
		if output, err := command.CombinedOutput(); err != nil {
			return fmt.Errorf("%v: %w\n%s", command, err, output)
		}
	}
	return nil
}

// installRelease makes later commands in directory run the release, and uninstallRelease this build.
func installRelease(t *testing.T, directory, commit string) {
	target := getReleaseBuildPath(commit, "packlog")
	require.NoError(t, os.Symlink(target, filepath.Join(directory, releaseLinkName)))
}

func uninstallRelease(t *testing.T, directory string) {
	require.NoError(t, os.Remove(filepath.Join(directory, releaseLinkName)))
}

// deployReleasedCluster is deployCluster with the release on every machine, the operator's included.
func deployReleasedCluster(
	t *testing.T, commit string, replicaCount, gatewayCount int, overrides ...string,
) *deployment {
	requireReleaseBuild(t, commit)
	directory := t.TempDir()
	installRelease(t, directory, commit)
	d := initializeClusterIn(t, directory, replicaCount, gatewayCount, overrides...)
	for _, m := range d.machines {
		installRelease(t, m.directory, commit)
	}
	d.startAllNodes()
	return d
}

// upgradeStoppedCluster starts every node with this build.
func (d *deployment) upgradeStoppedCluster() {
	uninstallRelease(d.t, d.directory)
	for _, id := range d.cluster.GetNodeIDs() {
		uninstallRelease(d.t, d.machines[id].directory)
		d.startNode(id)
	}
}
