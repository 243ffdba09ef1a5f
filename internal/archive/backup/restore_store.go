package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/palomar-seats/packlog/internal/archive"
	"github.com/palomar-seats/packlog/internal/execution/replay"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
)

// rebuildFromArchive is rebuildFromBackup without a backup: it starts from an archived checkpoint, or from op 1.
func (o *RestoreOptions) rebuildFromArchive(
	ctx context.Context, result *RestoreResult,
) (*replay.State, *archive.History, error) {
	history, err := o.selectArchivedHistory()
	if err != nil {
		return nil, nil, err
	}
	if isRecorded, err := history.CheckConfiguration(o.Cluster.ComputeConfigurationHash()); err != nil {
		return nil, nil, err
	} else if !isRecorded {
		return nil, nil, fmt.Errorf("the last file of history %s is corrupt, or is of version 0.3 or earlier and "+
			"names neither its application nor its [limits]; restore it with a backup", history.ID)
	}
	if readClusterID(history) == o.Cluster.ClusterID {
		return nil, nil, fmt.Errorf("the cluster file has the archive's cluster ID %s; %s", o.Cluster.ClusterID,
			newClusterHint)
	}
	o.HistoryID = history.ID
	if err := o.checkEnd(history, Header{}); err != nil {
		return nil, nil, err
	}
	state, err := o.rebuildCheckedState(ctx, nil, Header{}, history, result)
	return state, history, err
}

// readClusterID returns zero for a history of version 0.4 that has no readable checkpoint.
func readClusterID(history *archive.History) wire.ClusterID {
	var failures []error
	for _, file := range storage.FindBranchEnds(history.Files) {
		origin, err := file.ReadOrigin(file.Store)
		if failures = append(failures, err); err == nil && origin.ClusterID != (wire.ClusterID{}) {
			return origin.ClusterID
		}
	}
	for _, base := range slices.Backward(history.Checkpoints) {
		manifest, err := base.ReadManifest(base.Store)
		if failures = append(failures, err); err == nil {
			return manifest.ClusterID
		}
	}
	for _, err := range failures {
		history.Listing.RecordReadError(err)
	}
	return wire.ClusterID{}
}

// selectArchivedHistory returns the history with HistoryID, or the only one.
func (o *RestoreOptions) selectArchivedHistory() (*archive.History, error) {
	if o.SkipsArchive || len(o.ArchiveDirectories) == 0 && !o.Cluster.HasArchive() {
		return nil, errors.New("a restore needs a backup FILE, or an archive in the cluster file or in --archive")
	}
	histories, err := o.listHistories()
	if err != nil {
		return nil, err
	}
	if history := archive.FindHistory(histories, o.HistoryID); history != nil {
		return history, nil
	}
	getEndTime := func(history *archive.History) int64 {
		last, _ := history.ReadHeader(history.GetLastOp())
		return last.GetCalendarTime()
	}
	slices.SortStableFunc(histories, func(a, b *archive.History) int {
		return cmp.Compare(getEndTime(b), getEndTime(a))
	})
	switch {
	case len(histories) == 0:
		return nil, fmt.Errorf("%q has no archive file", slices.Concat(o.ArchiveDirectories,
			o.Cluster.GetArchiveRoots()))
	case !o.HistoryID.IsZero():
		return nil, fmt.Errorf("no archive has a file of history %s%s", o.HistoryID, describeAlternatives(histories))
	case len(histories) > 1:
		return nil, fmt.Errorf("%w; the one with the latest op comes first%s", errNoHistoryID,
			describeAlternatives(histories))
	}
	return histories[0], nil
}
