package session

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/arraystore"
)

func TestOnlyAResumedProvisionalSessionKeepsCounting(t *testing.T) {
	for rulesVersion, expected := range map[wire.RulesVersion]multibatch.Status{
		wire.RulesVersion4: multibatch.StatusActorLimit, wire.RulesVersion5: multibatch.StatusApplied,
	} {
		store := arraystore.New(arraystore.Options{})
		t.Cleanup(store.Close)
		table, sender := NewTable(store, NewDefaultLimits()), Sender{Actor: 7, MaxEntryCount: 2}
		register := func(secret byte, expected multibatch.Status) uint64 {
			t.Helper()
			id, status := table.RegisterProvisionally(multibatch.SecretHash{secret}, sender)
			if status != expected {
				t.Fatalf("rules %d: secret %d has status %v, expected %v", rulesVersion, secret, status, expected)
			}
			return id
		}
		table.BeginPrepare(1, rulesVersion)
		table.Open(register(1, multibatch.StatusApplied), multibatch.SecretHash{1}, sender)
		register(1, multibatch.StatusDuplicate)
		register(2, multibatch.StatusApplied)
		table.BeginPrepare(int64(6*time.Second), rulesVersion)
		register(3, multibatch.StatusActorLimit)
		table.BeginPrepare(int64(7*time.Second), rulesVersion)
		register(3, expected)
		register(4, multibatch.StatusActorLimit)
		register(1, multibatch.StatusDuplicate)
	}
}
