package gateway

import (
	"fmt"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// limitedAuthenticator has one credential with a limit of sessions, which is revoked from generation 1.
type limitedAuthenticator struct{ generation uint64 }

func (*limitedAuthenticator) Authenticate([]byte) (credentials.Principal, error) {
	return credentials.Principal{Role: credentials.RoleSales}.WithPolicy(credentials.Policy{MaxSessionCount: 1}), nil
}

func (a *limitedAuthenticator) IsValid(credentials.Principal) bool { return a.generation == 0 }
func (a *limitedAuthenticator) GetGeneration() uint64              { return a.generation }

func (h *harness) describeSessionBatches() (description string) {
	h.advance(10 * time.Millisecond)
	for _, batch := range h.getPendingBatches(0) {
		description += fmt.Sprint(batch.Kind, batch.Kind == multibatch.KindOpenSession && batch.IsProvisional())
	}
	return description
}

func TestRegistrationIsConfirmedOnlyForAConnectedClient(t *testing.T) {
	h := newHarness(t, Options{Authenticator: &limitedAuthenticator{}})
	departed := h.sendHello("")
	requireEqual(t, "the registration", h.describeSessionBatches(), "2 true")
	h.gateway.RemoveClient(departed.handle)
	h.answerOldestPack(0, nil)
	requireEqual(t, "the batches for a departed client", h.describeSessionBatches(), "")

	client := h.sendHello("")
	h.describeSessionBatches()
	h.answerOldestPack(0, nil)
	requireEqual(t, "the confirmation", h.describeSessionBatches(), "2 false")
	h.answerOldestPack(0, func(reply *multibatch.Reply) {
		*reply = multibatch.Reply{Status: multibatch.StatusUnknownSession}
	})
	requireEqual(t, "the batches after a late confirmation", h.describeSessionBatches(), "2 true")
	requireEqual(t, "the frames before the confirmation", len(client.frames), 0)
	h.answerOldestPack(0, nil)
	h.describeSessionBatches()
	h.answerOldestPack(0, nil)
	requireEqual(t, "the welcomes", len(client.getFrames(wire.ClientFrameWelcome)), 1)
}

func TestRevocationClosesALimitedSession(t *testing.T) {
	authenticator := &limitedAuthenticator{}
	h := newHarness(t, Options{Authenticator: authenticator})
	client := h.sendHello("")
	for range 2 {
		h.describeSessionBatches()
		h.answerOldestPack(0, nil)
	}
	authenticator.generation++
	h.advance(2 * fastSweepPeriod)
	h.requireFailure(client, wire.ClientErrorUnauthenticated)
	requireEqual(t, "the batches", h.describeSessionBatches(), "3 false")
}
