package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"

	"github.com/palomar-seats/packlog/internal/archive"
	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
	"github.com/palomar-seats/packlog/internal/storage/storeurl"
)

// findArchive returns the archive of the history to restore, which has no files if the backup suffices. It fails if
// the restore could omit an op before the stop point.
func (o *RestoreOptions) findArchive(header Header) (*archive.History, error) {
	historyID := cmp.Or(o.HistoryID, header.HistoryID)
	if o.SkipsArchive {
		return &archive.History{ID: header.HistoryID}, nil
	}
	for _, directory := range o.ArchiveDirectories {
		histories, err := archive.ListHistories([]string{directory})
		if err != nil {
			return nil, err
		}
		// The origin of historyID may need the ops of the backup's history.
		if archive.FindHistory(histories, historyID) != nil || archive.FindHistory(histories, header.HistoryID) != nil {
			continue
		}
		other := otherArchive{histories, fmt.Errorf("%s has no archive file of history %s%s", directory, historyID,
			describeAlternatives(histories))}
		if !o.Application.KeepsDataInLog || len(histories) == 0 {
			return nil, other.err
		}
		o.otherArchives = append(o.otherArchives, other)
	}
	configured := o.Cluster.GetArchiveRoots()
	histories, err := o.listHistories()
	if err != nil {
		return nil, err
	}
	history := cmp.Or(archive.FindHistory(histories, historyID), &archive.History{ID: historyID})
	if len(histories) > 0 {
		history.Listing = histories[0].Listing
	}
	const hint = "name its archive with --archive, or pass --no-archive to omit every op after the backup"
	switch hasFiles := len(history.Files) > 0; {
	case historyID != header.HistoryID && !hasFiles:
		return nil, fmt.Errorf("no archive has a file of history %s%s", historyID, describeAlternatives(histories))
	case historyID != header.HistoryID:
		backupHash := header.Limits.ComputeHash() + header.Application.ComputeHash()
		_, err := history.CheckConfiguration(backupHash, o.Cluster.ComputeConfigurationHash())
		return history, cmp.Or(err, o.checkEnd(history, header))
	case o.LastOp != 0 && o.LastOp <= header.LastOp &&
		(!o.Application.KeepsDataInLog || history.GetLastOp() >= o.LastOp):
		// The backup has the state at that op, but only the archive has the earlier log.
		return history, o.checkEnd(history, header)
	case hasFiles && history.GetLastOp() >= header.LastOp:
		return history, o.checkEnd(history, header)
	case hasFiles:
		return nil, fmt.Errorf("%w; %s", newOutdatedArchiveError(header), hint)
	case len(configured) > 0:
		return nil, fmt.Errorf("%s has no archive file of history %s; %s%s",
			strings.Join(configured, " or "), historyID, hint, describeAlternatives(histories))
	case header.HasArchive:
		return nil, fmt.Errorf("cluster %s archived its log; %s", header.ClusterID, hint)
	case header.FormatVersion == minFormatVersion:
		return nil, fmt.Errorf("this backup does not say whether cluster %s archived its log; %s",
			header.ClusterID, hint)
	}
	return history, nil
}

// listHistories reads ArchiveDirectories, and the stores of the cluster file that exist.
func (o *RestoreOptions) listHistories() (_ []*archive.History, err error) {
	configured := slices.DeleteFunc(o.Cluster.GetArchiveRoots(), isStoreMissing)
	o.listedHistories, err = archive.ListHistories(slices.Concat(o.ArchiveDirectories, configured))
	return slices.Clone(o.listedHistories), err
}

// isStoreMissing is false for a store that is unavailable.
func isStoreMissing(url string) bool {
	var err error
	if storeurl.IsRemote(url) {
		_, err = objectstore.Open(url).ListObjects()
	} else {
		_, err = os.Lstat(url)
	}
	return errors.Is(err, fs.ErrNotExist)
}

// otherArchive is one of ArchiveDirectories that has only other histories than the one to restore.
type otherArchive struct {
	histories []*archive.History
	// err applies unless the restored log continues one of them.
	err error
}

// checkOtherArchives fails if one of them has no events of lineage. histories are those of all directories.
func (o *RestoreOptions) checkOtherArchives(lineage changestream.Lineage, histories []*archive.History) error {
	var needed []*archive.History
	for _, earlier := range extendLineage(lineage, histories) {
		needed = append(needed, archive.FindHistoryWithPredecessors(histories, earlier.ID)...)
	}
	isNeeded := func(history *archive.History) bool { return archive.FindHistory(needed, history.ID) != nil }
	for _, other := range o.otherArchives {
		if !slices.ContainsFunc(other.histories, isNeeded) {
			return other.err
		}
	}
	return nil
}

func newOutdatedArchiveError(header Header) error {
	return fmt.Errorf("the archive ends before the backup's op %d, so it is an old copy or had failed", header.LastOp)
}

func describeAlternatives(histories []*archive.History) (text string) {
	for _, history := range histories {
		text += "\nthe archive has " + describeForRestore(history)
	}
	return text
}

// checkEnd fails unless the options select one last op in history, which reaches the end that they expect.
func (o *RestoreOptions) checkEnd(history *archive.History, header Header) error {
	if o.HistoryID.IsZero() {
		if err := checkIsUnambiguous(history, header.LastOp, o.StopPoint); err != nil {
			return err
		}
	}
	if o.StopPoint != (StopPoint{}) {
		return nil // The replay must reach it.
	}
	// In release 0.3, a history kept its ID when the loss of a majority of the disks rolled its log back.
	if err := history.FindFork(context.Background(), history.GetLastOp()).Err; err != nil {
		return err
	}
	if o.ExpectedEnd.IsZero() {
		return ErrNoExpectedEnd
	}
	return CheckExpectedEnd(history, o.ExpectedEnd)
}
