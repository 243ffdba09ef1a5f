package eventloop

import (
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestOnlyABusyPollingLoopWaitsWithoutSleeping(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	countSleeps := func() int64 {
		var usage unix.Rusage
		require.NoError(t, unix.Getrusage(unix.RUSAGE_THREAD, &usage))
		return usage.Nvcsw
	}
	for _, isBusyPolling := range []bool{false, true} {
		loop, err := NewLoop(LoopOptions{IsBusyPolling: isBusyPolling})
		require.NoError(t, err)
		t.Cleanup(loop.Close)
		const waitCount = 100
		sleepingWaitCount := 0
		for range waitCount {
			previousCount := countSleeps()
			_, err := loop.poller.wait(ReadClock() + 500*time.Microsecond)
			require.NoError(t, err)
			sleepingWaitCount += int(min(countSleeps()-previousCount, 1))
		}
		// A preemption by the Go runtime also counts as a sleep.
		if hasSlept := sleepingWaitCount > waitCount*9/10; hasSlept == isBusyPolling {
			t.Errorf("with IsBusyPolling %t, %d of %d waits slept", isBusyPolling, sleepingWaitCount, waitCount)
		}
		signalEventFD(loop.wakeFD)
		if events, err := loop.poller.wait(NoDeadline); len(events) != 1 || err != nil {
			t.Errorf("wait returned %d events and error %v, expected the signal", len(events), err)
		}
	}
}
