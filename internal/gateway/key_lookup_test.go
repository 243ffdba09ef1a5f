package gateway

import (
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestKeyLookupsHaveAnExpiredPackOfTheirOwn(t *testing.T) {
	h := newHarness(t, Options{})
	submitLookup := func() error {
		batch := multibatch.NewKeyedBatch("scope", "key", buildEvents(1, 1, 1))
		batch.IsKeyLookup = true
		return h.gateway.Submit(h.now, Sender{}, batch, func(multibatch.Reply, error) {})
	}
	h.announcePrimaryAtTime(0, 1000)
	h.submitKeyedWrite()
	require.NoError(t, submitLookup())
	require.NoError(t, submitLookup())
	h.submitKeyedWrite()
	h.poll()
	h.requirePackDeadlines(0, 1030, multibatch.ExpiredDeadline, 1030)
}

func TestKeyLookupBeforeTheFirstStatusKeepsItsExpiredDeadline(t *testing.T) {
	h := newHarness(t, Options{})
	h.announcePrimaryAtTime(0, 0)
	h.gateway.uplink.setPrimaryIndex(noPrimary)
	batch := multibatch.NewKeyedBatch("scope", "key", buildEvents(1, 1, 1))
	batch.IsKeyLookup = true
	require.NoError(t, h.gateway.Submit(h.now, Sender{}, batch, func(multibatch.Reply, error) {}))
	h.submitKeyedWrite()
	h.poll()
	h.announcePrimaryAtTime(0, 1000)
	h.poll()
	h.requirePackDeadlines(0, multibatch.ExpiredDeadline, 1030)
}
