package operations_test

import (
	"bufio"
	"errors"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestDevRunsTheCommandsThatItSuggests(t *testing.T) {
	t.Parallel()
	d := &deployment{t: t, directory: t.TempDir()}
	// Without a base port it takes free ports, and cannot disturb another cluster.
	dev := newCommand(t.Context(), d.directory, "dev", "--base-port", "0")
	dev.Stderr = os.Stderr
	output, err := dev.StdoutPipe()
	require.NoError(t, errors.Join(err, dev.Start()))
	commandCount := 0
	for lines := bufio.NewScanner(output); lines.Scan() && !strings.Contains(lines.Text(), "Ctrl-C"); {
		if arguments, isCommand := strings.CutPrefix(lines.Text(), "  packlog "); isCommand {
			d.runCommand(0, strings.Fields(arguments)...)
			commandCount++
		}
	}
	require.NoError(t, errors.Join(dev.Process.Signal(os.Interrupt), dev.Wait()))
	if commandCount == 0 {
		t.Error("dev suggested no command")
	}
	requireText(t, d.runCommand(exitCodeUnavailable, "status"), "connection refused")
}

func TestBadArgumentIsNamed(t *testing.T) {
	t.Parallel()
	d := &deployment{t: t, directory: t.TempDir()}
	for _, testCase := range [][2]string{
		{"status", "create a cluster with 'packlog init'"},
		{"init --replicas 2", "the number of replicas is 2"},
		{"init --replicas a,,c", "replicas[1].peer_address"},
		{"init --replicas a:1,b,c", `"a:1"`},
		{"init --base-port 65535", "expected a port"},
		{"init --set retention=1", "unknown key retention"},
		{"init --set limits.max_seat_count=many", "the value is a TOML string, expected int"},
		{"dev --replicas 9 --data-dir dev", "the number of replicas is 9"},
	} {
		requireText(t, d.runCommand(1, strings.Fields(testCase[0])...), testCase[1])
	}
	d.runCommand(0, "init")
	for _, testCase := range [][2]string{
		{"init", "already exists"},
		{"replica", `"index" not set`},
		{"replica --index 3", "replica index 3 is out of range"},
		{"gateway --index 0", "the cluster has 0 gateways"},
		{"replica --index 0 --log-format xml", `"xml"`},
		{"credentials add kiosk --role root", `role is "root"`},
		{"credentials renew replica-7", "out of range"},
		{"credentials revok sales", `unknown command "revok"`},
		{"status --wait soon", "--wait"},
	} {
		requireText(t, d.runCommand(1, strings.Fields(testCase[0])...), testCase[1])
	}
}

func TestCommandOnANodeNamesTheMissingSecret(t *testing.T) {
	t.Parallel()
	d := &deployment{t: t, directory: t.TempDir()}
	d.runCommand(0, "init")
	for _, name := range []string{"authority.key", "clients"} {
		require.NoError(t, os.RemoveAll(filepath.Join(d.directory, "packlog-data/credentials", name)))
	}
	requireText(t, d.runCommand(1, "status"), "pass --credential")
	requireText(t, d.runCommand(1, "credentials", "renew", "replica-0"), "not on a node")
}

func TestVerifyContinuesAfterAnInvalidPath(t *testing.T) {
	t.Parallel()
	d := &deployment{t: t, directory: t.TempDir()}
	output := d.runCommand(1, "verify", "first.packlog", "second.packlog")
	requireText(t, output, "first.packlog")
	requireText(t, output, "second.packlog")
}

func TestVerifyChecksNoEndWithoutAnUnreadablePath(t *testing.T) {
	t.Parallel()
	d := &deployment{t: t, directory: t.TempDir()}
	backupPath, err := filepath.Abs("../formats/testdata/v5/backup.packlog")
	require.NoError(t, err)
	for _, paths := range [][]string{{"unmounted"}, {backupPath, "unmounted"}} {
		output := d.runCommand(1, append([]string{"verify", "--expect-through=2100-01-01T00:00:00Z"}, paths...)...)
		requireText(t, output, "unmounted")
		if strings.Contains(output, "--expect-through") || strings.Contains(output, "CORRUPT") {
			t.Errorf("verify %v reports more than the unreadable path:\n%s", paths, output)
		}
	}
}

func TestBenchDeletesItsDataWhenItsTerminalOrPipeCloses(t *testing.T) {
	t.Parallel()
	for name, interrupt := range map[string]func(process *os.Process, output io.Closer) error{
		"SIGPIPE": func(_ *os.Process, output io.Closer) error { return output.Close() },
		"SIGHUP":  func(process *os.Process, _ io.Closer) error { return process.Signal(syscall.SIGHUP) },
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			bench := newCommand(t.Context(), directory, "bench", "--rate", "100", "--clients", "10", "--duration", "1s")
			bench.Env = append(bench.Environ(), "TMPDIR="+directory)
			output, err := bench.StderrPipe()
			require.NoError(t, errors.Join(err, bench.Start()))
			for lines := bufio.NewScanner(output); lines.Scan(); {
				if strings.HasPrefix(lines.Text(), "Setting up") {
					break
				}
			}
			require.NoError(t, interrupt(bench.Process, output))
			_ = bench.Wait() // An interrupted run may fail.
			entries, err := os.ReadDir(directory)
			require.NoError(t, err)
			if len(entries) > 0 {
				t.Errorf("TMPDIR contains %v, expected no entry", entries)
			}
		})
	}
}

func TestEveryCommandHasAnExample(t *testing.T) {
	t.Parallel()
	d := &deployment{t: t, directory: t.TempDir()}
	requireText(t, d.runCommand(0, "completion", "bash"), "__start_packlog")
	requireText(t, d.runCommand(0, "version"), "linux/")
	requireText(t, d.runCommand(0, "version"), "packlog 0.7 ")
	subcommandPattern := regexp.MustCompile(`(?m)^([a-z-]+)\t`)
	var checkCommand func(path ...string)
	checkCommand = func(path ...string) {
		requireText(t, d.runCommand(0, append(path, "--help")...), "Examples:")
		for _, match := range subcommandPattern.FindAllStringSubmatch(d.runCommand(0,
			append(append([]string{"__complete"}, path...), "")...), -1) {
			if name := match[1]; name != "help" && name != "completion" && !strings.HasPrefix(name, "-") {
				checkCommand(append(path, name)...)
			}
		}
	}
	checkCommand()
}

func TestInitNamesTheZoneOfAnAddress(t *testing.T) {
	t.Parallel()
	command := newCommand(t.Context(), t.TempDir(), "init", "--replicas", "fe80::1%eth0,db2,db3")
	output, _ := command.CombinedOutput() // The text shows the failure.
	requireText(t, string(output), "expected an address without a zone")
}
