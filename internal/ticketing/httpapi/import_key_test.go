package httpapi

import (
	"testing"

	"github.com/palomar-seats/packlog/internal/gateway"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/fakecluster"
)

func TestKeyedImportAppliesOnceWithoutKeyLookups(t *testing.T) {
	cluster := fakecluster.NewWithRules(t, wire.RulesVersion3)
	c := newCaller(t, backendFunc(func(batch multibatch.Batch, complete func(multibatch.Reply, error)) {
		if batch.IsKeyLookup {
			complete(multibatch.Reply{}, gateway.ErrNoKeyLookup)
			return
		}
		cluster.Submit(gateway.Sender{}, batch, complete)
	}))
	c.expect(200, importPath, "key", lawnManifest)
	c.expect(200, "POST /v1/operations/set_capacity", "", `{"show":5,"section":"Lawn","capacity":300}`)
	c.expect(503, importPath, "key", lawnManifest, `"outcome":"unknown"`)
	c.expect(200, "GET /v1/shows/5", "", "", `"capacity":300`)
}
