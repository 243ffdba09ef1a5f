package gateway

import (
	"fmt"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestActorIsNamedOnce(t *testing.T) {
	h := newHarness(t, Options{})
	client := h.openSession("sales")
	client.handle.principal = credentials.Principal{Name: "kiosk", ID: 7, Role: credentials.RoleSales}.
		WithPolicy(credentials.Policy{MaxHeldSeatCount: 9})
	requireBatches := func(expected string) {
		t.Helper()
		client.sendRequests(1, 1)
		h.advance(10 * time.Millisecond)
		_, batches, err := new(multibatch.PackDecoder).Decode(h.replicas[0].messages[0].Pack)
		require.NoError(t, err)
		var actual string
		for _, batch := range batches {
			actual += fmt.Sprintf("(%d %d %d)", batch.Kind, batch.Actor, batch.Limits.MaxHeldSeatCount)
		}
		requireEqual(t, "kinds, actors and limits", actual, expected)
		h.answerAllPacks(0)
	}
	requireBatches("(6 7 0)(1 7 9)")
	requireBatches("(1 7 9)")
	h.requireOwnReplies(client)
}

// openKioskSession returns a client with actor 7, whose name is not logged.
func (h *harness) openKioskSession() *testClient {
	client := h.openSession("sales")
	client.handle.principal = credentials.Principal{Name: "kiosk", ID: 7, Role: credentials.RoleSales}
	return client
}

// sendAndDescribeBatches sends one request, and returns the kind and the actor of each unanswered batch.
func (h *harness) sendAndDescribeBatches(client *testClient) (description string) {
	client.sendRequests(1, 1)
	h.advance(10 * time.Millisecond)
	for _, batch := range h.getPendingBatches(0) {
		description += fmt.Sprintf("(%d %d)", batch.Kind, batch.Actor)
	}
	return description
}

// A primary may drop a pack and log the next one.
func TestEachPackNamesItsActorUntilTheNameIsCommitted(t *testing.T) {
	h := newHarness(t, Options{PipelineDepth: 2})
	client := h.openKioskSession()
	h.sendAndDescribeBatches(client)
	requireEqual(t, "batches", h.sendAndDescribeBatches(client), "(6 7)(1 7)(6 7)(1 7)")
	h.answerAllPacks(0)
	requireEqual(t, "batches after the results", h.sendAndDescribeBatches(client), "(1 7)")
}

func TestActorIsNamedAgainWhenItsIDGetsAnotherName(t *testing.T) {
	h := newHarness(t, Options{})
	client := h.openKioskSession()
	h.sendAndDescribeBatches(client)
	h.answerAllPacks(0)
	client.handle.principal.Name = "other-kiosk"
	requireEqual(t, "batches", h.sendAndDescribeBatches(client), "(6 7)(1 7)")
}
