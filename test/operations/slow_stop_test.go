package operations_test

import (
	"errors"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/server"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// terminateThrottledNode is terminateNode for a process that runs for 1% of the time.
func (d *deployment) terminateThrottledNode(id config.NodeID) {
	process := d.machines[id].process.Process
	exited, resumed := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(resumed)
		for {
			_ = process.Signal(syscall.SIGSTOP) // It fails only after the exit.
			time.Sleep(495 * time.Millisecond)
			_ = process.Signal(syscall.SIGCONT)
			select {
			case <-exited:
				return
			case <-time.After(5 * time.Millisecond):
			}
		}
	}()
	defer func() { close(exited); <-resumed }()
	d.terminateNode(id)
}

func TestKnownBugThrottledStopInABareMajorityWritesNoSeal(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0)
	ids := d.waitForPrimary()
	stopped, absent := ids[1], ids[2]
	d.killNode(absent)
	var violation error
	// A late SIGSTOP from a busy test process lets the replica seal in time, so one attempt may miss the case.
	for attempt := 0; attempt < 5 && violation == nil; attempt++ {
		d.waitForPrimary()
		d.terminateThrottledNode(stopped)
		if strings.Contains(d.machines[stopped].readLog(), "stopping without a seal") {
			require.NoError(t, server.DeleteWatermark(d.cluster, stopped.Index))
			violation = errors.New("the majority waits for the absent replica after a graceful stop")
		}
		d.startNode(stopped)
	}
	if violation != nil {
		d.waitForStatusText(exitCodeUnavailable, "the disk is unverified and needs replies from all peers")
	}
	knownbug.ExpectFailure(t, violation)
	d.startNode(absent)
	d.waitUntilHealthy()
}
