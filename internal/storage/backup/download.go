package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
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
	// (journal/103-release-review.md).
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
	primaryIndex, primaryErr := options.Admin.FindPrimaryAfterViewChange(ctx)
	result := &DownloadResult{}
	type candidate struct {
		index, primaryRank int
		commitOp           uint64
	}
	var candidates []candidate
	var failures []error
	var minOp uint64
	for index := range options.ReplicaCount {
		status, err := options.Admin.GetStatus(ctx, config.NewReplicaID(index))
		if err != nil {
			failures = append(failures, err)
			continue
		}
		next := candidate{index: index, commitOp: status.Replica.CommitOp}
		if primaryErr == nil && index == primaryIndex {
			next.primaryRank, result.IsCurrent = 1, true
		}
		if len(options.ReplicaIndexes) == 0 || slices.Contains(options.ReplicaIndexes, index) {
			candidates = append(candidates, next)
		}
		minOp = max(minOp, next.commitOp)
	}
	if !result.IsCurrent {
		if !options.AllowsStale {
			return nil, errors.Join(append([]error{errStale}, failures...)...)
		}
		minOp = 0 // Without a primary, no replica catches up.
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int {
		return cmp.Or(cmp.Compare(a.primaryRank, b.primaryRank), cmp.Compare(b.commitOp, a.commitOp))
	})
	for _, next := range candidates {
		var err error
		if result.Summary, err = options.downloadFrom(ctx, next.index, minOp); err == nil {
			result.ReplicaIndex = next.index
			return result, nil
		}
		failures = append(failures, err)
	}
	return nil, fmt.Errorf("no replica delivered a backup: %w", errors.Join(failures...))
}

func (o *DownloadOptions) downloadFrom(ctx context.Context, replicaIndex int, minOp uint64) (*Summary, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	// A paused or unreachable replica would otherwise block the download for ever.
	watchdog := time.AfterFunc(stallTimeout, func() { cancel(fmt.Errorf("no data arrived for %v", stallTimeout)) })
	defer watchdog.Stop()
	id := config.NewReplicaID(replicaIndex)
	body, err := o.Admin.OpenStream(ctx, id, http.MethodGet, fmt.Sprintf("%s?%s=%d", Path, MinOpParameter, minOp))
	if err != nil {
		return nil, err
	}
	defer body.Close()
	summary, err := Save(watchedReader{body, watchdog}, o.Path, o.BytesPerSecond)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", id, err)
	}
	return summary, nil
}

const stallTimeout = catchUpTimeout + 15*time.Second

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
