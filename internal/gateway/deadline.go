package gateway

import (
	"cmp"
	"errors"
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
)

// A transmitted pack can wait in a socket or a queue for any time, so only its execution can bound its age.
// Its deadline derives from the last logged time that the gateway knew when it accepted the pack's batches.
// A delayed status therefore makes a deadline earlier, never later.

// ErrNoKeyLookup refuses a batch with IsKeyLookup while the cluster takes no deadlines.
var ErrNoKeyLookup = errors.New("the lookup of a key needs rules version 2, which no replica has reported")

func (u *Uplink) computeGroupDeadline(group *batchGroup) multibatch.Deadline {
	if group.hasKeyLookups {
		return multibatch.ExpiredDeadline
	}
	if group.loggedTime != 0 {
		return multibatch.ComputeDeadline(group.loggedTime)
	}
	if loggedTime := u.loggedTime.Load(); loggedTime != 0 {
		return multibatch.ComputeDeadline(loggedTime - int64(max(u.now-group.openTime, 0)))
	}
	return 0
}

// updateLoggedTime takes wire.GatewayStatus.LoggedTime of the replica to which the gateway sends its packs. The
// first one also gives a deadline to the packs that were built before it.
func (u *Uplink) updateLoggedTime(loggedTime int64) {
	if loggedTime == 0 {
		return
	}
	previous := u.loggedTime.Swap(loggedTime)
	if previous != 0 {
		return
	}
	u.finishPack()
	for _, pack := range u.packer.packs.GetItems() {
		if pack.data != nil && pack.sendCount == 0 {
			multibatch.SetPackDeadline(pack.data, u.computeGroupDeadline(findOldestGroup(pack.groups)))
		}
	}
}

func findOldestGroup(groups []*batchGroup) *batchGroup {
	return slices.MinFunc(groups, func(a, b *batchGroup) int { return cmp.Compare(a.openTime, b.openTime) })
}

// getClientStatus makes a client resend an expired request if it still waits for the reply.
func getClientStatus(status multibatch.Status) uint8 {
	if status == multibatch.StatusExpired {
		return uint8(multibatch.StatusBusy)
	}
	return uint8(status)
}
