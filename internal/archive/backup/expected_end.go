package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/palomar-seats/packlog/internal/archive"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/logclient"
)

// An old copy of an archive, or one that the cluster has left, looks like a complete one. So only the operator can say
// where the log must end. No error names the archive's own end, because a value that is copied from it checks nothing.

// ErrNoExpectedEnd is the refusal of an archive for which the operator has given neither an ExpectedEnd nor a
// StopPoint.
var ErrNoExpectedEnd = errors.New("an archive cannot show that it is complete: pass --expect-through with the last " +
	"offset, op or time that the cluster is known to have served, from a consumer or your monitoring")

// ExpectedEnd is an op or a time that a log must reach. The zero value expects nothing.
type ExpectedEnd struct {
	Op   uint64
	Time time.Time
	// HistoryPrefix is that of an offset with Op, or zero. An op alone may also be one of an abandoned history.
	HistoryPrefix [4]byte
}

// IsZero reports whether e expects nothing.
func (e ExpectedEnd) IsZero() bool { return e.Op == 0 && e.Time.IsZero() }

// ParseExpectedEnd parses a positive op, an offset, or a time in RFC 3339.
func ParseExpectedEnd(text string) (ExpectedEnd, error) {
	if op, err := strconv.ParseUint(text, 10, 64); err == nil && op > 0 {
		return ExpectedEnd{Op: op}, nil
	}
	if parsed, err := time.Parse(time.RFC3339Nano, text); err == nil && !parsed.IsZero() {
		return ExpectedEnd{Time: parsed}, nil
	}
	if offset, err := logclient.ParseOffset(text); err == nil && offset.Op > 0 {
		return ExpectedEnd{Op: offset.Op, HistoryPrefix: offset.Cluster}, nil
	}
	return ExpectedEnd{}, errors.New("expected an op of at least 1, an offset such as 5f3a9c01-1042-7, or a time " +
		"such as 2027-01-06T09:30:00Z")
}

// CheckIsUnambiguous fails if e is an op, and neither it nor selectedID names its history. A restore or a fork gives
// the numbers of abandoned ops to new ones, of which an older copy of the archive has no trace. Each log keeps op 1.
func (e ExpectedEnd) CheckIsUnambiguous(selectedID wire.HistoryID) error {
	if !e.isAmbiguous() || !selectedID.IsZero() {
		return nil
	}
	return fmt.Errorf("--expect-through %[1]d names no history, so an op that a restore or a fork has abandoned could "+
		"satisfy it; pass a time, or the offset HISTORY-%[1]d-0 with the first 8 digits of the last history ID", e.Op)
}

func (e ExpectedEnd) isAmbiguous() bool { return e.Op > 1 && e.HistoryPrefix == [4]byte{} }

// CheckStopIsUnambiguous is CheckIsUnambiguous for the value of --to-op. selectsHistory says that another flag names
// the history.
func (e ExpectedEnd) CheckStopIsUnambiguous(selectsHistory bool) error {
	if !e.isAmbiguous() || selectsHistory {
		return nil
	}
	return fmt.Errorf("--to-op %[1]d names no history, so it could select an op that a restore or a fork has "+
		"abandoned; pass an offset that 'packlog tail' has shown, or HISTORY-%[1]d-0 with the first 8 digits of the "+
		"ID of that op's history", e.Op)
}

// checkHistory fails if e is an offset that is neither of the history id nor among the kept ops of ended.
func (e ExpectedEnd) checkHistory(id wire.HistoryID, ended []catalog.History) error {
	hasOffset := func(history catalog.History) bool {
		return [4]byte(history.ID[:]) == e.HistoryPrefix && e.Op <= history.LastOp
	}
	if e.HistoryPrefix == [4]byte{} || [4]byte(id[:]) == e.HistoryPrefix || slices.ContainsFunc(ended, hasOffset) {
		return nil
	}
	return fmt.Errorf("the log is of history %s, which is not known to have op %d of the expected history %x; add the "+
		"archives of that history or, to accept its loss, pass an earlier end", id, e.Op, e.HistoryPrefix)
}

// checkHead fails unless the log up to head has every op that was logged through e.
func (e ExpectedEnd) checkHead(head wire.PrepareHeader) error {
	const remedy = "add the archives that have the later ops or, to accept their loss, lower " +
		"--expect-through"
	if head.Op < e.Op {
		return fmt.Errorf("the log ends before the expected op %d; %s", e.Op, remedy)
	}
	if headTime := GetLoggedTime(head); headTime.Before(e.Time) {
		return fmt.Errorf("the log ends %s before the expected time %s; %s", describeShortfall(e.Time.Sub(headTime)),
			e.Time.UTC().Format(time.RFC3339Nano), remedy)
	}
	return nil
}

// describeShortfall gives only the magnitude, which distinguishes the archive's normal lag from an old copy.
func describeShortfall(shortfall time.Duration) string {
	switch {
	case shortfall < time.Minute:
		return "less than a minute"
	case shortfall < time.Hour:
		return "between a minute and an hour"
	}
	return "an hour or more"
}

// CheckExpectedEnd fails unless the files of h reach expected.
func CheckExpectedEnd(h *archive.History, expected ExpectedEnd) error {
	return CheckEndAt(h, h.GetLastOp(), expected)
}

// CheckEndAt fails unless the ops of h up to lastOp reach expected.
func CheckEndAt(h *archive.History, lastOp uint64, expected ExpectedEnd) error {
	if expected.IsZero() {
		return nil
	}
	if expected.HistoryPrefix != [4]byte{} {
		if err := expected.checkHistory(h.ID, h.ReadEndedHistories(context.Background())); err != nil {
			return err
		}
	}
	head, exists := h.ReadHeader(lastOp)
	if !exists {
		return fmt.Errorf("%w %d of history %s: no copy is intact", archive.ErrGap, lastOp, h.ID)
	}
	return expected.checkHead(head)
}
