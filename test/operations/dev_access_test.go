package operations_test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// startDevCluster runs "packlog dev" on free ports until the test ends.
func startDevCluster(t *testing.T) *deployment {
	d := &deployment{t: t, directory: t.TempDir()}
	d.startDev()
	return d
}

// startDev runs "packlog dev" on free ports until the test ends or calls stopDev.
func (d *deployment) startDev(flags ...string) (stopDev func()) {
	t := d.t
	ctx, cancel := context.WithCancel(t.Context())
	dev := newCommand(ctx, d.directory, append([]string{"dev", "--base-port", "0"}, flags...)...)
	dev.Stderr = t.Output()
	dev.Cancel = func() error { return dev.Process.Signal(os.Interrupt) }
	output, err := dev.StdoutPipe()
	require.NoError(t, errors.Join(err, dev.Start()))
	stopDev = func() {
		cancel()
		_ = dev.Wait() // The error is the cancellation.
	}
	t.Cleanup(stopDev)
	for lines := bufio.NewScanner(output); !strings.Contains(lines.Text(), "Ctrl-C"); {
		if !lines.Scan() {
			t.Fatal("packlog dev exited")
		}
	}
	d.loadCluster()
	return stopDev
}

func TestDevAnswersOnlyItsOwnUser(t *testing.T) {
	t.Parallel()
	require.RootUser(t)
	curl := require.FindProgram(t, "curl")
	d := startDevCluster(t)
	// Each listener answers an HTTP request of a permitted user, if only with an error frame.
	hasAnswer := func(address string, userID uint32) bool {
		command := exec.CommandContext(t.Context(), curl, "--disable", "--silent", "--noproxy", "*", "--http0.9",
			"--max-time", "20", "http://"+address+"/healthz")
		command.Dir = "/"
		command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: userID, Gid: userID}}
		answer, err := command.Output()
		if _, hasExited := errors.AsType[*exec.ExitError](err); err != nil && !hasExited {
			require.Prerequisite(t, fmt.Sprint("curl as user ", userID), err)
		}
		return len(answer) > 0
	}
	const otherUserID = 65534
	for _, address := range d.cluster.Replicas[0].GetAddresses() {
		if !hasAnswer(address, 0) {
			t.Errorf("%s does not answer the user that runs it", address)
		}
		if hasAnswer(address, otherUserID) {
			t.Errorf("%s answers user %d", address, otherUserID)
		}
	}
}
