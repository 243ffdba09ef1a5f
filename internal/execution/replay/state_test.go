package replay

import (
	"bytes"
	"os"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/execution/session"
	"github.com/palomar-seats/packlog/internal/storage/arraystore"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/statestore"
)

// flagMachine derives freeCount in ReloadState alone.
type flagMachine struct {
	flags     *statestore.Array[byte]
	freeCount int `statestore:",derived"`
}

func (*flagMachine) BeginPrepare(packlog.PrepareInfo)   {}
func (*flagMachine) ApplyBatch(packlog.Batch, []byte)   {}
func (*flagMachine) GetNextDeadline() (time.Time, bool) { return time.Time{}, false }
func (m *flagMachine) ReloadState()                     { m.freeCount = m.flags.GetLength() }

const flagCount = 64 << 20

func newFlagMachine(t *testing.T) *flagMachine {
	machine := &flagMachine{}
	state, err := NewCustomState(&packlog.Application{
		Name: "flags",
		NewStateMachine: func(store *statestore.Store, _ packlog.Limits) (packlog.StateMachine, error) {
			machine.flags = statestore.NewArray[byte](store, 1, flagCount)
			return machine, nil
		},
	}, nil, session.NewDefaultLimits(), arraystore.Options{})
	require.NoError(t, err)
	t.Cleanup(state.Close)
	return machine
}

func TestStateOfOp0HasItsDerivedFields(t *testing.T) {
	if count := newFlagMachine(t).freeCount; count != flagCount {
		t.Fatalf("freeCount is %d, expected %d", count, flagCount)
	}
}

func TestSparseWritesTakeNoHugePages(t *testing.T) {
	const stride = 2 << 20
	flags := newFlagMachine(t).flags
	for index := 0; index < flagCount; index += stride {
		*flags.Mutate(index) = 1
	}
	residency := make([]byte, flagCount/os.Getpagesize())
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(flags.Mutate(0))), flagCount,
		uintptr(unsafe.Pointer(&residency[0])))
	if count := bytes.Count(residency, []byte{1}); errno != 0 || count > flagCount/stride {
		t.Fatalf("%d pages are resident with errno %d, expected at most %d", count, errno, flagCount/stride)
	}
}
