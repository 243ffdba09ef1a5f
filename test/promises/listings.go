package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/eventlog"
	"github.com/palomar-seats/packlog/reservation"
)

// listedChange is the part of a line of "packlog tail" that identifies a change.
type listedChange struct {
	Offset        client.Offset
	Timestamp     int64
	State         reservation.SeatState
	ReservationID reservation.ID
}

func describeChanges(changes []client.Change) (described []listedChange) {
	for _, change := range changes {
		described = append(described,
			listedChange{change.Offset, change.Timestamp, change.State, change.Event.ReservationID})
	}
	return described
}

// listChanges runs "packlog tail", and returns the changes that the record's feed would have, and the standard error.
func (f *injector) listChanges(flags ...string) (listed []listedChange, warnings string, err error) {
	arguments := append([]string{"tail", "--config", f.getPath("cluster.toml")}, flags...)
	if f.load.isEventLog {
		arguments = append(arguments, "--encoding", "base64")
	}
	var errorOutput strings.Builder
	command := exec.CommandContext(f.ctx, f.binaryPath, arguments...)
	command.Stderr = &errorOutput
	output, err := command.Output()
	for text := range bytes.Lines(output) {
		var line struct {
			listedChange
			ReservationID reservation.ID `json:"reservation_id"`
			Show          uint32
			Time          time.Time
			Base64        []byte
		}
		if decodeError := json.Unmarshal(text, &line); decodeError != nil {
			f.setError(decodeError)
			return nil, "", errors.Join(err, decodeError)
		}
		if len(line.Base64) == reservation.EventSize {
			event := decodeLogEvent((*eventlog.Event)(line.Base64))
			line.Show, line.ReservationID = event.Show, event.ReservationID
		} else if line.State == 0 {
			continue
		}
		if line.Show == f.load.show || line.Show == f.load.getVenueShow() {
			listed = append(listed, listedChange{line.Offset, line.Time.UnixNano(), line.State, line.ReservationID})
		}
	}
	return listed, errorOutput.String(), err
}

// listing is the output of "packlog tail --archive" for the changes in [From, Next).
type listing struct {
	From, Next client.Offset
	Changes    []listedChange
}

var continuationPattern = regexp.MustCompile(`the log continues with --from ([0-9a-f]+-\d+-\d+)`)

// listArchive reads the retained changes of the present history, up to its last complete op. It continues after each
// fork as the command says.
func (f *injector) listArchive(history *record) {
	listed := listing{From: history.RetainedStart, Next: client.Offset{Op: history.FeedEnd.Op}}
	flags := []string{"--archive", f.getPath("archive"), "--to-op", history.getLastCompleteOffset().String()}
	startFlags := []string{"--from", "oldest"}
	if listed.From != (client.Offset{}) {
		startFlags = []string{"--from", listed.From.String()}
	}
	for forkCount := 0; ; forkCount++ {
		changes, warnings, err := f.listChanges(slices.Concat(flags, startFlags)...)
		listed.Changes = append(listed.Changes, changes...)
		if match := continuationPattern.FindStringSubmatch(warnings); match != nil && forkCount < len(history.Forks) {
			startFlags = []string{"--from", match[1]}
			continue
		}
		if err != nil {
			f.setError(fmt.Errorf("packlog tail %q: %w: %s", slices.Concat(flags, startFlags), err, warnings))
		}
		history.Listings = append(history.Listings, listed)
		return
	}
}

// verifyListings ignores the history of each offset, because an inherited op after a fork has two.
func (c *checker) verifyListings() {
	for _, listed := range c.Listings {
		expected := describeChanges(c.Feed[c.findFeedIndex(listed.From):c.findFeedIndex(listed.Next)])
		if !slices.EqualFunc(listed.Changes, expected, func(actual, expected listedChange) bool {
			actual.Offset.Cluster = expected.Offset.Cluster
			return actual == expected
		}) {
			c.addViolation(checkArchive, "the %d archived changes from %s to %s differ from the %d of the feed",
				len(listed.Changes), listed.From, listed.Next, len(expected))
		}
	}
}
