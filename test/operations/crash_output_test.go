package operations_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// crashExitTimeout only ends a process that hangs.
const crashExitTimeout = 20 * time.Second

// createFullSocket returns a blocking stream socket, as systemd passes one, whose send buffer is full.
func createFullSocket(t *testing.T) (reader, writer *os.File) {
	descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	reader, writer = os.NewFile(uintptr(descriptors[0]), "reader"), os.NewFile(uintptr(descriptors[1]), "writer")
	t.Cleanup(func() { _ = errors.Join(reader.Close(), writer.Close()) })
	for err == nil {
		err = unix.Send(descriptors[1], make([]byte, 1024), unix.MSG_DONTWAIT)
	}
	if !errors.Is(err, unix.EAGAIN) {
		t.Fatalf("send returned %v, expected EAGAIN", err)
	}
	return reader, writer
}

// crashGateway runs a gateway that writes to standardError, aborts it, and expects its exit.
func crashGateway(t *testing.T, standardError io.Writer) {
	d, id := deployCluster(t, 3, 1), config.NewGatewayID(0)
	d.killNode(id)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	node := newCommand(ctx, d.machines[id].directory, getNodeArguments(id)...)
	node.Stderr = standardError
	node.Cancel = func() error { return node.Process.Kill() }
	require.NoError(t, node.Start())
	d.waitUntilHealthy()
	require.NoError(t, node.Process.Signal(syscall.SIGABRT)) // The runtime prints a trace, as for a panic.
	defer time.AfterFunc(crashExitTimeout, cancel).Stop()
	_ = node.Wait()
	if ctx.Err() != nil {
		t.Fatalf("the gateway did not exit within %v of SIGABRT", crashExitTimeout)
	}
}

func TestCrashWithABlockedStandardErrorExits(t *testing.T) {
	t.Parallel()
	for name, createOutput := range map[string]func(*testing.T) (reader, writer *os.File){
		"pipe": createFullPipe, "socket": createFullSocket,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, writer := createOutput(t)
			crashGateway(t, writer)
		})
	}
}

func TestCrashTraceReachesTheReaderOfStandardError(t *testing.T) {
	t.Parallel()
	var output bytes.Buffer
	crashGateway(t, &output)
	for _, expected := range []string{"level=INFO", "SIGABRT", "goroutine "} {
		if !strings.Contains(output.String(), expected) {
			t.Errorf("standard error lacks %q:\n%s", expected, &output)
		}
	}
}
