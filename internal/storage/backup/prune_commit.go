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
	// A forced quorum may end the history while the base is copied, so the commit repeats the check.
	p.commitStart = func(startOp uint64) error {
		if err := p.commitFirstOp(ctx, client, startOp+1); err != nil && !errors.Is(err, system.ErrFormatNotStarted) {
			return fmt.Errorf("no file was deleted: %w", err)
		}
		return nil
	}
	if err := p.commitStart(0); err != nil {
		return err
	}
	return p.DeleteFiles()
}

func (p *PrunePlan) commitFirstOp(ctx context.Context, client *admin.Client, firstOp uint64) error {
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
		err = p.checkCatalog(getHistoryID(primary), &state.Catalog)
	}
	if err != nil || firstOp <= state.Catalog.GetFirstOp() {
		return err
	}
	edit := catalog.Edit{PruneLog: &catalog.PruneLog{FirstOp: firstOp}}
	_, err = client.ProposeSystemOp(ctx, system.Op{EditCatalog: &edit})
	return err
}

// checkCatalog fails unless the backup's checkpoint is an op of the cluster's log, and the files are in its stores.
func (p *PrunePlan) checkCatalog(presentID wire.HistoryID, recorded *catalog.Catalog) error {
	lastPrunedOp := p.checkpoint.Op
	switch ended, hasEnded := recorded.FindHistory(p.history.ID); {
	case !hasEnded && p.history.ID != presentID:
		return fmt.Errorf("the backup has history %s, which the cluster with history %s does not record; pass "+
			"--offline to prune it anyway", p.history.ID, presentID)
	case hasEnded && !p.AllowsEarlierHistory:
		return fmt.Errorf("the backup has the earlier history %s, which another cluster may still write; pass "+
			"--earlier-history if none does", ended.ID)
	case hasEnded && ended.LastOp+1 < recorded.GetFirstOp():
		return nil
	case hasEnded && ended.LastOp < lastPrunedOp:
		return fmt.Errorf("the cluster has abandoned history %s after op %d, before the backup's checkpoint at op "+
			"%d; prune with a backup of the running cluster", ended.ID, ended.LastOp, lastPrunedOp)
	case lastPrunedOp < recorded.GetFirstOp():
		return nil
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
		"for a copy, or for an archive that has another path on this machine", p.history.Stores[0])
}
