package eventloop

import (
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestNothingRunsAfterAPanic(t *testing.T) {
	loop, err := NewLoop(LoopOptions{})
	require.NoError(t, err)
	defer loop.Close()
	hasRun := false
	loop.Post(func() {
		loop.Post(func() { hasRun = true })
		panic("injected")
	})
	defer func() {
		if cause := recover(); cause == nil || hasRun {
			t.Errorf("the panic is %v and hasRun is %t, expected a panic and no later function", cause, hasRun)
		}
	}()
	require.NoError(t, loop.Run())
}
