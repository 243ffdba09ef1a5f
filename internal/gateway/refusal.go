package gateway

import (
	"errors"
	"fmt"
	"time"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

const (
	// rateBurstDuration is for how long a credential accumulates unused rate. Urgent requests may borrow as much again,
	// so that a flood of others does not refuse them.
	rateBurstDuration = time.Second
	// maxRetryAfter lets a client notice soon that its limit was raised.
	maxRetryAfter = time.Second
	// maxRefusalCount pauses a client until the sweep visits it, which bounds the work for one that does not back off.
	maxRefusalCount = 2 * wire.ClientMaxInFlight
)

var errNoScopeChecker = errors.New("it has a scope, but this node's application has no Admission.Scopes")

// rateRefusal caches the text of the refusals by one rate.
type rateRefusal struct {
	rate uint32
	text string
}

// takeRate charges events to the MaxEventRate of policy, or returns their refusal. It is the generic cell rate
// algorithm, on state that all cores share. With Sender.MayBorrowRate it charges them beyond the burst. That debt
// has no bound, so urgent events and the lookups that may precede them postpone its end instead of waiting for it.
func (g *Gateway) takeRate(
	usage *credentialUsage, policy *credentials.Policy, events []byte, mayBorrow, isLookupOfWrite bool,
) *wire.Refusal {
	rate := policy.MaxEventRate
	if rate == 0 {
		return nil
	}
	cached := usage.rateRefusal.Load()
	if cached == nil || cached.rate != rate {
		next := &rateRefusal{rate,
			fmt.Sprintf("credential %q exceeds its max-rate of %d events per second and gateway", usage.name, rate)}
		if usage.rateRefusal.CompareAndSwap(cached, next) {
			usage.rateDebtEndTime.Store(0)
			usage.borrowedDebtEndTime.Store(0)
		}
		cached = next
	}
	increment := time.Duration(len(events)/multibatch.EventSize) * time.Second / time.Duration(rate)
	chargedEndTime, otherEndTime := &usage.rateDebtEndTime, &usage.borrowedDebtEndTime
	if mayBorrow {
		chargedEndTime, otherEndTime = otherEndTime, chargedEndTime
	}
	for {
		endTime := chargedEndTime.Load()
		debt := max(time.Duration(max(endTime, otherEndTime.Load()))-g.now, 0)
		excess := debt - rateBurstDuration
		if excess >= 0 && !mayBorrow && g.isUrgent(events) {
			debt = max(time.Duration(endTime)-g.now, 0)
			excess = debt - 2*rateBurstDuration
		} else if excess >= 0 && !mayBorrow && isLookupOfWrite {
			debt = max(time.Duration(endTime)-g.now, 0)
			excess = debt - rateBurstDuration
		}
		if excess >= 0 && !mayBorrow {
			return &wire.Refusal{Text: cached.text, RetryAfter: min(excess+1, maxRetryAfter)}
		}
		if !chargedEndTime.CompareAndSwap(endTime, int64(g.now+debt+increment)) {
			continue
		}
		if !mayBorrow && time.Duration(usage.borrowedDebtEndTime.Load()) > g.now {
			usage.borrowedDebtEndTime.Add(int64(increment))
		}
		return nil
	}
}

// findScopeRefusal enforces the scope of principal for the events of every protocol and application.
func (g *Gateway) findScopeRefusal(
	principal *credentials.Principal, policy *credentials.Policy, events []byte,
) *wire.Refusal {
	if !policy.HasEventScope() {
		return nil
	}
	err := errNoScopeChecker
	if scopes := g.options.Admission.Scopes; scopes != nil {
		err = scopes.CheckEvents((*packlog.Scope)(&policy.Scope), events)
	}
	if err != nil {
		return principal.NewScopeRefusal(err)
	}
	return nil
}

// followsRefusal reports whether request would be logged as a gap.
func (c *Client) followsRefusal(request *wire.ClientRequest) bool {
	return c.limitRefusal != nil && c.backlog.getLowestUnanswered(request) <= c.refusedSequence &&
		c.refusedSequence < request.Sequence
}

// findRefusal is called once for each copy of a client's request.
func (g *Gateway) findRefusal(client *Client, policy *credentials.Policy, request *wire.ClientRequest) *wire.Refusal {
	if refusal := g.findScopeRefusal(&client.principal, policy, request.Events); refusal != nil {
		return refusal
	}
	if client.followsRefusal(request) {
		if client.limitRefusal.IsOverloaded {
			client.refusedSequence = request.Sequence
		}
		return client.limitRefusal
	}
	refusal := g.takeRate(client.share.usage, policy, request.Events, false, false)
	if refusal != client.limitRefusal {
		client.limitRefusal, client.refusedSequence = refusal, request.Sequence
	}
	return refusal
}

// refuseRequest sends a result of findRefusal.
func (g *Gateway) refuseRequest(client *Client, sequence uint64, refusal *wire.Refusal) {
	g.sendRefusal(client, sequence, refusal)
	if refusal.IsOverloaded {
		return
	}
	g.scheduler.countRefusal(client.share)
	if client.refusalCount++; client.refusalCount >= maxRefusalCount {
		g.pauseClient(client, pauseRefusals)
	}
}

func (g *Gateway) sendRefusal(client *Client, sequence uint64, refusal *wire.Refusal) {
	if client.acceptsRefusals {
		g.sendFrame(client, wire.AppendClientRefusal(g.frame[:0], sequence, refusal))
		return
	}
	reply := wire.ClientReply{Sequence: sequence, Status: uint8(multibatch.StatusBusy)}
	if refusal.IsForbidden {
		reply.Status = wire.ClientStatusForbidden
	}
	g.sendFrame(client, wire.AppendClientReply(g.frame[:0], reply))
}

func (s *scheduler) countRefusal(share *share) {
	share.counts.RefusalCount++
	s.markActive(share)
}
