package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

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
	files, err := listArchivedHistory(f.archiveDirectories, from)
	if err != nil {
		return err
	}
	state, err := replay.NewState(eventlogapp.NewApplication(), cluster.Limits)
	if err != nil {
		return err
	}
	defer state.Close()
	writer, appendBatch := bufio.NewWriterSize(output, pipeSize), selectEventFormat(f.encoding)
	var batch logclient.ChangeBatch[eventlog.Entry]
	printOp := func(header *wire.PrepareHeader, changes executor.Changes) error {
		batch.Changes = appendEntries(batch.Changes[:0], files[0].HistoryID, header, changes)
		if header.Op == from.Op {
			batch.Changes = batch.Changes[min(int(from.Index), len(batch.Changes)):]
		}
		_, err := writer.Write(appendBatch(writer.AvailableBuffer(), batch))
		return err
	}
	return errors.Join(backup.ReadArchivedChanges(ctx, state, files, from.Op, printOp), writer.Flush())
}

// listArchivedHistory returns the files of the history of from or, if from is zero, of the only history.
func listArchivedHistory(directories []string, from logclient.Offset) ([]backup.ArchiveFile, error) {
	files, err := backup.ListArchives(directories)
	if err != nil {
		return nil, err
	}
	var starts []logclient.Offset
	for _, file := range files {
		start := logclient.Offset{Cluster: [4]byte(file.HistoryID[:]), Op: file.FirstOp}
		if !slices.ContainsFunc(starts, func(other logclient.Offset) bool { return other.Cluster == start.Cluster }) {
			starts = append(starts, start)
		}
	}
	if from == (logclient.Offset{}) && len(starts) == 1 {
		return files, nil
	}
	files = slices.DeleteFunc(files, func(file backup.ArchiveFile) bool {
		return [4]byte(file.HistoryID[:]) != from.Cluster
	})
	if len(files) == 0 {
		return nil, fmt.Errorf("%q has %d histories, which start at %v; expected one, or --from with an offset of one",
			directories, len(starts), starts)
	}
	return files, nil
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
