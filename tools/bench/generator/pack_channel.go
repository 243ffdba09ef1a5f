package generator

import (
	"fmt"
	"math/bits"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/tools/checker/history"
)

// packChannel is a session whose requests go into the stream's own packs, without a connection or a gateway.
type packChannel struct {
	client *client
	// sessionID is 0 until the session is registered.
	sessionID            uint64
	lowestSequence, next uint64
	// Bit i of completedMask stands for lowestSequence+i.
	completedMask uint64
}

func (c *client) openPackChannel() {
	p := &packChannel{client: c, lowestSequence: multibatch.FirstSequence, next: multibatch.FirstSequence}
	c.channel = p
	c.stream.packer.addBatch(multibatch.NewOpenSessionBatch(0, reservation.NewID()), packedBatch{channel: p})
}

func (p *packChannel) canSubmit() bool {
	return p.sessionID != 0 && int(p.next-p.lowestSequence) < p.client.group.MaxInFlight
}

func (p *packChannel) submitRequest(r *request) {
	r.sequence = p.next
	p.next++
	p.client.stream.packer.addBatch(multibatch.Batch{
		Kind: multibatch.KindRequest, Session: p.sessionID, Sequence: r.sequence, LowestUnanswered: p.lowestSequence,
		Events: eventview.ViewEventBytes(r.events),
	}, packedBatch{p, r, r.sequence})
}

func (p *packChannel) abandonRequest(r *request) { p.completeRequest(r, history.OutcomeUnknown, nil) }

func (*packChannel) resetConnection() {}

func (*packChannel) getCallDeadline() time.Duration { return never }

func (*packChannel) handleCallTimeout() {}

func (p *packChannel) completeRequest(r *request, outcome history.Outcome, results []reservation.Result) {
	p.completedMask |= 1 << (r.sequence - p.lowestSequence)
	completedCount := bits.TrailingZeros64(^p.completedMask)
	p.lowestSequence += uint64(completedCount)
	p.completedMask >>= completedCount
	p.client.completeRequest(r, outcome, results)
}

func (p *packChannel) handleReply(batch packedBatch, reply *multibatch.Reply) {
	switch r := batch.request; {
	case r == nil:
		var err error
		if p.sessionID, err = multibatch.ParseOpenSessionResult(reply.Results); err != nil {
			p.client.stream.fail(fmt.Errorf("client %d was refused with status %v", p.client.index, reply.Status))
		}
		p.client.finishSetup()
	case batch.sequence < p.lowestSequence || p.completedMask>>(batch.sequence-p.lowestSequence)&1 != 0:
		return // The request was abandoned.
	case !reply.Status.HasResults(): // An earlier copy of the pack may have applied it.
		p.completeRequest(r, history.OutcomeUnknown, nil)
	case len(reply.Results) != len(r.events)*multibatch.ResultSize || reply.Checksum !=
		multibatch.ComputeReplyChecksum(p.sessionID, r.sequence, eventview.ViewEventBytes(r.events), reply.Results):
		p.completeRequest(r, history.OutcomeInvalidReply, nil)
	default:
		p.completeRequest(r, history.OutcomeAcknowledged, eventview.ViewResults(reply.Results))
	}
	if p.client.queue.length > 0 {
		p.client.continueSending()
	}
}
