package affinity

import (
	"runtime"
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func requireCPUs(t *testing.T, expected ...int) {
	t.Helper()
	actual, err := ListCPUs()
	require.NoError(t, err)
	if !slices.Equal(actual, expected) {
		t.Errorf("the thread has CPUs %v, expected %v", actual, expected)
	}
}

// reserveAll returns one pin for each of cpus.
func reserveAll(t *testing.T) (cpus []int, reserved []*Pin) {
	t.Helper()
	runtime.LockOSThread()
	t.Cleanup(runtime.UnlockOSThread)
	cpus, err := ListCPUs()
	require.NoError(t, err)
	for range cpus {
		pin, err := Reserve()
		require.NoError(t, err)
		t.Cleanup(pin.Release)
		reserved = append(reserved, pin)
	}
	return cpus, reserved
}

func TestReserveReturnsNilWithoutFreeCPU(t *testing.T) {
	cpus, _ := reserveAll(t)
	pin, err := Reserve()
	require.NoError(t, err)
	if pin != nil {
		t.Fatalf("got a pin for CPU %d, expected none", pin.cpu)
	}
	pin.Apply()
	requireCPUs(t, cpus...)
}

func TestPinRegainsThreadThatAnotherPinUsed(t *testing.T) {
	cpus, reserved := reserveAll(t)
	last := len(cpus) - 1
	for _, index := range []int{0, last, 0} {
		reserved[index].Apply()
		requireCPUs(t, cpus[index])
	}
}

func TestPinLeavesItsPreviousThread(t *testing.T) {
	cpus, reserved := reserveAll(t)
	reserved[0].Apply()
	applied := make(chan struct{})
	go func() {
		runtime.LockOSThread() // The thread ends with the goroutine.
		defer close(applied)
		reserved[0].Apply()
		requireCPUs(t, cpus[0])
	}()
	<-applied
	requireCPUs(t, cpus...)
}

func TestOtherThreadsAvoidReservedCPU(t *testing.T) {
	cpus, reserved := reserveAll(t)
	last := len(cpus) - 1
	pin := reserved[last]
	pin.Release()
	requireCPUs(t, cpus[last])
	_, err := Reserve() // The cleanup of pin releases its CPU.
	require.NoError(t, err)
	requireCPUs(t, cpus...)
}
