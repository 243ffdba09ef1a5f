package gateway

import (
	"errors"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// Under rules version 1 the batch would make its whole pack malformed.
func TestChannelIsRefusedBeforeRulesVersion2(t *testing.T) {
	h := newHarness(t, Options{})
	batch := multibatch.Batch{Kind: multibatch.KindQuery, Channel: 1, Events: buildEvents(1, 1, 1)}
	err := h.gateway.Submit(h.now, Sender{}, batch, func(multibatch.Reply, error) {})
	if !errors.Is(err, ErrNotAccepted) {
		t.Fatalf("error = %v, expected ErrNotAccepted", err)
	}
	h.announcePrimaryAtTime(0, 1000)
	require.NoError(t, h.gateway.Submit(h.now, Sender{}, batch, func(multibatch.Reply, error) {}))
}
