package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/palomar-seats/packlog/eventlog"
	"github.com/palomar-seats/packlog/eventlog/eventlogapp"
	"github.com/palomar-seats/packlog/internal/execution/executor"
	"github.com/palomar-seats/packlog/internal/execution/replay"
	"github.com/palomar-seats/packlog/internal/platform/sliceview"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/backup"
	"github.com/palomar-seats/packlog/logclient"
)

// printArchivedEvents prints an event log from its archive, starting at from unless that is zero.
func (f *tailFlags) printArchivedEvents(ctx context.Context, from logclient.Offset, output io.Writer) error {
	cluster, err := f.LoadCluster()
	if err != nil {
		return err
	}
	if cluster.Application != eventlog.ApplicationName {
		return fmt.Errorf("--archive needs an event log, but the cluster file is for %q", cluster.Application)
	}
	histories, err := backup.ListHistories(f.archiveDirectories)
	if err != nil {
		return err
	}
	history, err := selectArchivedHistory(histories, from)
	if err != nil {
		return fmt.Errorf("%q %w", f.archiveDirectories, err)
	}
	if err := history.CheckCluster(ctx, cluster, eventlogapp.NewApplication(), from.Op); err != nil {
		return err
	}
	newState := func() (*replay.State, error) { return replay.NewState(eventlogapp.NewApplication(), cluster.Limits) }
	discardErrors := findDiscardedOps(history, histories, from)
	writer, appendBatch := bufio.NewWriterSize(output, pipeSize), selectEventFormat(f.encoding)
	var batch logclient.ChangeBatch[eventlog.Entry]
	var discardErr error
	printOp := func(header *wire.PrepareHeader, changes executor.Changes) error {
		if discardErr = cmp.Or(discardErr, discardErrors[header.Op]); discardErr != nil && len(changes.Records) > 0 {
			return discardErr
		}
		for _, other := range histories {
			if other.IsRestoredTo(*header) {
				discardErrors[header.Op+1] = newDiscardError(history, other, header.Op)
			}
		}
		batch.Changes = appendEntries(batch.Changes[:0], history.ID, header, changes)
		if header.Op == from.Op {
			batch.Changes = batch.Changes[min(int(from.Index), len(batch.Changes)):]
		}
		_, err := writer.Write(appendBatch(writer.AvailableBuffer(), batch))
		return err
	}
	return errors.Join(history.ReadChanges(ctx, newState, from.Op, printOp), writer.Flush())
}

func getArchiveOffset(history *backup.ArchivedHistory, op uint64) logclient.Offset {
	return logclient.Offset{Cluster: [4]byte(history.ID[:]), Op: op}
}

// selectArchivedHistory returns the history of from or, if from is zero, the only history.
func selectArchivedHistory(
	histories []*backup.ArchivedHistory, from logclient.Offset,
) (*backup.ArchivedHistory, error) {
	var starts []logclient.Offset
	for _, history := range histories {
		start := getArchiveOffset(history, history.Files[0].FirstOp)
		if start.Cluster == from.Cluster || from == (logclient.Offset{}) && len(histories) == 1 {
			return history, nil
		}
		starts = append(starts, start)
	}
	return nil, fmt.Errorf("has %d histories, which start at %v; expected one, or --from with an offset of one",
		len(starts), starts)
}

// findDiscardedOps returns an error for each op after from that is the first which a restore of history has omitted.
func findDiscardedOps(
	history *backup.ArchivedHistory, histories []*backup.ArchivedHistory, from logclient.Offset,
) map[uint64]error {
	discardErrors := map[uint64]error{}
	for _, other := range histories {
		if op, isRestored := other.FindRestoredOp(history); isRestored && op >= from.Op {
			discardErrors[op+1] = newDiscardError(history, other, op)
		}
	}
	return discardErrors
}

func newDiscardError(history, restored *backup.ArchivedHistory, restoredOp uint64) error {
	return fmt.Errorf("a restore discarded the events after op %d; the restored log continues with --from %s, and "+
		"the discarded events start at --from %s",
		restoredOp, getArchiveOffset(restored, restored.Files[0].FirstOp), getArchiveOffset(history, restoredOp+1))
}

func appendEntries(
	entries []eventlog.Entry, historyID wire.HistoryID, header *wire.PrepareHeader, changes executor.Changes,
) []eventlog.Entry {
	results := sliceview.Convert[logclient.Result](changes.Results)
	for index, event := range sliceview.Convert[eventlog.Event](changes.Records) {
		entry := eventlog.Entry{Timestamp: header.GetCalendarTime(), Event: event}
		entry.Offset = logclient.Offset{Cluster: [4]byte(historyID[:]), Op: header.Op, Index: uint32(index)}
		entry.Sequence = eventlog.DecodeResult(&results[index]).Sequence
		entries = append(entries, entry)
	}
	return entries
}
