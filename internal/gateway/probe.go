package gateway

import (
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// probePaddingSize exceeds a jumbo frame, so a path that drops large packets blocks a probe as it blocks a pack.
const probePaddingSize = 10 << 10

// SubmitProbe sends a batch without events or effect along the whole path of a write: the queue, the
// primary, a majority of the disks and the executor. Its results are those of Submit.
func (g *Gateway) SubmitProbe(now time.Duration, complete func(multibatch.Reply, error)) error {
	g.now = now
	if err := g.checkAvailability(); err != nil {
		return err
	}
	probe := g.newSubmission(multibatch.Batch{Kind: multibatch.KindCloseSession}, complete) // No session has ID 0.
	g.submissionSize += probe.size
	g.openGroup.hasProbe = true
	g.packSubmission(probe)
	return nil
}

// sendProbePadding uses a keep-alive frame, whose payload a replica ignores.
func (u *Uplink) sendProbePadding() {
	if u.primaryIndex == noPrimary {
		return
	}
	link := u.replicas[u.primaryIndex].link
	u.frame = wire.AppendLinkFrameHeader(u.frame[:0], wire.LinkFrameKeepAlive, probePaddingSize)
	u.frame = append(u.frame, make([]byte, probePaddingSize)...)
	link.Write(u.frame)
	link.Flush()
}
