package gateway

import "github.com/palomar-seats/packlog/internal/multibatch"

// A transmitted pack can wait in a socket or a queue for any time, so only its execution can bound its age.
// Its deadline derives from the last logged time that the gateway knew when it accepted the pack's batches.
// A delayed status therefore makes a deadline earlier, never later.

// updatePackDeadline takes wire.GatewayStatus.LoggedTime of the replica to which the gateway sends its packs.
func (g *Gateway) updatePackDeadline(loggedTime int64) {
	builder := g.packer.builder
	deadline := multibatch.ComputeDeadline(loggedTime)
	if loggedTime == 0 || deadline == builder.GetDeadline() {
		return
	}
	if !builder.IsEmpty() {
		g.finishPack()
	}
	if builder.GetDeadline() == 0 {
		g.setUnsentPackDeadlines(loggedTime)
	}
	builder.SetDeadline(deadline)
}

// setUnsentPackDeadlines covers the packs that were built before the gateway knew any logged time.
func (g *Gateway) setUnsentPackDeadlines(loggedTime int64) {
	for _, pack := range g.packer.packs.GetItems() {
		if pack.data != nil && pack.sendCount == 0 {
			multibatch.SetPackDeadline(pack.data, multibatch.ComputeDeadline(loggedTime-int64(g.now-pack.openTime)))
		}
	}
}

// getClientStatus makes a client resend an expired request if it still waits for the reply.
func getClientStatus(status multibatch.Status) uint8 {
	if status == multibatch.StatusExpired {
		return uint8(multibatch.StatusBusy)
	}
	return uint8(status)
}
