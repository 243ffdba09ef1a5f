package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/archive"
	"github.com/palomar-seats/packlog/internal/archive/backup"
	"github.com/palomar-seats/packlog/internal/execution/executor"
	"github.com/palomar-seats/packlog/internal/execution/replay"
	"github.com/palomar-seats/packlog/internal/node/commands"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/server"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/logclient"
)

// archiveFlags are those of tail --archive.
type archiveFlags struct {
	archiveDirectories []string
	stop, expectedEnd  backup.ExpectedEnd
	trustsClusterFile  bool
	// requiresFirstOp is set until a read from logclient.StartFirst has begun at op 1.
	requiresFirstOp bool
}

func (f *archiveFlags) addArchiveFlags(command *cobra.Command) {
	command.Flags().StringArrayVar(&f.archiveDirectories, "archive", nil,
		"read the log from this archive `directory` instead of a running cluster; repeatable")
	commands.AddStopFlag(command, &f.stop,
		"last op to read from the archive: the `offset` of one of its changes, or an op of the history of --from")
	commands.AddExpectedEndFlag(command, &f.expectedEnd)
	command.Flags().BoolVar(&f.trustsClusterFile, "trust-cluster-file", false,
		"confirm that an archive of version 0.3 has the application and the limits of the cluster file")
	command.MarkFlagsMutuallyExclusive("to-op", "expect-through")
	for _, name := range []string{"follow", "consumer", "forget", "admin-addresses"} {
		command.MarkFlagsMutuallyExclusive("archive", name)
	}
}

// printArchivedChanges prints the changes of an archived log, starting at from unless that is zero.
func (f *tailFlags) printArchivedChanges(command *cobra.Command, from logclient.Offset) error {
	cluster, err := f.LoadCluster()
	stopErr := f.stop.CheckStopIsUnambiguous(from != logclient.Offset{})
	if err = cmp.Or(f.expectedEnd.CheckIsUnambiguous(wire.HistoryID{}), stopErr, err); err != nil {
		return err
	}
	application, err := server.FindApplication(newApplications(), cluster.Application.String())
	if err = cmp.Or(err, f.checkFormatFlags(cluster.Application.String())); err != nil {
		return err
	}
	histories, err := archive.ListHistories(f.archiveDirectories)
	if err != nil {
		return err
	}
	selected, err := selectArchivedHistories(command.Context(), histories, from, cluster.ClusterID,
		application.KeepsDataInLog)
	if len(histories) > 0 && histories[0].Listing.GetReadError() != nil {
		return histories[0].Listing.GetReadError()
	}
	if err != nil {
		return fmt.Errorf("%q %w", f.archiveDirectories, err)
	}
	if err := f.checkClusterFile(cluster, selected); err != nil {
		return err
	}
	var last backup.ChainLink
	var points []backup.RestorePoint
	for index, link := range selected {
		if index > 0 && f.stop.Op > 0 && f.stop.Op < cmp.Or(link.FirstOp, link.Files[0].FirstOp-1) {
			break
		}
		last, from.Op = link, link.FirstOp
		points, err = backup.FindRestorePoints(command.Context(), link.History)
		if readErr := link.Listing.GetReadError(); readErr != nil {
			return readErr
		} else if err != nil && f.stop.Op == 0 {
			return fmt.Errorf("%w; pass the offset of the last op to read as --to-op", err)
		}
		for index, point := range points {
			if from.Op > point.LastOp { // The offset is among the inherited ops, so they keep its history.
				points[index].LastOp = point.CommonOp
			}
		}
		if err := f.printHistory(command, application, cluster.Limits, link.History, from, points); err != nil {
			return err
		}
	}
	last.History = last.AddRelatedFiles(command.Context())
	err = f.checkEnd(command, last, points)
	return cmp.Or(last.Listing.GetReadError(), err)
}

// checkEnd takes the last printed history and its points. Its ops after such a point do not count, because the history
// that continues the log has other events with those op numbers and times.
func (f *archiveFlags) checkEnd(command *cobra.Command, last backup.ChainLink, points []backup.RestorePoint) error {
	expectedEnd := cmp.Or(f.expectedEnd, f.stop)
	endErr := backup.CheckExpectedEnd(last.History, expectedEnd)
	for _, point := range points {
		message := fmt.Sprintf("a restore or a forced quorum ended history %s at op %d; %s", last.ID, point.LastOp,
			describeContinuation(command.Context(), point))
		if point.LastOp < last.FirstOp { // The read is of the discarded ops, if there are any.
			if endErr != nil {
				endErr = fmt.Errorf("%w\nto read the later history instead, discard any change after op %d: %s", endErr,
					point.LastOp, message)
			}
		} else if backup.CheckEndAt(last.History, point.LastOp, expectedEnd) != nil {
			return errors.New(message)
		} else if f.stop.Op == 0 {
			command.PrintErrln("warning:", message)
		}
	}
	if expectedEnd.IsZero() {
		return fmt.Errorf("the log may continue elsewhere, since %w", backup.ErrNoExpectedEnd)
	}
	return endErr
}

// checkClusterFile takes a chain of histories, which cannot change the application or the limits.
func (f *archiveFlags) checkClusterFile(cluster *config.Cluster, histories []backup.ChainLink) error {
	isConfirmed := f.trustsClusterFile
	for _, history := range histories {
		isRecorded, err := history.CheckConfiguration(cluster.ComputeConfigurationHash())
		if err != nil {
			return err
		}
		isConfirmed = isConfirmed || isRecorded
	}
	if !isConfirmed {
		return errors.New("an archive of version 0.3 or earlier names neither its application nor its [limits], and " +
			"others would give wrong events; pass --trust-cluster-file if the cluster file has those of the " +
			"archived cluster")
	}
	return nil
}

func (f *tailFlags) printHistory(
	command *cobra.Command, application *packlog.Application, limits config.Limits, history *archive.History,
	from logclient.Offset, points []backup.RestorePoint,
) error {
	var lastState *replay.State
	newState := func() (_ *replay.State, err error) {
		lastState, err = replay.NewState(application, limits)
		return lastState, err
	}
	writer := bufio.NewWriterSize(command.OutOrStdout(), pipeSize)
	appendOp := f.selectOpFormat(application.Name, func() *replay.State { return lastState })
	ancestry := history.ReadAncestry(command.Context())
	printOp := func(header *wire.PrepareHeader, changes executor.Changes) error {
		if err := f.checkStart(ancestry, header.Op); err != nil {
			return err
		}
		isInherited := false // The next history prints such an op.
		for _, point := range points {
			if from.Op > point.LastOp || header.Op <= point.LastOp {
				continue
			} else if isInherited = true; header.Op > point.CommonOp && len(changes.Records) > 0 {
				return newDiscardError(command.Context(), history, point)
			}
		}
		if isInherited {
			return nil
		}
		offset := getArchiveOffset(ancestry, header.Op)
		if header.Op == from.Op {
			offset.Index = from.Index
		}
		_, err := writer.Write(appendOp(writer.AvailableBuffer(), offset, header.GetCalendarTime(), changes))
		return err
	}
	err := backup.ReadChanges(command.Context(), history, newState, from.Op, f.stop.Op, printOp)
	if err == nil { // No op may have followed the checkpoint.
		err = f.checkStart(ancestry, lastState.Head.Op+1)
	}
	return errors.Join(err, writer.Flush())
}

// checkStart takes the next op to print.
func (f *archiveFlags) checkStart(ancestry archive.Ancestry, op uint64) error {
	if f.requiresFirstOp && op > 1 {
		return fmt.Errorf("the changes before offset %s are %w in these stores; to start there, pass --from oldest",
			getArchiveOffset(ancestry, op), storage.ErrNotRetained)
	}
	f.requiresFirstOp = false
	return nil
}

func getArchiveOffset(ancestry archive.Ancestry, op uint64) logclient.Offset {
	id := ancestry.FindHistoryID(op)
	return logclient.Offset{Cluster: [4]byte(id[:]), Op: op}
}

// selectArchivedHistories returns the history of from or, if from is zero, the only chain of histories. That chain
// must not continue beyond the cluster with clusterID, because a restore of it may be a rehearsal.
func selectArchivedHistories(
	ctx context.Context, histories []*archive.History, from logclient.Offset, clusterID wire.ClusterID,
	continuesAfterRestore bool,
) ([]backup.ChainLink, error) {
	if from == (logclient.Offset{}) {
		chain := backup.FindHistoryChain(ctx, histories)
		isRestore := func(link backup.ChainLink) bool { return link.FirstOp == 0 }
		if len(chain) > 0 && (continuesAfterRestore || !slices.ContainsFunc(chain[1:], isRestore)) &&
			!backup.IsRestoreOfCluster(chain[len(chain)-1].History, clusterID) {
			return chain, nil
		}
	}
	var starts []logclient.Offset
	for _, history := range histories {
		start := logclient.Offset{Cluster: [4]byte(history.ID[:]), Op: history.Files[0].FirstOp}
		if start.Cluster == from.Cluster {
			return []backup.ChainLink{{History: history, FirstOp: from.Op}}, nil
		}
		starts = append(starts, start)
	}
	for _, history := range histories { // Only its successor may have the ops of the offset's history.
		if from.Op > 0 && getArchiveOffset(history.ReadAncestry(ctx), from.Op).Cluster == from.Cluster {
			return []backup.ChainLink{{History: history, FirstOp: from.Op}}, nil
		}
	}
	return nil, fmt.Errorf("has %d histories, which start at %v; expected one, or --from with an offset of one",
		len(starts), starts)
}

// describeContinuation names the next offset that the archives have, and the ops that it skips.
func describeContinuation(ctx context.Context, point backup.RestorePoint) (text string) {
	op, firstOp := max(point.LastOp+1, point.History.Files[0].FirstOp), point.LastOp+2 // The restore has an op.
	if point.IsFork {
		op, firstOp = max(point.LastOp, point.History.FindPrunedOp())+1, point.LastOp+1
	}
	if op > firstOp {
		text = fmt.Sprintf("the events of ops %d to %d are pruned or missing, and ", firstOp, op-1)
	}
	return fmt.Sprint(text, "the log continues with --from ", getArchiveOffset(point.History.ReadAncestry(ctx), op))
}

func newDiscardError(ctx context.Context, history *archive.History, point backup.RestorePoint) error {
	return fmt.Errorf("a restore or a forced quorum discarded the events after op %d; %s, and the discarded "+
		"events start at --from %s", point.CommonOp, describeContinuation(ctx, point),
		getArchiveOffset(history.ReadAncestry(ctx), point.CommonOp+1))
}
