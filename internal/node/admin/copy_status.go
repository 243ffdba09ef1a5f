package admin

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/protocol/changestream"
)

func hasRefillFailed(status *replica.Status) bool {
	return slices.ContainsFunc(status.Feed.Stores, func(store changestream.StoreStatus) bool {
		return store.RefillError != ""
	})
}

// checkCopies names each store of a replica, or its log if that must keep every op, unless it is known to be a whole
// copy.
func (s *ClusterStatus) checkCopies(id config.NodeID, status *replica.Status) {
	var texts []string
	for _, store := range status.Feed.Stores {
		if store.IsUnlisted && status.ArchiveError == "" {
			texts = append(texts, fmt.Sprintf("%s has yet to list its store %s. Keep every other copy until it has.",
				id, store.URL))
		} else if len(store.MissingRanges) > 0 {
			texts = append(texts, fmt.Sprintf("The store %s of %s lacks %s, and copies them from the other stores. "+
				"Keep those until it has finished. Its last failure: %s", store.URL, id, store.MissingRanges[0],
				cmp.Or(store.RefillError, "none")))
		} else if store.DamagedObjectName != "" {
			texts = append(texts, fmt.Sprintf("The store %s of %s has the damaged object %s, but lacks no op. If this "+
				"persists, replace that object by an intact copy, or delete it.", store.URL, id,
				store.DamagedObjectName))
		}
	}
	// checkLog reports a log that starts too late.
	if missing := status.Feed.MissingRanges; status.KeepsUnarchivedOps && len(status.Feed.Stores) == 0 &&
		len(missing) > 0 && missing[len(missing)-1].LastOp >= status.OldestReplayableOp {
		texts = append(texts, fmt.Sprintf("The log of %s cannot replay %s, and fetches them from its peers. Keep "+
			"every other data directory until it has finished.", id, missing[len(missing)-1]))
	}
	s.Problems = append(s.Problems, texts...)
}
