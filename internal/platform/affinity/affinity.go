// Package affinity confines processes to sets of CPUs, and goroutines to single ones.
package affinity

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strconv"

	"golang.org/x/sys/unix"
)

// ListCPUs returns the CPUs on which the calling thread may run, in ascending order.
func ListCPUs() ([]int, error) {
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(0, &set); err != nil {
		return nil, fmt.Errorf("read the CPU affinity: %w", err)
	}
	var cpus []int
	for cpu := 0; len(cpus) < set.Count(); cpu++ {
		if set.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	return cpus, nil
}

// StartCommand starts command on cpus, or on those of the caller if cpus is empty.
func StartCommand(command *exec.Cmd, cpus []int) error {
	if len(cpus) == 0 {
		return command.Start()
	}
	// The child inherits the affinity of the thread that starts it.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var original unix.CPUSet
	if err := unix.SchedGetaffinity(0, &original); err != nil {
		return fmt.Errorf("read the CPU affinity: %w", err)
	}
	confined := newCPUSet(cpus)
	if err := unix.SchedSetaffinity(0, &confined); err != nil {
		return fmt.Errorf("set the CPU affinity to %v: %w", cpus, err)
	}
	defer func() { _ = unix.SchedSetaffinity(0, &original) }() // The kernel has just reported this set.
	return command.Start()
}

// ConfineProcess moves the threads of the calling process to cpus, until restore is called.
func ConfineProcess(cpus []int) (restore func(), err error) {
	original, err := ListCPUs()
	if err != nil {
		return nil, err
	}
	setAll := func(cpus []int) {
		for _, threadID := range listThreads() {
			setAffinity(threadID, cpus...)
		}
	}
	setAll(cpus)
	return func() { setAll(original) }, nil
}

// listThreads returns the thread IDs of the process, or none if /proc is not mounted.
func listThreads() (threadIDs []int) {
	entries, _ := os.ReadDir("/proc/self/task")
	for _, entry := range entries {
		if threadID, err := strconv.Atoi(entry.Name()); err == nil {
			threadIDs = append(threadIDs, threadID)
		}
	}
	return threadIDs
}

// setAffinity ignores the result. The call fails only for a thread that has ended or a CPU that was
// withdrawn, and a thread on another CPU costs only latency.
func setAffinity(threadID int, cpus ...int) {
	set := newCPUSet(cpus)
	_ = unix.SchedSetaffinity(threadID, &set)
}

func newCPUSet(cpus []int) (set unix.CPUSet) {
	for _, cpu := range cpus {
		set.Set(cpu)
	}
	return set
}
