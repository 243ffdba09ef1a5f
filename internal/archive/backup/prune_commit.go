package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/palomar-seats/packlog/internal/execution/system"
	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
)

// catalogTimeout bounds each exchange of a prune with the cluster.
const catalogTimeout = 20 * time.Second

// CommitAndDeleteFiles is DeleteFiles for the archive of a running cluster, which first commits its new first op.
func (p *PrunePlan) CommitAndDeleteFiles(ctx context.Context, client *admin.Client) error {
	// A forced quorum may end the history while the base is copied, so the commit repeats that check. It cannot repeat
	// the check of the store, which an earlier commit may have removed from the catalog.
	p.commitStart = func(startOp uint64) error {
		return wrapCommitError(p.commitFirstOp(ctx, client, startOp+1, p.checkHistory))
	}
	if err := p.commitFirstOp(ctx, client, 0, p.checkCatalog); err != nil {
		return wrapCommitError(err)
	}
	if p.ignoredPinID = (wire.ClusterID{}); p.AllowsEarlierHistory {
		p.ignoredPinID = client.GetCluster().ClusterID
	}
	return p.DeleteFiles()
}

func wrapCommitError(err error) error {
	if errors.Is(err, system.ErrFormatNotStarted) {
		err = fmt.Errorf("%w; until then the cluster cannot confirm that the backup and the store are its own, so "+
			"finish the upgrade or, if you know that they are, pass --offline", err)
	}
	if err != nil {
		return fmt.Errorf("no file was deleted: %w", err)
	}
	return nil
}

func (p *PrunePlan) commitFirstOp(
	ctx context.Context, client *admin.Client, firstOp uint64, check func(wire.HistoryID, *catalog.Catalog) error,
) error {
	ctx, cancel := context.WithTimeout(ctx, catalogTimeout)
	defer cancel()
	primaryIndex, err := client.FindPrimaryAfterViewChange(ctx)
	if err != nil {
		return fmt.Errorf("%w; pass --offline if the cluster is stopped", err)
	}
	primary, err := client.GetStatus(ctx, config.NewReplicaID(primaryIndex))
	if err != nil {
		return err
	}
	state, err := client.ProposeSystemOp(ctx, system.Op{Barrier: &system.Barrier{}})
	if err == nil {
		p.presentID = getHistoryID(primary)
		err = check(p.presentID, &state.Catalog)
	}
	if err != nil {
		return err
	}
	if firstOp = p.limitFirstOp(firstOp, &state.Catalog); firstOp <= state.Catalog.GetFirstOp() {
		return nil
	}
	edit := catalog.Edit{PruneLog: &catalog.PruneLog{FirstOp: firstOp}}
	_, err = client.ProposeSystemOp(ctx, system.Op{EditCatalog: &edit})
	return err
}

// limitFirstOp excludes the ops after the end of the backup's history, whose numbers the cluster has used again.
func (p *PrunePlan) limitFirstOp(firstOp uint64, recorded *catalog.Catalog) uint64 {
	if ended, hasEnded := recorded.FindHistory(p.history.ID); hasEnded {
		return min(firstOp, ended.LastOp+1)
	}
	return firstOp
}

// checkHistory fails unless the cluster's log has the backup's checkpoint, or needs no op of its history.
func (p *PrunePlan) checkHistory(presentID wire.HistoryID, recorded *catalog.Catalog) error {
	lastPrunedOp := p.checkpoint.Op
	switch ended, hasEnded := recorded.FindHistory(p.history.ID); {
	case !hasEnded && p.history.ID != presentID:
		return fmt.Errorf("the backup has history %s, which the cluster with history %s does not record; pass "+
			"--offline to prune it anyway", p.history.ID, presentID)
	case hasEnded && !p.AllowsEarlierHistory:
		return fmt.Errorf("the backup has the earlier history %s, which another cluster may still write; pass "+
			"--earlier-history if none does", ended.ID)
	case hasEnded && ended.LastOp < lastPrunedOp && ended.LastOp+1 >= recorded.GetFirstOp():
		return fmt.Errorf("the cluster has abandoned history %s after op %d, before the backup's checkpoint at op "+
			"%d; prune with a backup of the running cluster", ended.ID, ended.LastOp, lastPrunedOp)
	}
	return nil
}

// checkCatalog is checkHistory, and also fails unless the files are in the cluster's stores.
func (p *PrunePlan) checkCatalog(presentID wire.HistoryID, recorded *catalog.Catalog) error {
	if err := p.checkHistory(presentID, recorded); err != nil {
		return err
	}
	for _, directory := range p.history.Stores {
		id, err := storage.ReadStoreID(directory)
		if err != nil {
			return err
		}
		// A copy has the same ID.
		if slices.ContainsFunc(recorded.Stores, func(store catalog.Store) bool {
			return (store.ID == id || store.ID.IsZero()) && isSameFile(store.URL, directory.String())
		}) {
			return nil
		}
	}
	return fmt.Errorf("%s has the path and the identity of no archive in 'packlog archive status'; pass --offline "+
		"for a copy, for a store that the cluster has left, or for one that has another path on this machine",
		p.history.Stores[0])
}
