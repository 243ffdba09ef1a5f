package admin

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/palomar-seats/packlog/internal/execution/system"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/storage/storeurl"
)

// VerifyRemainingCopies follows CheckRemoval. It fails unless the remaining replicas read an intact copy of each
// required op. That takes as long as the copies are large, so timeout bounds only the time without a replica's status.
func (c *Client) VerifyRemainingCopies(
	ctx context.Context, committed *catalog.Catalog, removal Removal, timeout time.Duration,
) error {
	if !removal.removesCopy(committed) {
		return nil
	}
	queryCtx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("waited %v", timeout))
	defer cancel()
	query, err := c.newCopyQuery(queryCtx, removal.findRemainingStores(committed))
	if err != nil {
		return err
	}
	if query.RangesToRead = c.findProtectedRanges(queryCtx, committed, removal, query); len(query.RangesToRead) == 0 {
		return nil
	}
	answers := fetchCopyAnswers(ctx, c.getReplicaIDs(removal.ReplicaIndexes),
		func(ctx context.Context, id config.NodeID) copyAnswer {
			ctx, cancel := context.WithCancelCause(ctx)
			defer cancel(nil)
			go func() { cancel(c.waitForSilence(ctx, id, timeout)) }()
			return c.fetchCopyAnswer(ctx, id, query)
		}, func(answers []copyAnswer) bool { return checkRemainingCopies(query.RangesToRead, answers) == nil })
	return checkRemainingCopies(query.RangesToRead, answers)
}

// CheckCountedStores fails if the cluster has forgotten a store of counted that removal keeps. Of two removals that
// overlap, the later one notices the other if it calls this after its commit.
func (c *Client) CheckCountedStores(ctx context.Context, counted *catalog.Catalog, removal Removal) error {
	if len(counted.Stores) == 0 {
		return nil
	}
	state, err := c.ProposeSystemOp(ctx, system.Op{Barrier: &system.Barrier{}})
	if err != nil {
		return err
	}
	for _, store := range removal.findRemainingStores(counted) {
		present, exists := state.Catalog.FindStore(store.Location)
		isKept := exists && (present.ID == store.ID || store.ID.IsZero())
		if !isKept && !slices.Contains(removal.ReplicaIndexes, store.ReplicaIndex) {
			return fmt.Errorf("another command has removed the archive %s, which this one has counted", store.URL)
		}
	}
	return nil
}

// waitForSilence returns once id has given no status for timeout, or ctx has ended.
func (c *Client) waitForSilence(ctx context.Context, id config.NodeID, timeout time.Duration) error {
	for statusTime := time.Now(); time.Since(statusTime) < timeout; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(statusTimeout):
		}
		if _, err := c.GetStatus(ctx, id); err == nil {
			statusTime = time.Now()
		}
	}
	return fmt.Errorf("%s has given no status for %v", id, timeout)
}

// removesCopy is false for replicas that have only buckets which other replicas write too. Two directories with one ID
// may be two copies.
func (r Removal) removesCopy(committed *catalog.Catalog) bool {
	isRemoved := func(store catalog.Store) bool { return slices.Contains(r.ReplicaIndexes, store.ReplicaIndex) }
	return len(r.Stores) > 0 || !slices.ContainsFunc(committed.Stores, isRemoved) ||
		slices.ContainsFunc(committed.Stores, func(store catalog.Store) bool {
			isShared := slices.ContainsFunc(committed.Stores, func(other catalog.Store) bool {
				return !isRemoved(other) && other.IsCurrent() && other.URL == store.URL && other.ID == store.ID
			})
			return isRemoved(store) && (!isShared || !storeurl.IsRemote(store.URL))
		})
}
