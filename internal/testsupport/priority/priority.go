// Package priority keeps other processes from starving a test whose assertion needs CPU time.
package priority

import (
	"errors"
	"fmt"
	"log"
	"os"
	"strconv"
	"syscall"
)

const (
	highestPriorityNiceValue = -20
	// priorityOffset less the result of the system call getpriority is the nice value.
	priorityOffset = 20
)

// RaisePriority gives this process, and those that it starts afterwards, the highest scheduling priority. It needs
// CAP_SYS_NICE. restorePriority applies only to this process.
func RaisePriority() (restorePriority func(), err error) {
	priority, err := syscall.Getpriority(syscall.PRIO_PROCESS, 0)
	if err != nil {
		return nil, fmt.Errorf("get the scheduling priority: %w", err)
	}
	restorePriority = func() {
		if err := setNiceValue(priorityOffset - priority); err != nil {
			log.Print(err)
		}
	}
	return restorePriority, setNiceValue(highestPriorityNiceValue)
}

// setNiceValue changes every thread of this process. A new thread inherits the value of the one that creates it, so the
// passes continue until one changes nothing.
func setNiceValue(niceValue int) error {
	for hasChanged := true; hasChanged; {
		hasChanged = false
		entries, err := os.ReadDir("/proc/self/task")
		if err != nil {
			return err
		}
		for _, entry := range entries {
			threadID, err := strconv.Atoi(entry.Name())
			if err != nil {
				return err
			}
			priority, err := syscall.Getpriority(syscall.PRIO_PROCESS, threadID)
			if err == nil && priorityOffset-priority != niceValue {
				hasChanged, err = true, syscall.Setpriority(syscall.PRIO_PROCESS, threadID, niceValue)
			}
			if err != nil && !errors.Is(err, syscall.ESRCH) {
				return fmt.Errorf("set the nice value of thread %d to %d: %w", threadID, niceValue, err)
			}
		}
	}
	return nil
}
