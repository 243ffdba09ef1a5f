package logclient

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/changestream"
)

func TestSilenceTimeoutResetsOnlyAfterTheStreamHasCaughtUp(t *testing.T) {
	t.Parallel()
	replica := &replicaHealth{status: changestream.Status{Op: 5}}
	for nextOp, expected := range map[uint64]time.Duration{
		0: 8 * streamSilenceTimeout, 5: 8 * streamSilenceTimeout, 6: streamSilenceTimeout,
	} {
		monitor := &replicaMonitor{cancelStream: func(err error) { t.Errorf("nextOp %d: %v", nextOp, err) }}
		monitor.stream.timeoutCount = 3
		monitor.stream.isOpen.Store(true)
		monitor.stream.nextOp.Store(nextOp)
		monitor.checkStreamSource(replica, replica)
		if actual := monitor.stream.getSilenceTimeout(); actual != expected {
			t.Errorf("nextOp %d: timeout is %v, expected %v", nextOp, actual, expected)
		}
	}
}
