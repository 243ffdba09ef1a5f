package session

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/arraystore"
)

func newSmallTable(t testing.TB, rulesVersion wire.RulesVersion) *Table {
	store := arraystore.New(arraystore.Options{})
	t.Cleanup(store.Close)
	limits := NewDefaultLimits()
	limits.MaxSessionCount = 2
	table := NewTable(store, limits)
	table.BeginPrepare(1, rulesVersion)
	return table
}

func newSecretHash(index int) multibatch.SecretHash { return sha256.Sum256(fmt.Append(nil, index)) }

func TestSmallSessionLimitKeepsBucketChainsShort(t *testing.T) {
	const earlierCount, sessionCount, maxChainLength = 1000, 20_000, 8
	table := newSmallTable(t, wire.RulesVersion1)
	ids := make([]uint64, sessionCount)
	for index := range ids {
		if index == earlierCount {
			table.BeginPrepare(2, wire.RulesVersion2)
		}
		ids[index], _ = table.Open(0, newSecretHash(index), Sender{})
	}
	buckets := table.getBuckets()
	for index, slot := range buckets.GetRange(0, buckets.GetMaxLength()) {
		length := 0
		for ; slot != 0; slot = table.records.Get(slot.getIndex()).next {
			length++
		}
		if length > maxChainLength {
			t.Fatalf("bucket %d has %d sessions, expected at most %d", index, length, maxChainLength)
		}
	}
	for index, expectedID := range ids {
		id, status := table.Open(0, newSecretHash(index), Sender{})
		if id != expectedID || status != multibatch.StatusDuplicate {
			t.Fatalf("registration %d is repeated with ID %d and status %v, expected ID %d", index, id, status,
				expectedID)
		}
		table.Close(expectedID)
	}
	if count := table.GetSessionCount(); count != 0 {
		t.Fatalf("%d sessions remain after all were closed", count)
	}
}

func BenchmarkRegistrationWithSmallSessionLimit(b *testing.B) {
	const sessionCount = 30_000
	for _, rulesVersion := range []wire.RulesVersion{wire.RulesVersion1, wire.RulesVersion2} {
		b.Run(fmt.Sprint("rules_version=", rulesVersion), func(b *testing.B) {
			table := newSmallTable(b, rulesVersion)
			for index := range sessionCount {
				table.Open(0, newSecretHash(index), Sender{})
			}
			for index := sessionCount; b.Loop(); index++ {
				id, _ := table.Open(0, newSecretHash(index), Sender{})
				table.Close(id)
			}
		})
	}
}
