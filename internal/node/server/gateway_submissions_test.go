package server

import (
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

func TestSubmissionsFillOneLoopAfterTheOther(t *testing.T) {
	router := newSubmissionRouter(3, 2*multibatch.EventSize*spillSizeDivisor)
	events := eventview.ViewEventBytes([]reservation.Event{reservation.NewLookup(1, 1, 1)})
	var indexes []int
	completionCount := 0
	submitEvents := func() submissionCallback {
		index, complete := router.selectLoop(events, func(multibatch.Reply, error) { completionCount++ })
		indexes = append(indexes, index)
		return complete
	}
	completeFirst := submitEvents()
	for range 4 {
		submitEvents()
	}
	completeFirst(multibatch.Reply{}, nil)
	submitEvents()
	submitEvents()
	if expected := []int{0, 0, 1, 1, 2, 0, 2}; !slices.Equal(indexes, expected) || completionCount != 1 {
		t.Fatalf("loop indexes are %v after %d completions, expected %v after 1", indexes, completionCount, expected)
	}
}

func TestExcessSubmissionsUseAllLoops(t *testing.T) {
	router := newSubmissionRouter(2, spillSizeDivisor)
	var counts [2]int
	for range 1000 {
		index, _ := router.selectLoop(make([]byte, multibatch.EventSize), nil)
		counts[index]++
	}
	if min(counts[0], counts[1]) < 300 { // 12 standard deviations below the mean.
		t.Fatalf("the loops got %v submissions, expected at least 300 each", counts)
	}
}

func TestBusyLoopsShareTheSubmissions(t *testing.T) {
	router := newSubmissionRouter(3, 1<<30)
	router.isLoopBusy = func(index int) bool { return index != 1 }
	var counts [3]int
	for range 1000 {
		index, _ := router.selectLoop(make([]byte, multibatch.EventSize), nil)
		counts[index]++
	}
	if counts[1] != 0 || counts[2] < 150 || counts[2] > 520 { // 12 standard deviations.
		t.Fatalf("the loops got %v submissions, expected none for the idle loop 1 and a third for loop 2", counts)
	}
}
