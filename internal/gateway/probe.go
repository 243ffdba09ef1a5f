package gateway

import (
	"time"

	"github.com/palomar-seats/packlog/internal/multibatch"
)

// SubmitProbe sends a batch without events or effect along the whole path of a write: the queue, the
// primary, a majority of the disks and the executor. Its results are those of Submit.
func (g *Gateway) SubmitProbe(now time.Duration, complete func(multibatch.Reply, error)) error {
	g.now = now
	return g.enqueueSubmission(multibatch.Batch{Kind: multibatch.KindCloseSession}, complete) // No session has ID 0.
}
