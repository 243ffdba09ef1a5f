package interfaces

import (
	"bufio"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// The module has the requirements of this one, so it needs only the module cache.
func TestCounterExamplePassesInAnotherModule(t *testing.T) {
	const modulePath = "github.com/palomar-seats/packlog"
	root, err := filepath.Abs("../..")
	require.NoError(t, err)
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS(filepath.Join(root, "examples", "counter"))))
	for _, name := range []string{"go.mod", "go.sum"} {
		content, err := os.ReadFile(filepath.Join(root, name))
		require.NoError(t, errors.Join(err, os.WriteFile(filepath.Join(directory, name), content, 0o600)))
	}
	runCommand := func(arguments ...string) string {
		command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
		command.Dir = directory
		output, err := command.CombinedOutput()
		if err != nil {
			t.Fatalf("%q: %v\n%s", arguments, err, output)
		}
		return string(output)
	}
	t.Setenv("PACKLOG_CONFIG", "")
	t.Setenv("PACKLOG_CREDENTIAL", "")
	runCommand("go", "mod", "edit", "-module=example.com/counter",
		"-require="+modulePath+"@v0.0.0", "-replace="+modulePath+"="+root)
	runCommand("go", "test", ".")
	runCommand("go", "build", "-o", "counter", ".")

	dev := exec.CommandContext(t.Context(), "./counter", "dev", "--base-port", "0", "--tls")
	dev.Dir, dev.Stderr = directory, os.Stderr
	dev.Cancel = func() error { return dev.Process.Signal(os.Interrupt) }
	output, err := dev.StdoutPipe()
	require.NoError(t, errors.Join(err, dev.Start()))
	t.Cleanup(func() { _ = dev.Wait() }) // The error is the end of the test's context.
	for lines := bufio.NewScanner(output); !strings.Contains(lines.Text(), "Ctrl-C"); {
		if !lines.Scan() {
			t.Fatal("dev has exited")
		}
	}
	for _, expected := range []string{"5\n", "10\n"} {
		if actual := runCommand("./counter", "add", "7", "5"); actual != expected {
			t.Fatalf("add printed %q, expected %q", actual, expected)
		}
	}
}
