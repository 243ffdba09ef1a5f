package gateway

import (
	"cmp"
	"slices"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
)

// A transmitted pack can wait in a socket or a queue for any time, so only its execution can bound its age.
// Its deadline derives from the last logged time that the gateway knew when it accepted the pack's batches.
// A delayed status therefore makes a deadline earlier, never later.

// maxSharedDeadlineReduction leaves a client's write 8 s in a pack with HTTP writes. After that the client resends it.
const maxSharedDeadlineReduction = multibatch.MaxWriteAge - 8*time.Second

// computeDeadlineReduction returns by how much less than multibatch.MaxWriteAge the sender of a batch waits. It is in
// whole seconds, so that concurrent batches share a pack.
func computeDeadlineReduction(route *route) time.Duration {
	if route.submission == nil || route.submission.batch.GetRemainingTime == nil {
		return 0
	}
	return max(multibatch.MaxWriteAge-route.submission.batch.GetRemainingTime().Truncate(time.Second), 0)
}

// canShareDeadline reports whether group and the open pack may both have the larger of their reductions. Only the
// senders of submitted writes would notice it. Separate packs for HTTP and for clients would end a pack at each change
// between them, and so bypass the pacing (journal/4050-tail-of-the-tour.md).
func (p *packer) canShareDeadline(group *batchGroup) bool {
	switch {
	case p.unreducedDeadline == 0: // updateLoggedTime sets the deadline.
	case group.deadlineReduction < p.deadlineReduction:
		return !group.hasSubmittedWrite && p.deadlineReduction <= maxSharedDeadlineReduction
	case group.deadlineReduction > p.deadlineReduction:
		return !p.hasSubmittedWrite && group.deadlineReduction <= maxSharedDeadlineReduction
	}
	return true
}

func (u *Uplink) computeGroupDeadline(group *batchGroup) multibatch.Deadline {
	return u.computeReducedDeadline(group, group.deadlineReduction)
}

func (u *Uplink) computeReducedDeadline(group *batchGroup, reduction time.Duration) multibatch.Deadline {
	if group.hasKeyLookups {
		return multibatch.ExpiredDeadline
	}
	if group.loggedTime != 0 {
		return multibatch.ComputeDeadline(group.loggedTime - int64(reduction))
	}
	if loggedTime := u.loggedTime.Load(); loggedTime != 0 {
		return multibatch.ComputeDeadline(loggedTime - int64(max(u.now-group.openTime, 0)+reduction))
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
			multibatch.SetPackDeadline(pack.data, u.findEarliestDeadline(pack.groups))
		}
	}
}

func (u *Uplink) findEarliestDeadline(groups []*batchGroup) multibatch.Deadline {
	return u.computeGroupDeadline(slices.MinFunc(groups, func(a, b *batchGroup) int {
		return cmp.Compare(u.computeGroupDeadline(a), u.computeGroupDeadline(b))
	}))
}

// getClientStatus makes a client resend an expired request if it still waits for the reply. After StatusBusy it
// would resend its pipeline one request at a time.
func getClientStatus(status multibatch.Status) uint8 {
	if status == multibatch.StatusExpired {
		return uint8(multibatch.StatusGap)
	}
	return uint8(status)
}
