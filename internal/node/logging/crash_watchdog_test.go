package logging

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// crashVariable is set in the test's child process.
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

// runChild runs the test in a child process, which calls run, and requires expectedExitCode.
func runChild(t *testing.T, createOutput func(*testing.T) *os.File, expectedExitCode int, run func()) {
	if os.Getenv(crashVariable) != "" {
		_, err := MakeNonblocking(os.Stderr)
		require.NoError(t, err)
		StartCrashWatchdog()
		run()
		return
	}
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	child := exec.CommandContext(ctx, os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env, child.Stderr = append(os.Environ(), crashVariable+"=1"), createOutput(t)
	if output, err := child.Output(); child.ProcessState.ExitCode() != expectedExitCode {
		t.Fatalf("the child ends with %v and the output %q, expected exit code %d", err, output, expectedExitCode)
	}
}

func TestCrashWithASuspendedTerminalExits(t *testing.T) {
	runChild(t, createSuspendedTerminal, crashExitCode, func() { panic("injected crash") })
}

func TestCrashWhoseTraceFillsASocketExits(t *testing.T) {
	runChild(t, func(t *testing.T) *os.File {
		_, writer, _ := createSocketOutput(t)
		return writer
	}, crashExitCode, func() { panic(string(make([]byte, 1<<20))) })
}

func TestWatchdogSparesARunningProcessWithABlockedStandardError(t *testing.T) {
	runChild(t, createSuspendedTerminal, 0, func() {
		for range maxBlockedCheckCount + 3 {
			runtime.GC()
			time.Sleep(watchdogInterval)
		}
	})
}
