package logging

import (
	"bytes"
	"errors"
	"io"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// createSocketOutput returns both ends of a blocking stream socket, and the result of MakeNonblocking for writer.
func createSocketOutput(t *testing.T) (reader, writer *os.File, output io.Writer) {
	descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	require.NoError(t, unix.SetsockoptInt(descriptors[1], unix.SOL_SOCKET, unix.SO_SNDBUF, 64<<10))
	reader, writer = os.NewFile(uintptr(descriptors[0]), "reader"), os.NewFile(uintptr(descriptors[1]), "writer")
	t.Cleanup(func() { _ = errors.Join(reader.Close(), writer.Close()) })
	output, err = MakeNonblocking(writer)
	require.NoError(t, err)
	return reader, writer, output
}

func isBlockingSocket(t *testing.T, file *os.File) bool {
	info, err := file.Stat()
	require.NoError(t, err)
	flags, err := unix.FcntlInt(file.Fd(), unix.F_GETFL, 0)
	require.NoError(t, err)
	return info.Mode()&os.ModeSocket != 0 && flags&unix.O_NONBLOCK == 0
}

func waitForSocketState(t *testing.T, file *os.File, expected bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); isBlockingSocket(t, file) != expected; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("isBlockingSocket is %t, expected %t", !expected, expected)
		}
	}
}

func TestSocketKeepsItsModeAndIsReplacedOnlyWhileFull(t *testing.T) {
	reader, writer, output := createSocketOutput(t)
	if !isBlockingSocket(t, writer) {
		t.Fatal("the socket has O_NONBLOCK, so a crash trace and other processes get EAGAIN")
	}
	expected, writeResult := bytes.Repeat([]byte("line\n"), 1<<12), make(chan error, 1)
	go func() {
		var err error
		for line := range bytes.Lines(expected) {
			_, writeErr := output.Write(line)
			err = errors.Join(err, writeErr)
		}
		writeResult <- err
	}()
	waitForSocketState(t, writer, false)
	actual := make([]byte, len(expected))
	_, err := io.ReadFull(reader, actual)
	require.NoError(t, errors.Join(err, <-writeResult))
	if !bytes.Equal(actual, expected) {
		t.Fatal("the bytes read differ from the bytes written")
	}
	waitForSocketState(t, writer, true)

	require.NoError(t, reader.Close())
	if _, err := output.Write([]byte("line\n")); !errors.Is(err, unix.EPIPE) {
		t.Fatalf("Write without a reader returned %v, expected EPIPE", err)
	}
}
