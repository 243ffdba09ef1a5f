package gateway

import (
	"fmt"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestActorIsNamedOnceAndOnlyFromRulesVersion4(t *testing.T) {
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
	requireBatches("(1 0 0)")
	status := h.replicas[0].status
	status.AcceptsActors = true
	h.setStatus(0, status)
	requireBatches("(6 7 0)(1 7 9)")
	requireBatches("(1 7 9)")
	h.requireOwnReplies(client)
}
