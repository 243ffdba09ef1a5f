package logging

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// The ioctl requests FIFREEZE and FITHAW of linux/fs.h.
const (
	freezeRequest = 0xc0045877
	thawRequest   = 0xc0045878
)

// createFileOnVolume returns a file on a new file system.
func createFileOnVolume(t *testing.T) *os.File {
	imagePath, mountPath := filepath.Join(t.TempDir(), "image"), t.TempDir()
	require.Prerequisite(t, "mkfs.ext4", exec.CommandContext(t.Context(), "mkfs.ext4", "-q", imagePath, "8M").Run())
	require.Prerequisite(t, "a loop device",
		exec.CommandContext(t.Context(), "mount", "-o", "loop", imagePath, mountPath).Run())
	t.Cleanup(func() { require.NoError(t, unix.Unmount(mountPath, unix.MNT_DETACH)) })
	file, err := os.Create(filepath.Join(mountPath, "log"))
	require.NoError(t, err)
	t.Cleanup(func() { _ = file.Close() })
	return file
}

func TestKnownBugCrashTraceToAStalledDiskBlocks(t *testing.T) {
	if os.Getenv(crashVariable) != "" {
		StartCrashWatchdog()
		panic("injected crash")
	}
	t.Parallel()
	output := createFileOnVolume(t)
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env, child.Stderr = append(os.Environ(), crashVariable+"=1"), output
	require.NoError(t, unix.IoctlSetInt(int(output.Fd()), freezeRequest, 0))
	exited := make(chan struct{})
	defer func() {
		require.NoError(t, unix.IoctlSetInt(int(output.Fd()), thawRequest, 0))
		<-exited
	}()
	go func() {
		defer close(exited)
		if err := child.Run(); child.ProcessState.ExitCode() != crashExitCode {
			t.Errorf("the child ends with %v, expected exit code %d", err, crashExitCode)
		}
	}()
	var violation error
	select {
	case <-exited:
	case <-time.After(2 * maxBlockedCheckCount * watchdogInterval):
		violation = errors.New("the crashed process has not exited")
	}
	knownbug.ExpectFailure(t, violation)
}
