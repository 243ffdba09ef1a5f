package saleaudit

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/arraystore"
	"github.com/palomar-seats/packlog/internal/ticketing/inventory"
	"github.com/palomar-seats/packlog/internal/ticketing/referencemodel"
	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/statestore"
)

var seedCount = flag.Uint64("seed-count", 400, "number of seeds of TestRandomTrafficHasNoViolation")

const startSeconds, firstSmallTableSeed = 1_800_000_000, 1 << 32

// showSearchSeedBit in a seed adds holds in a whole show.
const showSearchSeedBit = 1 << 31

// auditRandomTraffic executes the generator's requests, and redelivers earlier ones of any age.
func auditRandomTraffic(seed uint64, rulesVersion wire.RulesVersion) (violations []Violation) {
	random := rand.New(rand.NewPCG(seed, 0))
	options := referencemodel.NewRandomGeneratorOptions(random)
	options.HasOrderTransfers = seed >= 300
	options.HasShowSearches = seed&showSearchSeedBit != 0
	hasSmallTables := seed >= firstSmallTableSeed
	if hasSmallTables {
		options.FirstIDDate = startSeconds - 420 // Some IDs are old enough to be forgotten.
	}
	generator := referencemodel.NewGenerator(random, options)
	store := arraystore.New(arraystore.Options{ChunkSize: 1024})
	defer store.Close()
	limits := inventory.Limits{
		MaxSeatCount: 4096, ExpiredRetentionSeconds: 1 + random.IntN(6), SweepBudget: 1 + random.IntN(8),
	}
	if hasSmallTables {
		limits.MaxExpiredTicketCount, limits.MaxEndedHoldCount, limits.ExpiredRetentionSeconds = 1, 100, 3600
	}
	auditor := New(inventory.New((*statestore.Store)(store), limits))
	auditor.redeliveryRules = rulesVersion
	requests, now := [][]reservation.Event{generator.GenerateSetup()}, startSeconds*time.Second
	for op := range uint64(1000) {
		now += time.Duration(random.IntN(8)/7*random.IntN(8)) * time.Second / 4
		auditor.BeginPrepare(op, int64(now), rulesVersion)
		events := requests[len(requests)-1]
		if op > 0 && random.IntN(3) == 0 {
			events = requests[len(requests)-1-random.IntN(1+random.IntN(len(requests)))]
		} else {
			requests = append(requests, generator.GenerateRequest())
		}
		results, found := auditor.Execute(events, true)
		generator.ObserveResults(events, results)
		violations = append(violations, found...)
	}
	return violations
}

func TestRandomTrafficHasNoViolation(t *testing.T) {
	for seed := range *seedCount {
		if violations := auditRandomTraffic(seed, wire.LatestRulesVersion); len(violations) > 0 {
			t.Errorf("seed %d: %v", seed, violations[0])
		}
	}
}

func TestTrafficThatFillsTheTablesHasNoViolation(t *testing.T) {
	for index := range *seedCount / 8 {
		if violations := auditRandomTraffic(firstSmallTableSeed+index, wire.LatestRulesVersion); len(violations) > 0 {
			t.Errorf("seed %d: %v", firstSmallTableSeed+index, violations[0])
		}
	}
}

func TestHoldsInShowHaveNoViolation(t *testing.T) {
	for index := range *seedCount / 4 {
		seed := index%2*firstSmallTableSeed + showSearchSeedBit + index
		if violations := auditRandomTraffic(seed, wire.LatestRulesVersion); len(violations) > 0 {
			t.Errorf("seed %d: %v", seed, violations[0])
		}
	}
}

// The rules of release 0.1 show that the checks can fail.
func TestRulesVersion0HasEachKindOfViolation(t *testing.T) {
	counts := map[string]int{}
	for seed := range uint64(100) {
		for _, violation := range auditRandomTraffic(seed, wire.RulesVersion0) {
			counts[fmt.Sprint(violation.Property, " ", violation.Event.Operation)]++
		}
	}
	t.Log(counts)
	for _, kind := range []string{
		"effect hold", "effect hold_best_available", "effect confirm", "effect transfer", "effect release",
		"effect refund", "effect extend", "effect create_show",
		"retry hold", "retry hold_best_available", "retry transfer",
		"redelivery hold", "redelivery hold_best_available", "redelivery extend", "redelivery release",
	} {
		if counts[kind] == 0 {
			t.Errorf("no violation of kind %q, expected some", kind)
		}
	}
}
