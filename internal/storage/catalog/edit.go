package catalog

import (
	"errors"
	"fmt"
	"slices"
	"unicode/utf8"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// Edit is one change of a Catalog. Exactly one field is set. Repeating an edit at once changes nothing.
type Edit struct {
	AddStore          *AddStore          `json:"add_store,omitempty"`
	RemoveStores      *RemoveStores      `json:"remove_stores,omitempty"`
	RecordArchivedOps *RecordArchivedOps `json:"record_archived_ops,omitempty"`
	RecordUploads     *RecordUploads     `json:"record_uploads,omitempty"`
	RecordGap         *RecordGap         `json:"record_gap,omitempty"`
	PruneLog          *PruneLog          `json:"prune_log,omitempty"`
	BeginHistory      *BeginHistory      `json:"begin_history,omitempty"`
}

// Apply makes the edit that is logged at op. After an error c is unchanged. It modifies no slice in place.
func (c *Catalog) Apply(edit Edit, op uint64) error {
	var functions []func(*Catalog, uint64) error
	addIfSet := func(isSet bool, apply func(*Catalog, uint64) error) {
		if isSet {
			functions = append(functions, apply)
		}
	}
	addIfSet(edit.AddStore != nil, edit.AddStore.applyTo)
	addIfSet(edit.RemoveStores != nil, edit.RemoveStores.applyTo)
	addIfSet(edit.RecordArchivedOps != nil, edit.RecordArchivedOps.applyTo)
	addIfSet(edit.RecordUploads != nil, edit.RecordUploads.applyTo)
	addIfSet(edit.RecordGap != nil, edit.RecordGap.applyTo)
	addIfSet(edit.PruneLog != nil, edit.PruneLog.applyTo)
	addIfSet(edit.BeginHistory != nil, edit.BeginHistory.applyTo)
	if len(functions) != 1 {
		return fmt.Errorf("the catalog edit has %d fields, expected 1", len(functions))
	}
	edited := c.Clone()
	if err := functions[0](&edited, op); err != nil {
		return err
	}
	switch {
	case len(edited.Stores) > MaxStoreCount:
		return fmt.Errorf("the catalog has its limit of %d stores; remove an earlier one", MaxStoreCount)
	case len(edited.Gaps) > MaxGapCount:
		return fmt.Errorf("the catalog has its limit of %d gaps; prune the log or join two gaps", MaxGapCount)
	}
	edited.deleteObsoleteUploads()
	*c = edited
	return nil
}

// AddStore makes a store a current one of its replica. It is rejected if another store has that location.
type AddStore struct {
	Location
	ID StoreID `json:"store_id,omitzero"`
	// OtherURLs are those of the replica's stores that stay current.
	OtherURLs []string `json:"other_urls,omitempty"`
	// FirstOp, if not 0, is the first op that the store receives from a log that may recycle its ops. If that log has
	// had no store, the earlier ops become a gap.
	FirstOp uint64 `json:"first_op,omitzero"`
	// IsEarlier instead adds a store that the replica left before the catalog existed. It has no ID.
	IsEarlier bool `json:"is_earlier,omitzero"`
}

func (e *AddStore) checkFields(op uint64) error {
	switch {
	case e.ReplicaIndex < 0 || e.ReplicaIndex > wire.MaxMemberID:
		return fmt.Errorf("replica_index is %d, expected 0 to %d", e.ReplicaIndex, wire.MaxMemberID)
	case e.URL == "" || len(e.URL) > MaxURLLength || !utf8.ValidString(e.URL):
		return fmt.Errorf("the store's path is %.80q, expected 1 to %d bytes of UTF-8", e.URL, MaxURLLength)
	case e.ID.IsZero() != e.IsEarlier:
		return errors.New("a store needs either store_id or is_earlier")
	case e.FirstOp > op:
		return fmt.Errorf("the store's first_op is %d, expected at most %d", e.FirstOp, op)
	}
	return nil
}

func (e *AddStore) applyTo(c *Catalog, op uint64) error {
	if err := e.checkFields(op); err != nil {
		return err
	}
	existing, exists := c.FindStore(e.Location)
	if e.IsEarlier {
		if !exists {
			c.Stores = append(c.Stores, Store{Location: e.Location, LastOp: op})
		}
		return nil
	}
	if !existing.ID.IsZero() && existing.ID != e.ID {
		return fmt.Errorf("%s of replica %d is store %s, not store %s", e.URL, e.ReplicaIndex, existing.ID, e.ID)
	}
	for index, store := range c.Stores {
		isKept := store.URL == e.URL || slices.Contains(e.OtherURLs, store.URL)
		if store.ReplicaIndex == e.ReplicaIndex && store.IsCurrent() && !isKept {
			c.Stores[index].LastOp = op
		}
	}
	if exists && existing.IsCurrent() {
		return nil
	}
	if len(c.Stores) == 0 && c.UncataloguedOp < c.GetFirstOp() && e.FirstOp > 1 {
		c.addGap(OpRange{1, e.FirstOp - 1})
	}
	c.Stores = slices.DeleteFunc(c.Stores, func(store Store) bool { return store.Location == e.Location })
	c.Stores = append(c.Stores, Store{Location: e.Location, ID: e.ID})
	return nil
}

// RemoveStores forgets each store that has the Location and the ID of an element of Stores. Their ops stay required.
type RemoveStores struct {
	Stores []Store `json:"stores"`
}

func (e *RemoveStores) applyTo(c *Catalog, _ uint64) error {
	storeCount := len(c.Stores)
	for _, removed := range e.Stores {
		c.Stores = slices.DeleteFunc(c.Stores, func(store Store) bool {
			return store.Location == removed.Location && store.ID == removed.ID
		})
	}
	if len(c.Stores) < storeCount {
		c.ArchivedOp = 0
	}
	return nil
}

// RecordArchivedOps advances ArchivedOp over Ranges.
type RecordArchivedOps struct {
	// StoreID is the current store of the replica that has seen the ops. The removal of that store voids the edit.
	StoreID StoreID   `json:"store_id"`
	Ranges  []OpRange `json:"ranges"`
}

func (e *RecordArchivedOps) applyTo(c *Catalog, op uint64) error {
	if e.StoreID.IsZero() || !slices.ContainsFunc(c.Stores, func(store Store) bool { return store.ID == e.StoreID }) {
		return fmt.Errorf("the catalog has no store %s", e.StoreID)
	}
	for _, archived := range e.Ranges {
		if err := checkLoggedRange(archived, op); err != nil {
			return err
		}
	}
	c.ArchivedOp = c.FindArchivedOp(e.Ranges)
	return nil
}

func checkLoggedRange(r OpRange, op uint64) error {
	if r.FirstOp == 0 || r.LastOp < r.FirstOp || r.LastOp >= op {
		return fmt.Errorf("%s are not a range within the logged ops 1 to %d", r, op-1)
	}
	return nil
}

// RecordGap accepts the absence of a range of ops.
type RecordGap struct{ OpRange }

func (e *RecordGap) applyTo(c *Catalog, op uint64) error {
	if err := checkLoggedRange(e.OpRange, op); err != nil {
		return err
	}
	c.addGap(e.OpRange)
	return nil
}

func (c *Catalog) addGap(gap OpRange) {
	c.Gaps = SubtractOpRanges(MergeOpRanges(append(c.Gaps, gap)), []OpRange{{1, c.GetFirstOp() - 1}})
}

// PruneLog gives up the ops before FirstOp. It commits before any of them is deleted, and never lowers the first op.
type PruneLog struct {
	FirstOp uint64 `json:"first_op"`
}

func (e *PruneLog) applyTo(c *Catalog, op uint64) error {
	if e.FirstOp == 0 || e.FirstOp > op {
		return fmt.Errorf("first_op is %d, expected 1 to %d", e.FirstOp, op)
	}
	c.raiseFirstOp(e.FirstOp)
	return nil
}

func (c *Catalog) raiseFirstOp(firstOp uint64) {
	c.FirstOp = max(c.FirstOp, firstOp)
	c.Gaps = SubtractOpRanges(c.Gaps, []OpRange{{1, c.FirstOp - 1}})
	c.Stores = slices.DeleteFunc(c.Stores, func(store Store) bool {
		return !store.IsCurrent() && store.LastOp+1 < c.FirstOp // The checkpoint before the first op is needed too.
	})
}

// BeginHistory ends the history Earlier. No older one keeps a later LastOp.
type BeginHistory struct {
	Earlier History `json:"earlier"`
	// PrunesEarlierOps is for the restore of an application whose changes do not continue in the new history.
	PrunesEarlierOps bool `json:"prunes_earlier_ops,omitzero"`
	// EndsSessions makes the executor delete every session, also if the edit changes nothing.
	EndsSessions bool `json:"ends_sessions,omitzero"`
	// IsPromotion is that of wire.Fork. The executor reports it to the state machine.
	IsPromotion bool `json:"is_promotion,omitzero"`
}

func (e *BeginHistory) applyTo(c *Catalog, op uint64) error {
	earlier := e.Earlier
	if existing, exists := c.FindHistory(earlier.ID); existing == earlier && exists {
		return nil
	} else if exists {
		return fmt.Errorf("history %s has ended at op %d, not at op %d", earlier.ID, existing.LastOp, earlier.LastOp)
	}
	if earlier.ID.IsZero() || earlier.LastOp >= op {
		return fmt.Errorf("history %s ends at op %d, expected a nonzero ID and an op up to %d",
			earlier.ID, earlier.LastOp, op-1)
	}
	for index, older := range c.Histories {
		if older.LastOp > earlier.LastOp {
			c.Histories[index].LastOp, c.Histories[index].LastChecksum = earlier.LastOp, earlier.LastChecksum
		}
	}
	c.Histories = append(c.Histories[max(len(c.Histories)+1-MaxHistoryCount, 0):], earlier)
	if earlier.IsRestored { // The stores belong to the other cluster.
		c.Stores, c.ArchivedOp = nil, 0
	}
	if earlier.IsRestored && e.PrunesEarlierOps {
		c.raiseFirstOp(earlier.LastOp + 2)
	}
	return nil
}
