package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
)

// Removal names the copies of the log that a command is about to remove.
type Removal struct {
	ReplicaIndexes []int
	Stores         []catalog.Store
	// AllowedOps may lack a copy afterwards.
	AllowedOps catalog.OpRange
}

func (r Removal) findRemainingStores(committed *catalog.Catalog) []catalog.Store {
	return slices.DeleteFunc(slices.Clone(committed.Stores), func(store catalog.Store) bool {
		return slices.Contains(r.Stores, store)
	})
}

// copyAnswer is the changestream.CopyReport of a replica, or the reason why there is none.
type copyAnswer struct {
	changestream.CopyReport
	node config.NodeID
	// isRunning is false if the replica gives no status.
	isRunning bool
	err       error
}

// CheckRemoval fails unless the copies that remain after removal prove by a new listing that they have each op which
// committed requires, and the changes of a log without a store. It returns the stores that those replicas still write.
func (c *Client) CheckRemoval(
	ctx context.Context, committed *catalog.Catalog, removal Removal,
) (usedStores []catalog.Store, _ error) {
	if len(removal.ReplicaIndexes) > 0 {
		reports := c.fetchReports(ctx, c.getReplicaIDs(nil))
		if err := checkChangesOutliveRemoval(reports, removal, len(committed.Stores) > 0); err != nil {
			return nil, err
		}
	}
	query, err := c.newCopyQuery(ctx, removal.findRemainingStores(committed))
	if err != nil {
		return nil, err
	}
	required := c.findProtectedRanges(ctx, committed, removal, query)
	ids := c.getReplicaIDs(removal.ReplicaIndexes)
	checkAnswers := func(answers []copyAnswer) error {
		return cmp.Or(checkMovedReplicasAnswer(c.cluster, committed, removal.Stores, ids, answers),
			checkRemainingCopies(required, answers))
	}
	answers := fetchCopyAnswers(ctx, ids, c.bindCopyQuery(query), func(answers []copyAnswer) bool {
		return checkAnswers(answers) == nil
	})
	for _, answer := range answers {
		usedStores = append(usedStores, answer.UsedStores...)
	}
	return usedStores, checkAnswers(answers)
}

// findProtectedRanges returns the ops up to query.LastOp that must outlast removal. Those include the ops of restored
// gaps that a replica serves now.
func (c *Client) findProtectedRanges(
	ctx context.Context, committed *catalog.Catalog, removal Removal, query changestream.CopyQuery,
) []catalog.OpRange {
	absent := committed.FindRestoredGaps()
	if query.Stores = committed.Stores; len(absent) > 0 {
		isSufficient := func([]copyAnswer) bool { return false }
		for _, answer := range fetchCopyAnswers(ctx, c.getReplicaIDs(nil), c.bindCopyQuery(query), isSufficient) {
			if answer.err == nil {
				absent = catalog.IntersectOpRanges(absent, answer.UnreplayableRanges)
			}
		}
	}
	return committed.OmitRestoredGaps().FindMissingRanges(append(absent, removal.AllowedOps), query.LastOp)
}

// checkMovedReplicasAnswer needs the answer of each of ids that has left one of removedStores for another store,
// because only that replica may know that the other store is damaged. During such a move the other writers must answer
// too, since they may still have the store. A prune deletes the entries that were left, so cluster shows a move too.
func checkMovedReplicasAnswer(
	cluster *config.Cluster, committed *catalog.Catalog, removedStores []catalog.Store, ids []config.NodeID,
	answers []copyAnswer,
) error {
	// The command refuses a store that is known to be in use and that cluster lacks, and names its writers.
	isInUse := slices.ContainsFunc(answers, func(answer copyAnswer) bool {
		return slices.ContainsFunc(answer.UsedStores, func(used catalog.Store) bool {
			return slices.Contains(removedStores, used)
		})
	})
	for _, store := range removedStores {
		id := config.NewReplicaID(store.ReplicaIndex)
		hasAnswered := func(answer copyAnswer) bool { return answer.node == id && answer.err == nil }
		isLeft := func(other catalog.Store) bool {
			return !other.IsCurrent() && slices.Contains(ids, config.NewReplicaID(other.ReplicaIndex))
		}
		isMoved := slices.ContainsFunc(removedStores, isLeft) || !isInUse && isReplacedInFile(cluster, committed, store)
		switch {
		case !slices.Contains(ids, id) || slices.ContainsFunc(answers, hasAnswered):
		case store.IsCurrent() && isMoved:
			return fmt.Errorf("%s may still write the archive %s, and does not answer; restart it with the new store, "+
				"or remove that member first", id, store.URL)
		case !store.IsCurrent():
			return fmt.Errorf("%s has left the archive %s, but does not report whether its present stores are intact; "+
				"wait until 'packlog status' is healthy, or remove that member first", id, store.URL)
		}
	}
	return nil
}

// isReplacedInFile reports whether cluster gives the replica of store only other stores. A copy of the file in another
// directory resolves a relative path to a URL that has the same last element, and that committed has for no replica.
func isReplacedInFile(cluster *config.Cluster, committed *catalog.Catalog, store catalog.Store) bool {
	urls := cluster.GetArchiveStores(store.ReplicaIndex)
	for index, url := range urls {
		isRecorded := slices.ContainsFunc(committed.Stores, func(other catalog.Store) bool {
			return other.URL == cluster.GetArchiveStores(other.ReplicaIndex)[index]
		})
		if url == store.URL || !isRecorded && filepath.Base(url) == filepath.Base(store.URL) {
			return false
		}
	}
	return len(urls) > 0
}

func checkRemainingCopies(required []catalog.OpRange, answers []copyAnswer) error {
	for _, answer := range answers {
		lost := catalog.IntersectOpRanges(required, answer.UnreplayableRanges)
		if answer.HasDamagedObjects && len(lost) > 0 {
			return newLossError(lost, answer.node.String()+" has found damaged objects in a remaining store, and no "+
				"intact copy of %s; wait until 'packlog status' is healthy")
		}
	}
	var failures error
	for _, answer := range answers {
		if failures = errors.Join(failures, answer.err); answer.err == nil {
			required = catalog.IntersectOpRanges(required, answer.UnreplayableRanges)
		}
		if answer.Error != "" {
			failures = errors.Join(failures, fmt.Errorf("%s: %s", answer.node, answer.Error))
		}
	}
	switch {
	case len(required) == 0:
		return nil
	case failures != nil:
		return errors.Join(newLossError(required, "no remaining replica or store has shown a copy of %s; "+
			"repair the failures below"), failures)
	}
	return newLossError(required, "no remaining replica or store has %s; wait until 'packlog status' is healthy")
}

// newLossError takes a format for the first of lost, which is not empty, that ends with a remedy.
func newLossError(lost []catalog.OpRange, format string) error {
	return fmt.Errorf(format+", or give the ops up with --allow-missing-ops %d-%d", lost[0], lost[0].FirstOp,
		lost[len(lost)-1].LastOp)
}

// ListMissingRanges is FindMissingRanges for new listings of the stores of committed.
func (c *Client) ListMissingRanges(ctx context.Context, committed *catalog.Catalog) ([]catalog.OpRange, error) {
	query, err := c.newCopyQuery(ctx, committed.Stores)
	if err != nil {
		return nil, err
	}
	missing := committed.FindMissingRanges(nil, query.LastOp)
	var listingErr error
	answers := fetchCopyAnswers(ctx, c.getReplicaIDs(nil), c.bindCopyQuery(query),
		func([]copyAnswer) bool { return false })
	for _, answer := range answers {
		switch {
		case !answer.isRunning:
			return nil, answer.err
		case answer.err != nil:
			listingErr = cmp.Or(listingErr, answer.err)
		case answer.IsArchiveUnlisted:
			listingErr = cmp.Or(listingErr, fmt.Errorf("%s cannot list its archive: %s", answer.node, answer.Error))
		default:
			missing = catalog.IntersectOpRanges(missing, answer.MissingRanges)
		}
	}
	if listingErr != nil && len(missing) > 0 {
		return nil, listingErr
	}
	return missing, nil
}

func (c *Client) getReplicaIDs(omittedIndexes []int) (ids []config.NodeID) {
	for _, index := range c.GetReplicaIndexes() {
		if !slices.Contains(omittedIndexes, index) {
			ids = append(ids, config.NewReplicaID(index))
		}
	}
	return ids
}

// newCopyQuery covers the ops that are committed now.
func (c *Client) newCopyQuery(ctx context.Context, stores []catalog.Store) (query changestream.CopyQuery, _ error) {
	err := RetryUntilSuccess(ctx, func() error {
		primaryIndex, err := c.FindPrimary(ctx)
		if err != nil {
			return err
		}
		status, err := c.GetStatus(ctx, config.NewReplicaID(primaryIndex))
		if err == nil {
			query.HistoryID, query.LastOp, query.Stores = status.Replica.HistoryID, status.Replica.CommitOp, stores
		}
		return err
	})
	return query, err
}

type copyAnswerFetcher func(context.Context, config.NodeID) copyAnswer

func (c *Client) bindCopyQuery(query changestream.CopyQuery) copyAnswerFetcher {
	return func(ctx context.Context, id config.NodeID) copyAnswer { return c.fetchCopyAnswer(ctx, id, query) }
}

// fetchCopyAnswers returns an element for each of ids. Once isSufficient, it waits at most statusTimeout for the rest.
func fetchCopyAnswers(
	ctx context.Context, ids []config.NodeID, fetchAnswer copyAnswerFetcher, isSufficient func([]copyAnswer) bool,
) (answers []copyAnswer) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var mutex sync.Mutex
	var group sync.WaitGroup
	for _, id := range ids {
		group.Go(func() {
			answer := fetchAnswer(ctx, id)
			mutex.Lock()
			defer mutex.Unlock()
			if answers = append(answers, answer); isSufficient(answers) {
				time.AfterFunc(statusTimeout, cancel)
			}
		})
	}
	group.Wait()
	slices.SortFunc(answers, func(a, b copyAnswer) int { return cmp.Compare(a.node.Index, b.node.Index) })
	return answers
}

func (c *Client) fetchCopyAnswer(ctx context.Context, id config.NodeID, query changestream.CopyQuery) copyAnswer {
	status, err := c.GetStatus(ctx, id)
	answer := copyAnswer{node: id, isRunning: err == nil}
	var body []byte
	if err == nil && (status.Replica == nil || !status.Replica.IsVerified) {
		err = fmt.Errorf("%s is not verified", id)
	} else if err == nil {
		body, err = json.Marshal(query)
	}
	if err == nil {
		err = c.CallWithBody(ctx, id, http.MethodPost, changestream.CopyCheckPath, body, &answer.CopyReport)
	}
	if refusal, isRefusal := errors.AsType[*RefusalError](err); isRefusal && refusal.StatusCode == http.StatusNotFound {
		err = fmt.Errorf("%s does not report which ops it lacks; upgrade it", id)
	}
	answer.err = err
	return answer
}
