package main

import (
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// newPrepares returns one for each element of eventCounts, with 10 requests of that size. 0 gives an empty one.
func newPrepares(eventCounts ...int) (prepares []*wire.Prepare) {
	builder := multibatch.NewPackBuilder(wire.MaxPackSize)
	for index, eventCount := range eventCounts {
		var packs [][]byte
		if eventCount > 0 {
			events := make([]byte, eventCount*multibatch.EventSize)
			for range 10 {
				builder.TryAdd(multibatch.Batch{Kind: multibatch.KindQuery, Events: events})
			}
			packs = append(packs, builder.Finish(multibatch.PackID{}, true))
		}
		prepares = append(prepares, wire.NewPrepare(wire.PrepareHeader{Op: uint64(index + 1)}, packs))
	}
	return prepares
}

func TestSaleIsTheLongestRangeOfSmallRequests(t *testing.T) {
	prepares := newPrepares(1, 64, 64, 2, 0, 8, 4, 64, 1)
	if setup, sale := splitSetup(prepares); !slices.Equal(setup, prepares[:3]) || !slices.Equal(sale, prepares[3:7]) {
		t.Fatalf("the setup has %d prepares and the sale %d, expected 3 and 4", len(setup), len(sale))
	}
}

func TestMergedPreparesKeepEveryRequestAndEmptyPrepare(t *testing.T) {
	var requestCounts []int
	for _, prepare := range mergePrepares(newPrepares(1, 2, 3, 4, 0, 5), 25) {
		requestCounts = append(requestCounts, countRequests(prepare).requestCount)
	}
	if expected := []int{30, 10, 0, 10}; !slices.Equal(requestCounts, expected) {
		t.Fatalf("the prepares have %v requests, expected %v", requestCounts, expected)
	}
}
