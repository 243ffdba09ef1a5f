package gateway

import (
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// SetActor gives batch the credential of principal, and those of its limits that execution enforces.
func SetActor(batch *multibatch.Batch, principal *credentials.Principal) {
	policy := principal.GetPolicy()
	batch.Actor, batch.ActorName = principal.ID, principal.Name
	batch.Limits = multibatch.ActorLimits{
		MaxHeldSeatCount: policy.MaxHeldSeatCount, MaxHoldSeconds: policy.MaxHoldSeconds,
		IsOwnerOnly: policy.IsOwnerOnly,
	}
	switch batch.Kind {
	case multibatch.KindOpenSession:
		batch.Limits.MaxEntryCount = policy.MaxSessionCount
	case multibatch.KindKeyedRequest:
		batch.Limits.MaxEntryCount = policy.MaxKeyCount
	default:
	}
}

// namedActors has the actors whose names a core has sent in one history.
type namedActors struct {
	historyID *wire.HistoryID
	isNamed   map[uint32]bool
}

// nameActor logs the name of batch's actor before its first batch.
func (g *Gateway) nameActor(batch *multibatch.Batch) {
	actor, named := batch.Actor, &g.namedActors
	if actor == 0 || g.uplink.omitsActors.Load() {
		return
	}
	if historyID := g.uplink.historyID.Load(); named.isNamed == nil || historyID != named.historyID {
		*named = namedActors{historyID: historyID, isNamed: map[uint32]bool{}}
	}
	if named.isNamed[actor] {
		return
	}
	named.isNamed[actor] = true
	complete := func(reply multibatch.Reply, _ error) {
		if reply.Status != multibatch.StatusApplied {
			delete(named.isNamed, actor)
		}
	}
	g.addBatch(multibatch.NewNameBatch(actor, batch.ActorName),
		route{submission: &submission{complete: complete}, kind: multibatch.KindNameActor}, 0)
}
