// Package affinity confines child processes to sets of CPUs.
package affinity

import (
	"fmt"
	"os/exec"
	"runtime"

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
	var original, confined unix.CPUSet
	if err := unix.SchedGetaffinity(0, &original); err != nil {
		return fmt.Errorf("read the CPU affinity: %w", err)
	}
	for _, cpu := range cpus {
		confined.Set(cpu)
	}
	if err := unix.SchedSetaffinity(0, &confined); err != nil {
		return fmt.Errorf("set the CPU affinity to %v: %w", cpus, err)
	}
	defer func() { _ = unix.SchedSetaffinity(0, &original) }() // The kernel has just reported this set.
	return command.Start()
}
