package logging

import (
	"bytes"
	"errors"
	"io"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestNonblockingPipeLosesNoBytesAndKeepsTheModeOfOtherWriters(t *testing.T) {
	var descriptors [2]int
	require.NoError(t, unix.Pipe(descriptors[:]))
	reader, writer := os.NewFile(uintptr(descriptors[0]), "reader"), os.NewFile(uintptr(descriptors[1]), "writer")
	defer reader.Close()
	otherWriter, err := unix.Dup(descriptors[1])
	require.NoError(t, err)

	output, err := MakeNonblocking(writer)
	require.NoError(t, err)
	for descriptor, expected := range map[int]int{descriptors[1]: unix.O_NONBLOCK, otherWriter: 0} {
		flags, err := unix.FcntlInt(uintptr(descriptor), unix.F_GETFL, 0)
		require.NoError(t, err)
		if actual := flags & unix.O_NONBLOCK; actual != expected {
			t.Fatalf("O_NONBLOCK of descriptor %d is %#x, expected %#x", descriptor, actual, expected)
		}
	}
	require.NoError(t, errors.Join(writer.Close(), unix.Close(otherWriter)))

	expected, writeResult := bytes.Repeat([]byte("line\n"), 1<<20), make(chan error, 1)
	go func() {
		_, err := output.Write(expected)
		writeResult <- errors.Join(err, output.(io.Closer).Close())
	}()
	actual, err := io.ReadAll(reader)
	require.NoError(t, errors.Join(err, <-writeResult))
	if !bytes.Equal(actual, expected) {
		t.Fatalf("read %d bytes, expected the %d written", len(actual), len(expected))
	}
}
