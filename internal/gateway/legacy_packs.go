package gateway

import (
	"errors"
	"fmt"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
)

// errNoOwners is transient, like errNoChannels.
var errNoOwners = errors.New("the credential has only its own reservations, which needs rules version 4, " +
	"and no replica has reported that to this gateway yet")

// removeActors rebuilds pack in the format of version 0.4 if the cluster has not started rules version 4.
func (u *Uplink) removeActors(pack *pack) {
	if !u.omitsActors.Load() || !multibatch.HasActors(pack.data) {
		return
	}
	header, batches, err := u.legacyDecoder.Decode(pack.data)
	if err != nil {
		panic(fmt.Sprintf("gateway: its own pack does not decode: %v", err))
	}
	builder := multibatch.NewPackBuilder(u.options.MaxPackSize)
	builder.SetDeadline(header.Deadline)
	for _, batch := range batches {
		if batch.Limits.IsOwnerOnly && batch.Kind != multibatch.KindOpenSession &&
			batch.Kind != multibatch.KindCloseSession {
			return // The batch would gain rights. A primary drops the pack until it has rules version 4.
		}
		if batch.Actor = 0; batch.Kind == multibatch.KindNameActor {
			batch = multibatch.Batch{Kind: multibatch.KindCloseSession} // No session has ID 0.
		}
		builder.TryAdd(batch) // No batch has grown, so all fit.
	}
	pack.data = builder.Finish(header.ID, !u.options.DisableCompression)
}
