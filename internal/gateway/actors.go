package gateway

import (
	"cmp"
	"slices"

	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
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
		batch.Actor, batch.Limits.MaxEntryCount = cmp.Or(principal.SessionOwnerID, principal.ID), policy.MaxSessionCount
	case multibatch.KindKeyedRequest:
		batch.Limits.MaxEntryCount = policy.MaxKeyCount
	default:
	}
}

// namedActor is the content of a multibatch.KindNameActor batch.
type namedActor struct {
	id   uint32
	name string
}

// hasCommittedName reports whether the last name that the core has committed for batch's actor is that of batch.
func (g *Gateway) hasCommittedName(batch *multibatch.Batch) bool {
	name, exists := g.actorNames[batch.Actor]
	return exists && name == batch.ActorName
}

// nameActor adds the name of batch's actor to the open group, which has space for batch too. Each group repeats it
// until one copy is committed, because a primary may drop a pack and log the next one.
func (g *Gateway) nameActor(batch *multibatch.Batch, deadline groupDeadline) {
	actor := namedActor{batch.Actor, batch.ActorName}
	if slices.Contains(g.openGroup.namedActors, actor) {
		return
	}
	g.openGroup.namedActors = append(g.openGroup.namedActors, actor)
	complete := func(reply multibatch.Reply, _ error) {
		if reply.Status == multibatch.StatusApplied {
			g.actorNames[actor.id] = actor.name
		}
	}
	if g.actorNames == nil {
		g.actorNames = map[uint32]string{}
	}
	g.appendBatch(new(multibatch.NewNameBatch(actor.id, actor.name)),
		&route{submission: &submission{complete: complete}, kind: multibatch.KindNameActor}, deadline, 0)
}
