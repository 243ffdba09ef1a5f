package credentials

import (
	"os"

	"golang.org/x/sys/unix"
)

// lockFile takes a lock that the kernel releases when file is closed, or when the process ends.
func lockFile(file *os.File, shouldWait bool) error {
	operation := unix.LOCK_EX
	if !shouldWait {
		operation |= unix.LOCK_NB
	}
	return unix.Flock(int(file.Fd()), operation)
}
