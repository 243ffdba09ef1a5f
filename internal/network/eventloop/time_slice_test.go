package eventloop

import (
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestThreadKeepsTheShortTimeSliceUntilItsLastLoopLeaves(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	original, err := unix.SchedGetAttr(0, 0)
	require.NoError(t, err)
	requireTimeSlice := func(duration time.Duration) {
		t.Helper()
		expected := *original
		if original.Runtime != 0 { // A kernel before 6.12 reports no time slice.
			expected.Runtime = uint64(duration)
		}
		actual, err := unix.SchedGetAttr(0, 0)
		require.NoError(t, err)
		if *actual != expected {
			t.Fatalf("the scheduling attributes are %+v, expected %+v", *actual, expected)
		}
	}
	var first, second timeSlice
	first.moveToThread(unix.Gettid())
	requireTimeSlice(loopTimeSlice)
	second.moveToThread(unix.Gettid())
	first.moveToThread(0)
	requireTimeSlice(loopTimeSlice)
	second.moveToThread(0)
	requireTimeSlice(time.Duration(original.Runtime))
}
