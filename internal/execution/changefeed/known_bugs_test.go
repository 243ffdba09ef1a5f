package changefeed

import (
	"errors"
	"fmt"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
)

// requireNilOrErrorIs fails the test for any error but allowedErr, so that it is not taken for the known bug.
func requireNilOrErrorIs(t *testing.T, err, allowedErr error) {
	t.Helper()
	if err != nil && !errors.Is(err, allowedErr) {
		t.Fatalf("error is %v, expected nil or %v", err, allowedErr)
	}
}

func TestKnownBugTwoCredentialsUseUpTheStreams(t *testing.T) {
	f := newFixture(t, 1, 1<<30)
	f.commitPrepares(5)
	openCursor := func(credentialName string) error {
		cursor, err := f.feed.OpenCursor("1", credentialName)
		if err == nil {
			t.Cleanup(cursor.Close)
		}
		return err
	}
	for range maxStreamCount {
		requireNilOrErrorIs(t, openCursor("first"), ErrBusy)
		requireNilOrErrorIs(t, openCursor("second"), ErrBusy)
	}
	violation := openCursor("third")
	requireNilOrErrorIs(t, violation, ErrBusy)
	knownbug.ExpectFailure(t, violation)
}

func TestKnownBugFourCredentialsUseUpTheConsumerNames(t *testing.T) {
	f := newFixture(t, 1, 1<<30)
	for _, credentialName := range []string{"first", "second", "third", "fourth"} {
		for index := range changestream.MaxConsumerCount {
			err := f.feed.ReportConsumer(credentialName, fmt.Sprint(credentialName, "-", index), 1)
			requireNilOrErrorIs(t, err, ErrBusy)
		}
	}
	violation := f.feed.ReportConsumer("fifth", "fifth-0", 1)
	requireNilOrErrorIs(t, violation, ErrBusy)
	knownbug.ExpectFailure(t, violation)
}
