package gateway

import (
	"fmt"
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
)

func isSubmittedWrite(route route) bool {
	return route.submission != nil && route.kind != multibatch.KindQuery &&
		route.kind != multibatch.KindCloseSession && route.kind != multibatch.KindNameActor
}

// withdrawExpiredWrites rebuilds pack with a batch without effect at the index of each submitted write that is older
// than maxSubmittedWriteAge.
func (u *Uplink) withdrawExpiredWrites(pack *pack) {
	hasChanged := false
	for _, group := range pack.groups {
		if u.now-group.openTime >= maxSubmittedWriteAge && !group.isWithdrawn.Load() && group.hasSubmittedWrite {
			group.isWithdrawn.Store(true)
			group.core.hasWithdrawnGroup.Store(true)
			hasChanged = true
		}
	}
	if !hasChanged {
		return
	}
	var decoder multibatch.PackDecoder
	header, batches, err := decoder.Decode(pack.data)
	if err != nil {
		panic(fmt.Sprintf("gateway: its own pack does not decode: %v", err))
	}
	builder := multibatch.NewPackBuilder(u.options.MaxPackSize)
	builder.SetDeadline(header.Deadline)
	for _, group := range pack.groups {
		for _, route := range group.routes {
			batch := batches[builder.GetBatchCount()]
			if group.isWithdrawn.Load() && isSubmittedWrite(route) {
				batch = multibatch.Batch{Kind: multibatch.KindCloseSession} // No session has ID 0.
			}
			builder.TryAdd(batch) // No batch has grown, so all fit.
		}
	}
	// pack.rawSize keeps its value, as an upper bound.
	pack.data = builder.Finish(header.ID, !u.options.DisableCompression)
}

// abortWithdrawnWrites completes the submissions that the uplink has withdrawn.
func (g *Gateway) abortWithdrawnWrites() {
	if !g.hasWithdrawnGroup.Load() {
		return
	}
	g.hasWithdrawnGroup.Store(false)
	for _, group := range slices.Clone(g.unansweredGroups.GetItems()) {
		for _, route := range group.routes {
			if isSubmittedWrite(route) && group.isWithdrawn.Load() {
				g.completeSubmission(route.submission, multibatch.Reply{}, ErrAborted)
			}
		}
	}
}
