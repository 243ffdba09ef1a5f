// Package seccomptest makes system calls fail for a test, as a container's seccomp profile does.
package seccomptest

import (
	"runtime"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// RefuseSystemCalls makes the system calls with the given numbers return errno in the calling
// goroutine, and in the processes that it starts. The filter ends with that goroutine's thread.
func RefuseSystemCalls(t testing.TB, errno unix.Errno, numbers ...uint32) {
	t.Helper()
	runtime.LockOSThread() // Never unlocked, so that no other goroutine gets the thread.
	const callNumberOffset = 0
	filter := []unix.SockFilter{{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: callNumberOffset}}
	for _, number := range numbers {
		filter = append(filter,
			unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: number, Jf: 1},
			unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ERRNO | uint32(errno)})
	}
	filter = append(filter, unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW})
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	require.Prerequisite(t, "PR_SET_NO_NEW_PRIVS", unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0))
	_, _, failure := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, 0, uintptr(unsafe.Pointer(&program)))
	if failure != 0 {
		require.Prerequisite(t, "seccomp", failure)
	}
}
