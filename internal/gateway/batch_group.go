package gateway

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/palomar-seats/packlog/internal/platform/prefetch"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

const (
	// maxGroupSize bounds the buffers of a group, and the unused part of a full pack.
	maxGroupSize       = 32 << 10
	maxSpareGroupCount = 512
	// routeLookahead is the distance at which the client of a later reply is prefetched.
	routeLookahead = 4
)

// route says where the reply to one batch goes. Route i of a group belongs to its batch i.
type route struct {
	client     *Client
	submission *submission // set instead of client
	sequence   uint64
	charge     charge // of a client's request
	kind       multibatch.Kind
}

func (r *route) getMix(now time.Duration) wire.TrafficMix {
	switch {
	case r.charge.cost > 0 && now < r.client.bulkEndTime:
		return wire.TrafficMix{Kind: wire.TrafficExclusive, CredentialID: r.client.principal.ID}
	case r.isRequest():
		return wire.TrafficMix{Kind: wire.TrafficShared}
	default:
		return wire.TrafficMix{Kind: wire.TrafficNone}
	}
}

// isRequest reports whether the scheduler has counted the batch.
func (r *route) isRequest() bool {
	return r.charge.cost > 0 || r.submission != nil && r.submission.share != nil
}

func (r *route) getLane() laneIndex {
	if r.submission != nil {
		return r.submission.charge.lane
	}
	return r.charge.lane
}

// groupDeadline has what the batches of one group must share, because it decides the deadline of their pack.
type groupDeadline struct {
	// hasKeyLookups is the multibatch.Batch.IsKeyLookup of every batch.
	hasKeyLookups bool
	// deadlineReduction is the computeDeadlineReduction of every route.
	deadlineReduction time.Duration
}

// batchGroup holds the batches that a core has accepted in one iteration. The uplink puts it whole into a pack, and
// returns it with the replies. In between, the core only reads the fields that it has set.
type batchGroup struct {
	// The core sets these fields.
	core    *Gateway
	builder *multibatch.PackBuilder
	routes  []route
	// openTime is when the first batch was added, and loggedTime is Uplink.loggedTime at that time.
	openTime    time.Duration
	loggedTime  int64
	arrivals    groupArrivals
	mix         wire.TrafficMix
	hasProbe    bool
	namedActors []namedActor
	groupDeadline
	hasSubmittedWrite bool

	// The uplink sets these fields.
	replies       []multibatch.Reply
	results       []byte
	sendCount     int
	firstSendTime time.Duration
	primaryTiming wire.PackTiming
	// isWithdrawn says that the group's submitted writes are no longer transmitted.
	isWithdrawn atomic.Bool
}

// copyReplies stores one reply for each route.
func (b *batchGroup) copyReplies(replies []multibatch.Reply) {
	for _, reply := range replies {
		offset := len(b.results)
		b.results = append(b.results, reply.Results...)
		reply.Results = b.results[offset:]
		b.replies = append(b.replies, reply)
	}
}

// countEntries returns the number of entries that batch takes in a pack, with its check of a fence.
func countEntries(batch *multibatch.Batch) int {
	if batch.FenceID != 0 {
		return 2
	}
	return 1
}

// validateBatch returns an error if batch cannot be packed.
func (g *Gateway) validateBatch(batch *multibatch.Batch) error {
	if multibatch.PackHeaderSize+countEntries(batch)*multibatch.MaxBatchEntrySize+len(batch.Events) >
		g.options.MaxPackSize {
		return fmt.Errorf("request of %d events exceeds the pack size limit of %d bytes",
			batch.GetEventCount(), g.options.MaxPackSize)
	}
	return batch.Validate()
}

// getQueueSize returns the raw size of the core's batches that wait for their first transmission.
func (g *Gateway) getQueueSize() int {
	size := int(g.unsentSize.Load())
	if len(g.openGroup.routes) > 0 {
		size += g.openGroup.builder.GetRawSize()
	}
	return size
}

// addBatch adds a valid batch to the open group, and finishes groups at their limits.
func (g *Gateway) addBatch(batch multibatch.Batch, route route, turnWait time.Duration) {
	deadline := groupDeadline{hasKeyLookups: batch.IsKeyLookup, deadlineReduction: computeDeadlineReduction(&route)}
	if batch.Actor != 0 && !g.hasCommittedName(&batch) {
		g.reserveSpace(countEntries(&batch)+1, multibatch.EventSize+len(batch.Events), deadline)
		g.nameActor(&batch, deadline)
	}
	if batch.FenceID != 0 {
		g.reserveSpace(countEntries(&batch), len(batch.Events), deadline)
		g.appendBatch(new(multibatch.NewFenceCheck(batch.FenceID)), &fenceCheckRoute, deadline, 0)
	}
	g.appendBatch(&batch, &route, deadline, turnWait)
	if len(g.openGroup.routes) >= g.options.MaxPackBatchCount {
		g.finishGroup()
	}
}

// fenceCheckRoute discards its reply.
var fenceCheckRoute = route{submission: &submission{}, kind: multibatch.KindCloseSession}

// reserveSpace finishes the open group, unless that can take entryCount batches with eventsSize bytes in any format.
func (g *Gateway) reserveSpace(entryCount, eventsSize int, deadline groupDeadline) {
	builder := g.openGroup.builder
	size := builder.GetMaxRawSize() + entryCount*multibatch.MaxBatchEntrySize + eventsSize
	if deadline != g.openGroup.groupDeadline || size > g.getGroupSizeLimit() {
		g.finishGroup()
	}
}

// appendBatch finishes the open group first, unless that can take batch.
func (g *Gateway) appendBatch(batch *multibatch.Batch, route *route, deadline groupDeadline, turnWait time.Duration) {
	loggedTime := g.uplink.loggedTime.Load() // It is read first, so that a pause here makes the deadline earlier.
	if deadline != g.openGroup.groupDeadline || !g.openGroup.builder.TryAdd(*batch) {
		g.finishGroup()
		if !g.openGroup.builder.TryAdd(*batch) {
			panic("gateway: a validated batch does not fit into an empty group")
		}
	}
	group := g.openGroup
	if len(group.routes) == 0 {
		group.openTime, group.loggedTime = g.now, loggedTime
		group.mix = wire.TrafficMix{Kind: wire.TrafficNone}
		group.groupDeadline = deadline
	}
	group.routes = append(group.routes, *route)
	group.hasSubmittedWrite = group.hasSubmittedWrite || isSubmittedWrite(*route)
	group.mix = group.mix.MergeMix(route.getMix(g.now))
	g.observeArrival(group, route, turnWait)
	g.unansweredCount++
	if route != &fenceCheckRoute {
		g.statistics.RequestCount++
	}
	g.statistics.EventCount += uint64(batch.GetEventCount())
}

// finishGroup passes the open group, unless it is empty, to the uplink.
func (g *Gateway) finishGroup() {
	group := g.openGroup
	if len(group.routes) == 0 {
		return
	}
	g.openGroup = g.acquireGroup()
	g.unansweredGroups.Push(group)
	g.unsentSize.Add(int64(group.builder.GetRawSize()))
	g.uplink.inbox.sendGroup(group)
	g.uplink.inbox.wakeReceiver()
}

func (g *Gateway) getGroupSizeLimit() int { return min(g.options.MaxPackSize, maxGroupSize) }

func (g *Gateway) acquireGroup() *batchGroup {
	lastIndex := len(g.spareGroups) - 1
	if lastIndex < 0 {
		return &batchGroup{core: g, builder: multibatch.NewPackBuilder(g.getGroupSizeLimit())}
	}
	group := g.spareGroups[lastIndex]
	g.spareGroups = g.spareGroups[:lastIndex]
	return group
}

// routeAnsweredGroups handles the groups that the uplink has returned.
func (g *Gateway) routeAnsweredGroups() {
	groups := g.inbox.receiveGroups()
	g.abortWithdrawnWrites() // It must follow receiveGroups, since a withdrawn write has the reply of its substitute.
	for _, group := range groups {
		// The uplink has written these on another core.
		prefetch.LoadSlice(group.replies)
		prefetch.LoadSlice(group.results)
		for index := range min(len(group.routes), routeLookahead) {
			prefetch.LoadValue(group.routes[index].client)
		}
	}
	unansweredCount := g.unansweredCount
	for _, group := range groups {
		g.observeResult(group, unansweredCount)
		g.unansweredCount -= len(group.routes)
		g.routeReplies(group)
		clear(group.routes)
		group.builder.Reset()
		*group = batchGroup{
			core: g, builder: group.builder,
			routes: group.routes[:0], replies: group.replies[:0], results: group.results[:0],
		}
	}
	for g.unansweredGroups.GetLength() > 0 && len(g.unansweredGroups.GetItems()[0].routes) == 0 {
		group := g.unansweredGroups.Pop()
		if len(g.spareGroups) < maxSpareGroupCount {
			g.spareGroups = append(g.spareGroups, group)
		}
	}
}

func (g *Gateway) routeReplies(group *batchGroup) {
	for index := range group.routes {
		prefetch.LoadValue(group.routes[min(index+routeLookahead, len(group.routes)-1)].client)
		route, reply := &group.routes[index], &group.replies[index]
		g.statistics.countReply(route.kind, reply)
		if route.client != nil {
			g.routeReply(route, reply)
		} else {
			g.routeSubmissionReply(route, reply, group.sendCount)
		}
	}
}
