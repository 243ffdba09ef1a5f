package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"time"

	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/node/config"
)

var errStale = errors.New("no primary with a majority answers, so a backup could lack acknowledged requests; " +
	"--allow-stale saves one anyway")

// DownloadOptions configures Download.
type DownloadOptions struct {
	Admin        *admin.Client
	ReplicaCount int
	// ReplicaIndexes lists the replicas that may serve the backup; empty allows all.
	ReplicaIndexes []int
	Path           string
	// BytesPerSecond limits the rate; 0 is unlimited.
	BytesPerSecond int64
	// AllowsStale permits a backup while no primary has a majority. It is off by default because such
	// a backup may lack acknowledged requests; turn it on to save what a failed cluster still has
	// (journal/checks/103-release-review.md).
	AllowsStale bool
}

// DownloadResult describes a saved backup.
type DownloadResult struct {
	*Summary
	ReplicaIndex int
	// IsCurrent reports that a primary with a majority existed, so the backup
	// includes every request that was acknowledged before Download began.
	IsCurrent bool
}

// Download saves a backup of a running cluster. It prefers the backup replica
// with the longest committed log, and tries the others if that one fails.
func Download(ctx context.Context, options DownloadOptions) (*DownloadResult, error) {
	if err := checkNewPath(options.Path); err != nil {
		return nil, err
	}
	for _, index := range options.ReplicaIndexes {
		if err := checkReplicaIndex(index, options.ReplicaCount); err != nil {
			return nil, err
		}
	}
	plan, err := options.planCurrentBackup(ctx)
	result := &DownloadResult{IsCurrent: err == nil}
	if err != nil {
		if !options.AllowsStale {
			return nil, errors.Join(errStale, err)
		}
		if plan, err = options.planStaleBackup(ctx); err != nil {
			return nil, err
		}
	}
	var failures []error
	for _, source := range options.rankSources(plan.sources) {
		result.Summary, err = options.downloadFrom(ctx, source.Node.Index, plan)
		if err == nil {
			result.ReplicaIndex = source.Node.Index
			if result.IsCurrent {
				options.waitForArchives(ctx, plan.sources, result.LastOp)
			}
			return result, nil
		}
		if failures = append(failures, err); errors.Is(err, fs.ErrExist) {
			return nil, err
		}
	}
	if len(failures) == 0 {
		return nil, fmt.Errorf("none of replicas %v answers as a verified replica of the serving history %s",
			options.ReplicaIndexes, plan.historyID)
	}
	return nil, fmt.Errorf("no replica delivered a backup: %w", errors.Join(failures...))
}

// waitForArchives gives each working archive archiveTimeout to reach lastOp, so that verify and prune-archive can
// follow at once. The backup is valid without them.
func (o *DownloadOptions) waitForArchives(ctx context.Context, replicas []*admin.NodeStatus, lastOp uint64) {
	ctx, cancel := context.WithTimeout(ctx, archiveTimeout)
	defer cancel()
	isPending := func(id config.NodeID) bool {
		node, err := o.Admin.GetStatus(ctx, id)
		if err != nil {
			return false
		}
		status := node.Replica
		hasArchive := status.ArchivedOp > 0 || status.ArchiveLagSeconds > 0
		return hasArchive && status.ArchivedOp < lastOp && status.ArchiveError == ""
	}
	for _, replica := range replicas {
		for isPending(replica.Node) {
			time.Sleep(archivePollInterval)
		}
	}
}

func (o *DownloadOptions) downloadFrom(ctx context.Context, replicaIndex int, plan *downloadPlan) (*Summary, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	// A paused or unreachable replica would otherwise block the download for ever.
	watchdog := time.AfterFunc(stallTimeout, func() { cancel(fmt.Errorf("no data arrived for %v", stallTimeout)) })
	defer watchdog.Stop()
	id := config.NewReplicaID(replicaIndex)
	path := fmt.Sprintf("%s?%s=%d", Path, MinOpParameter, plan.minOp)
	if !o.AllowsStale {
		path += "&confirmed" // Version 0.4 also stores checkpoints without a majority's hash, and then refuses.
	}
	body, err := o.Admin.OpenStream(ctx, id, http.MethodGet, path)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	input, prefix := watchedReader{body, watchdog}, &bytes.Buffer{}
	header, err := ReadHeader(io.TeeReader(input, prefix))
	if err == nil {
		err = plan.checkHeader(header)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", id, err)
	}
	summary, err := Save(io.MultiReader(prefix, input), o.Path, o.BytesPerSecond)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", id, err)
	}
	return summary, nil
}

const stallTimeout = catchUpTimeout + archiveTimeout + 7*time.Second

// watchedReader restarts a timer at each read.
type watchedReader struct {
	input    io.Reader
	watchdog *time.Timer
}

func (r watchedReader) Read(buffer []byte) (int, error) {
	r.watchdog.Reset(stallTimeout)
	return r.input.Read(buffer)
}

func checkReplicaIndex(index, replicaCount int) error {
	if index < 0 || index >= replicaCount {
		return fmt.Errorf("replica index %d is outside 0 to %d", index, replicaCount-1)
	}
	return nil
}
