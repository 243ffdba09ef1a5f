package logging

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// crashVariable makes the test's child process crash.
const crashVariable = "PACKLOG_TEST_CRASH"

// createSuspendedTerminal returns a pseudoterminal whose output is stopped, as by Ctrl-S.
func createSuspendedTerminal(t *testing.T) *os.File {
	controller, err := os.OpenFile("/dev/ptmx", os.O_RDWR|unix.O_NOCTTY, 0)
	require.Prerequisite(t, "a pseudoterminal", err)
	t.Cleanup(func() { _ = controller.Close() })
	require.NoError(t, unix.IoctlSetPointerInt(int(controller.Fd()), unix.TIOCSPTLCK, 0))
	number, err := unix.IoctlGetUint32(int(controller.Fd()), unix.TIOCGPTN)
	require.NoError(t, err)
	descriptor, err := unix.Open(fmt.Sprint("/dev/pts/", number), unix.O_RDWR|unix.O_NOCTTY|unix.O_CLOEXEC, 0)
	require.NoError(t, err)
	terminal := os.NewFile(uintptr(descriptor), "terminal")
	t.Cleanup(func() { _ = terminal.Close() })
	require.NoError(t, unix.IoctlSetInt(descriptor, unix.TCXONC, unix.TCOOFF))
	return terminal
}

// isBlockedOnStandardError reports whether a thread of the process sleeps in a write to descriptor 2.
func isBlockedOnStandardError(t *testing.T, processID int) bool {
	paths, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/syscall", processID))
	require.NoError(t, err)
	for _, path := range paths {
		call, _ := os.ReadFile(path) // The thread may have ended.
		if strings.HasPrefix(string(call), fmt.Sprint(unix.SYS_WRITE, " 0x2 ")) {
			return true
		}
	}
	return false
}

func TestKnownBugCrashTraceToASuspendedTerminalBlocks(t *testing.T) {
	if os.Getenv(crashVariable) != "" {
		_, err := MakeNonblocking(os.Stderr)
		require.NoError(t, err)
		panic("injected crash")
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env, child.Stderr = append(os.Environ(), crashVariable+"=1"), createSuspendedTerminal(t)
	require.NoError(t, child.Start())
	exited := make(chan struct{})
	go func() {
		_ = child.Wait()
		close(exited)
	}()
	t.Cleanup(func() { <-exited })
	for !isBlockedOnStandardError(t, child.Process.Pid) {
		select {
		case <-exited:
			if exitCode := child.ProcessState.ExitCode(); exitCode != 2 {
				t.Fatalf("the child's exit code is %d, expected 2 after a panic", exitCode)
			}
			knownbug.ExpectFailure(t, nil)
		case <-time.After(time.Millisecond):
		}
	}
	knownbug.ExpectFailure(t, errors.New("the crashed process waits in a write to its suspended terminal"))
}
