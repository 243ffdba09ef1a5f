package simulator

import (
	"bytes"
	"fmt"
	"math"

	"github.com/palomar-seats/packlog/internal/gateway"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// With Options.HasCredentials, each client and each group of HTTP callers is an actor.
const (
	firstCallerActor = 100
	// requestsPerCaller is small, so that new actors appear during the faults.
	requestsPerCaller = 4
	maxActorKeyCount  = 2
)

// newPrincipal returns the credential of actor. Its held seats are counted, but never reach their limit, which the
// workloads do not model.
func newPrincipal(actor uint32) credentials.Principal {
	return credentials.Principal{Name: fmt.Sprint("actor-", actor), ID: actor, Role: credentials.RoleAdmin}.
		WithPolicy(credentials.Policy{MaxKeyCount: maxActorKeyCount, MaxHeldSeatCount: actor % 2 * math.MaxInt32})
}

// actorAuthenticator accepts a token of one byte, which is the actor.
type actorAuthenticator struct{}

func (actorAuthenticator) Authenticate(token []byte) (credentials.Principal, error) {
	return newPrincipal(uint32(token[0])), nil
}

func (actorAuthenticator) IsValid(credentials.Principal) bool { return true }

func (actorAuthenticator) GetGeneration() uint64 { return 0 }

func (c *clientNode) getActor() uint32 {
	if c.parameters.gateway.Authenticator == nil {
		return 0
	}
	return uint32(c.node)
}

// setCallerActor completes the batch of the HTTP request with requestIndex.
func (s *simulation) setCallerActor(batch *multibatch.Batch, requestIndex int) {
	if s.parameters.gateway.Authenticator != nil {
		gateway.SetActor(batch, new(newPrincipal(uint32(firstCallerActor+requestIndex/requestsPerCaller))))
	}
}

// senderObserver is a Workload whose results depend on the sender.
type senderObserver interface {
	// setSender precedes CheckRequest, with an element of actorHistory.nameNumbers or 0.
	setSender(nameNumber uint32)
}

// actorHistory is what the log has recorded about the actors.
type actorHistory struct {
	maxPackSize int
	// nameNumbers start at 1, in the order of each actor's first name batch.
	nameNumbers map[uint32]uint32
	keyCounts   map[uint32]int
}

// checkActor requires that the name of an actor precedes its batches, and that the actor gets exactly its keys.
func (h *actorHistory) checkActor(prepare *wire.Prepare, batch *multibatch.Batch, status multibatch.Status) {
	op, actor := prepare.Op, batch.Actor
	namedSize := multibatch.PackHeaderSize + 2*multibatch.MaxBatchEntrySize + multibatch.EventSize + len(batch.Events)
	switch {
	case actor == 0:
	case batch.Kind == multibatch.KindNameActor:
		if name := string(bytes.TrimRight(batch.Events, "\x00")); name != newPrincipal(actor).Name {
			failf("op %d gives actor %d the name %q", op, actor, name)
		}
		if h.nameNumbers[actor] == 0 {
			h.nameNumbers[actor] = uint32(len(h.nameNumbers) + 1)
		}
	case h.nameNumbers[actor] == 0 && namedSize <= h.maxPackSize:
		failf("op %d has a batch of actor %d before its name", op, actor)
	case status == multibatch.StatusActorLimit && h.keyCounts[actor] != maxActorKeyCount:
		failf("op %d refuses actor %d with %d keys, expected %d", op, actor, h.keyCounts[actor], maxActorKeyCount)
	}
	if actor != 0 && batch.Kind == multibatch.KindKeyedRequest && status == multibatch.StatusApplied {
		if h.keyCounts[actor]++; h.keyCounts[actor] > maxActorKeyCount && len(h.keyCounts) <= maxAccountCount {
			failf("op %d gives actor %d more than %d keys", op, actor, maxActorKeyCount)
		}
	}
}

// maxAccountCount is the number of actors, beside actor 0, whose keys count without session.Limits.IsRaisable.
const maxAccountCount = 47

// checkSender takes an applied batch and the actor that has sent it.
func (h *actorHistory) checkSender(op uint64, batch *multibatch.Batch, expected uint32) {
	if batch.Actor != expected {
		failf("op %d applies a request as actor %d, expected %d", op, batch.Actor, expected)
	}
}
