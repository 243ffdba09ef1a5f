package bench

import (
	"errors"
	"net"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/tools/bench/control"
)

func TestKnownBugCoordinatorAcceptsAWorkerWithoutACredential(t *testing.T) {
	workerEnd, coordinatorEnd := net.Pipe()
	defer coordinatorEnd.Close()
	go func() {
		hello := &control.Hello{Version: control.Version, ThreadCount: 1}
		_ = control.NewConn(workerEnd).Send(control.Message{Hello: hello}) // registerWorker detects a failure.
	}()
	var violation error
	if _, err := (&workerPool{expectedCount: 1}).registerWorker(control.NewConn(coordinatorEnd)); err == nil {
		violation = errors.New("a hello without a secret has registered a worker")
	}
	knownbug.ExpectFailure(t, violation)
}
