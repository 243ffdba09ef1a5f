package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/reservation"
)

func TestKnownBugLargeLookupAcceptsChangesThatRepeatWithEachRead(t *testing.T) {
	show, lookup, id := newLargeShow(t), largeLookups[0], reservation.ID{1}
	output, err := show.runLookup(t, lookup.arguments, func(requestCount int) {
		show.applyEvents(reservation.NewRelease(lookup.seats[requestCount%2], id),
			reservation.NewHold(lookup.seats[1-requestCount%2], id, id, 0))
	})
	require.NoError(t, err)
	var violation error
	if holdCount := strings.Count(output, lookup.holdText); holdCount != 1 {
		violation = fmt.Errorf("lookup has printed %d holds, expected 1", holdCount)
	}
	knownbug.ExpectFailure(t, violation)
}
